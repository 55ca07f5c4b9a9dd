package changelog

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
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

// tend starts the server again after what JetStream does not get over by itself, until the context ends.
func (s *Server) tend(ctx context.Context) {
	defer close(s.done)
	var replica replica
	var check <-chan time.Time
	var l *Log
	if s.config.RouteListen != "" {
		var err error
		l, err = Connect(Config{Server: s, Secret: s.config.Secret, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			s.logger.to.Warn("this server cannot watch its own replica", "error", err)
		} else {
			defer l.Close()
			check = time.Tick(checkGap)
		}
	}
	for {
		select {
		case <-s.logger.failed:
			// JetStream remembers a failed write for good.
			s.logger.to.Error("the log could not write: if its disk is full, make room, and it will go on by itself",
				"dir", s.config.Dir)
			if s.restart(ctx, func() bool { return hasRoom(s.config.Dir) }, false) {
				s.logger.to.Info("the log's server runs again")
			}
		case <-check:
			if ours, theirs, ok := l.compare(ctx, s.nats.Load()); ok && replica.stuck(ours, theirs) {
				s.logger.to.Warn("this server's replica is stuck, so it starts again empty and copies the others'")
				s.restart(ctx, func() bool { return true }, true)
			}
		case <-ctx.Done():
			return
		}
	}
}

// restart reports whether the server runs again before the context ends.
func (s *Server) restart(ctx context.Context, ready func() bool, empty bool) bool {
	for sleep(ctx, checkGap) {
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
		s.logger.to.Warn("the log's server did not start again", "error", err)
	}
	return false
}

// start gives up files that JetStream calls corrupt: the log is only a cache.
func (s *Server) start() error {
	err := s.launch()
	if err == nil || !strings.Contains(err.Error(), "corrupt") {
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

// hasRoom tries a write, since a quota does not show in the free space.
func hasRoom(dir string) bool {
	probe := filepath.Join(dir, "room.probe")
	defer os.Remove(probe)
	return os.WriteFile(probe, make([]byte, roomNeeded), 0o600) == nil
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
	head, err := l.head(ctx, "*")
	ours, has := lastSequence(local)
	if err != nil || head.sequence == 0 || head.sequence == ours {
		return 0, 0, false
	}
	if !has { // so it does not answer either
		stream, err := l.jetStream.Stream(ctx, streamName)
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
