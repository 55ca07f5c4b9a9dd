package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/lab/history"
)

// show is an answer that the app was given.
type show struct {
	*asked
	schema   schema
	rows     *rowSet // the replica with pending writes on top
	pending  []*write
	complete bool
	shown    []shownRow
	rejected []*write // those that the app had been told of, or that the replica's ledger had

	// hasTotals says that it has aggregates which are the node's alone. Then whole is the answer as it was recorded.
	hasTotals bool
	whole     []history.Row
}

type shownRow struct {
	place   string
	related [][]shownRow // in the order of their names
}

// showed checks the contents of every row shown. Which rows, and their order, is left to SQL.
func (c *client) showed(event *history.Event) error {
	a := c.watches[event.Watch]
	if a == nil || event.Write > uint64(len(c.writes)) {
		return fmt.Errorf("an answer refers to watch %d or write %d before it was recorded", event.Watch, event.Write)
	}
	if !event.Complete && len(event.Rows) == 0 {
		return nil
	}
	c.findings.count(func(r *Result) { r.RecordedShows++ })
	s := c.latestState(func(s *state) bool { return s.position.Step == event.Step })
	if s == nil && event.Step == 0 {
		return nil // only its own writes, before any patch
	}
	if s == nil || a.err != nil {
		c.violate(ShowsReplica, "", "it showed %s at step %d, which no patch gave it", a.text, event.Step)
		return nil
	}
	if s.position.Epoch == c.lastShown.Epoch && s.position.Version < c.lastShown.Version {
		c.violate(OnlyForward, "", "it showed version %d after version %d", s.position.Version, c.lastShown.Version)
	}
	c.lastShown = s.position
	if event.Complete && !s.has(a) {
		c.violate(QueriesAnswered, "", "it showed as complete, at step %d, what was not: %s", event.Step, a.text)
	}
	shown := &show{asked: a, schema: s.schema, rows: s.rows, complete: event.Complete}
	for _, w := range c.writes[:event.Write] {
		switch {
		case w.outcome == history.Rejected || w.rejected && w.number <= s.settled:
			shown.rejected = append(shown.rejected, w)
		case w.number <= s.settled || w.outcome == history.Unknown || w.withheld:
		case w.isOpaque():
			return nil
		default:
			if known := c.ids.resolve(w, s.settled); !known.orphan {
				shown.pending = append(shown.pending, known.write)
			}
		}
	}
	if len(shown.pending) > 0 {
		shown.rows = s.withWrites(shown.pending)
	} else if event.Complete && a.query.hasAggregate() {
		shown.hasTotals, shown.whole = true, event.Rows
	}
	var ok bool
	if shown.shown, ok = s.checkShown(shown, a.query, event.Rows); ok && (event.Complete || !shown.restsOnStandIn()) {
		s.shows = append(s.shows, shown)
	}
	return nil
}

func (s *state) has(a *asked) bool {
	for _, complete := range s.complete {
		if complete.text == a.text {
			return true
		}
	}
	return false
}

func (s *state) violation(promise Promise, row, format string, args ...any) Violation {
	return Violation{promise, s.client.name, s.position.Version, row, fmt.Sprintf(format, args...)}
}

func (s *state) checkShown(sh *show, q *query, rows []history.Row) ([]shownRow, bool) {
	if q.Aggregate != nil {
		return nil, true
	}
	var shown []shownRow
	for _, row := range rows {
		t, cells, err := s.shownCells(q, row)
		if err != nil {
			s.client.findings.add(s.violation(ShowsReplica, "", "it showed a malformed row: %v", err))
			return nil, false
		}
		next := shownRow{place: t.place(cells)}
		if slices.ContainsFunc(t.key, func(i int) bool { return isShadowed(q, row, t.columns[i]) }) {
			places := t.placesShownAs(sh, q, row, cells)
			if len(places) > 1 {
				return nil, false // nothing that the app was shown tells these rows apart
			} else if len(places) == 1 {
				next.place = places[0]
			}
		}
		held, _ := sh.rows.Get(next.place)
		isPlain := held != nil && q.Select == nil && held.sights == nil && row.Absent == nil
		if held == nil || !(isPlain && bytes.Equal(held.data, row.Cells)) && !t.isShownAs(sh, held, q, row, cells) {
			s.client.findings.add(s.misshown(sh, t, cells, "unlike its replica and pending writes"))
			return nil, false
		} else if sh.complete && held.sights != nil && held.isSortedByUnknown(q) {
			s.client.findings.add(s.misshown(sh, t, cells, "in a complete answer, though only Postgres can tell its place"))
			return nil, false
		}
		for _, name := range q.relatedNames() {
			related, ok := s.checkShown(sh, q.Related[name], row.Related[name])
			if !ok {
				return nil, false
			}
			next.related = append(next.related, related)
		}
		shown = append(shown, next)
	}
	return shown, true
}

func (s *state) shownCells(q *query, row history.Row) (t *synced, cells []cell, err error) {
	if t, err = s.schema.named(q.From); err != nil {
		return nil, nil, err
	}
	if row.Cells != nil {
		cells, err = t.cells(row.Cells)
	} else {
		cells, err = t.literals(row.Values, nil)
	}
	return t, cells, err
}

// isShadowed says that a row was shown as one object, in which a relation took the place of the column of its name.
func isShadowed(q *query, row history.Row, c *column) bool {
	return row.Cells == nil && q.Related[c.Name] != nil
}

// isShownAs compares a held row with the cells of a shown one, as far as the form of that can tell values apart.
func (t *synced) isShownAs(sh *show, r *heldRow, q *query, row history.Row, shown []cell) bool {
	held := r.shownBy(q)
	for i, c := range t.columns {
		if omitted := r.sightOf(i) != given; lacksValue(q, row, c) && (omitted || sh.mayLack(c)) {
			continue
		} else if omitted && !isShadowed(q, row, c) || slices.Contains(row.Absent, c.Name) {
			return false
		}
		same := c.Type.same(held[i], shown[i]) || isShadowed(q, row, c) ||
			row.Cells == nil && c.Type.same(c.Type.withoutJSONNull(held[i]), shown[i])
		if !same {
			return false
		}
	}
	return true
}

// placesShownAs finds a shown row whose key the app could not see.
func (t *synced) placesShownAs(sh *show, q *query, row history.Row, shown []cell) (places []string) {
	sh.rows.Scan(func(place string, held *heldRow) bool {
		if held.table.id == t.id && t.isShownAs(sh, held, q, row, shown) {
			places = append(places, place)
		}
		return true
	})
	return places
}

// withoutJSONNull turns the JSON value null into SQL's NULL, also inside an array. A literal spells both as null.
func (t *valueType) withoutJSONNull(c cell) cell {
	if t.Kind == "json" && isNull([]byte(c)) {
		return nil
	}
	if t.Kind != "array" || t.Elem.Kind != "json" {
		return c
	}
	_, lengths, elements, err := splitArray(c)
	if err != nil {
		return c
	}
	array := cell{byte(len(lengths))}
	for _, length := range lengths {
		array = binary.AppendVarint(binary.AppendUvarint(array, uint64(length)), 1)
	}
	for _, element := range elements {
		array = appendCell(array, t.Elem.withoutJSONNull(element))
	}
	return array
}

// misshown blames a row that was shown wrongly, or not shown, on a rejected write if one had touched it.
func (s *state) misshown(sh *show, t *synced, cells []cell, how string) Violation {
	for _, w := range sh.rejected {
		for _, op := range w.ops {
			if _, name := opTarget(op); name != t.Name {
				continue
			}
			if written, err := t.literals(op.Row, nil); err == nil && t.place(written) == t.place(cells) {
				return s.violation(NeverShownAgain, t.describeRow(cells),
					"after write %d to this row was rejected, it was shown %s, in %s", w.number, how, sh.text)
			}
		}
	}
	return s.violation(ShowsReplica, t.describeRow(cells),
		"at step %d it was shown %s, in %s", s.position.Step, how, sh.text)
}

// asAnswer names the rows shown as SQL does.
func asAnswer(shown []shownRow, tags map[string]string) *answer {
	a := new(answer)
	for _, row := range shown {
		next := answerRow{Tag: tags[row.place]}
		for _, related := range row.related {
			next.Related = append(next.Related, asAnswer(related, tags))
		}
		a.Rows = append(a.Rows, next)
	}
	return a
}
