package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/report"
)

// noticed is how long a node must be silent for its clients to be sure to leave it, in seconds.
const noticed = 6

// killNode crashes one node. The others take its clients, and it comes back later on its old disk. If there are no
// others, it is started again at once.
func killNode(ctx context.Context, s *Stage) error {
	node, alone := s.PickNode(ctx), len(s.Nodes) == 1
	err := s.on(node).Injure(ctx, 0.3, "kill "+node.Name, droppedClients, func() error {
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
	return s.on(node).Injure(ctx, 0.2, "pause "+node.Name, droppedClients, func() error {
		node.Pause()
		s.Hold(ctx, 0.3, noticed)
		node.Resume()
		return nil
	})
}

// stallNode freezes a node for a second, as a busy host does: once before its clients have spares, and twice after.
func stallNode(ctx context.Context, s *Stage) (err error) {
	for _, at := range []float64{0, 0.4, 0.8} {
		node := s.PickNode(ctx)
		err = errors.Join(err, s.on(node).Injure(ctx, at, "stall "+node.Name, s.handedOver(), func() error {
			node.Pause()
			s.Hold(ctx, 0, 1)
			node.Resume()
			return nil
		}))
	}
	return err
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
		err := s.on(node).Injure(ctx, at, "cut "+node.Name+cut.name, cut.proof, func() error {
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

func cutFromLog(ctx context.Context, s *Stage) error {
	return s.cutOff(ctx, "the log", func(node *devcluster.Process) []*wire { return s.logWires[node] })
}

func cutFromPostgres(ctx context.Context, s *Stage) error {
	return s.cutOff(ctx, "Postgres", func(node *devcluster.Process) []*wire { return []*wire{s.postgresWires[node]} })
}

// cutOff parts one node from something that the others still reach. Its clients must have been handed over to those
// while the cut lasts, though the node goes on answering them.
func (s *Stage) cutOff(ctx context.Context, from string, wiresOf func(*devcluster.Process) []*wire) error {
	const seconds = 8 // five to move, and some for the load to tell of it
	if len(s.Nodes) == 1 {
		return errors.New("this fault needs --nodes 2 or more")
	}
	node := s.PickNode(ctx)
	return s.on(node).Injure(ctx, 0.1, "cut "+node.Name+" off from "+from, s.handedOver(), func() error {
		for _, w := range wiresOf(node) {
			w.setCut(toServer | toCaller)
			defer w.setCut(0)
		}
		s.Hold(ctx, 0.4, seconds)
		switch stayed := s.served(ctx, node); {
		case !s.alone: // another fault may have left them nowhere to go
		case stat(ctx, "unfit", node) == 0:
			return errors.New("the node still says that it is ready")
		case stayed > 0:
			return fmt.Errorf("%d clients are still on the node", stayed)
		}
		return nil
	})
}

// handedOver is the proof of an injury that must disconnect nobody. There is none while others overlap it.
func (s *Stage) handedOver() proof {
	if !s.alone {
		return nil
	}
	return droppedNobody
}

// wipeNode replaces a node by one with an empty disk.
func wipeNode(ctx context.Context, s *Stage) error {
	node := s.PickNode(ctx)
	return s.on(node).Injure(ctx, 0.3, "wipe "+node.Name, droppedClients, func() error {
		if err := errors.Join(node.Wipe(), revive(ctx, node)); err != nil {
			return err
		}
		return until(ctx, "it had taken a new copy", func() bool { return copies(ctx, node) > 0 })
	})
}

const allWiped = "wipe every node"

// wipeAllNodes leaves no copy anywhere, so one is taken afresh from Postgres while the epoch goes on.
func wipeAllNodes(ctx context.Context, s *Stage) error {
	return s.Injure(ctx, 0.3, allWiped, droppedClients, func() (err error) {
		for _, node := range s.Nodes {
			node.Pause() // or the first node's clients would resume on the last
		}
		for _, node := range s.Nodes {
			err = errors.Join(err, node.Wipe())
		}
		if err := errors.Join(err, s.startAll(ctx, s.Nodes)); err != nil {
			return err
		}
		return until(ctx, "a node had copied Postgres", func() bool { return stat(ctx, "postgres_copies", s.Nodes...) > 0 })
	})
}

// rollingRestart drains and restarts each node in turn, as an upgrade does. Clients are disconnected only if there is no
// other node.
func rollingRestart(ctx context.Context, s *Stage) error {
	for i, node := range s.Nodes {
		at := 0.2 + 0.6*float64(i)/float64(len(s.Nodes))
		if err := s.At(ctx, at); err != nil {
			return err
		}
		others := slices.Delete(slices.Clone(s.Nodes), i, i+1)
		hasClients, handedOver := s.served(ctx, node) >= leastClients, false
		drained := func(w report.Window) error {
			return judgeDrain(w, hasClients, handedOver, s.alone && len(others) > 0)
		}
		err := s.on(node).Injure(ctx, at, "restart "+node.Name, drained, func() error {
			before := stat(ctx, "clients_prepared", others...)
			err := revive(ctx, node)
			handedOver = stat(ctx, "clients_prepared", others...) > before
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// judgeDrain is the proof of a restart. If the node had clients, they must have felt it. Where another node is sure to be
// well, they must have been handed over, and none disconnected. Otherwise either will do.
func judgeDrain(w report.Window, hadClients, handedOver, anotherIsWell bool) error {
	switch {
	case anotherIsWell && hadClients && !handedOver:
		return errors.New("no client was handed over")
	case anotherIsWell:
		return droppedNobody(w)
	case hadClients && !handedOver:
		return droppedClients(w)
	}
	return nil
}
