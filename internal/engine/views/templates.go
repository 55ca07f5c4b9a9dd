package views

import (
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	planned "github.com/levada-sync/levada/internal/ivm/routing"
)

// planTemplates is those of one plan's templates that the predicate index has. Each costs every change of its table a key and
// a lookup, so it is added only by the first step that has a key under it. Steps run without the registry's lock.
type planTemplates struct {
	mu       sync.Mutex
	isOpen   bool // the plan has a view; a step of one may run for longer
	added    planned.TemplateSet
	declined planned.TemplateSet // the index had no room for them, so the views that need them are polled
	list     []*route.Template   // those that were added; it is never changed, only replaced
}

func (t *planTemplates) open() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isOpen = true
}

func (t *planTemplates) close(index *route.Index[*View]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.list != nil {
		index.RemoveTemplates(t.list)
	}
	t.isOpen, t.added, t.declined, t.list = false, 0, 0, nil
}

// add reports whether the index now has some templates, and returns all that it has of the plan's.
func (t *planTemplates) add(index *route.Index[*View], plan *ivm.Plan, wanted planned.TemplateSet) (_ []*route.Template, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isOpen || wanted&t.declined != 0 {
		return nil, false
	} else if wanted &^= t.added; wanted == 0 {
		return t.list, true
	}
	more := plan.Routing.TemplatesIn(wanted)
	if !index.AddTemplates(more) {
		t.declined |= wanted
		return nil, false
	}
	t.added, t.list = t.added|wanted, slices.Concat(t.list, more)
	return t.list, true
}
