package replica

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// placeholders returns the cells by which a new row is sorted and filtered where its values are Absent.
func placeholders(t *row.Table, now time.Time) (cells row.Row) {
	for i := range t.Columns {
		c := &t.Columns[i]
		literal := constantDefault(c)
		if literal == nil {
			literal = []byte(standIn(c, now.UTC()))
		}
		cell, _ := c.Type.ParseJSON(literal) // NULL serves for a type that has no such value
		cells = cells.Append(c.Fitted(cell))
	}
	return cells
}

func constantDefault(c *row.Column) json.RawMessage {
	var constant struct{ Value json.RawMessage }
	_ = json.Unmarshal(c.Default, &constant) // it fails for any other default
	return constant.Value
}

func standIn(c *row.Column, now time.Time) string {
	switch kind := c.Type.Kind; {
	case kind == row.Timestamp && (c.Default != nil || !c.Nullable):
		return now.Format(`"2006-01-02T15:04:05.999999Z"`)
	case c.Nullable:
		return "null"
	case kind == row.Date:
		return strconv.Quote(now.Format(time.DateOnly))
	case kind == row.Time:
		return now.Format(`"15:04:05.999999"`)
	case kind == row.Enum && len(c.Type.Labels) > 0:
		label, _ := json.Marshal(c.Type.Labels[0]) // cannot fail
		return string(label)
	}
	return emptyValues[c.Type.Kind]
}

var emptyValues = map[row.Kind]string{
	row.Bool: "false", row.Int: "0", row.Float: "0", row.Numeric: "0", row.Text: `""`, row.Other: `""`,
	row.UUID: `"00000000-0000-0000-0000-000000000000"`, row.JSON: "{}", row.Bytes: `"\\x"`, row.Array: "[]",
}

// isUnknown reports whether a column of a row has only a stand-in. That has no related rows, and counts in no aggregate.
func (a *absences) isUnknown(t *row.Table, data row.Row, column int) bool {
	if !slices.Contains(a.of(t, data), column) {
		return false
	}
	return a.upserted[itemOf(t, data)] || !isConstantDefault(t, column, data.Cell(column))
}

// isConstantDefault is false for any other stand-in, such as a time with no offset.
func isConstantDefault(t *row.Table, column int, c row.Cell) bool {
	literal := constantDefault(&t.Columns[column])
	constant, _ := t.Type(column).ParseJSON(literal)
	return literal != nil && bytes.Equal(t.Columns[column].Fitted(constant), c)
}

func (a *absences) unknown(t *row.Table, data row.Row) []int {
	return slices.DeleteFunc(slices.Clone(a.of(t, data)), func(column int) bool { return !a.isUnknown(t, data, column) })
}

// known returns a row with NULL in those columns.
func (a *absences) known(t *row.Table, data row.Row) row.Row {
	for _, column := range a.unknown(t, data) {
		data = merge(t, data, map[int]row.Cell{column: nil})
	}
	return data
}
