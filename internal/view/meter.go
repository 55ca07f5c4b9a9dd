package view

// Meter shares out the rest of a tick that has already taken half of Budget.TickWork. Other ticks never ask it.
type Meter interface {
	// Start comes before the first view of each such tick.
	Start()
	// Allow returns how much work a view may take, and Charge then tells what it took.
	Allow(v *View) int
	Charge(work int)
}

func (s *Set) meteredTick(v *View, first bool) {
	if first {
		s.Meter.Start()
	}
	r := &s.run
	r.begin(v, min(s.Meter.Allow(v), r.budget.TickWork))
	if r.guard(r.tick); v.err == ErrOverworked && r.maxWork < r.budget.TickWork {
		v.err, r.work = ErrSetAside, r.maxWork // work is counted before it is done
	}
	s.Meter.Charge(r.work + r.visited/visitsPerWork)
}
