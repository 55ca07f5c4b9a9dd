package cases

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

var kinds = map[string]row.Kind{
	"bool": row.Bool, "int2": row.Int, "int4": row.Int, "int8": row.Int, "float4": row.Float, "float8": row.Float,
	"numeric": row.Numeric, "text": row.Text, "varchar": row.Text, "uuid": row.UUID, "date": row.Date, "time": row.Time,
	"timestamp": row.Timestamp, "timestamptz": row.Timestamp, "jsonb": row.JSON, "bytea": row.Bytes,
}

// lower is how the column's collation lowercases. Each way has a type: prose has ICU's root collation, text has C.utf8,
// and all others have the database's, which is C.
func (c Column) lower() row.Fold {
	switch {
	case c.Type == "prose":
		return row.FoldFull
	case c.Type == "jsonb" || c.Type == "citext" || c.Type == "varchar" || strings.HasPrefix(c.Type, "char("):
		return row.FoldASCII
	}
	return ""
}

func (c Column) engineType() row.Type {
	if elem, ok := strings.CutSuffix(c.Type, "[]"); ok {
		return row.Type{Kind: row.Array, Name: "_" + elem, Elem: &row.Type{Kind: kinds[elem], Name: elem}}
	}
	if c.Labels != nil {
		return row.Type{Kind: row.Enum, Name: c.Type, Labels: c.Labels}
	}
	if c.Type == "prose" {
		return row.Type{Kind: row.Text, Name: "text", Collated: true, Lower: c.lower()}
	}
	if c.Type == "citext" {
		return row.Type{Kind: row.Text, Name: c.Type, Fold: row.FoldASCII, Lower: c.lower()}
	}
	if _, known := kinds[c.Type]; !known && !strings.HasPrefix(c.Type, "char(") {
		return row.Type{Kind: row.Other, Name: c.Type, Compares: row.ComparisonsOf(c.Type)}
	}
	if width, ok := strings.CutPrefix(c.Type, "char("); ok {
		n, _ := strconv.Atoi(strings.TrimSuffix(width, ")"))
		return row.Type{Kind: row.Text, Name: "bpchar", Width: n, Lower: c.lower()}
	}
	return row.Type{Kind: kinds[c.Type], Name: c.Type, Lower: c.lower()}
}

// Schema returns the tables as the engine knows them.
func (c *Case) Schema() *row.Schema {
	tables := []*row.Table{row.Ledger()}
	for _, t := range c.Tables {
		table := &row.Table{Name: t.Name}
		for _, column := range t.Columns {
			table.Columns = append(table.Columns,
				row.Column{Name: column.Name, Type: column.engineType(), Nullable: column.Nullable})
		}
		for _, name := range t.Key {
			table.Key = append(table.Key, t.Position(name))
		}
		table.Divide(Encode(object{"families": c.Families[t.Name]}))
		for _, index := range t.Indexes {
			table.Indexes = append(table.Indexes, index.engineIndex(t))
		}
		tables = append(tables, table)
	}
	return row.NewSchema(tables)
}

func (x Index) engineIndex(t *Table) *row.Index {
	index := new(row.Index)
	for _, words := range x.Order {
		s := row.Sort{Column: t.Position(words[0]), Desc: words[1] == "desc"}
		s.NullsLow = len(words) > 2 && (words[2] == "nulls last") == s.Desc
		index.Order = append(index.Order, s)
	}
	for _, test := range x.Only {
		op, columnType := test[1].(string), t.Column(test[0]).engineType()
		var cells []row.Cell
		for _, v := range (Binding{}).List(test[2]) {
			cell, err := columnType.ParseJSON(Encode(v))
			Must(err)
			cells = append(cells, cell)
		}
		op = cmp.Or(map[string]string{"in": "=", "is": "is null", "is not": "is not null"}[op], op)
		index.Only = append(index.Only, row.Restriction{Column: t.Position(test[0]), Ranges: row.Ranges(op, cells...)})
	}
	return index
}
