package check

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
)

// show is an answer that the app was given.
type show struct {
	*translate.Asked
	schema   replica.Schema
	rows     *replica.RowSet // the replica with pending writes on top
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
	c.findings.Count(func(r *verdict.Result) { r.RecordedShows++ })
	s := c.latestState(func(s *state) bool { return s.position.Step == event.Step })
	if s == nil && event.Step == 0 {
		return nil // only its own writes, before any patch
	}
	if s == nil || a.Err != nil {
		c.violate(verdict.ShowsReplica, "", "it showed %s at step %d, which no patch gave it", a.Text, event.Step)
		return nil
	}
	if s.position.Epoch == c.lastShown.Epoch && s.position.Version < c.lastShown.Version {
		c.violate(verdict.OnlyForward, "", "it showed version %d after version %d", s.position.Version, c.lastShown.Version)
	}
	c.lastShown = s.position
	if event.Complete && s.completeAs(a) == nil {
		c.violate(verdict.QueriesAnswered, "", "it showed as complete, at step %d, what was not: %s", event.Step, a.Text)
	}
	shown := &show{Asked: a, schema: s.schema, rows: s.rows, complete: event.Complete}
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
		shown.rows = s.withWrites(shown.pending, &c.fitter)
	} else if event.Complete && a.Query.HasAggregate() {
		shown.hasTotals, shown.whole = true, event.Rows
	}
	var ok bool
	byGuessedTotals := !shown.hasTotals && a.Query.HasMeasure() // which only the device knows, so its rows are checked but not their choice
	if shown.shown, ok = s.checkShown(shown, a.Query, event.Rows); ok && !byGuessedTotals && (event.Complete || !shown.restsOnStandIn()) {
		s.shows = append(s.shows, shown)
	}
	return nil
}

// completeAs returns a watched query as it was sent, or nil if it is not complete.
func (s *state) completeAs(a *translate.Asked) *translate.Asked {
	for _, complete := range s.complete {
		if complete.Text == a.Text {
			return complete
		}
	}
	return nil
}

func (s *state) violation(promise verdict.Promise, row, format string, args ...any) verdict.Violation {
	return verdict.Violation{Promise: promise, Client: s.client.name, Version: s.position.Version,
		Row: row, Detail: fmt.Sprintf(format, args...)}
}

func (s *state) checkShown(sh *show, q *translate.Query, rows []history.Row) ([]shownRow, bool) {
	if q.Aggregate != nil {
		return nil, true
	}
	var shown []shownRow
	for _, row := range rows {
		t, cells, err := s.shownCells(q, row)
		if err != nil {
			s.client.findings.Add(s.violation(verdict.ShowsReplica, "", "it showed a malformed row: %v", err))
			return nil, false
		}
		next := shownRow{place: t.Place(cells)}
		if slices.ContainsFunc(t.KeyCells, func(i int) bool { return isShadowed(q, row, t.Sent[i]) }) {
			places := placesShownAs(t, sh, q, row, cells)
			if len(places) > 1 {
				return nil, false // nothing that the app was shown tells these rows apart
			} else if len(places) == 1 {
				next.place = places[0]
			}
		}
		held, _ := sh.rows.Get(next.place)
		isPlain := held != nil && q.Select == nil && held.Sights == nil && row.Absent == nil
		if held == nil || !(isPlain && bytes.Equal(held.Data, row.Cells)) && !isShownAs(t, sh, held, q, row, cells) {
			s.client.findings.Add(s.misshown(sh, t, cells, "unlike its replica and pending writes"))
			return nil, false
		} else if sh.complete && held.Sights != nil && held.IsSortedByUnknown(q) {
			s.client.findings.Add(s.misshown(sh, t, cells, "in a complete answer, though only Postgres can tell its place"))
			return nil, false
		}
		for _, name := range q.RelatedNames() {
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

func (s *state) shownCells(q *translate.Query, row history.Row) (t *replica.Table, cells []pgdata.Cell, err error) {
	if t, err = s.schema.Named(q.From); err != nil {
		return nil, nil, err
	}
	if row.Cells != nil {
		cells, err = t.Cells(row.Cells)
	} else {
		cells, err = t.Literals(row.Values)
	}
	return t, cells, err
}

// isShadowed says that a row was shown as one object, in which a relation took the place of the column of its name.
func isShadowed(q *translate.Query, row history.Row, c *pgdata.Column) bool {
	return row.Cells == nil && q.Related[c.Name] != nil
}

// isShownAs compares a held row with the cells of a shown one, as far as the form of that can tell values apart.
func isShownAs(t *replica.Table, sh *show, r *replica.Row, q *translate.Query, row history.Row, shown []pgdata.Cell) bool {
	held := r.ShownBy(q)
	for i, c := range t.Sent {
		if omitted := r.SightOf(i) != pgdata.Given; lacksValue(q, row, c) && (omitted || sh.mayLack(c)) {
			continue
		} else if omitted && !isShadowed(q, row, c) || slices.Contains(row.Absent, c.Name) {
			return false
		}
		same := c.Type.Same(held[i], shown[i]) || isShadowed(q, row, c) ||
			row.Cells == nil && c.Type.Same(c.Type.WithoutJSONNull(held[i]), shown[i])
		if !same {
			return false
		}
	}
	return true
}

// placesShownAs finds a shown row whose key the app could not see.
func placesShownAs(t *replica.Table, sh *show, q *translate.Query, row history.Row, shown []pgdata.Cell) (places []string) {
	sh.rows.Scan(func(place string, held *replica.Row) bool {
		if held.Table.ID == t.ID && isShownAs(t, sh, held, q, row, shown) {
			places = append(places, place)
		}
		return true
	})
	return places
}

// misshown blames a row that was shown wrongly, or not shown, on a rejected write if one had touched it.
func (s *state) misshown(sh *show, t *replica.Table, cells []pgdata.Cell, how string) verdict.Violation {
	for _, w := range sh.rejected {
		for _, op := range w.ops {
			if _, name := replica.OpTarget(op); name != t.Name {
				continue
			}
			if written, err := t.Literals(op.Row); err == nil && t.Place(written) == t.Place(cells) {
				return s.violation(verdict.NeverShownAgain, t.DescribeRow(cells),
					"after write %d to this row was rejected, it was shown %s, in %s", w.number, how, sh.Text)
			}
		}
	}
	return s.violation(verdict.ShowsReplica, t.DescribeRow(cells),
		"at step %d it was shown %s, in %s", s.position.Step, how, sh.Text)
}

// asAnswer names the rows shown as SQL does.
func asAnswer(shown []shownRow, tags map[string]string) *translate.Answer {
	a := new(translate.Answer)
	for _, row := range shown {
		next := translate.AnswerRow{Tag: tags[row.place]}
		for _, related := range row.related {
			next.Related = append(next.Related, asAnswer(related, tags))
		}
		a.Rows = append(a.Rows, next)
	}
	return a
}
