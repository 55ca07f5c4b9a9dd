// Package conditionmodel tries the rule for conditions on every short history of one row.
//
// Device A has two tabs, which share a queue, and device B has one. A tab may be behind the log, and behind the other tab's
// writes. One write may be rejected for another cause, such as a rule, and a rejected write may be retried, also anyway.
// A tab that shows another's write has the patches that this was made on, since both are read in one transaction.
// A maker has seen what its tab showed, and what the makers of the conditional writes beneath it had seen.
//
// This file is the rule, as internal/write/sqlgen and the clients have it. Only tests use the package.
package conditionmodel

import "slices"

type column int

const (
	text column = iota
	other
	version
	columns
	none = columns
)

// row is all zeros while it does not exist.
type row [columns]int

func (r row) exists() bool { return r[version] > 0 }

// set has a bit for each of some writes, or of their names.
type set uint

// flaw leaves a part out of the rule.
type flaw string

const (
	noFlaw         flaw = ""
	valuesOnly     flaw = "the named writes need not be saved"
	plainVouches   flaw = "a write without a condition vouches for what it found"
	anyStep        flaw = "a step need not be named"
	narrow         flaw = "only conditional writes leave trails"
	beforeDeferred flaw = "trails are left before deferred triggers"
	standsAlone    flaw = "a write does not stand for those that it names"
	renames        flaw = "a write takes the place of those that it names"
	shownOnly      flaw = "a condition lacks the confirmed value"
	guessCounts    flaw = "a step may have found the guess that was shown"
)

// write is one try.
type write struct {
	bit, name set
	kind      kind
	sets      row // zero where it sets nothing
	on        column
	shown     int
	confirmed int // beneath the pending writes
	after     set

	device, tab int
	at          int   // how much of the log its tab had
	beneath     []set // the bits of all that its tab showed as pending, in order
	shows, saw  set   // those and the saved ones; and with all that their makers saw
}

// namesOf returns a condition's "after".
func namesOf(pending []*write) (names set) {
	for _, w := range pending {
		names = names&^w.after | w.name
	}
	return names
}

// anyway returns a retry without its condition.
func (w write) anyway() write {
	if w.after != 0 {
		w.name = w.bit << 16
	}
	w.on, w.after = none, 0
	return w
}

// step has found 0 if its write vouches for the value. It is guessed if the write gave one that was not stored.
type step struct {
	by      set
	found   int
	guessed bool
}

type trail struct {
	value int
	steps []step
}

// database is copied, and never changed.
type database struct {
	row    row
	saved  set
	trails [columns]trail
	named  []*write // the saved writes that name others
}

// withNamed adds the writes for which some stand.
func (d database) withNamed(names set) set {
	for _, w := range slices.Backward(d.named) {
		if w.name&names != 0 {
			names |= w.after
		}
	}
	return names
}

func (d database) passes(w *write, f flaw) bool {
	if w.after&^d.saved != 0 && f != valuesOnly {
		return false
	}
	stored, t := d.row[w.on], d.trails[w.on]
	if stored == w.shown {
		return true
	}
	showsGuess, names := false, d.withNamed(w.after)
	for _, s := range slices.Backward(t.steps) {
		showsGuess = showsGuess || s.guessed && f != guessCounts
		if t.value != stored || s.by&names == 0 && f != anyStep {
			break
		} else if s.found == 0 || s.found == w.shown && !showsGuess || s.found == w.confirmed && f != shownOnly {
			return true
		}
	}
	return false
}

// save returns the database after a write that passes.
func (d database) save(w *write, a app, f flaw) database {
	found := d.row
	for c, value := range w.sets {
		if value != 0 {
			d.row[c] = value
		}
	}
	left := d.row
	if a.trigger != noTrigger {
		d.row[version] = max(found[version], w.sets[version]) + 1
	}
	if a.tidies && w.sets[text] != 0 {
		d.row[text]++
	}
	if a.trigger != deferred || f != beforeDeferred {
		left = d.row
	}
	if d.saved |= w.name; w.kind == mutator || f == narrow && w.on == none {
		return d
	}
	if w.after != 0 && f != standsAlone && f != renames {
		d.named = append(slices.Clip(d.named), w)
	}
	for c := range columns {
		given, noted := w.sets[c], step{by: w.name, found: found[c]}
		if c == w.on && (w.after != 0 || given != 0) {
			given = w.shown
		} else if given != left[c] && found.exists() {
			noted.guessed, given = given != 0, 0
		}
		t := trail{d.trails[c].value, slices.Clone(d.trails[c].steps)}
		switch changed := found[c] != left[c]; {
		case given != 0 && (given != left[c] || t.steps != nil || c == w.on), changed && f == plainVouches:
			t = trail{left[c], []step{{by: w.name}}}
		case given != 0 || !changed && !noted.guessed:
		case t.value == found[c]:
			t = trail{left[c], append(t.steps, noted)}
		default:
			t = trail{left[c], []step{noted}}
		}
		for i, s := range t.steps {
			if s.by&w.after != 0 && f == renames {
				t.steps[i].by = w.name
			}
		}
		d.trails[c] = t
	}
	return d
}
