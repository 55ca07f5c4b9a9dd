package replica

import (
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// WithTypes returns a write's operations with the types that their columns have in the replica, so that a node can tell if a
// migration changes one before the write arrives. A write that names any type is left as it is.
func (r *Replica) WithTypes(ops []protocol.Op) []protocol.Op {
	if r == nil || slices.ContainsFunc(ops, func(op protocol.Op) bool { return op.Types != nil }) {
		return ops
	}
	ops = slices.Clone(ops)
	named := map[[2]string]bool{}
	for i, op := range ops {
		t := r.whole.Table(op.Table())
		for name := range op.Row {
			if t == nil || named[[2]string{t.Name, name}] || t.Column(name) < 0 {
				continue
			}
			if ops[i].Types == nil {
				ops[i].Types = map[string]string{}
			}
			named[[2]string{t.Name, name}], ops[i].Types[name] = true, t.Type(t.Column(name)).Label()
		}
	}
	return ops
}
