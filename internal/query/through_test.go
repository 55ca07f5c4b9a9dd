package query

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

var hosts = row.NewSchema([]*row.Table{row.Ledger(), {Name: "host", Key: []int{0}, Columns: []row.Column{
	{Name: "ip", Type: row.Type{Kind: row.Other, Name: "inet", Compares: row.ByEquality}},
	{Name: "rack", Type: row.Type{Kind: row.Text, Name: "text"}, Nullable: true},
}}})

func TestThroughKeepsJustTheRowsThatAfterLeavesOut(t *testing.T) {
	keeps := func(order, field, cursor string, r row.Row) bool {
		template, err := Parse(hosts, fmt.Appendf(nil, `{"from": "host", "order": [["rack", %s]], %q: {%s}}`, order, field, cursor))
		if err != nil {
			t.Fatal(err)
		}
		q, err := template.Bind(Values{"null": []byte("null")}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return q.Where.Test(q.Table, r)
	}
	for _, order := range []string{`"asc"`, `"desc"`, `"asc", "nulls first"`, `"desc", "nulls last"`} {
		for _, cursor := range []string{`"rack": "b"`, `"rack": null`, `"rack": "b", "ip": "::2"`, `"rack": {"param": "null"}, "ip": "::2"`} {
			for _, rack := range []row.Cell{nil, {'a'}, {'b'}, {'c'}} {
				for _, ip := range []string{"::1", "::2", "::3"} {
					r := row.Row(nil).Append(row.Cell(ip)).Append(rack)
					if keeps(order, "through", cursor, r) == keeps(order, "after", cursor, r) {
						t.Errorf("by %s, the row (%q, %s) is on both sides of {%s}, or on neither", order, rack, ip, cursor)
					}
				}
			}
		}
	}
}

func TestAFilterThatSpellsTheEndOfAPageIsJudgedAsAnyOther(t *testing.T) {
	const page = `{"from": "host", "order": [["rack", "asc"]],
		"where": {"and": [["rack", "<=", "b"], {"or": [["rack", "is not", "b"], ["ip", "<=", "::2"]]}]}`
	for _, end := range []string{`}`, `, "through": []}`} {
		if _, err := Parse(hosts, []byte(page+end)); err == nil {
			t.Error("a range of an inet was accepted")
		}
	}
}
