package write

import "github.com/levada-sync/levada/internal/row"

// assigned is what an update stores in a given column. A stored value can have more to it than clients read or can
// write: an array's bounds, the dimensions and the nulls of an array of JSON, or the trailing spaces of a bpchar without
// a length. Such a value stays if it reads as the given one, so that saving a row back does not change it.
// packages/server/src/change.ts has the same for mutators.
func (b *opBuilder) assigned(column int) string {
	stored, given := b.row.column(column), b.value(column)
	var same string
	switch t := b.table.Type(column); {
	case t.Name == "bpchar" && t.Width == 0:
		same = stored + `::text COLLATE "C" = ` + given + "::text"
	case t.Kind != row.Array:
		return given
	case t.Elem.Kind != row.JSON:
		same = stored + "::text = array_dims(" + stored + ") || '=' || " + given + "::text" // as in [0:1]={1,2}
	default:
		same = "to_jsonb(" + stored + ") = to_jsonb(" + given + ")"
		if t.Elem.Name != "jsonb" { // jsonb refuses some of what json takes
			unfit := "concat(" + stored + ", " + given + ") ~* 'u0000|ud[89a-f]|[0-9]e[+-]?[0-9]{4}'"
			same = "CASE WHEN " + unfit + " THEN false ELSE " + same + " END"
		}
	}
	return "CASE WHEN " + same + " THEN " + stored + " ELSE " + given + " END"
}
