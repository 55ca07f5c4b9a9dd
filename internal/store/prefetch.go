package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// prefetchAhead is how many operations have their old rows prefetched together.
const prefetchAhead = 32

// prefetcher brings the old rows of a tick's next operations into the processor's cache. Looking up one row is a chain
// of cache misses, each of which waits for the last. Taking many lookups through each step together overlaps those
// waits. It changes nothing but speed.
type prefetcher struct {
	runs     run.Prefetcher
	keys     []byte
	wanted   []wantedKey
	spans    []mapped.Span
	uncached bool // some of the runs are not in memory
}

type wantedKey struct {
	layers *layers
	key    []byte
	hash   filter.Hash
}

// prefetch starts at operation number from of the first transaction, and returns how many operations it has covered.
func (p *prefetcher) prefetch(l *layout, transactions []row.Transaction, from int) (passed int) {
	p.keys, p.spans, p.uncached = p.keys[:0], p.spans[:0], false
	for i := 0; i < len(transactions) && passed < prefetchAhead; i, from = i+1, 0 {
		for ops := transactions[i].Ops[from:]; len(ops) > 0 && passed < prefetchAhead; ops, passed = ops[1:], passed+1 {
			p.add(l, &ops[0])
		}
	}
	if p.uncached {
		mapped.FetchFromDisk(p.spans...)
	}
	mapped.Fetch(p.spans...)
	for _, one := range p.wanted {
		for _, r := range one.layers.runs {
			if p.runs.Add(r.Run, one.key, one.hash) {
				break
			}
		}
	}
	p.runs.Fetch()
	p.wanted = slices.Delete(p.wanted, 0, len(p.wanted))
	return passed
}

func (p *prefetcher) add(l *layout, op *row.Op) {
	if int(op.Table) >= len(l.tables) || op.Kind == row.Truncate || !wellFormed(l.schema.Tables[op.Table], op) {
		return
	}
	t, start := l.schema.Tables[op.Table], len(p.keys)
	if op.Key != nil && (op.Kind == row.Update || op.Kind == row.Delete) {
		p.keys = t.AppendKeySortKey(p.keys, op.Key)
	} else {
		p.keys = t.Indexes[0].AppendSortKey(p.keys, op.Row)
	}
	one := wantedKey{&l.tables[t.ID], p.keys[start:], filter.Of(p.keys[start:])}
	p.spans = one.layers.filterSpans(p.spans, one.hash)
	p.wanted = append(p.wanted, one)
	p.uncached = p.uncached || slices.ContainsFunc(one.layers.runs, (*runFile).Uncached)
}
