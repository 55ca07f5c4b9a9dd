package row

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

func schemaOfTables(count int) *Schema {
	tables := []*Table{Ledger()}
	for i := range count {
		tables = append(tables, &Table{Name: fmt.Sprint("t", i), Key: []int{0}, Columns: []Column{{Name: "id", Type: Type{Kind: Int}}}})
	}
	s := NewSchema(tables)
	s.Rules, s.Queries = json.RawMessage(`{"t0":{"read":true}}`), json.RawMessage(`{"all":{"from":"t0"}}`)
	return s
}

func TestAnAmendmentCarriesOnlyWhatChanged(t *testing.T) {
	was := schemaOfTables(100)
	tables := slices.Clone(was.Tables[:90])
	tables[7] = tables[7].Clone()
	tables[7].Columns = append(tables[7].Columns, Column{Name: "added", ID: 2, Type: Type{Kind: Text}})
	next := was.Replacing(tables)
	next.Number, next.Queries = 1, nil

	text := next.TextAfter(was)
	if bytes.Count(text, []byte(`"columns"`)) != 1 || bytes.Contains(text, was.Rules) {
		t.Errorf("the amendment is %s", text)
	}
	if _, err := ParseSchema(text); err == nil {
		t.Error("an amendment was taken for a whole schema")
	}
	for _, text := range [][]byte{text, next.Text()} {
		got, err := was.Amended(text)
		if err != nil || !bytes.Equal(got.Text(), next.Text()) || got.Table("t6").Column("added") != 1 {
			t.Fatalf("got %s, %v", got.Text(), err)
		}
		if got.Inherit(was); got.Tables[8] != was.Tables[8] || got.Table("t7") != was.Tables[8] || got.Tables[7].Generation != 1 {
			t.Error("a table that is the same is not shared, or the other has no new generation")
		}
	}
	if _, err := schemaOfTables(3).Amended(text); err == nil {
		t.Error("the amendment was applied to a schema that lacks its tables")
	}
}

func TestANewSecretLeavesTheEarlierSchemasTableAlone(t *testing.T) {
	was := schemaOfTables(2)
	draft := was.Replacing(slices.Clone(was.Tables))
	draft.Rules = json.RawMessage(`{"t0":{"read":true,"secret":["id"]}}`)
	next, err := was.Amended(draft.TextAfter(was))
	if err != nil {
		t.Fatal(err)
	}
	if next.Inherit(was); next.Table("t0").Generation != 1 || was.Table("t0").Generation != 0 || next.Table("t1") != was.Table("t1") {
		t.Error("the table with the secret is not another, or the other is")
	}
}
