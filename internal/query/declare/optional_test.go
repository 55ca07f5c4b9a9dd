package declare

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The queries are what the builder sends for a declaration that begins with some filters such as
// whereGiven(p.who, (c, who) => c.and(c.test("a0", "=", who), c.test("open", "=", "yes"))), and goes on with plain ones.
func TestAnyNumberOfOptionalFiltersMatchesItsDeclaration(t *testing.T) {
	schema := searchedSchema()
	for _, c := range []struct{ optional, compound, given int }{
		{24, 0, 24}, {24, 1, 2}, // the controls
		{12, 1, 12}, {24, 1, 8}, {11, 3, 11}, {24, 4, 7},
	} {
		var declared, sent []string
		for i := range c.optional {
			filter := fmt.Sprintf(`["a%d", "=", VALUE]`, i)
			if i < c.compound {
				filter = `{"and": [` + filter + `, ["open", "=", "yes"]]}`
			}
			declared = append(declared, `{"optional": `+strings.Replace(filter, "VALUE", fmt.Sprintf(`{"param": "p%d"}`, i), 1)+`}`)
			if i < c.given {
				sent = append(sent, strings.Replace(filter, "VALUE", `"x"`, 1))
			}
		}
		queryOf := func(filters []string) string {
			return `{"from": "t", "where": {"and": [` + strings.Join(filters, ",") + `]}}`
		}
		set, err := Parse(schema, []byte(`{"search": `+queryOf(declared)+`}`))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := set.Check([]byte(queryOf(sent)), nil); err != nil {
			t.Errorf("of %d optional filters, %d of them compound, the first %d were given: %v", c.optional, c.compound, c.given, err)
		}
	}
}

func searchedSchema() *row.Schema {
	table := &row.Table{Name: "t", Key: []int{0}}
	names := []string{"id", "open"}
	for i := range 24 {
		names = append(names, fmt.Sprint("a", i))
	}
	for _, name := range names {
		table.Columns = append(table.Columns, row.Column{Name: name, Type: row.Type{Kind: row.Text, Name: "text"}})
	}
	return row.NewSchema([]*row.Table{row.Ledger(), table})
}

// Filters share columns here, so the matcher often begins by pairing one with the wrong declared filter.
func TestEveryChoiceOfOptionalFiltersMatchesItsDeclaration(t *testing.T) {
	schema, random, refused := searchedSchema(), rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		test := func() string { return fmt.Sprintf(`["a%d", "=", VALUE]`, random.IntN(24)) }
		var declared, sent []string
		for i := range 24 {
			filter := []string{
				test(), test(), `{"and": [` + test() + `, ["open", "=", "yes"]]}`, `{"and": [` + test() + `,` + test() + `]}`,
				`{"or": [` + test() + `,` + test() + `]}`, `{"exists": {"from": "t", "on": {"id": "id"}, "where": ` + test() + `}}`,
			}[random.IntN(6)]
			declared = append(declared, `{"optional": `+strings.ReplaceAll(filter, "VALUE", fmt.Sprintf(`{"param": "p%d"}`, i))+`}`)
			if random.IntN(3) > 0 {
				sent = append(sent, strings.ReplaceAll(filter, "VALUE", fmt.Sprintf(`"v%d"`, i)))
			}
		}
		set, err := Parse(schema, []byte(`{"search": {"from": "t", "where": {"and": [`+strings.Join(declared, ",")+`]}}}`))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := set.Check([]byte(`{"from": "t", "where": {"and": [`+strings.Join(sent, ",")+`]}}`), nil); err != nil {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// A declaration is stored as jsonb, which writes out the exponents that JavaScript sends.
func TestADeclaredNumberMatchesHoweverItIsSpelled(t *testing.T) {
	schema := row.NewSchema([]*row.Table{row.Ledger(),
		{Name: "t", Key: []int{0}, Columns: []row.Column{{Name: "x", Type: row.Type{Kind: row.Float, Name: "float8"}}}}})
	above := func(number string) string { return `{"from": "t", "where": ["x", ">", ` + number + `]}` }
	for _, c := range []struct {
		stored, sent string
		same         bool
	}{
		{"0.00000015", "1.5e-7", true}, {"1000000000000000000000", "1e+21", true}, {"0.0000001", "1e-8", false}, {`"1000"`, "1e3", false},
		{"0", "-0", true}, {"0.0", "-0.0", true}, {"0.01", "-0.01", false}, {"10", "-10", false}, {`"0"`, "-0", false},
	} {
		set, err := Parse(schema, []byte(`{"q": `+above(c.stored)+`}`))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := set.Check([]byte(above(c.sent)), nil); (err == nil) != c.same {
			t.Errorf("%s for %s: %v", c.sent, c.stored, err)
		}
	}
}

func TestOnlyACursorEndsAPage(t *testing.T) {
	integer := row.Type{Kind: row.Int, Name: "int4"}
	schema := row.NewSchema([]*row.Table{row.Ledger(), {Name: "t", Key: []int{0}, Columns: []row.Column{
		{Name: "id", Type: integer}, {Name: "a", Type: integer},
	}}})
	const sorted = `{'from': 't', 'order': [['a', 'desc']], `
	ends := []string{`'through': {'a': 1, 'id': 2}}`, `'through': [{'a': 1, 'id': 2}]}`}
	for _, declared := range append(ends, `'limit': 5, 'paged': true}`) {
		set, err := Parse(schema, jsonOf(`{'q': `+sorted+declared+`}`))
		if err != nil {
			t.Fatal(err)
		}
		for i, sent := range append(ends, `'through': []}`, `'through': {}}`, `'where': ['a', '>=', 1]}`) {
			if _, err := set.Check(jsonOf(sorted+sent), nil); (err == nil) != (i < len(ends)) {
				t.Errorf("%s for %s: %v", sent, declared, err)
			}
		}
	}
}
