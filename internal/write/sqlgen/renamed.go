package sqlgen

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// withPresentNames returns an operation as today's app would have made it.
func withPresentNames(t *row.Table, op protocol.Op) (protocol.Op, error) {
	present := func(name string) string {
		if column := t.ColumnCalled(name); column >= 0 {
			return t.Columns[column].Name
		}
		return name
	}
	values, given := make(map[string]json.RawMessage, len(op.Row)), op
	op.Row, op.Types, op.Seen, op.Keep, op.Serial = values, map[string]string{}, map[string]string{}, nil, present(op.Serial)
	op.Same = nil
	for name, value := range given.Row {
		column := present(name)
		if other, twice := values[column]; twice && string(other) != string(value) {
			return op, errors.New("it gives two values to the column " + quote(column) + ", one by a former name")
		}
		values[column], op.Types[column], op.Seen[column] = value, given.Types[name], given.Seen[name]
		if slices.Contains(given.Keep, name) {
			op.Keep = append(op.Keep, column)
		}
		if slices.Contains(given.Same, name) {
			op.Same = append(op.Same, column)
		}
	}
	return op, nil
}

// expectNumbers returns SQL that ends the transaction unless each of the table's names is that of the column which the node knows.
func expectNumbers(t *row.Table) string {
	numbers := map[string]int{}
	for _, c := range t.Columns {
		if c.Attnum != 0 {
			numbers[c.Name] = c.Attnum
		}
	}
	text, _ := json.Marshal(numbers) // cannot fail
	return "levada.numbers_once(" + classOf(t) + ", " + literal(text) + ")"
}

// labelChecks has SQL for each enum of which a write gives a label. To rename one locks no table and spoils no plan, so the
// labels are compared with the node's each time: after Postgres has read the write's, and also before, since a swap may be
// undone in between.
type labelChecks []string

// add returns the checks that are new with this operation.
func (checks *labelChecks) add(o *operation) labelChecks {
	before := len(*checks)
	for _, column := range o.columns {
		of, field := o.table.Type(column), "(NULL::"+tableName(o.table)+")."+quote(o.table.Columns[column].Name)
		if of.Kind == row.Array {
			of, field = of.Elem, field+"[1]"
		}
		if of.Kind != row.Enum {
			continue
		}
		known, _ := json.Marshal(of.Labels) // cannot fail
		// COALESCE takes off a domain, and format runs no cast of the app's.
		check := "levada.expect_labels(" + literal(known) + ", pg_catalog.format('%s', pg_catalog.enum_range(COALESCE(" + field + ", NULL))))"
		if !slices.Contains(*checks, check) {
			*checks = append(*checks, check)
		}
	}
	return (*checks)[before:]
}

func (checks labelChecks) appendTo(statements []Statement) []Statement {
	if len(checks) == 0 {
		return statements
	}
	return append(statements, Statement{SQL: "SELECT" + mark + strings.Join(checks, ", "), Guards: true})
}
