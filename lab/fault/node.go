package fault

import (
	"context"
	"errors"
	"slices"
)

// noticed is how long a node must be silent for its clients to be sure to leave it, in seconds.
const noticed = 6

// killNode crashes one node. The others take its clients, and it comes back later on its old disk. If there are no
// others, it is started again at once.
func killNode(ctx context.Context, s *Stage) error {
	node, alone := s.PickNode(ctx), len(s.Nodes) == 1
	err := s.Injure(ctx, 0.3, "kill "+node.Name, droppedClients, func() error {
		node.Kill()
		if alone {
			return revive(ctx, node)
		}
		return nil
	})
	if err != nil || alone {
		return err
	}
	return errors.Join(s.At(ctx, 1), revive(ctx, node))
}

// pauseNode freezes a node. It wakes with sockets and records of groups that have long been elsewhere.
func pauseNode(ctx context.Context, s *Stage) error {
	node := s.PickNode(ctx)
	return s.Injure(ctx, 0.2, "pause "+node.Name, droppedClients, func() error {
		node.Pause()
		s.Hold(ctx, 0.3, noticed)
		node.Resume()
		return nil
	})
}

// cutNode parts a node from its clients, then from the log, and then from both, in each direction alone.
func cutNode(ctx context.Context, s *Stage) error {
	const both = toServer | toCaller
	cuts := []struct {
		name         string
		clients, log direction
		proof        proof
	}{
		{" from its clients", both, 0, droppedClients},
		{" from the log", 0, both, stalledClients},
		{", which cannot send", toCaller, toServer, droppedClients},
		{", which cannot hear", toServer, toCaller, stalledClients},
	}
	for i, cut := range cuts {
		at := float64(i) / float64(len(cuts))
		if err := s.At(ctx, at); err != nil {
			return err
		}
		node := s.PickNode(ctx)
		set := func(clients, log direction) (held int64) {
			for _, w := range s.clientWires[node] {
				w.setCut(clients)
			}
			for _, w := range s.logWires[node] {
				w.setCut(log)
			}
			for _, w := range slices.Concat(s.clientWires[node], s.logWires[node]) {
				held += w.held.Load()
			}
			return held
		}
		err := s.Injure(ctx, at, "cut "+node.Name+cut.name, cut.proof, func() error {
			if cut.clients != 0 {
				defer s.hindered(node, s.clock.Now())
			}
			before := set(cut.clients, cut.log)
			s.Hold(ctx, 0.15, noticed)
			if set(0, 0) == before {
				return errors.New("no byte met the cut")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// wipeNode replaces a node by one with an empty disk.
func wipeNode(ctx context.Context, s *Stage) error {
	node := s.PickNode(ctx)
	return s.Injure(ctx, 0.3, "wipe "+node.Name, droppedClients, func() error {
		if err := errors.Join(node.Wipe(), revive(ctx, node)); err != nil {
			return err
		}
		return until(ctx, "it had taken a new copy", func() bool { return copies(ctx, node) > 0 })
	})
}

// rollingRestart drains and restarts each node in turn, as an upgrade does.
func rollingRestart(ctx context.Context, s *Stage) error {
	for i, node := range s.Nodes {
		var drained proof
		if s.served(ctx, node) >= leastClients {
			drained = droppedClients
		}
		at := 0.2 + 0.6*float64(i)/float64(len(s.Nodes))
		err := s.Injure(ctx, at, "restart "+node.Name, drained, func() error { return revive(ctx, node) })
		if err != nil {
			return err
		}
	}
	return nil
}
