package rows

import (
	"sync/atomic"

	"github.com/levada-sync/levada/protocol"
)

// comparisons remembers how recent pairs of versions differ, so that all who go from one to the other share the work.
// An entry retains neither row and has none of their bytes. A newer one simply takes its slot.
type comparisons struct {
	slots [1 << comparisonBits]atomic.Pointer[comparison]
	made  atomic.Int64
}

const comparisonBits = 12

type comparison struct {
	old, new identity
	steps    []protocol.Splice
}

// identity tells a row from those that had its block before.
type identity struct {
	Row
	version uint64
	sum     uint32
	bytes   uint32
}

func (r Row) identity() identity {
	c := r.content()
	return identity{r, c.version, r.Sum(), uint32(len(c.cells))}
}

// Splices returns the steps from one version of a stored row to another. The caller must not change them.
func Splices(old, new Row) []protocol.Splice {
	all, from, to := &tableOf(new.block).comparisons, old.identity(), new.identity()
	slot := &all.slots[(from.sum*0x9e3779b1+to.sum)>>(32-comparisonBits)]
	known := slot.Load()
	if known == nil || known.old != from || known.new != to {
		known = &comparison{from, to, protocol.Splices(old.Cells(), new.Cells())}
		slot.Store(known)
		all.made.Add(1)
	}
	return known.steps
}

// Comparisons returns how often Splices has had to compare two rows.
func (t *Table) Comparisons() int64 { return t.comparisons.made.Load() }
