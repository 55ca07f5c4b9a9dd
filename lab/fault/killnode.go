package fault

import (
	"context"
	"time"
)

// killNode crashes one node. The others take its clients, and it comes back later on its old disk. If there are no
// others, it is started again at once.
func killNode() *Fault {
	inject := func(ctx context.Context, s *Stage) error {
		if err := s.At(ctx, 0.3); err != nil {
			return err
		}
		node := s.Pick(s.Cluster.Nodes)
		if len(s.Cluster.Nodes) == 1 {
			return s.Injure("kill "+node.Name, func() error { node.Kill(); return revive(ctx, node) })
		}
		_ = s.Injure("kill "+node.Name, func() error { node.Kill(); return nil })
		if err := s.At(ctx, 1); err != nil {
			return err
		}
		return revive(ctx, node)
	}
	return &Fault{Inject: inject, Proof: droppedClients, Within: 30 * time.Second}
}
