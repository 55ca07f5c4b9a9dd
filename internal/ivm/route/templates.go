package route

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// templates is those under which changes are looked up.
type templates struct {
	mu      sync.Mutex
	edits   atomic.Int64
	byTable map[*row.Table][]*templateUse // never changed, only replaced: a Batch keeps the one that it was begun with
}

// templateUse is the templates of one name. It never changes.
type templateUse struct {
	*Template
	all    []*Template // one for each time that it was added
	judges []*Template // one of those for each Judge
}

func newUse(all []*Template) *templateUse {
	u := &templateUse{Template: all[0], all: all}
	for _, t := range all {
		isAlike := func(other *Template) bool { return t.Judge != "" && t.Judge == other.Judge }
		if len(u.judges) <= mostAsked.Value() && !slices.ContainsFunc(u.judges, isAlike) {
			u.judges = append(u.judges, t)
		}
	}
	return u
}

var mostAsked = threshold.New("plans with one template", 16, 1)

// sieves reports whether a change can concern none of the plans that have the template.
func (u *templateUse) sieves(c *store.Change) bool {
	passes := func(t *Template) bool { return t.Sieve == nil || t.Sieve(c) }
	return !mostAsked.ExceededBy(len(u.judges)) && !slices.ContainsFunc(u.judges, passes)
}

// movesNothing reports whether a change can concern only views that keep its row, in all the plans that have the template.
func (u *templateUse) movesNothing(c *store.Change) bool {
	moves := func(t *Template) bool { return t.Moves == nil || t.Moves(c) }
	return !mostAsked.ExceededBy(len(u.judges)) && !slices.ContainsFunc(u.judges, moves)
}

func placeOf(uses []*templateUse, t *Template) int {
	return slices.IndexFunc(uses, func(u *templateUse) bool { return u.salt == t.salt && u.name == t.name })
}

// maxTemplates bounds the templates of one table, because each costs a lookup for every change of that table. But a
// plan that is left without them has every change looked at by each of its views. So each doubling of a plan's users
// gives it room for a twelfth more, and the rare queries that have come first cannot keep a popular one out.
var maxTemplates = threshold.New("templates of a table", 96, 2, 5)

// AddTemplates has changes looked up under the templates of a plan that has so many users. It adds none, and reports
// false, if that would give one of their tables too many.
func (ts *templates) AddTemplates(added []*Template, users int) bool {
	room := min(bits.Len(uint(users/2)), 19) * maxTemplates.Value() / 12 // a changeKey has one byte for its template
	return ts.edit(added, room, func(uses []*templateUse, i int, t *Template) []*templateUse {
		if i < 0 {
			return append(uses, newUse([]*Template{t}))
		}
		uses[i] = newUse(append(slices.Clip(uses[i].all), t))
		return uses
	})
}

// RemoveTemplates undoes AddTemplates.
func (ts *templates) RemoveTemplates(removed []*Template) {
	ts.edit(removed, 0, func(uses []*templateUse, i int, t *Template) []*templateUse {
		all := slices.Clone(uses[i].all)
		place := slices.Index(all, t)
		if all = slices.Delete(all, place, place+1); len(all) == 0 {
			return slices.Delete(uses, i, i+1)
		}
		uses[i] = newUse(all)
		return uses
	})
}

// edit calls a function with a copy of the uses of each template's table, and the place of that template's name among them.
func (ts *templates) edit(list []*Template, room int, edit func([]*templateUse, int, *Template) []*templateUse) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	byTable := make(map[*row.Table][]*templateUse, len(ts.byTable))
	maps.Copy(byTable, ts.byTable)
	for _, t := range list {
		place := placeOf(byTable[t.Table], t)
		uses := edit(slices.Clone(byTable[t.Table]), place, t)
		if byTable[t.Table] = uses; len(uses) == 0 {
			delete(byTable, t.Table)
		} else if place < 0 && maxTemplates.ExceededBy(len(uses)-room) {
			return false
		}
	}
	ts.byTable = byTable
	ts.edits.Add(1)
	return true
}

// Begin fixes the templates under which a batch is matched. A later one may need a table that its snapshot lacks.
func (ts *templates) Begin(b *Batch) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	b.templates, b.edits = ts.byTable, ts.edits.Load()
}
