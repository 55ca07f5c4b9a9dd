package view

// Meter shares out the work of ticks. It is asked only about the views that are Metered, and about all in a tick that
// has already taken half of Budget.TickWork.
type Meter interface {
	// Allow returns how much work a view may take, and Charge then tells what it took.
	Allow(v *View) int
	Charge(work int)
}

func (s *Set) meteredTick(v *View) {
	r := &s.run
	r.begin(v, min(s.Meter.Allow(v), r.budget.TickWork))
	r.guard(r.tick)
	if v.err == ErrOverworked && r.maxWork < r.budget.TickWork {
		v.err, r.work = ErrSetAside, r.maxWork // work is counted before it is done
	}
	s.Meter.Charge(r.work + r.visited/visitsPerWork)
}
