package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// This file is "Aggregates" of protocol/README.md. The checker does not work out the names of aggregates, since a
// history does not keep the very bytes of a query. It compares all of each row but for the name. What the app was shown
// of an aggregate is compared with Postgres's answer if no write was pending; otherwise it is only the client's guess.

const (
	aggregateTable     = 0
	aggregateTableName = "levada.aggregates"
	aggregateNameBytes = 8
	zonePrefix         = "time zone "
)

// aggregateKey returns the key of a row of the table of aggregates.
func aggregateKey(data []byte) ([]byte, error) {
	cells, err := pgdata.SplitCells(data)
	if err != nil || len(cells) != 5 || len(cells[0]) < aggregateNameBytes {
		return nil, fmt.Errorf("a row of %s is malformed", aggregateTableName)
	}
	return pgdata.AppendCell(pgdata.AppendCell(nil, cells[0]), cells[1]), nil
}

// applyAggregates takes the part of a patch that is in the table of aggregates.
func (s *state) applyAggregates(patch *protocol.Patch, content protocol.Content) error {
	s.aggregates = maps.Clone(s.aggregates)
	if patch.Reset || s.aggregates == nil {
		s.aggregates = map[string][]byte{}
	}
	if patch.ByContent {
		index, _ := content.Index()
		maps.DeleteFunc(s.aggregates, func(_ string, data []byte) bool {
			return !patch.Keeps(index, index.Salt.Fingerprint(aggregateTableName, data))
		})
	}
	for id, key := range patch.Deletes.All() {
		if id == aggregateTable {
			delete(s.aggregates, string(key))
		}
	}
	for id, data := range patch.Puts.All() {
		if id != aggregateTable {
			continue
		}
		key, err := aggregateKey(data)
		if err != nil {
			return err
		}
		s.aggregates[string(key)] = data
	}
	return nil
}

// wholeDigest is that of the state's rows and its aggregates.
func (s *state) wholeDigest() uint32 {
	digest := s.digest
	for _, data := range s.aggregates {
		digest += protocol.Hash(aggregateTable, data)
	}
	return digest
}

// neededTotal is a row of the table of aggregates that a query needs.
type neededTotal struct {
	join, group pgdata.Cell
	rest        []byte // its cells after the key
	reason      *translate.Asked
}

// findTotals adds the rows that the aggregates and asserted lists in an answer need.
func (t *trial) findTotals(q *translate.Query, a *translate.Answer, reason *translate.Asked) error {
	if q == reason.Query {
		t.zones = append(t.zones, t.translation(reason, t.claims, false).Zones(q)...)
	}
	if a.Held != nil {
		q, _ = q.ByJunction()
		a = a.Held
	}
	for _, found := range a.Totals {
		needed, err := t.encodeTotal(q, found)
		if err != nil {
			return fmt.Errorf("%w, in %s", err, reason.Text)
		}
		needed.reason = reason
		t.totals = append(t.totals, needed)
	}
	for _, row := range a.Rows {
		for i, name := range q.RelatedNames() {
			if err := t.findTotals(q.Related[name], row.Related[i], reason); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) encodeTotal(q *translate.Query, found translate.Total) (needed neededTotal, err error) {
	table, _ := t.era.catalog.Table(q.From) // the query has been put to Postgres
	typeOf := func(name string) *pgdata.Type { return q.TypeOf(table, name) }
	add := func(dst []byte, of *pgdata.Type, text *string) []byte {
		var value pgdata.Cell
		if text != nil && err == nil {
			value, err = of.Parse(*text)
		}
		return pgdata.AppendCell(dst, value)
	}
	needed.group = pgdata.Cell{}
	join, group := translate.JoinColumns(q, table), q.Group
	if q.Assert {
		join, group = nil, translate.KeyColumns(table)
	}
	for i, name := range join {
		needed.join = add(needed.join, typeOf(name), found.Join[i])
	}
	for i, name := range group {
		needed.group = add(needed.group, typeOf(name), found.Group[i])
	}
	count, value := &pgdata.Type{Kind: "int", Name: "int8"}, &pgdata.Type{Kind: "numeric", Name: "numeric"}
	if !q.Assert && (q.Aggregate[0] == "min" || q.Aggregate[0] == "max") {
		value = typeOf(q.Aggregate[1])
	}
	needed.rest = add(add(add(nil, count, &found.Rows), count, &found.Values), value, found.Value)
	return needed, err
}

// compareTotals checks that the held rows of the table of aggregates are those that findTotals has found.
func (t *trial) compareTotals(held []keyedHash) {
	byKey := map[[2]string][]int{}
	for i, needed := range t.totals {
		key := [2]string{string(needed.join), string(needed.group)}
		byKey[key] = append(byKey[key], i)
	}
	found := make([]bool, len(t.totals))
	held = t.compareZones(held)
	for _, row := range held {
		of, group, right := row.key[0], row.key[1], false
		for _, i := range byKey[[2]string{string(of[min(len(of), aggregateNameBytes):]), string(group)}] {
			if protocol.Hash(aggregateTable, append(pgdata.AppendCell(pgdata.AppendCell(nil, of), group), t.totals[i].rest...)) == row.hash {
				right, found[i] = true, true
			}
		}
		if !right {
			t.violate(verdict.RightAnswers, fmt.Sprintf("%s(%x, %x)", aggregateTableName, of, group),
				"no complete query has this aggregate or assertion in Postgres")
		}
	}
	for i, needed := range t.totals {
		if !found[i] {
			t.violate(verdict.RightAnswers, fmt.Sprintf("%s(…%x, %x)", aggregateTableName, needed.join, needed.group),
				"the replica lacks Postgres's aggregate or assertion, in %s", needed.reason.Text)
		}
	}
	t.findings.Count(func(r *verdict.Result) { r.CheckedAggregates += len(held) })
}

// compareZones checks which time zones have their rules among the held rows, and returns the other rows. The answers that were
// shown check the rules themselves.
func (t *trial) compareZones(held []keyedHash) (others []keyedHash) {
	var names []string
	for _, row := range held {
		if name, isZone := strings.CutPrefix(string(row.key[0]), zonePrefix); isZone {
			names = append(names, name)
		} else {
			others = append(others, row)
		}
	}
	slices.Sort(names)
	if needed := slices.Compact(slices.Sorted(slices.Values(t.zones))); !slices.Equal(names, needed) {
		t.violate(verdict.RightAnswers, aggregateTableName, "the replica has the time zones %q, and its queries name %q", names, needed)
	}
	return others
}

func (s *state) heldTotals() (held []keyedHash) {
	for _, key := range slices.Sorted(maps.Keys(s.aggregates)) {
		cells, _ := pgdata.SplitCells([]byte(key)) // aggregateKey made it
		held = append(held, keyedHash{cells, protocol.Hash(aggregateTable, s.aggregates[key])})
	}
	return held
}

// compareShownTotals checks the aggregates in an answer that was shown, whose rows are those of Postgres's answer.
func (t *trial) compareShownTotals(sh *show, q *translate.Query, rows []history.Row, want *translate.Answer) {
	if q.Aggregate == nil {
		for i, row := range rows {
			for k, name := range q.RelatedNames() {
				t.compareShownTotals(sh, q.Related[name], row.Related[name], want.Rows[i].Related[k])
			}
		}
		return
	}
	totals := want.Totals
	if len(totals) == 0 && len(q.Group) == 0 {
		totals = []translate.Total{{}}
		if q.Aggregate[0] == "count" {
			totals[0].Result = new("0")
		}
	}
	table, _ := t.era.catalog.Table(q.From) // the query has been put to Postgres
	if !slices.EqualFunc(rows, totals, func(row history.Row, want translate.Total) bool { return showsTotal(q, table, row, want) }) {
		got, _ := json.Marshal(rows)
		wanted, _ := json.Marshal(totals)
		t.violate(verdict.ShowsReplica, aggregateTableName, "at step %d it was shown %s where Postgres has %s, in %s",
			t.state.position.Step, got, wanted, sh.Text)
	}
	t.findings.Count(func(r *verdict.Result) { r.CheckedShownAggregates++ })
}

// showsTotal compares one group. A shown one has the grouping columns, and then a column that is named after the function.
func showsTotal(q *translate.Query, t *pgdata.Table, row history.Row, want translate.Total) bool {
	names, texts := append(slices.Clone(q.Group), q.Aggregate[0]), append(slices.Clone(want.Group), want.Result)
	cells, err := pgdata.SplitCells(row.Cells)
	if err != nil || len(cells)+len(row.Values) != len(names) {
		return false
	}
	for i, name := range names {
		of := translate.ResultType(q, t)
		if i < len(q.Group) {
			of = q.TypeOf(t, name)
		}
		var shown, wanted pgdata.Cell
		if row.Cells != nil {
			shown = cells[i]
		} else if shown, err = of.Literal(row.Values[name]); err != nil {
			return false
		}
		if texts[i] != nil {
			wanted, err = of.Parse(*texts[i])
		}
		if err != nil || !of.Same(shown, wanted) {
			return false
		}
	}
	return true
}
