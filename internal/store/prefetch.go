package store

import (
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// prefetcher brings the old rows of a tick's next operations into memory and the processor's cache. Looking up one row is
// a chain of misses, each of which waits for the last. Taking many lookups through each step together overlaps those
// waits. It changes nothing but speed.
type prefetcher struct {
	runs   run.Prefetcher
	keys   []byte
	wanted []wantedKey
	spans  []mapped.Span
}

type wantedKey struct {
	runs []*runFile // that are yet to be asked
	key  []byte
	hash filter.Hash
}

// prefetch starts at operation number from of the first transaction, and returns how many operations it has covered.
func (p *prefetcher) prefetch(turn *pager.Turn, s *snapshot, transactions []row.Transaction, from int) (passed int) {
	p.keys, p.spans = p.keys[:0], p.spans[:0]
	most := run.BatchSize(turn)
	for i := 0; i < len(transactions) && passed < most; i, from = i+1, 0 {
		for ops := transactions[i].Ops[from:]; len(ops) > 0 && passed < most; ops, passed = ops[1:], passed+1 {
			p.add(turn, s, &ops[0])
		}
	}
	mapped.Fetch(p.spans...)
	p.fetch(turn, p.wanted)
	clear(p.wanted)
	p.wanted = p.wanted[:0]
	return passed
}

// fetch looks for each key in the first of its runs that may have it. With a turn it goes on to the next where that one did
// not, since a miss is then too dear to be left to the lookup. It overwrites the list.
func (p *prefetcher) fetch(turn *pager.Turn, wanted []wantedKey) {
	if p.runs.Turn = turn; turn != nil {
		for _, one := range wanted {
			for _, r := range one.runs {
				p.runs.WantFilter(r.Run, one.key, one.hash)
			}
		}
		turn.Read()
	}
	for len(wanted) > 0 {
		sought := wanted[:0]
		for _, one := range wanted {
			for i, r := range one.runs {
				if p.runs.Add(r.Run, one.key, one.hash) {
					sought = append(sought, wantedKey{one.runs[i+1:], one.key, one.hash})
					break
				}
			}
		}
		wanted = sought[:0]
		p.runs.Fetch(func(number int) { wanted = append(wanted, sought[number]) })
	}
}

func (p *prefetcher) add(turn *pager.Turn, s *snapshot, op *row.Op) {
	l := s.layout
	if int(op.Table) >= len(l.tables) || op.Kind == row.Truncate || !wellFormed(l.schema.Tables[op.Table], op) {
		return
	}
	t, start := l.schema.Tables[op.Table], len(p.keys)
	if op.Key != nil && (op.Kind == row.Update || op.Kind == row.Delete) {
		p.keys = t.AppendKeySortKey(p.keys, op.Key)
	} else {
		p.keys = t.Indexes[0].AppendSortKey(p.keys, op.Row)
	}
	layers, key := &l.tables[t.ID], p.keys[start:]
	hash := filter.Of(key)
	if turn != nil {
		for _, memtable := range layers.all[len(layers.runs):] {
			if _, ok := memtable.Find(key, hash, s.tick); ok {
				return
			}
		}
	}
	p.spans, p.wanted = layers.filterSpans(p.spans, hash), append(p.wanted, wantedKey{layers.runs, key, hash})
}
