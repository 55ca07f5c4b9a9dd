package changelog

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"time"
)

const (
	roomNeeded = 16 << 20
	roomGap    = time.Second
)

// InProcessConn connects to whichever server is running now.
func (s *Server) InProcessConn() (net.Conn, error) { return s.nats.Load().InProcessConn() }

// outlastFullDisk starts the server again when its disk has been full and has room. JetStream remembers a failed write
// for good, so it would otherwise never store again, while clients noticed nothing and the slot filled Postgres's disk.
func (s *Server) outlastFullDisk(ctx context.Context) {
	defer close(s.done)
	for {
		select {
		case <-s.logger.full:
		case <-ctx.Done():
			return
		}
		s.logger.to.Error("the log's disk is full: make room, and it will go on by itself", "dir", s.config.Dir)
		for running := false; !running; {
			if !sleep(ctx, roomGap) {
				return
			}
			running = hasRoom(s.config.Dir) && s.restart()
		}
		s.logger.to.Info("the log's disk has room again")
	}
}

func (s *Server) restart() bool {
	s.stop()
	err := s.launch()
	if err != nil {
		s.logger.to.Warn("the log's server did not start again", "error", err)
	}
	return err == nil
}

// hasRoom tries a write, since a quota does not show in the free space.
func hasRoom(dir string) bool {
	probe := filepath.Join(dir, "room.probe")
	defer os.Remove(probe)
	return os.WriteFile(probe, make([]byte, roomNeeded), 0o600) == nil
}
