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
	if s.config.RouteListen != "" {
		l, err := Connect(Config{Server: s, Secret: s.config.Secret, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			s.logger.to.Warn("this server cannot watch its own replica", "error", err)
		} else {
			defer l.Close()
			replica.log, check = l, time.Tick(checkGap)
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
			if replica.stuck(ctx, s.nats.Load()) {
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
		if s.stop(); empty {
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
	log          *Log
	ours, theirs uint64 // the last sequences, here and on the leader
	checks       int    // in a row, in which only the leader's grew
}

// stuck is true only while the others store batches, which shows that they are a majority without this one.
func (r *replica) stuck(ctx context.Context, local *server.Server) bool {
	ctx, cancel := context.WithTimeout(ctx, checkGap)
	defer cancel()
	var ours, theirs uint64
	stream, err := r.log.jetStream.Stream(ctx, streamName)
	if err == nil && stream.CachedInfo().Cluster != nil {
		info := stream.CachedInfo()
		here := func(p *jetstream.PeerInfo) bool { return p.Name == local.Name() }
		if info.Cluster.Leader != "" && slices.ContainsFunc(info.Cluster.Replicas, here) {
			ours, theirs = lastSequence(local), info.State.LastSeq
		}
	}
	if r.checks++; theirs <= r.theirs || ours != r.ours {
		r.checks = 0
	}
	r.ours, r.theirs = ours, theirs
	if r.checks < stuckChecks {
		return false
	}
	r.checks = 0
	return true
}

func lastSequence(local *server.Server) (last uint64) {
	if report, err := local.Jsz(&server.JSzOptions{Accounts: true, Streams: true}); err == nil {
		for _, account := range report.AccountDetails {
			for _, stream := range account.Streams {
				if stream.Name == streamName {
					last = stream.State.LastSeq
				}
			}
		}
	}
	return last
}
