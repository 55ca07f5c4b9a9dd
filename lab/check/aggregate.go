package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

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
)

// aggregateKey returns the key of a row of the table of aggregates.
func aggregateKey(data []byte) ([]byte, error) {
	cells, err := splitCells(data)
	if err != nil || len(cells) != 5 || len(cells[0]) < aggregateNameBytes {
		return nil, fmt.Errorf("a row of %s is malformed", aggregateTableName)
	}
	return appendCell(appendCell(nil, cells[0]), cells[1]), nil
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

// total is one group of an aggregate, with its values as Postgres prints them.
type total struct {
	Join, Group  []*string
	Rows, Values string
	Value        *string
	Result       *string // that the app is to be shown
}

// joinColumns returns the names of a subquery's own columns in its join, in their table's order.
func joinColumns(q *query, t *table) []string {
	return slices.SortedFunc(maps.Keys(q.On), func(a, b string) int { return t.position(a) - t.position(b) })
}

// aggregate returns an expression whose JSON is an answer with the totals of an aggregate. A replica has no rows for one.
func (x *translation) aggregate(q *query, parent source) string {
	if x.onReplica {
		return "'{}'::json"
	}
	s, limit := x.source(q.From, false), ""
	if q.Limit != nil {
		limit = fmt.Sprintf(" LIMIT %d", *q.Limit)
	}
	printed := func(value string) string {
		return fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN format('%%s', %[1]s) END", value)
	}
	by := []string{"()"}
	list := func(names []string) string {
		var values []string
		for _, name := range names {
			o := x.operand(s, name)
			by, values = append(by, o.plain), append(values, printed(o.plain))
		}
		return "ARRAY[" + strings.Join(values, ", ") + "]::text[]"
	}
	join, group, values, value := list(joinColumns(q, s.table)), list(q.Group), "0", "NULL"
	result, order := "count(*)", ""
	if len(q.Aggregate) > 1 {
		o := x.operand(s, q.Aggregate[1])
		values, value = "count("+o.plain+")", "sum("+o.plain+")::numeric"
		if direction := map[string]string{"min": "ASC", "max": "DESC"}[q.Aggregate[0]]; direction != "" {
			value = fmt.Sprintf(`(array_agg(%s ORDER BY %s %s NULLS LAST, %[1]s::text COLLATE "C"))[1]`, o.plain, o.ordered, direction)
		}
		if result = value; q.Aggregate[0] == "avg" {
			result = fmt.Sprintf("%s::%s / %s", value, resultType(q, s.table).Name, values)
		}
	}
	if len(q.Group) > 0 {
		var terms []term
		for _, name := range q.Group {
			terms = append(terms, term{operand: x.operand(s, name)})
		}
		order = orderBy(terms)
	}
	return fmt.Sprintf("json_build_object('totals', ARRAY(SELECT json_build_object('join', %s, 'group', %s, "+
		"'rows', count(*)::text, 'values', %s::text, 'value', %s, 'result', %s) "+
		"FROM (SELECT * FROM %s WHERE %s%s) %s GROUP BY %s HAVING count(*) > 0 %s))",
		join, group, values, printed(value), printed(result),
		x.from(s), x.matching(q, s, parent), limit, s.alias, strings.Join(by, ", "), order)
}

// resultType returns the type in which the app is shown an aggregate's value.
func resultType(q *query, t *table) *valueType {
	if len(q.Aggregate) == 1 || t.position(q.Aggregate[1]) < 0 {
		return &valueType{Kind: "int", Name: "int8"}
	}
	switch of := t.Columns[t.position(q.Aggregate[1])].Type; {
	case q.Aggregate[0] == "min" || q.Aggregate[0] == "max":
		return of
	case q.Aggregate[0] == "avg" && of.Kind == "int" && of.Name != "int8":
		return &valueType{Kind: "float", Name: "float8"}
	}
	return &valueType{Kind: "numeric", Name: "numeric"}
}

// neededTotal is a row of the table of aggregates that a query needs.
type neededTotal struct {
	join, group cell
	rest        []byte // its cells after the key
	reason      *asked
}

// findTotals adds the rows that the aggregates in an answer need.
func (t *trial) findTotals(q *query, a *answer, reason *asked) error {
	if a.Held != nil {
		q, _ = q.byJunction()
		a = a.Held
	}
	for _, found := range a.Totals {
		needed, err := t.encodeTotal(q, found)
		if err != nil {
			return fmt.Errorf("%w, in %s", err, reason.text)
		}
		needed.reason = reason
		t.totals = append(t.totals, needed)
	}
	for _, row := range a.Rows {
		for i, name := range q.relatedNames() {
			if err := t.findTotals(q.Related[name], row.Related[i], reason); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) encodeTotal(q *query, found total) (needed neededTotal, err error) {
	table, _ := t.era.catalog.table(q.From) // the query has been put to Postgres
	typeOf := func(name string) *valueType { return table.Columns[table.position(name)].Type }
	add := func(dst []byte, of *valueType, text *string) []byte {
		var value cell
		if text != nil && err == nil {
			value, err = of.parse(*text)
		}
		return appendCell(dst, value)
	}
	needed.group = cell{}
	for i, name := range joinColumns(q, table) {
		needed.join = add(needed.join, typeOf(name), found.Join[i])
	}
	for i, name := range q.Group {
		needed.group = add(needed.group, typeOf(name), found.Group[i])
	}
	count, value := &valueType{Kind: "int", Name: "int8"}, &valueType{Kind: "numeric", Name: "numeric"}
	if q.Aggregate[0] == "min" || q.Aggregate[0] == "max" {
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
	for _, row := range held {
		of, group, right := row.key[0], row.key[1], false
		for _, i := range byKey[[2]string{string(of[min(len(of), aggregateNameBytes):]), string(group)}] {
			if protocol.Hash(aggregateTable, append(appendCell(appendCell(nil, of), group), t.totals[i].rest...)) == row.hash {
				right, found[i] = true, true
			}
		}
		if !right {
			t.violate(RightAnswers, fmt.Sprintf("%s(%x, %x)", aggregateTableName, of, group),
				"no complete query has this aggregate in Postgres")
		}
	}
	for i, needed := range t.totals {
		if !found[i] {
			t.violate(RightAnswers, fmt.Sprintf("%s(…%x, %x)", aggregateTableName, needed.join, needed.group),
				"the replica lacks Postgres's aggregate, in %s", needed.reason.text)
		}
	}
	t.findings.count(func(r *Result) { r.CheckedAggregates += len(held) })
}

func (s *state) heldTotals() (held []keyedHash) {
	for _, key := range slices.Sorted(maps.Keys(s.aggregates)) {
		cells, _ := splitCells([]byte(key)) // aggregateKey made it
		held = append(held, keyedHash{cells, protocol.Hash(aggregateTable, s.aggregates[key])})
	}
	return held
}

func (q *query) hasAggregate() bool {
	return q.Aggregate != nil || slices.ContainsFunc(slices.Collect(maps.Values(q.Related)), (*query).hasAggregate)
}

// compareShownTotals checks the aggregates in an answer that was shown, whose rows are those of Postgres's answer.
func (t *trial) compareShownTotals(sh *show, q *query, rows []history.Row, want *answer) {
	if q.Aggregate == nil {
		for i, row := range rows {
			for k, name := range q.relatedNames() {
				t.compareShownTotals(sh, q.Related[name], row.Related[name], want.Rows[i].Related[k])
			}
		}
		return
	}
	totals := want.Totals
	if len(totals) == 0 && len(q.Group) == 0 {
		totals = []total{{}}
		if q.Aggregate[0] == "count" {
			totals[0].Result = new("0")
		}
	}
	table, _ := t.era.catalog.table(q.From) // the query has been put to Postgres
	if !slices.EqualFunc(rows, totals, func(row history.Row, want total) bool { return showsTotal(q, table, row, want) }) {
		got, _ := json.Marshal(rows)
		wanted, _ := json.Marshal(totals)
		t.violate(ShowsReplica, aggregateTableName, "at step %d it was shown %s where Postgres has %s, in %s",
			t.state.position.Step, got, wanted, sh.text)
	}
	t.findings.count(func(r *Result) { r.CheckedShownAggregates++ })
}

// showsTotal compares one group. A shown one has the grouping columns, and then a column that is named after the function.
func showsTotal(q *query, t *table, row history.Row, want total) bool {
	names, texts := append(slices.Clone(q.Group), q.Aggregate[0]), append(slices.Clone(want.Group), want.Result)
	cells, err := splitCells(row.Cells)
	if err != nil || len(cells)+len(row.Values) != len(names) {
		return false
	}
	for i, name := range names {
		of := resultType(q, t)
		if i < len(q.Group) {
			of = t.Columns[t.position(name)].Type
		}
		var shown, wanted cell
		if row.Cells != nil {
			shown = cells[i]
		} else if shown, err = of.literal(row.Values[name]); err != nil {
			return false
		}
		if texts[i] != nil {
			wanted, err = of.parse(*texts[i])
		}
		if err != nil || !of.same(shown, wanted) {
			return false
		}
	}
	return true
}
