package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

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
	rules, err := ParseRules(schema, []byte(testRules))
	if err != nil {
		t.Fatal(err)
	}
	return NewCompiler(schema, rules)
}

func compile(c *Compiler, text, person string) (*Compiled, error) {
	r, err := c.Request([]byte(text), Values{"p": []byte(`"7"`)})
	if err != nil {
		return nil, err
	}
	return c.For(Values{"sub": fmt.Appendf(nil, "%q", person)}).Compile(r)
}

func TestWhichQueriesTwoUsersShare(t *testing.T) {
	const tags = `"related": {"tags": {"from": "tag", "on": {"task": "id"}}}`
	for _, c := range []struct {
		query          string
		gates, readsOf int // readsOf counts the operators of the first root
		shared         bool
	}{
		{`{"from": "task", "where": ["project", "=", "7"], ` + tags + `}`, 1, 2, true},
		{`{"from": "tag", "where": ["task", "=", "1"]}`, 1, 1, true},
		{`{"from": "member", "where": ["project", "=", "7"], "related": {"t": {"from": "task", "on": {"project": "project"}}}}`, 1, 2, true},
		{`{"from": "secret"}`, 0, 1, true},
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
		operators := 0
		form := func(c *Compiled) Form { return c.Form(slices.Repeat([]Fact{holds}, len(c.Gates))) }
		form(ann).Plan.Roots[0].Walk(func(*Operator) { operators++ })
		if shared := form(ann).Key == form(bob).Key; len(ann.Gates) != c.gates || shared != c.shared || operators != c.readsOf {
			t.Errorf("%s\nhas %d gates and %d operators; shared: %v", c.query, len(ann.Gates), operators, shared)
		}
	}
}

func TestQueriesThatNeedTheSameRowsHaveOneForm(t *testing.T) {
	compiler, keys := testCompiler(t), map[string]bool{}
	for _, rest := range []string{
		`"where": {"and": [["project", "=", "7"], ["rank", "in", ["a", "b"]]]}`,
		`"where": {"and": [["rank", "in", ["b", "a", "b"]], true, ["project", "in", [{"param": "p"}]]]}, "order": [["rank", "asc"]]`,
		`"where": {"not": {"or": [["project", "!=", "7"], {"not": ["rank", "in", ["a", "b", null]]}]}}`,
	} {
		c, err := compile(compiler, `{"from": "task", `+rest+`}`, "ann")
		if err != nil {
			t.Fatal(err)
		}
		keys[c.Form(slices.Repeat([]Fact{holds}, len(c.Gates))).Key] = true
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
		if c, err := compile(compiler, text, "ann"); err == nil && len(c.Form(make([]Fact, len(c.Gates))).Plan.Roots) == 0 {
			t.Fatal("no plan")
		}
	})
}
