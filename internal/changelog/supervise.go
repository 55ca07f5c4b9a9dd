package changelog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	roomNeeded = 16 << 20
	checkGap   = time.Second
	// A replica that gains nothing in this many checks, while the others store without it, is damaged.
	stuckChecks = 10
)

// InProcessConn connects to whichever server is running now.
func (s *Server) InProcessConn() (net.Conn, error) { return s.nats.Load().InProcessConn() }

// supervise looks at the server's state once a second, and starts it again after a failure that JetStream does not get
// over by itself. It returns when the context ends.
func (s *Server) supervise(ctx context.Context) {
	defer close(s.done)
	var l *Log // nil for a lone server, which has no other replica to compare its own with
	if s.config.RouteListen != "" {
		teller, err := s.tellMembers()
		if err != nil {
			s.config.Logger.Warn("this server cannot tell a new one who the cluster's members are", "error", err)
		} else {
			defer teller.Close()
			go s.watchForHang(ctx, teller)
		}
		l, err = Connect(Config{Server: s, Secret: s.config.Secret, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			s.config.Logger.Warn("this server cannot watch its own replica", "error", err)
		} else {
			defer l.Close()
		}
	}
	var replica replica
	for failedBefore := false; sleep(ctx, checkGap); {
		failed := s.cannotWrite()
		if failed && failedBefore { // once may be a stream that is just being replaced
			s.config.Logger.Error("the log could not write: if its disk is full, make room, and it will go on by itself",
				"dir", s.config.Dir)
			// Or a tailer would find JetStream well and its stream stuck, and replace that.
			if err := s.nats.Load().ShutdownJetStream(); err != nil {
				s.config.Logger.Warn("JetStream did not stop", "error", err)
			}
			if s.restart(ctx, s.findRoom, false) {
				s.config.Logger.Info("the log's server runs again")
			}
			failed = false
		} else if l != nil {
			if ours, theirs, ok := l.compare(ctx, s.nats.Load()); ok && replica.stuck(ours, theirs) {
				s.config.Logger.Warn("this server's replica is stuck, so it starts again empty and copies the others'")
				s.restart(ctx, func() bool { return true }, true)
			}
		}
		failedBefore = failed
	}
}

// cannotWrite reports whether a write has failed, which JetStream remembers until it is started again.
//
// When the disk is full, JetStream may turn itself off. After any other failed write it calls the stream unhealthy. That
// is of use only on a lone server, since a stream in a cluster is also unhealthy during each election.
func (s *Server) cannotWrite() bool {
	local := s.nats.Load()
	if !local.JetStreamEnabled() {
		return true
	}
	if _, hasStream := lastSequence(local); !hasStream || s.config.RouteListen != "" {
		return false
	}
	health := local.Healthz(&server.HealthzOptions{Account: server.DEFAULT_GLOBAL_ACCOUNT, Stream: streamName})
	return health.StatusCode != http.StatusOK
}

// restart tries once a second while ready holds. It reports whether the server runs again before the context ends.
func (s *Server) restart(ctx context.Context, ready func() bool, empty bool) bool {
	for pause := time.Duration(0); sleep(ctx, pause) && ctx.Err() == nil; pause = checkGap {
		if !ready() {
			continue
		}
		var err error
		s.stop()
		if empty {
			err = s.empty()
		}
		if err == nil {
			err = s.start()
		}
		if err == nil {
			return true
		}
		s.config.Logger.Warn("the log's server did not start again", "error", err)
	}
	return false
}

// start gives up files that JetStream cannot load, since the log is only a cache. On a full disk they may be sound.
func (s *Server) start() error {
	err := s.launch()
	if !errors.Is(err, errCannotJoin) || !hasRoom(s.config.Dir) {
		return err
	}
	s.config.Logger.Warn("the log's files are damaged, so this server starts empty", "error", err)
	if err := s.empty(); err != nil {
		return err
	}
	return s.launch()
}

func (s *Server) empty() error {
	return os.RemoveAll(filepath.Join(s.config.Dir, server.JetStreamStoreDir))
}

// findRoom reports whether the disk has room, if need be after the log has given up its older half. Nothing else would free a
// disk that the log has filled, since JetStream trims only while it runs. JetStream must be off.
func (s *Server) findRoom() bool {
	if hasRoom(s.config.Dir) {
		return true
	}
	if freed := dropOldest(s.config.Dir); freed > 0 {
		s.config.Logger.Warn("the log has dropped its oldest batches to make room: lower --log-mib, or give it a larger disk",
			"mib", freed>>20)
	}
	return hasRoom(s.config.Dir)
}

// dropOldest deletes the older half of the stream's files, or more if that is needed to go on. It leaves a stream that is too
// small to make room, and always the last file, which has the sequence.
func dropOldest(dir string) (freed int64) {
	type block struct {
		path         string
		number, size int64
	}
	var blocks []block
	var total int64
	paths, _ := fs.Glob(os.DirFS(dir), server.JetStreamStoreDir+"/*/streams/"+streamName+"/msgs/*.blk")
	for _, path := range paths {
		number, _ := strconv.ParseInt(strings.TrimSuffix(filepath.Base(path), ".blk"), 10, 64)
		if info, err := os.Stat(filepath.Join(dir, path)); err == nil {
			blocks, total = append(blocks, block{filepath.Join(dir, path), number, info.Size()}), total+info.Size()
		}
	}
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(a.number, b.number) })
	if len(blocks) == 0 || total-blocks[len(blocks)-1].size < roomNeeded {
		return 0
	}
	for _, b := range blocks[:len(blocks)-1] {
		if freed < max(total/2, 2*roomNeeded) && os.Remove(b.path) == nil {
			freed += b.size
		}
	}
	return freed
}

// hasRoom tries a write, since a quota does not show in the free space.
func hasRoom(dir string) bool {
	probe := filepath.Join(dir, "room.probe")
	defer os.Remove(probe)
	return os.MkdirAll(dir, 0o700) == nil && os.WriteFile(probe, make([]byte, roomNeeded), 0o600) == nil
}

// replica watches one server's copy of the stream.
type replica struct {
	ours, theirs uint64 // the highest sequence that it has had, and another's last
	checks       int    // in which the other's grew, since this one's last did
}

// stuck is true only once the others have stored batches for a while, which shows that they are a majority without
// this one.
func (r *replica) stuck(ours, theirs uint64) bool {
	switch {
	case ours > r.ours, theirs < r.theirs: // it gains, or the stream is another
		r.ours, r.checks = ours, 0
	case theirs > r.theirs:
		r.checks++
	}
	r.theirs = theirs
	if r.checks < stuckChecks {
		return false
	}
	*r = replica{}
	return true
}

// compare returns the last sequences of a server's own replica and of another, if it should have one.
//
// The leader cannot be asked for its sequence: a replica that has lost sight of it answers in its place, and only the
// first answer is passed on. So this asks any replica, and drops an answer that may be the server's own.
func (l *Log) compare(ctx context.Context, local *server.Server) (ours, theirs uint64, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, checkGap)
	defer cancel()
	head, err := l.stream.head(ctx, "*")
	ours, has := lastSequence(local)
	if err != nil || head.sequence == 0 || head.sequence == ours {
		return 0, 0, false
	}
	if !has { // so it does not answer either
		stream, err := l.stream.jetStream.Stream(ctx, streamName)
		here := func(p *jetstream.PeerInfo) bool { return p.Name == local.Name() }
		has = err == nil && stream.CachedInfo().Cluster != nil &&
			slices.ContainsFunc(stream.CachedInfo().Cluster.Replicas, here)
	}
	return ours, head.sequence, has
}

func lastSequence(local *server.Server) (last uint64, hasStream bool) {
	if report, err := local.Jsz(&server.JSzOptions{Accounts: true, Streams: true}); err == nil {
		for _, account := range report.AccountDetails {
			for _, stream := range account.Streams {
				if stream.Name == streamName {
					return stream.State.LastSeq, true
				}
			}
		}
	}
	return 0, false
}
