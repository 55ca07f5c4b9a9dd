package fault

import (
	"context"
	"time"
)

// rollingRestart drains and restarts each node in turn, as an upgrade does.
func rollingRestart() *Fault {
	inject := func(ctx context.Context, s *Stage) error {
		for i, node := range s.Cluster.Nodes {
			if err := s.At(ctx, 0.2+0.6*float64(i)/float64(len(s.Cluster.Nodes))); err != nil {
				return err
			}
			if err := s.Injure("restart "+node.Name, func() error { return revive(ctx, node) }); err != nil {
				return err
			}
		}
		return nil
	}
	return &Fault{Inject: inject, Proof: droppedClients, Within: 30 * time.Second}
}
