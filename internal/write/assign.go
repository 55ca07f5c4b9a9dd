package write

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// assigned is what an update stores in a given column. A stored value can have more to it than clients read or can
// write: an array's bounds, the dimensions and the nulls of an array of JSON, or the trailing spaces of a bpchar without
// a length. Such a value stays if it reads as the given one, so that saving a row back does not change it.
// If the operation has the column under "keep", so does a JSON null, and a jsonb that is only spelled differently.
// packages/server/src/change.ts has the same for mutators.
func (b *opBuilder) assigned(column int) string {
	stored, given := b.row.column(column), b.value(column)
	var same string
	switch t := b.table.Type(column); {
	case t.Name == "bpchar" && t.Width == 0:
		same = "to_jsonb(" + stored + "::text) = to_jsonb(" + given + ")" // only the cast drops spaces
	case t.Kind == row.JSON && slices.Contains(b.keep, b.table.Columns[column].Name):
		same = given + " IS NULL AND " + stored + "::text ~ '^[[:space:]]*null'"
		if t.Name == "jsonb" {
			same += " OR " + stored + " = " + given
		}
	case t.Kind != row.Array:
		return given
	case t.Elem.Kind != row.JSON:
		same = stored + "::text = array_dims(" + stored + ") || '=' || " + given + "::text" // as in [0:1]={1,2}
		if t.Elem.Name == "bpchar" {
			same += " OR to_jsonb(" + stored + "::text[]) = to_jsonb(" + given + ")"
		}
	default:
		same = "to_jsonb(" + stored + ") = to_jsonb(" + given + ")"
		if t.Elem.Name != "jsonb" { // jsonb refuses some of what json takes
			unfit := "concat(" + stored + ", " + given + ") ~* 'u0000|ud[89a-f]|[0-9]e[+-]?[0-9]{4}'"
			same = "CASE WHEN " + unfit + " THEN false ELSE " + same + " END"
		}
	}
	return "CASE WHEN " + same + " THEN " + stored + " ELSE " + given + " END"
}

// writtenAs returns the type that a given value is parsed as. A bpchar without a length stores the trailing spaces that
// its cells leave out.
func writtenAs(t *row.Type) *row.Type {
	text := &row.Type{Kind: row.Text, Name: "text"}
	if t.Name == "bpchar" && t.Width == 0 {
		return text
	} else if t.Kind == row.Array && t.Elem.Name == "bpchar" && t.ElemWidth == 0 {
		return &row.Type{Kind: row.Array, Name: t.Name, Elem: text}
	}
	return t
}
