package fault

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// killTailer crashes the tailer that holds the slot, and then leaves the cluster with none for a while.
func killTailer(ctx context.Context, s *Stage) error {
	restart := func(p *devcluster.Process) error { return revive(ctx, p) }
	if err := s.depose(ctx, "kill", (*devcluster.Process).Kill, restart); err != nil {
		return err
	}
	return s.killAll(ctx, 0.6, "kill every tailer", s.Tailers, nil)
}

// pauseTailer freezes the tailer that holds the slot. It wakes with old batches to publish.
func pauseTailer(ctx context.Context, s *Stage) error {
	resume := func(p *devcluster.Process) error { p.Resume(); return nil }
	return s.depose(ctx, "pause", (*devcluster.Process).Pause, resume)
}

// depose keeps the holder of the slot down until the other tailer has it.
func (s *Stage) depose(
	ctx context.Context, verb string, harm func(*devcluster.Process), undo func(*devcluster.Process) error,
) error {
	return s.Injure(ctx, 0.1, verb+" the tailer", nil, func() error {
		holder := s.Holder()
		harm(holder)
		err := until(ctx, "the other tailer had the slot", func() bool { return s.Holder() != holder })
		s.Hold(ctx, 0.1, 1)
		return errors.Join(err, undo(holder))
	})
}

// killLog crashes each of the log's servers in turn, one of which is the leader, and then all at once.
func killLog(ctx context.Context, s *Stage) error {
	for i, server := range s.Logs {
		err := s.Injure(ctx, 0.2*float64(i), "kill "+server.Name, nil, func() error {
			server.Kill()
			s.Hold(ctx, 0.1, 1)
			return revive(ctx, server)
		})
		if err != nil {
			return err
		}
	}
	return s.killAll(ctx, 0.6, "kill the whole log", s.Logs, nil)
}

// pauseLog freezes each of the log's servers in turn, as if its machine had died without a word.
func pauseLog(ctx context.Context, s *Stage) error {
	for i, server := range s.Logs {
		err := s.Injure(ctx, 0.3*float64(i), "pause "+server.Name, nil, func() error {
			server.Pause()
			defer server.Resume()
			s.Hold(ctx, 0.1, 4)
			return stillGreets(server)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// stillGreets is an error if a server of the log speaks, as each does to whoever connects.
func stillGreets(server *devcluster.Process) error {
	conn, err := net.Dial("tcp", server.Addr)
	if err != nil {
		return nil
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(pollGap)) // the read fails if this did
	if _, err := conn.Read(make([]byte, 1)); err == nil {
		return errors.New("it still answers")
	}
	return nil
}

// pauseLogMachine does so to a machine that has the tailer too, whichever server that uses.
func pauseLogMachine(ctx context.Context, s *Stage) error {
	for i, server := range s.Logs {
		err := s.Injure(ctx, 0.1+0.3*float64(i), "pause the tailer and "+server.Name, nil, func() error {
			holder := s.Holder()
			holder.Pause()
			defer holder.Resume()
			server.Pause()
			defer server.Resume()
			err := until(ctx, "the other tailer had the slot", func() bool { return s.Holder() != holder })
			s.Hold(ctx, 0.02, 1)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// wipeLog loses all that the log has acknowledged.
func wipeLog(ctx context.Context, s *Stage) error {
	return s.killAll(ctx, 0.2, "wipe the whole log", s.Logs, func(server *devcluster.Process) error {
		if _, err := os.Stat(server.Data); err != nil {
			return err
		}
		return server.Wipe()
	})
}

// killAll keeps some processes down together for long enough that clients must wait. The further harm may be nil.
func (s *Stage) killAll(
	ctx context.Context, at float64, name string, all []*devcluster.Process, harm func(*devcluster.Process) error,
) error {
	return s.Injure(ctx, at, name, stalledClients, func() (err error) {
		for _, p := range all {
			p.Kill()
			if harm != nil {
				err = errors.Join(err, harm(p))
			}
		}
		s.Hold(ctx, 0.1, 3)
		return errors.Join(err, revive(ctx, all...))
	})
}
