package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

const (
	// visibleAfter is how long a commit that a client has seen may yet be hidden from Postgres's other sessions.
	visibleAfter = 2 * time.Second
	// clockBlur is how far apart the times of a history and of the commits may be.
	clockBlur = 10 * time.Millisecond
	// maxSittings bounds the cost of one appeal, which is left undecided beyond it.
	maxSittings = 300
)

// appeal asks whether a write had the wrong outcome. The node tried it at some time between its sending and its
// commit, so the appeal wins only if SQL disagrees at every version between. Whatever is not certain dismisses it.
type appeal struct {
	write     *write
	from      uint64
	rows      []rowName
	tables    []string // in which any change concerns it
	sittings  int
	cleared   []atomic.Bool // for each op of a saved write, that its rule may have allowed it
	dismissed atomic.Bool
	doubted   atomic.Bool // it was dismissed for a doubt, and not for a cause of the outcome
}

// sending is what the checker knows of the first time that a write was sent.
type sending struct {
	version uint64 // of the replica
	micros  int64
	claims  map[string]json.RawMessage
	schema  *description
	varied  bool // it was sent again under other claims
}

func (w *write) sentUnder(s sending) {
	s.claims = maps.Clone(s.claims)
	delete(s.claims, "exp")
	if w.sent == nil {
		w.sent = &s
	}
	w.sent.varied = w.sent.varied ||
		!maps.EqualFunc(w.sent.claims, s.claims, func(a, b json.RawMessage) bool { return pgdata.SameJSON(a, b) })
}

// appeals has those that wait, by their first version, and those that are being heard.
type appeals struct {
	*checker
	all, waiting, open []*appeal
}

func (e *effects) planAppeals(writes []*write) *appeals {
	all := &appeals{checker: e.checker}
	for _, w := range writes {
		if w.version == 0 || w.mutator != "" || len(w.ops) == 0 || e.unheardAt(w.version) {
			continue
		}
		a := &appeal{write: w, from: e.visibleTo(w), cleared: make([]atomic.Bool, len(w.ops))}
		eras := e.eras[slices.Index(e.eras, e.eraAt(a.from)) : slices.Index(e.eras, e.eraAt(w.version))+1]
		byRule := (w.code == protocol.Forbidden || w.code == protocol.NotFound || !w.rejected && !w.expectRejected) &&
			!w.sent.varied && len(e.ofWrite[w]) == len(w.ops)
		if isRehearsed(w.code) || byRule && a.plan(eras, e.ofWrite[w]) {
			all.all = append(all.all, a)
		}
	}
	sort.Slice(all.all, func(i, j int) bool { return all.all[i].from < all.all[j].from })
	all.waiting = all.all
	return all
}

// visibleTo returns a version that Postgres certainly showed when a write was sent. Of a migration, that is known more
// closely than of other commits.
func (k *checker) visibleTo(w *write) (version uint64) {
	visible := sort.Search(len(k.micros), func(i int) bool {
		return k.micros[i] > w.sent.micros-visibleAfter.Microseconds() || k.commits[i] > w.sent.version
	})
	if visible > 0 {
		version = k.commits[visible-1]
	}
	for _, e := range k.eras {
		if e.visible != 0 && e.visible <= w.sent.micros-clockBlur.Microseconds() && e.from < w.version {
			version = max(version, e.from)
		}
	}
	return version
}

// plan reports whether each op can be judged by the database as it was before the write.
func (a *appeal) plan(eras []*era, planned []*effect) bool {
	for _, op := range planned {
		name := nameRow(op.table, op.key)
		if slices.Contains(a.rows, name) || op.verb == "delete" && op != planned[len(planned)-1] {
			return false
		}
		a.rows = append(a.rows, name)
		for _, e := range eras {
			a.tables = e.rules[op.table.Name].Write.Tables(a.tables)
		}
	}
	if slices.ContainsFunc(planned, func(op *effect) bool { return slices.Contains(a.tables, op.table.Name) }) {
		return false
	}
	for _, op := range planned {
		if len(eras) > 1 ||
			slices.ContainsFunc(op.table.Key, func(i int) bool { return !op.table.Columns[i].Type.SpelledOneWay() }) {
			a.tables = append(a.tables, op.table.Name)
		}
	}
	return true
}

// begin returns the appeals whose first version is before this one.
func (as *appeals) begin(version uint64) (due []*appeal) {
	for ; len(as.waiting) > 0 && as.waiting[0].from < version; as.waiting = as.waiting[1:] {
		due = append(due, as.waiting[0])
	}
	as.open = append(as.open, due...)
	return due
}

// touchedBy returns the appeals whose answer a commit may have changed.
func (as *appeals) touchedBy(tx *capture.Transaction) (due []*appeal) {
	as.open = slices.DeleteFunc(as.open, func(a *appeal) bool { return a.dismissed.Load() || a.write.version <= tx.End })
	e := as.eraAt(tx.End)
	for _, a := range as.open {
		concerns := func(c capture.Change) bool { return a.concerns(&c, e.catalog[c.Table]) }
		if e.from != tx.End && !slices.ContainsFunc(tx.Changes, concerns) {
			continue
		}
		a.sittings++
		if a.sittings > maxSittings {
			a.dismiss(true)
		} else {
			due = append(due, a)
		}
	}
	return due
}

func (a *appeal) concerns(c *capture.Change, t *pgdata.Table) bool {
	return c.Op == capture.OpTruncate || slices.Contains(a.tables, t.Name) ||
		slices.ContainsFunc(c.Keys(t), func(key []string) bool { return slices.Contains(a.rows, nameRow(t, key)) })
}

func (a *appeal) dismiss(doubted bool) {
	if !a.dismissed.Swap(true) {
		a.doubted.Store(doubted)
	}
}

// hear dismisses the appeal of a rejection once any op is forbidden, and that of a saved write once each was allowed.
func (a *appeal) hear(ctx context.Context, j *judge) ([]verdict.Violation, error) {
	cleared := 0
	for i, op := range a.write.ops {
		x := j.translation(&translate.Asked{}, a.write.sent.claims, false)
		var allowed, found, plain bool
		sql := allowedSQL(x, op)
		err := x.Err
		if err == nil {
			err = j.conn.QueryRow(ctx, sql, x.Arguments.Values...).Scan(&allowed, &found, &plain)
		}
		if err != nil && (ctx.Err() != nil || j.conn.IsClosed()) {
			return nil, err
		}
		if a.write.rejected && (err != nil || !allowed || !plain) {
			a.dismiss(err != nil || allowed)
			return nil, nil
		} else if err != nil || !allowed && !plain {
			a.dismiss(true)
			return nil, nil
		}
		if allowed || op.Delete != "" && !found {
			a.cleared[i].Store(true)
		}
		if a.cleared[i].Load() {
			cleared++
		}
	}
	if !a.write.rejected && cleared == len(a.cleared) {
		a.dismiss(false)
	}
	return nil, nil
}

// A trigger may change the row, or what the rule reads, before the rule is checked.
const noTriggerSQL = `NOT EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal
	AND (tgrelid = %s::regclass OR tgrelid IN (SELECT relid FROM pg_partition_tree(%[1]s))))`

// allowedSQL selects whether an op's rule holds for its row before and after, whether the row is there, and whether that
// is the whole story.
func allowedSQL(x *translate.Translation, op protocol.Op) string {
	verb, name := replica.OpTarget(op)
	s, rule := x.Source(name, true), x.Rules[name].Write
	if rule == nil || x.Err != nil {
		return "SELECT false, true, true"
	}
	for name := range op.Row {
		x.Operand(s, name) // which fails if a migration has taken it
	}
	var sameKey, after []string
	for position, c := range s.Table.Columns {
		value, given := op.Row[c.Name]
		text := "lab_old." + c.SQL()
		if given {
			text = x.Arguments.Bind(x.Text(c.Type, value), "", c.Declared)
		}
		if slices.Contains(s.Table.Key, position) {
			sameKey = append(sameKey, fmt.Sprintf("%s.%s = %s", s.Alias, c.SQL(), text))
		}
		if !slices.Contains(rule.Columns(nil, name), pgdata.ColumnName{Table: name, Name: c.Name}) {
			continue
		}
		after = append(after, text+" AS "+c.SQL())
		if !given && (c.Generated || verb == "insert" || verb == "upsert") {
			x.Fail(errors.New("the rule reads a value that Postgres makes"))
		}
	}
	holds := x.Condition(rule, s)
	old := fmt.Sprintf("SELECT %s.*, %s AS lab_holds FROM %s WHERE %s", s.Alias, holds, x.From(s),
		strings.Join(sameKey, " AND "))
	holdsAfter := fmt.Sprintf("(SELECT %s FROM (SELECT %s) %s)", holds, strings.Join(after, ", "), s.Alias)
	verdict := map[string]string{
		"insert": "lab_found IS NULL AND " + holdsAfter, "upsert": "(lab_found IS NULL OR lab_holds) AND " + holdsAfter,
		"update": "lab_holds AND " + holdsAfter, "delete": "lab_holds",
	}[verb]
	return fmt.Sprintf("SELECT (%s) IS TRUE, lab_found IS TRUE, %s FROM (SELECT) lab_one "+
		"LEFT JOIN (SELECT *, true AS lab_found FROM (%s) o) lab_old ON true",
		verdict, fmt.Sprintf(noTriggerSQL, pgdata.Quote(s.Table.SQL)), old)
}

// close gives the verdicts, once every hearing is over.
func (as *appeals) close() {
	for _, a := range as.all {
		w, uncleared := a.write, -1
		for i := range a.cleared {
			if !a.cleared[i].Load() {
				uncleared = i
			}
		}
		switch {
		case a.dismissed.Load():
		case w.rejected:
			as.findings.Add(verdict.Violation{Promise: verdict.NoNeedlessNo, Client: w.client, Version: w.version,
				Row: w.firstRow(), Detail: fmt.Sprintf(
					"write %d was rejected as %s, though nothing called for that since version %d",
					w.number, w.code, a.from)})
		case uncleared >= 0:
			as.findings.Add(verdict.Violation{Promise: verdict.WriteRulesHold, Client: w.client, Version: w.version,
				Row: w.firstRow(), Detail: fmt.Sprintf(
					"write %d was saved, though op %d was not allowed since version %d", w.number, uncleared+1, a.from)})
		}
		as.findings.Count(func(r *verdict.Result) {
			if !a.doubted.Load() && w.rejected {
				r.CheckedRejections++
			} else if !a.doubted.Load() {
				r.CheckedSaves++
			}
		})
	}
}
