package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
)

// scoutAhead is how many operations are scouted at once.
const scoutAhead = 32

// scout brings the old rows of some operations into the cache side by side. Read one by one, each is a chain of misses.
type scout struct {
	runs   run.Scout
	keys   []byte
	sought []sought
	spans  []mapped.Span
	scarce bool // some of the runs are
}

type sought struct {
	layers *layers
	key    []byte
	hash   filter.Hash
}

// look scouts from an operation of the first transaction onwards, and returns how many it has passed.
func (s *scout) look(l *layout, transactions []row.Transaction, from int) (passed int) {
	s.keys, s.spans, s.scarce = s.keys[:0], s.spans[:0], false
	for i := 0; i < len(transactions) && passed < scoutAhead; i, from = i+1, 0 {
		for ops := transactions[i].Ops[from:]; len(ops) > 0 && passed < scoutAhead; ops, passed = ops[1:], passed+1 {
			s.add(l, &ops[0])
		}
	}
	if s.scarce {
		mapped.FetchFromDisk(s.spans...)
	}
	mapped.Fetch(s.spans...)
	for _, one := range s.sought {
		for _, r := range one.layers.runs {
			if s.runs.Add(r.Run, one.key, one.hash) {
				break
			}
		}
	}
	s.runs.Go()
	s.sought = slices.Delete(s.sought, 0, len(s.sought))
	return passed
}

func (s *scout) add(l *layout, op *row.Op) {
	if int(op.Table) >= len(l.tables) || op.Kind == row.Truncate || !wellFormed(l.schema.Tables[op.Table], op) {
		return
	}
	t, start := l.schema.Tables[op.Table], len(s.keys)
	if op.Key != nil && (op.Kind == row.Update || op.Kind == row.Delete) {
		s.keys = t.AppendKeySortKey(s.keys, op.Key)
	} else {
		s.keys = t.Indexes[0].AppendSortKey(s.keys, op.Row)
	}
	one := sought{&l.tables[t.ID], s.keys[start:], filter.Of(s.keys[start:])}
	s.spans = one.layers.filterSpans(s.spans, 0, 0, one.hash)
	s.sought = append(s.sought, one)
	s.scarce = s.scarce || slices.ContainsFunc(one.layers.runs, (*runFile).Scarce)
}
