package declare

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A phone may be offline for months, so no silence shows that a declaration is unused. One that a release changes or removes
// is therefore kept until a date, or withdrawn, as a person says. See journal/2980.

// Kept is a declaration that the configuration no longer has, and that older apps may still open.
type Kept struct {
	Label string          `json:"label"` // "NAME@HASH", since a name may have had several
	Query json.RawMessage `json:"query"`
	Until int64           `json:"until"` // in Unix seconds, by Postgres's clock
	// Unasked says that nobody gave the date: it is kept only for its URL, and goes with the declaration that covers it.
	Unasked bool `json:"unasked,omitempty"`
}

// KeptIn reads row.Schema.KeptQueries.
func KeptIn(text []byte) (kept []Kept) {
	_ = json.Unmarshal(text, &kept) // there may be none
	return kept
}

// Name returns the one that it had in the configuration.
func (k Kept) Name() string { return k.Label[:max(strings.LastIndex(k.Label, "@"), 0)] }

// End says until when it is kept.
func (k Kept) End() string { return time.Unix(k.Until, 0).UTC().Format("2006-01-02 15:04 UTC") }

// Release says what becomes of the declarations that a configuration no longer covers. The zero value allows it to have none.
type Release struct {
	KeepUntil time.Time
	Redate    []string // labels of kept ones, which get that date too
	// Withdraw has names, of those that are in force, and labels, of kept ones.
	Withdraw    []string
	WithdrawAll bool // the kept ones too
}

// UsualKeeping is how long a declaration is kept if nobody can be asked.
const UsualKeeping = 90 * 24 * time.Hour

// Undecided is the error that names the declarations about which a Release says nothing.
type Undecided []string

func (u Undecided) Error() string {
	return "older apps may still open these queries, which the configuration changes or lacks: " + strings.Join(u, ", ")
}

// Changes is what a Release does.
type Changes struct {
	Kept      []Kept   // all that are kept afterwards
	Dated     []Kept   // those of them that have a new date
	Withdrawn []string // names and labels
	// Missed are the names and labels that were to be withdrawn, and stand for nothing. That is no error, since a script may run twice.
	Missed []string
	Spared []Kept // those that stay kept though their name, or a declaration that covers them, was to be withdrawn
}

// Plan takes the declarations that are in force, those that are kept, and the next configuration's.
func (r Release) Plan(inForce map[string]json.RawMessage, kept []Kept, next map[string]json.RawMessage, now time.Time) (Changes, error) {
	var c Changes
	var undecided Undecided
	covering := newSet(nil, newTexts([]byte(canonical(next))))
	decide := func(k Kept, name string, redate bool) {
		covered := covering.covers(k.Query)
		switch {
		case covered && takesCallsOf(next[k.Name()], k.Query):
		case r.WithdrawAll || slices.Contains(r.Withdraw, name):
			c.Withdrawn = append(c.Withdrawn, name)
		case !redate:
			c.Kept = append(c.Kept, k)
		case r.KeepUntil.IsZero() && covered: // only its URL is at stake, and to keep that shows no further row
			k.Until, k.Unasked = now.Add(UsualKeeping).Unix(), true
			c.Kept, c.Dated = append(c.Kept, k), append(c.Dated, k)
		case r.KeepUntil.IsZero():
			undecided = append(undecided, name)
		case covered && !r.KeepUntil.After(now):
			c.Withdrawn = append(c.Withdrawn, name)
		default:
			k.Until, k.Unasked = r.KeepUntil.Unix(), false
			c.Kept, c.Dated = append(c.Kept, k), append(c.Dated, k)
		}
	}
	for _, k := range kept {
		if k.Unasked && r.withdrawsHeirOf(k, inForce, kept) && !covering.covers(k.Query) {
			c.Withdrawn = append(c.Withdrawn, k.Label)
			continue
		}
		decide(k, k.Label, slices.Contains(r.Redate, k.Label))
	}
	for _, name := range slices.Sorted(maps.Keys(inForce)) {
		sum := sha256.Sum256([]byte(canonical(inForce[name])))
		decide(Kept{Label: fmt.Sprintf("%s@%x", name, sum[:4]), Query: inForce[name]}, name, true)
	}
	c.Missed = slices.DeleteFunc(slices.Clone(r.Withdraw), func(name string) bool { return slices.Contains(c.Withdrawn, name) })
	c.Spared = slices.DeleteFunc(slices.Clone(c.Kept), func(k Kept) bool {
		return !slices.Contains(r.Withdraw, k.Name()) && !r.withdrawsHeirOf(k, inForce, kept)
	})
	for _, label := range r.Redate {
		if !slices.ContainsFunc(kept, func(k Kept) bool { return k.Label == label }) {
			return c, fmt.Errorf("no query is kept as %q: levada status lists those that are", label)
		}
	}
	if undecided != nil {
		return c, undecided
	} else if c.Dated != nil && c.Dated[0].Until <= now.Unix() {
		return c, fmt.Errorf("%s has passed: give a later date to keep %s until", c.Dated[0].End(), c.Dated[0].Name())
	}
	return c, nil
}

// withdrawsHeirOf reports whether a kept declaration may be the former URL of one that is being withdrawn.
func (r Release) withdrawsHeirOf(k Kept, inForce map[string]json.RawMessage, kept []Kept) bool {
	return slices.ContainsFunc(r.Withdraw, func(name string) bool {
		if i := slices.IndexFunc(kept, func(heir Kept) bool { return heir.Label == name }); i >= 0 {
			return covers(kept[i].Query, k.Query) && covers(k.Query, kept[i].Query)
		}
		return inForce[name] != nil && covers(inForce[name], k.Query)
	})
}

func covers(wide, narrow json.RawMessage) bool {
	return newSet(nil, newTexts([]byte(canonical(map[string]json.RawMessage{"": wide})))).covers(narrow)
}

// takesCallsOf reports whether a declaration, which may be nil, has the instances of a former one under the same params.
// Callers by HTTP know only those and the name.
func takesCallsOf(declaration, former json.RawMessage) bool {
	was, err := OutlineOf(former)
	if err != nil {
		return true // it has none
	}
	is, err := OutlineOf(declaration)
	within := func(some, all []string) bool {
		return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
	}
	return err == nil && within(was.names, is.names) && within(is.required, was.required) && covers(declaration, former)
}

// Misfit returns why no node can run a kept query on a schema, or nil.
func (k Kept) Misfit(schema *row.Schema) error {
	_, err := newSignature(schema, k.Query)
	return err
}

// covers reports whether one of the Set's declarations has every instance that another declaration has, whatever its name.
func (s *Set) covers(declared []byte) bool {
	tree, err := decode(declared)
	r := reader{declaration: true}
	other := r.query(tree, true)
	if err != nil || r.err != nil {
		return true // it has none
	}
	table, _ := fieldOf(tree, "from").(string)
	text := canonical(tree)
	return slices.ContainsFunc(s.startingFrom(table), func(d *declaration) bool {
		return canonical(d.tree) == text || (&matcher{declared: true}).query(d.pattern, other)
	})
}
