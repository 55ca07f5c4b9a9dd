// Package tabletest describes tables for the tests of writes, without reading a catalog.
package tabletest

import (
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

var types = map[string]row.Type{
	"int8": {Kind: row.Int, Name: "int8"}, "text": {Kind: row.Text, Name: "text"},
	"float8": {Kind: row.Float, Name: "float8"}, "numeric": {Kind: row.Numeric, Name: "numeric"},
	"json": {Kind: row.JSON, Name: "json"},
	"int2": {Kind: row.Int, Name: "int2"}, "char(8)": {Kind: row.Text, Name: "bpchar", Width: 8},
	"citext":    {Kind: row.Text, Name: "citext", Fold: row.FoldFull, Namespace: "extensions"},
	"timestamp": {Kind: row.Timestamp, Name: "timestamp"}, "timestamptz": {Kind: row.Timestamp, Name: "timestamptz"},
	"mood": {Kind: row.Enum, Name: "mood", Labels: []string{"sad", "fine", "happy"}},
}

// New takes its columns as "name type", the key's first.
func New(name string, keys int, columns ...string) *row.Table {
	t := &row.Table{Name: name}
	for i, column := range columns {
		name, kind, _ := strings.Cut(column, " ")
		t.Columns = append(t.Columns, row.Column{Name: name, Type: types[kind], Nullable: i >= keys})
		if i < keys {
			t.Key = append(t.Key, i)
		}
	}
	return t
}
