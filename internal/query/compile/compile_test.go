package compile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

const (
	isMember  = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}`
	testRules = `{
		"member": {"read": ` + isMember + `},
		"task":   {"read": ` + isMember + `},
		"tag":    {"read": {"exists": {"from": "task", "on": {"id": "task"}, "where": ` + isMember + `}}}}`
)

func testCompiler(t testing.TB) *Compiler {
	table := func(name string, key []int, index []row.Sort, columns ...string) *row.Table {
		t := &row.Table{Name: name, Key: key, Indexes: []*row.Index{{Order: index}}}
		for _, column := range columns {
			t.Columns = append(t.Columns, row.Column{Name: column, Type: row.Type{Kind: row.Text, Name: "text"}})
		}
		return t
	}
	schema := row.NewSchema([]*row.Table{
		row.Ledger(),
		table("member", []int{0, 1}, []row.Sort{{Column: 1}}, "project", "person"),
		table("task", []int{0}, []row.Sort{{Column: 1}, {Column: 2, Desc: true}}, "id", "project", "rank"),
		table("tag", []int{0, 1}, nil, "task", "label"),
		table("secret", []int{0}, nil, "id"),
	})
	rules, err := permit.ParseRules(schema, []byte(testRules))
	if err != nil {
		t.Fatal(err)
	}
	return NewCompiler(schema, rules)
}

func compile(c *Compiler, text, person string) (*Compiled, error) {
	r, err := c.Request([]byte(text), query.Values{"p": []byte(`"7"`)})
	if err != nil {
		return nil, err
	}
	return c.For(query.Values{"sub": fmt.Appendf(nil, "%q", person)}).Compile(r)
}

// partsOf returns a query's views for a user whose gates have all found one fact.
func partsOf(c *Compiled, fact Fact) []Form {
	parts, _ := c.Parts(slices.Repeat([]Fact{fact}, len(c.Gates)))
	return parts
}

func keysOf(c *Compiled, fact Fact) (keys []Key) {
	for _, form := range partsOf(c, fact) {
		keys = append(keys, form.Key)
	}
	return keys
}

// operators counts a query, its relations and its subqueries.
func operators(q *query.Query) int {
	count := 1 + subqueries(q.Where)
	for _, r := range q.Related {
		count += operators(r.Query)
	}
	return count
}

func subqueries(c *query.Cond) (count int) {
	if c.Query != nil {
		return operators(c.Query)
	}
	for _, part := range c.Parts {
		count += subqueries(part)
	}
	return count
}

func TestWhichQueriesTwoUsersShare(t *testing.T) {
	const tags = `"related": {"tags": {"from": "tag", "on": {"task": "id"}}}`
	for _, c := range []struct {
		query            string
		gates, operators int // the latter, and whether it is shared, are of the first part
		shared           bool
	}{
		{`{"from": "task", "where": ["project", "=", "7"], ` + tags + `}`, 1, 2, true},
		{`{"from": "tag", "where": ["task", "=", "1"]}`, 1, 1, true},
		{`{"from": "member", "where": ["project", "=", "7"], "related": {"t": {"from": "task", "on": {"project": "project"}}}}`, 1, 2, true},
		{`{"from": "secret"}`, 0, 0, true},
		// A relation of the user's own goes to a second part.
		{`{"from": "task", "where": ["project", "=", "7"],
			"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`, 1, 1, true},
		// A membership of one's own is its own proof, and that of its project's tasks.
		{`{"from": "member", "where": ["person", "=", {"auth": "sub"}], "related": {"t": {"from": "task", "on": {"project": "project"}}}}`, 0, 2, false},
		// The task's rule differs by row, and stays for a user with too many projects. It implies that of the tags.
		{`{"from": "task", "where": ["id", "=", "1"], ` + tags + `}`, 1, 3, false},
	} {
		compiler := testCompiler(t)
		ann, err := compile(compiler, c.query, "ann")
		bob, err2 := compile(compiler, c.query, "bob")
		if err := errors.Join(err, err2); err != nil {
			t.Fatal(err)
		}
		count, shared := 0, true // a query that no row can pass has no view
		if parts := partsOf(ann, Something); len(parts) > 0 {
			count, shared = operators(parts[0].roots[0]), parts[0].Key == partsOf(bob, Something)[0].Key
		}
		if len(ann.Gates) != c.gates || shared != c.shared || count != c.operators {
			t.Errorf("%s\nhas %d gates and %d operators; shared: %v", c.query, len(ann.Gates), count, shared)
		}
	}
}

func TestQueriesThatNeedTheSameRowsHaveOneForm(t *testing.T) {
	compiler, keys := testCompiler(t), map[Key]bool{}
	for _, rest := range []string{
		`"where": {"and": [["project", "=", "7"], ["rank", "in", ["a", "b"]]]}`,
		`"where": {"and": [["rank", "in", ["b", "a", "b"]], true, ["project", "in", [{"param": "p"}]]]}, "order": [["rank", "asc"]]`,
		`"where": {"not": {"or": [["project", "!=", "7"], {"not": ["rank", "in", ["a", "b", null]]}]}}`,
	} {
		c, err := compile(compiler, `{"from": "task", `+rest+`}`, "ann")
		if err != nil {
			t.Fatal(err)
		}
		keys[keysOf(c, Something)[0]] = true
	}
	if len(keys) != 1 {
		t.Errorf("%d forms", len(keys))
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"from": "levada.ledger"}`:                                                                       "no synced table",
		`{"from": "task", "wehre": true}`:                                                                 `no field "wehre"`,
		`{"from": "task", "where": ["nope", "=", "1"]}`:                                                   `task has no synced column "nope"`,
		`{"from": "task", "where": ["id", "=", 1]}`:                                                       "1 is not a valid text",
		`{"from": "task", "where": ["id", "=", {"param": "q"}]}`:                                          `"q" is missing`,
		`{"from": "task", "where": ["id", "like", "a\\"]}`:                                                "backslash",
		`{"from": "task", "after": {"rank": "a"}}`:                                                        "leading part",
		`{"from": "task", "aggregate": ["count"], "assert": true}`:                                        "only a list",
		`{"from": "task", "where": {"exists": {"from": "tag", "assert": true}}}`:                          "only a list",
		`{"from": "task", "limit": -1}`:                                                                   "limit",
		`{"from": "task", "where": ` + strings.Repeat(`{"not": `, 99) + `true` + strings.Repeat(`}`, 100): "too large",
	} {
		if _, err := compile(testCompiler(t), text, "ann"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %q", text, err, want)
		}
	}
}

func FuzzCompile(f *testing.F) {
	f.Add(`{"from": "task", "where": {"or": [["rank", "ilike", "%a_"], {"not": {"exists": {"from": "tag", "on": {"task": "id"}}}}]},
		"order": [["rank", "desc"]], "after": {"rank": null}, "limit": 3,
		"related": {"m": {"from": "member", "on": {"project": "project"}, "where": ["person", "in", {"auth": "sub"}]}}}`)
	compiler := testCompiler(f)
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := compile(compiler, text, "ann"); err == nil {
			for _, form := range slices.Concat(c.Gates, partsOf(c, Nothing), partsOf(c, Something)) {
				if len(form.Generic()) == 0 {
					t.Fatal("a form has no root")
				}
			}
		}
	})
}
