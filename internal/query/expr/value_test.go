package expr

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// Views share the values and the indexes of computed columns whose keys are equal.
func TestAConstantHasAnotherKeyThanTheColumnOfThatName(t *testing.T) {
	text := row.Type{Kind: row.Text, Name: "text"}
	table := &row.Table{Columns: []row.Column{{Name: "a", Type: text}, {Name: "b", Type: text}}}
	keyOf := func(last ...any) string {
		tree := append([]any{"coalesce", []any{"col", "a"}}, last...)
		e, err := Parse(tree, table, func(name any) (int, error) { return table.Column(name.(string)), nil })
		if err != nil {
			t.Fatal(err)
		}
		return e.Column("v", nil).Key
	}
	if key := keyOf("b", []any{"col", "b"}); key == keyOf([]any{"col", "b"}, "b") {
		t.Errorf("both have the key %s", key)
	}
}

// BenchmarkValue has the expressions of three common screens. The corpus and lab/oracle check what expressions mean.
func BenchmarkValue(b *testing.B) {
	t := &row.Table{Columns: []row.Column{
		{Name: "quantity", Type: row.Type{Kind: row.Int, Name: "int4"}}, {Name: "price", Type: row.Type{Kind: row.Numeric, Name: "numeric"}},
		{Name: "at", Type: row.Type{Kind: row.Timestamp, Name: "timestamp"}}, {Name: "extra", Type: row.Type{Kind: row.JSON, Name: "jsonb"}},
	}}
	r := row.Row{}.Append(row.AppendInt(nil, 12)).Append(row.Cell("199.90")).Append(row.AppendInt(nil, 8e14)).
		Append(row.Cell(`{"score": 412, "source": "web shop"}`))
	for name, text := range map[string]string{
		"product": `["*", ["col", "quantity"], ["col", "price"]]`, "month": `["month", ["col", "at"]]`, "json": `["number", ["col", "extra"], "score"]`,
	} {
		var tree any
		if err := json.Unmarshal([]byte(text), &tree); err != nil {
			b.Fatal(err)
		}
		e, err := Parse(tree, t, func(name any) (int, error) { return t.Column(name.(string)), nil })
		if err != nil {
			b.Fatal(err)
		}
		c := e.Column(name, nil)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c.Value(r)
			}
		})
		if name == "product" {
			b.Run("sum", func(b *testing.B) {
				for sum := new(row.Sum); b.Loop(); {
					sum.Add(row.Numeric, c.Value(r), 1)
				}
			})
		}
	}
}
