package views

import "slices"

// Span is the ticks at which each of some views has a known result: those from From to To, but for the ticks that one of
// the views has passed over.
type Span struct {
	From, To int64
	// Slowest is the last view that keeps To from being the latest whole tick, if any.
	Slowest *View

	gaps []gap
}

// Span returns the ticks from one on, up to the latest that is whole. Narrow then leaves those at which a view has a result.
func (r *Registry) Span(from int64) Span { return Span{From: from, To: r.ticks.published.whole.Tick} }

// Narrow leaves the ticks at which the view has a result. For a personal part, it must be given the shared part too.
func (s *Span) Narrow(v *View) {
	since, through := v.since(), v.through
	if !v.isHydrated() {
		since, through = never, 0
	} else if len(v.plan.registry.large.all) > 0 {
		through = v.known()
	}
	if s.From = max(s.From, since); through < s.To || through == s.To && s.Slowest != nil {
		s.To, s.Slowest = through, v
	}
	for i := range v.older() {
		if g := v.older()[i].gap; g.next > s.From && g.last.Tick < s.To {
			s.gaps = append(slices.Clip(s.gaps), g) // a Span may have been copied
		}
	}
}

// Has reports whether a tick is in the span.
func (s *Span) Has(tick int64) bool { return s.From <= tick && tick <= s.To && s.gapAt(tick) < 0 }

func (s *Span) gapAt(tick int64) int {
	return slices.IndexFunc(s.gaps, func(g gap) bool { return g.has(tick) })
}

// LatestIsWhole reports whether the latest tick that is published ends at a commit, and no view has gone beyond it. Every
// view that IsCurrent then has a result there.
func (r *Registry) LatestIsWhole() bool { return r.ticks.published.isWhole() && !r.isAhead }

// Whole returns the last whole tick in a span, if it has one.
func (r *Registry) Whole(s Span) (Stamp, bool) {
	if s.To < s.From {
		return Stamp{}, false
	}
	whole := r.ticks.wholeAt(s.To)
	for i := s.gapAt(whole.Tick); i >= 0; i = s.gapAt(whole.Tick) {
		whole = s.gaps[i].last
	}
	return whole, whole.Tick >= s.From
}
