package node

import (
	"context"
	"net"
	"os"
	"strconv"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/store"
)

func (n *Node) startAdmin(s *workerGroup) {
	server := admin.New(admin.Config{
		Name: n.name(), Settings: n.options.Config.Digest(), Token: n.options.AdminToken, Stats: n.Stats, Phase: n.phase,
		Unfit: n.gateway.Unfit, Writes: n.writer.Trouble, Failures: n.writer.Failures, Missing: n.health.missing, Indexes: n.indexes,
		KeptUsage: &n.keptUsage, Lag: n.lag, Messages: &n.messages, Engine: n.engine, Installation: n.installation, Log: n.log,
		Unreached: n.unreached,
	})
	s.start(server.Watch)
	if n.admin != nil {
		s.start(func(ctx context.Context) error { return server.Serve(ctx, n.admin) })
	}
}

// indexes calls an index ready only once queries can use it, which is from the tick after it was built.
func (n *Node) indexes() []store.IndexStatus {
	statuses := n.follower.IndexStatus()
	n.engine.Borrow(func(_ *compile.Compiler, served store.Snapshot, _ ivm.Env) {
		for i := range statuses {
			statuses[i] = statuses[i].In(served)
		}
	})
	return statuses
}

// name tells this node from the others, also from those on its machine.
func (n *Node) name() string {
	host, _ := os.Hostname()
	addr := n.listener.Addr().(*net.TCPAddr)
	if !addr.IP.IsUnspecified() && !addr.IP.Equal(net.IPv4(127, 0, 0, 1)) {
		host = addr.IP.String()
	}
	return net.JoinHostPort(host, strconv.Itoa(addr.Port))
}

func (n *Node) phase() admin.Phase {
	switch {
	case n.draining.Load():
		return admin.Draining
	case n.identity.Load() == nil:
		return admin.AwaitingPostgres
	case !n.engine.State().Ready:
		return admin.Copying
	}
	return admin.Serving
}
