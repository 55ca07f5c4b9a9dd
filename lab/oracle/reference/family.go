package reference

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

// JunctionOf returns the junction of a many-to-many relation, as a query that chooses no column and leads to the target.
func JunctionOf(q object) object {
	junction, target := splitJunction(q)
	junction["select"], junction["related"] = []any{}, object{"": target}
	return junction
}

func (r *Evaluator) MayRead(of *cases.Record, family int) bool {
	rule := r.FamilyRule(of.Table.Name, family)
	if rule == nil || r.Rule {
		return true
	}
	if r.whole == nil {
		r.whole = New(r.Case, r.db, r.Binding)
		r.whole.Rule = true
	}
	return r.whole.eval(r.AsRule(rule), of) == yes
}

// mayReadAll reports whether the user may read all these families of a row.
func (r *Evaluator) mayReadAll(of *cases.Record, families map[int]bool) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(families)), func(family int) bool { return !r.MayRead(of, family) })
}

// sent returns what a replica holds of a row for the sake of some families: the row, or the readable ones as pieces.
func (r *Evaluator) sent(of *cases.Record, families map[int]bool) (pieces []*cases.Record) {
	if len(r.Families[of.Table.Name]) == 0 {
		return []*cases.Record{of}
	}
	for _, family := range slices.Sorted(maps.Keys(families)) {
		if r.MayRead(of, family) {
			pieces = append(pieces, r.Piece(of, family))
		}
	}
	return pieces
}

// sentAsResult is sent for a row of a query's answer.
func (r *Evaluator) sentAsResult(q object, result *cases.Record) []*cases.Record {
	families := r.UsedFamilies(q)
	for _, column := range r.ChosenColumns(q) {
		families[r.FamilyOf(q["from"], column)] = true
	}
	return r.sent(result, families)
}

// SentWhole is sent for all of a row's families.
func (r *Evaluator) SentWhole(of *cases.Record) []*cases.Record {
	return r.sentAsResult(object{"from": of.Table.Name}, of)
}

// HeldLabel names a row or a piece of a client, whose schema has its table as sent.
func HeldLabel(plain, sent *row.Table, cells row.Row) string {
	if sent.Families() == 0 {
		return cases.Label(plain, cases.WithoutExtra(plain, cells))
	}
	return fmt.Sprint(cases.Label(plain, cases.WithoutExtra(plain, cells[:len(cells)-2])), "#", cells[len(cells)-1])
}

// spellColumns writes the columns that a row of an answer has, unless those are all of its table's.
func spellColumns(t *cases.Table, shown []string) string {
	if len(shown) == len(t.Columns) {
		return ""
	}
	return "{" + strings.Join(shown, ",") + "}"
}

func (r *Evaluator) shownColumns(q object, result *cases.Record) string {
	hidden := func(column string) bool { return !r.MayRead(result, r.FamilyOf(q["from"], column)) }
	return spellColumns(result.Table, slices.DeleteFunc(r.ChosenColumns(q), hidden))
}

// LabelAmong writes a client's row as that one of some records which it equals in the columns that it has.
func LabelAmong(records []*cases.Record, r replica.Row) string {
	for _, candidate := range records {
		if candidate.Table.Name != r.Table() {
			continue
		}
		shown := slices.DeleteFunc(r.Columns(), func(name string) bool { return candidate.Table.Position(name) < 0 })
		var cells row.Row
		for i, column := range candidate.Table.Columns {
			cell := candidate.Cells.Cell(i)
			if !slices.Contains(shown, column.Name) {
				cell = nil
			}
			cells = cells.Append(cell)
		}
		if bytes.Equal(cells, cases.WithoutExtra(candidate.Engine, r.Bytes())) {
			return candidate.Label + spellColumns(candidate.Table, shown)
		}
	}
	text, _ := r.MarshalJSON() // it cannot fail
	return "no such row: " + string(text)
}
