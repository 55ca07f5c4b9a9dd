package views

import (
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/byrow"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// body is the operators' state of one View, which is frozen while nothing happens to it (see ivm.Frozen). It belongs to the
// view's step while that has begun, and otherwise to whoever owns the lock.
type body struct {
	running *ivm.View // nil while it is frozen, or before the first hydration
	frozen  ivm.Frozen
}

// reset returns a view that has yet to be hydrated.
func (b *body) reset(plan *ivm.Plan, args row.Row) *ivm.View {
	b.release()
	b.running = plan.Open(args)
	return b.running
}

// release lets go of the body's rows.
func (b *body) release() {
	if b.frozen.Release(); b.running != nil {
		b.running.Close()
		b.running = nil
	}
}

// thaw returns the view as its last step left it.
func (b *body) thaw(plan *ivm.Plan, args row.Row, last ivm.Result) *ivm.View {
	if b.running == nil {
		b.running = b.frozen.Thaw(plan, args, last)
	}
	return b.running
}

// freeze does nothing to a view that is too large.
func (b *body) freeze() {
	if frozen, ok := b.running.Freeze(); ok {
		*b = body{frozen: frozen}
	}
}

// Most views that are hit are not hit again for a long time. So a step that has thawed one freezes it again, while its memory
// is still in the processor's cache. Only a view that two steps within busyTicks have needed thawed is left to the freezer, or
// to a later step that could have done with a swap.
var busyTicks = threshold.New("ticks between two thaws", 128, 0, 2)

// cool follows a repair. It takes the body as it was before that, and whether a swap would have done. It returns how many
// places it has frozen.
func (b *body) cool(before body, at *tick, swaps bool) (places int) {
	mark := before.frozen.Mark
	if isBusy := before.running != nil && !swaps || !busyTicks.ExceededBy(int(mark-uint32(at.number))); !isBusy && b.running.MayFreeze() {
		places = b.running.Places()
		b.freeze()
	}
	if b.frozen.Mark = mark; !swaps || before.running == nil {
		b.frozen.Mark = uint32(at.number) + uint32(busyTicks.Value())
	}
	return places
}

// kept is ivm.View.Kept.
func (b *body) kept() byrow.Kept {
	if b.running != nil {
		return b.running.Kept()
	}
	return b.frozen.Kept()
}

// skipTo is ivm.View.SkipTo.
func (b *body) skipTo(plan *ivm.Plan, c *ivm.FeedChange) bool {
	if b.running != nil {
		return b.running.SkipTo(c)
	}
	return b.frozen.SkipTo(plan, c)
}

// warmth is where a view stands with the freezer.
type warmth uint8

const (
	cold warmth = iota // the freezer does not list it: it is frozen, too large for that, or not hydrated
	idle               // it has not been used since the freezer last looked at it
	used
	freezing // its body belongs to Registry.Match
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
	chosen []*View // that are freezing
}

// ticksPerSweep is how many ticks the hand takes to pass over all thawed views: about 5 s on a busy node.
const ticksPerSweep = 512

// add follows each step of a view.
func (f *freezer) add(v *View) {
	if v.body.running != nil && v.warmth == cold {
		v.warmth, f.thawed = used, append(f.thawed, v)
	}
}

// sweep comes before each tick. It looks at a few views, and chooses those that have had no step since its last look.
func (f *freezer) sweep() {
	for range min(len(f.thawed), 1+len(f.thawed)/ticksPerSweep) {
		f.hand = (f.hand + 1) % len(f.thawed)
		v := f.thawed[f.hand]
		if v.state != ended && (v.state != current || v.task.Begun() || v.warmth == used) {
			v.warmth = idle
			continue
		}
		v.warmth, f.thawed = cold, removeAt(f.thawed, int32(f.hand), func(*View) {})
		if v.state == current && v.body.running != nil {
			v.warmth, f.chosen = freezing, append(f.chosen, v)
		}
	}
}

// freeze needs no lock.
func (f *freezer) freeze() {
	for _, v := range f.chosen {
		v.body.freeze()
	}
}

// finish gives the chosen views their bodies back.
func (f *freezer) finish() {
	for _, v := range f.chosen {
		if v.warmth = cold; v.state == ended {
			v.body.release()
		} else {
			v.schedule()
		}
	}
	clear(f.chosen)
	f.chosen = f.chosen[:0]
}
