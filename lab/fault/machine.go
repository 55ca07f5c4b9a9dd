package fault

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// powerCut stops every process of Levada at once, and starts each on its disk of some seconds before. That loses what
// had not been synced, and more.
func powerCut(ctx context.Context, s *Stage) error {
	all, kept := slices.Concat(s.Logs, s.Tailers, s.Nodes), slices.Concat(s.Logs, s.Nodes)
	return s.Injure(ctx, 0.2, "cut the power", droppedClients, func() error {
		for _, p := range kept {
			if err := takeImage(p); err != nil {
				return err
			}
		}
		s.Hold(ctx, 0.1, 3)
		for _, p := range all {
			p.Pause()
		}
		var err error
		for _, p := range all {
			p.Kill()
		}
		for _, p := range kept {
			err = errors.Join(err, p.Wipe(), os.Rename(imageOf(p), p.Data))
		}
		return errors.Join(err, s.startAll(ctx, all))
	})
}

// startAll starts stopped processes together, and waits until the whole cluster is ready.
func (s *Stage) startAll(ctx context.Context, stopped []*devcluster.Process) (err error) {
	for _, p := range stopped {
		err = errors.Join(err, p.Start())
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	return errors.Join(err, s.WaitReady(ctx))
}

// replaceMachine destroys a node, a server of the log and the tailer together, and starts others with empty disks.
func replaceMachine(ctx context.Context, s *Stage) error {
	node, server := s.PickNode(ctx), s.Logs[s.random.IntN(len(s.Logs))]
	name := "replace " + node.Name + ", " + server.Name + " and the tailer"
	return s.on(node).Injure(ctx, 0.2, name, droppedClients, func() error {
		machine := []*devcluster.Process{server, s.Holder(), node}
		var err error
		for _, p := range machine {
			p.Pause()
		}
		s.Hold(ctx, 0.1, noticed)
		for _, p := range machine {
			err = errors.Join(err, p.Wipe())
		}
		if err := errors.Join(err, revive(ctx, machine...)); err != nil {
			return err
		}
		return until(ctx, "it had taken a new copy", func() bool { return copies(ctx, node) > 0 })
	})
}

// badLinks delays all that nodes send to and hear from their clients and the log, and breaks some connections.
func badLinks(ctx context.Context, s *Stage) error {
	set := func(bad bool) {
		for _, node := range s.Nodes {
			for _, w := range slices.Concat(s.clientWires[node], s.logWires[node]) {
				w.bad.Store(bad)
			}
		}
	}
	return s.Injure(ctx, 0.1, "delay, lose and reset", droppedClients, func() error {
		set(true)
		s.Hold(ctx, 0.6, 10)
		set(false)
		return nil
	})
}
