package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

var isJSONNull = "::text" + builtin("~") + "'^[[:space:]]*null'"

// assigned is what an update stores in a given column. A stored value can have more to it than a plain literal says: an
// array's bounds, or the dimensions and the nulls of an array of JSON.
// Such a value stays if it reads as the given one, so that saving a row back does not change it.
// If the operation has the column under "keep", so does a JSON null, and JSON that is only spelled differently.
// packages/server/src/change.ts has the like for mutators.
func (b *rowBuilder) assigned(column int) string {
	stored, given := b.row.column(column), b.value(column)
	var same string
	switch t := b.table.Type(column); {
	case t.Kind == row.JSON && slices.Contains(b.asked.Keep, b.table.Columns[column].Name):
		same = given + " IS NULL AND " + stored + isJSONNull
		if t.Name == "jsonb" {
			same += " OR " + stored + eq + given
		}
	case t.Kind != row.Array:
		return given
	case t.Elem.Kind != row.JSON:
		same = textOf(stored) + eq + "pg_catalog.format('%s=%s', pg_catalog.array_dims(" + stored + "), " + textOf(given) + ")" // as in [0:1]={1,2}
		if t.Elem.Padded() {
			same += " OR " + toJSONB(stored+"::text[]") + eq + toJSONB(given)
		}
	case !slices.Contains(b.listed, column):
		return given
	default:
		same = b.listsTheSame(column)
	}
	return "CASE WHEN " + same + " THEN " + stored + " ELSE " + given + " END"
}

// listsTheSame returns the test of whether a stored array of JSON reads as the plain list that is given for it.
func (b *rowBuilder) listsTheSame(column int) string {
	stored, given := b.row.column(column), b.value(column)
	element := b.table.Type(column).Elem.Name
	if !slices.Contains(b.asked.Keep, b.table.Columns[column].Name) {
		return "pg_catalog.to_" + element + "(" + stored + ")::text" + eq + "pg_catalog.to_" + element + "(" + given + ")::text"
	}
	same := toJSONB(stored) + eq + toJSONB(given)
	if element == "jsonb" {
		return same
	}
	// jsonb refuses some of what json takes.
	unfit := "pg_catalog.concat(" + stored + ", " + given + ")" + builtin("~*") + "'u0000|ud[89a-f]|[0-9]e[+-]?[0-9]{4}'"
	return "CASE WHEN " + unfit + " THEN false ELSE " + same + " END"
}

// refuseUnsure adds the arms of a CASE that refuse to change an array of JSON by a plain list, if a null in the list could
// be one of the array's JSON nulls, or a list in it one of its dimensions. A user who may not read the array means neither.
func (b *checkBuilder) refuseUnsure() {
	has := func(array, test string) string {
		return "EXISTS (SELECT FROM pg_catalog.unnest(" + array + ") e WHERE e" + test + ")"
	}
	for _, unsure := range b.unsure {
		stored, given := b.row.column(unsure.column), b.value(unsure.column)
		b.add(" WHEN (", has(given, " IS NULL"), " AND ", has(stored, isJSONNull),
			" OR pg_catalog.array_ndims(", stored, ")", builtin(">"), "1 AND ", has(given, "::text"+builtin("~~")+"'[%'"), ")",
			" AND (", b.listsTheSame(unsure.column), ") IS NOT TRUE AND ")
		b.cond(unsure.readable, b.row)
		b.add(" THEN ", b.refusal(RejectOp(b.number, protocol.BadWrite, "column %q has a JSON null or several dimensions, "+
			"which the given list does not show: read the row on this device, and change the array that you have read",
			b.table.Columns[unsure.column].Name)))
	}
}
