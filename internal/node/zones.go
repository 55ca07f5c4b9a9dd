package node

import "context"

// confirmZones comes before each commit is applied. In another run of Postgres, time zones may have other rules.
func (n *Node) confirmZones(_ context.Context, history uint64) error {
	if n.zones.Outlived(history) {
		n.rereadZones()
	}
	return nil
}

func (n *Node) rereadZones() { n.engine.RereadZones(n.zones.Forget) }
