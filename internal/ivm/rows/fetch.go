package rows

import (
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// A node has far more rows and sets than its caches have room for. One read of memory takes as long as twenty that are begun together,
// with nothing between them. So whoever is about to read many first gives them all to one of these functions.

// FetchedAtOnce is how many reads are worth beginning together.
const FetchedAtOnce = 64

// Prefetch starts to fetch a row's memory, which is all of a short row. It does no harm to the zero Row.
func (r Row) Prefetch() { r.block.Prefetch(2) }

// Prefetch starts to fetch a set's memory, which is all of a set of one page. It does no harm to the zero Set.
func (s Set) Prefetch() { prefetchWhole(s.block) }

// Prefetch starts to fetch a bundle's memory. It does no harm to the zero Bundle.
func (b Bundle) Prefetch() { prefetchWhole(b.block) }

func prefetchWhole(b slab.Block) {
	const mostLines = 24
	b.Prefetch(min(b.Size()/mapped.CacheLine+2, mostLines))
}

// PrefetchSize starts to fetch only what Len, Bytes, Tables, Retain and Release read.
func (s Set) PrefetchSize() { s.block.Prefetch(1) }
