package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/row/zone"
)

// confirmZones returns once the node's time zones are those of a run of Postgres. If some were not, the views must start again.
func (n *Node) confirmZones(ctx context.Context, history uint64) error {
	var changed error
	err := retry.Ask(ctx, n.options.Logger, func(context.Context) error {
		if changed = n.zones.Confirm(history); errors.Is(changed, zone.ErrChanged) {
			return nil
		}
		return changed
	})
	return cmp.Or(err, changed)
}
