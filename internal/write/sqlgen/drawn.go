package sqlgen

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// A mute insert, or one whose rule is judged apart, cannot be judged by what its RETURNING shows. So it draws the defaults of
// its key, and of the columns that its rule reads, beforehand. It is then checked and run as if it had given those values.
const drawnSetting = "'levada.drawn'"

// withDefaults returns the operation as it is once it has drawn those, or nil if it draws none.
func (o *operation) withDefaults() *operation {
	if !o.mute() && !o.apart() || !o.mayInsert() {
		return nil
	}
	whole := *o
	whole.columns, whole.values = slices.Clone(o.columns), slices.Clone(o.values)
	for column, c := range o.table.Columns {
		needed := o.isKey(column) && o.mute() || slices.Contains(columnsRead(o.fresh, o.table), column)
		if place, given := slices.BinarySearch(whole.columns, column); needed && !given && !c.Generated {
			whole.columns, whole.values = slices.Insert(whole.columns, place, column), slices.Insert(whole.values, place, nil)
			whole.drawn = append(whole.drawn, column)
		}
	}
	if whole.drawn == nil {
		return nil
	}
	return &whole
}

// draw works out each default once, and for an upsert only if its check has found no row.
func (b *changeBuilder) draw() {
	b.partial = true
	b.add("SELECT NULL")
	var pairs []string
	for _, column := range b.drawn {
		name := b.arg([]byte(b.table.Columns[column].Name)) + "::text"
		if b.generates(column) {
			b.drawID(name)
		} else {
			pairs = append(pairs, name, "levada.draw_default("+b.target()+", "+name+")")
		}
	}
	b.add(", pg_catalog.set_config(", drawnSetting, ", CASE WHEN true")
	if b.verb == upsert {
		b.add(" AND ", noRowFound)
	}
	b.add(" THEN pg_catalog.jsonb_object(ARRAY[", strings.Join(pairs, ", "), "]::text[])::text ELSE '{}' END, true)")
}

func (b *changeBuilder) drawID(name string) {
	if b.table.Type(b.generated.column).Kind == row.Int {
		b.add(", levada.note_id(", b.arg(b.generated.temporary), ", levada.next_id(", b.arg([]byte(b.name)), ", ", name, "))")
	} else {
		b.noteTextID("levada.draw_default(" + b.target() + ", " + name + ")")
	}
}

// drawnValue is the SQL of a drawn default, in the column's base type.
func (b *rowBuilder) drawnValue(column int) string {
	text := "pg_catalog.current_setting(" + drawnSetting + ")::jsonb" + builtin("->>") + b.arg([]byte(b.table.Columns[column].Name)) + "::text"
	return b.readAs(text, column)
}

func (b *rowBuilder) readAs(text string, column int) string {
	return "(SELECT levada.read_as(" + text + ", coalesce((NULL::" + b.name + ")." + b.columnName(column) + ", NULL)))"
}

// drawsSerial reports whether an insert gives a value that Postgres itself has made to a column that may refuse any other.
func (o *operation) drawsSerial() bool {
	return slices.ContainsFunc(o.drawn, func(column int) bool { return o.table.Columns[column].Serial || o.table.Columns[column].Numbered })
}
