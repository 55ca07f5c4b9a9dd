package ivm

import (
	"fmt"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Audit hydrates a view once more, with no loan, and says how a result that it has for that snapshot differs. So it checks every
// shortcut at once: routes, sieves, the Filter, swaps, loans, and the sets of columns by which operators pass over a change.
// Mentions are not compared, since either side may have some too many (common.go).
// It gives up after so much work, and returns what it has spent. Only builds with the tag invariants call it.
func (v Named) Audit(env Env, have Result, snapshot store.Reader, feeds []rows.Set, most int) (work int, err error) {
	if have.Fact == compile.Something && v.Plan.Kind != compile.AnyRow { // it has given up
		return 0, nil
	}
	env.Advisor, env.Trace = nil, nil
	fresh := NewView(v.Plan, v.Args)
	defer fresh.release()
	want := fresh.Hydrate(&env, Input{Snapshot: snapshot, Feeds: feeds, Pause: func(work int) bool { return work < most }})
	switch {
	case want.Err != nil, fresh.lists == nil:
		return want.Work, nil
	case have.Fact != want.Fact:
		return want.Work, fmt.Errorf("its fact is %q, and should be %q", have.Fact, want.Fact)
	}
	err = v.Plan.compare("rows", have.Rows, want.Rows)
	for i := 0; err == nil && i < len(want.Exports); i++ {
		err = v.Plan.compare("exports", have.Exports[i], want.Exports[i])
	}
	return want.Work, err
}

func (p *Plan) compare(what string, have, want rows.Set) error {
	for m := range want.All() {
		switch kept := have.Version(m.Row); {
		case kept.IsZero():
			return fmt.Errorf("its %s lack %q of table %d", what, m.Cells(), m.Table())
		case !kept.SameCells(m.Row):
			return fmt.Errorf("its %s have %q of table %d for %q", what, kept.Cells(), m.Table(), m.Cells())
		case kept.Version() != m.Version() && m.Table() != row.AggregateTable && !p.keepsPiecesOf(m.Table()):
			return fmt.Errorf("its %s have %q of table %d as of version %d, and not %d", what, m.Cells(), m.Table(), kept.Version(), m.Version())
		}
	}
	if have.Len() != want.Len() {
		return fmt.Errorf("it has %d %s, and should have %d", have.Len(), what, want.Len())
	}
	return nil
}
