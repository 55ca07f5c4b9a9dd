package views

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	planned "github.com/levada-sync/levada/internal/ivm/routing"
)

// planTemplates is those of one plan's templates that the predicate index has. Each costs every change of its table a key and
// a lookup, so it is added only by the first step that has a key under it. Steps run without the registry's lock.
type planTemplates struct {
	mu sync.Mutex
	// users is as plan.noteUser counts them. It is 0 if the plan has no view, though a step of one may run for longer.
	users atomic.Int64
	added planned.TemplateSet
	list  []*route.Template // those that were added; it is never changed, only replaced
}

func (t *planTemplates) close(index *route.Index[*View]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.list != nil {
		index.RemoveTemplates(t.list)
	}
	t.added, t.list = 0, nil
	t.users.Store(0)
}

// add reports whether the index now has some templates, and returns all that it has of the plan's.
func (t *planTemplates) add(index *route.Index[*View], plan *ivm.Plan, wanted planned.TemplateSet) (_ []*route.Template, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	users := int(t.users.Load())
	if users == 0 {
		return nil, false
	} else if wanted &^= t.added; wanted == 0 {
		return t.list, true
	}
	more := plan.Routing.TemplatesIn(wanted)
	if !index.AddTemplates(more, users) {
		return nil, false
	}
	t.added, t.list = t.added|wanted, slices.Concat(t.list, more)
	return t.list, true
}
