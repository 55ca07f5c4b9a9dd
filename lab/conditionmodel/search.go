package conditionmodel

import (
	"fmt"
	"slices"
)

type kind string

const (
	conditional kind = "sets the text on a condition"
	aside       kind = "sets the other column on a condition on that"
	plain       kind = "sets the text"
	guessing    kind = "sets the text, and guesses the version"
	mutator     kind = "sets the text by a mutator"
	insert      kind = "inserts the row"
)

type trigger int

const (
	noTrigger trigger = iota
	immediate
	deferred
)

type app struct {
	on      column // of its conditional writes
	trigger trigger
	raises  bool // each of its writes raises the version
	tidies  bool // its trigger also changes each text that is given
	kinds   []kind
}

// What can go wrong.
const (
	unsafe   = "a write replaced a change that its maker had not seen"
	needless = "a write was rejected, though all beneath it were saved in order and nobody else changed its column"
)

type entry struct {
	*write
	saved bool
	db    database // after it
}

// view is how much a tab has of the log, and of the tries.
type view struct{ at, known int }

type event struct {
	what string
	*write
}

type search struct {
	app
	flaw                      flaw
	writes, retries, failures int // that are left

	made   int
	tries  []*write
	log    []entry
	views  [3]view
	events []event

	histories int
	found     map[string][]string // the shortest history of each
}

var tabs = [3]struct {
	name   string
	device int
}{{"A1", 0}, {"A2", 0}, {"B", 1}}

func (s *search) dbAt(at int) database {
	if at > 0 {
		return s.log[at-1].db
	} else if slices.Contains(s.kinds, insert) {
		return database{}
	}
	return database{row: row{1, 1, 1}}
}

func (s *search) isSettled(w *write, at int) bool {
	return slices.ContainsFunc(s.log[:at], func(e entry) bool { return e.write == w })
}

// after explores all that can follow an event.
func (s *search) after(what string, w *write) {
	s.histories++
	s.events = append(s.events, event{what, w})
	s.explore()
	s.events = s.events[:len(s.events)-1]
}

func (s *search) explore() {
	for device := range 2 {
		if i := slices.IndexFunc(s.tries, func(w *write) bool { return w.device == device && !s.isSettled(w, len(s.log)) }); i >= 0 {
			s.settle(s.tries[i])
		}
	}
	for tab := range tabs {
		s.inEachView(tab, func(at int, pending []*write) {
			if s.writes > 0 && (tab != 1 || slices.ContainsFunc(s.tries, func(w *write) bool { return w.tab == 0 })) {
				s.makeEach(tab, at, pending)
			}
			if s.retries > 0 && tab != 1 {
				s.retryEach(tab, at)
			}
		})
	}
}

func (s *search) settle(w *write) {
	db := s.dbAt(len(s.log))
	record := func(what string, e entry) {
		s.log = append(s.log, e)
		s.after(what, w)
		s.log = s.log[:len(s.log)-1]
	}
	passes := db.row.exists() != (w.kind == insert)
	if passes && w.on != none {
		passes = db.passes(w, s.flaw)
		s.judge(w, passes)
	}
	if !passes {
		record("is rejected", entry{w, false, db})
		return
	}
	record("is saved", entry{w, true, db.save(w, s.app, s.flaw)})
	if s.failures > 0 {
		s.failures--
		record("is forbidden", entry{w, false, db})
		s.failures++
	}
}

func (s *search) judge(w *write, passes bool) {
	var unseen, unshown, lastSetter set
	var beneath []set
	exact := true
	for _, e := range s.log {
		if !e.saved {
			continue
		}
		if unseen |= e.bit &^ w.saw; e.sets[w.on] != 0 {
			lastSetter = e.bit
		}
		if w.on == version || e.sets[w.on] != 0 {
			unshown |= e.bit &^ w.shows
		}
		if slices.Contains(w.beneath, e.bit) {
			beneath, exact = append(beneath, e.bit), exact && e.name == e.bit && (e.kind != mutator || s.trigger == noTrigger)
		}
	}
	switch {
	case passes && (w.on == version && unseen != 0 || unseen&lastSetter != 0):
		s.note(unsafe, w)
	case !passes && unshown == 0 && exact && slices.Equal(beneath, w.beneath):
		s.note(needless, w)
	}
}

func (s *search) note(what string, w *write) {
	if had := s.found[what]; had != nil && len(had) <= len(s.events)+1 {
		return
	}
	s.found[what] = nil
	for _, e := range append(slices.Clone(s.events), event{"is judged", w}) {
		line := fmt.Sprintf("%s's write %b, which %s on %b, %s", tabs[e.tab].name, e.bit, e.kind, e.beneath, e.what)
		s.found[what] = append(s.found[what], line)
	}
}

func (s *search) inEachView(tab int, use func(at int, pending []*write)) {
	was, device := s.views[tab], tabs[tab].device
	for at := was.at; at <= len(s.log); at++ {
		last := -1
		for known := was.known; known <= len(s.tries); known++ {
			if slices.ContainsFunc(s.tries[:known], func(w *write) bool { return w.device == device && w.at > at }) {
				break
			}
			var pending []*write
			for i, w := range s.tries {
				if w.device == device && (i < known || w.tab == tab) && !s.isSettled(w, at) {
					pending = append(pending, w)
				}
			}
			if len(pending) > last {
				last, s.views[tab] = len(pending), view{at, known}
				use(at, pending)
			}
		}
	}
	s.views[tab] = was
}

func (s *search) try(what string, w *write) {
	s.tries = append(s.tries, w)
	s.after(what, w)
	s.tries = s.tries[:len(s.tries)-1]
}

func (s *search) makeEach(tab, at int, pending []*write) {
	base := write{bit: 1 << s.made, name: 1 << s.made, on: none, device: tabs[tab].device, tab: tab, at: at}
	shown := s.dbAt(at).row
	for _, e := range s.log[:at] {
		if e.saved {
			base.shows |= e.bit
		}
	}
	var laid []*write
	for _, w := range pending {
		if shown.exists() == (w.kind == insert) {
			continue // its guess shows nothing
		}
		for c, value := range w.sets {
			if value != 0 {
				shown[c] = value
			}
		}
		if laid, base.beneath, base.shows = append(laid, w), append(base.beneath, w.bit), base.shows|w.bit; w.on != none {
			base.saw |= w.saw
		}
	}
	base.saw |= base.shows
	s.made, s.writes = s.made+1, s.writes-1
	for _, k := range s.kinds {
		w := base
		switch w.kind, w.sets[text] = k, 10*s.made; {
		case shown.exists() == (k == insert):
			continue
		case k == insert:
			w.sets = row{1, 1, 1} // as on every device
		case k == conditional:
			w.on, w.shown, w.after = s.on, shown[s.on], namesOf(laid)
		case k == aside:
			w.sets, w.on, w.shown, w.after = row{other: 10 * s.made}, other, shown[other], namesOf(laid)
		}
		if w.on != none {
			w.confirmed = s.dbAt(at).row[w.on]
		}
		if s.raises || k == guessing {
			w.sets[version] = shown[version] + 1
		}
		s.try("is made", &w)
	}
	s.made, s.writes = s.made-1, s.writes+1
}

func (s *search) retryEach(tab, at int) {
	s.retries--
	for _, e := range s.log[:at] {
		later := s.tries[slices.Index(s.tries, e.write)+1:]
		if e.saved || e.device != tabs[tab].device || slices.ContainsFunc(later, func(w *write) bool { return w.bit == e.bit }) {
			continue
		}
		again := *e.write
		again.tab, again.at = tab, at
		if s.try("is retried", &again); again.on != none && !s.raises { // to save an old version anyway would use it twice
			s.try("is retried anyway", new(again.anyway()))
		}
	}
	s.retries++
}
