package registry

import (
	"sync"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/row"
)

// body is the operators' state of one View, which is frozen while nothing happens to it (see ivm.Frozen). It belongs to the
// view's step while that has begun, and otherwise to whoever holds the lock.
type body struct {
	running *ivm.View // nil while it is frozen, or before the first hydration
	frozen  ivm.Frozen
}

// spareBodies has the memory of views that have been frozen, for the next hydrations.
var spareBodies = sync.Pool{New: func() any { return new(ivm.View) }}

// reset returns a view that has yet to be hydrated.
func (b *body) reset(plan *ivm.Plan, args row.Row) *ivm.View {
	*b = body{running: spareBodies.Get().(*ivm.View)}
	b.running.Reset(plan, args)
	return b.running
}

// thaw returns the view as its last step left it.
func (b *body) thaw(plan *ivm.Plan, args row.Row, last ivm.Result) *ivm.View {
	if b.running == nil {
		*b = body{running: b.frozen.Thaw(plan, args, last)}
	}
	return b.running
}

// freeze reports whether the view was small enough.
func (b *body) freeze() bool {
	frozen, ok := b.running.Freeze()
	if ok {
		*b = body{frozen: frozen}
	}
	return ok
}

// freezeNew follows a view's first hydration. Only then is the memory kept for reuse: the pool would otherwise be given
// more than is taken from it, and hold that through the next garbage collection.
func (b *body) freezeNew() {
	if spare := b.running; b.freeze() {
		spare.Reset(nil, nil)
		spareBodies.Put(spare)
	}
}

// warmth is where a view stands with the freezer.
type warmth uint8

const (
	cold warmth = iota // the freezer does not list it: it is frozen, too large for that, or not hydrated
	idle               // it has not been used since the freezer last looked at it
	used
)

func (w *warmth) use() {
	if *w == idle {
		*w = used
	}
}

// freezer freezes the views that have had no step for some seconds. It is the clock algorithm of page replacement.
type freezer struct {
	thawed []*View // those that are not cold; some have ended since
	hand   int
}

// ticksPerSweep is how many ticks the hand takes to pass over all thawed views: about 5 s on a busy node.
const ticksPerSweep = 512

// add follows each step of a view.
func (f *freezer) add(v *View) {
	if v.body.running != nil && v.warmth == cold {
		v.warmth, f.thawed = used, append(f.thawed, v)
	}
}

// sweep follows each tick. It looks at a few views, and freezes those that have had no step since its last look.
func (f *freezer) sweep() {
	for range min(len(f.thawed), 1+len(f.thawed)/ticksPerSweep) {
		f.hand = (f.hand + 1) % len(f.thawed)
		v := f.thawed[f.hand]
		if v.state != ended && (v.state != current || v.task.Begun() || v.warmth == used) {
			v.warmth = idle
			continue
		}
		if v.state == current && v.body.running != nil {
			v.body.freeze()
		}
		v.warmth, f.thawed = cold, removeAt(f.thawed, int32(f.hand), func(*View) {})
	}
}
