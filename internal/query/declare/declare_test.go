package declare

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

func testSchema() *row.Schema {
	table := func(name string, columns ...string) *row.Table {
		t := &row.Table{Name: name, Key: []int{0}}
		for _, column := range columns {
			t.Columns = append(t.Columns, row.Column{Name: column, Type: row.Type{Kind: row.Text, Name: "text"}})
		}
		return t
	}
	return row.NewSchema([]*row.Table{row.Ledger(), table("t", "id", "a", "b", "c"), table("u", "id", "t")})
}

// jsonOf lets a test write 'x' for "x", and $x for {"param": "x"}.
func jsonOf(text string) []byte {
	for _, name := range []string{"x", "y", "z"} {
		text = strings.ReplaceAll(text, "$"+name, "{'param': '"+name+"'}")
	}
	return []byte(strings.ReplaceAll(text, "'", `"`))
}

func declared(t testing.TB, fields string) *Set {
	t.Helper()
	s, err := Parse(testSchema(), jsonOf("{'q': {'from': 't', "+fields+"}}"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

const (
	counted = `'related': {'n': {'from': 'u', 'on': {'t': 'id'}, 'aggregate': ['count']}}`
	grouped = `'aggregate': ['count'], 'group': ['a']`
)

// Each query is the fields after "from", and then perhaps " | " and its params.
var cases = []struct {
	name, declaration string
	allowed, refused  []string
}{{
	"a test of a total is as declared", counted + `, 'having': ['n.count', '>', $x], 'assert': true`,
	[]string{counted + `, 'having': ['n.count', '>', 2], 'assert': true`},
	[]string{counted + `, 'assert': true`, counted + `, 'having': ['n.count', '<', 2], 'assert': true`},
}, {
	"so is a top", grouped + `, 'top': {'having': ['count', '>', $x], 'order': [['count', 'desc']], 'limit': 5}`,
	[]string{grouped + `, 'top': {'having': ['count', '>', 1], 'order': [['count', 'desc']], 'limit': 3}`},
	[]string{grouped, grouped + `, 'top': {'order': [['count', 'desc']], 'limit': 5}`,
		grouped + `, 'top': {'having': ['count', '>', 1], 'order': [['count', 'desc']], 'limit': 6}`,
		grouped + `, 'top': {'having': ['count', '>', 1], 'order': [['count', 'desc']], 'limit': 5, 'after': {'count': 3}}`},
}, {
	"a param of through takes NULL", `'order': [['a', 'asc']], 'through': {'a': $x, 'id': '1'}`,
	[]string{`'order': [['a', 'asc']], 'through': {'a': null, 'id': '1'}`},
	[]string{`'order': [['a', 'asc']], 'through': {'a': null, 'id': '2'}`, `'order': [['a', 'asc']], 'through': {'a': null}`},
}, {
	"a param takes any value, in that very test", `'where': ['a', '=', $x]`,
	[]string{`'where': ['a', '=', '1']`, `'where': ['a', '=', $y] | {'y': '2'}`, `'where': ['a', '=', {'auth': 'sub'}]`,
		`'where': {'and': [true, {'and': [['a', '=', '1']]}]}, 'order': [], 'after': null, 'limit': 3`},
	[]string{`'where': true`, `'where': ['b', '=', '1']`, `'where': ['a', '<=', '1']`, `'where': {'not': ['a', '=', '1']}`,
		`'where': {'and': [['a', '=', '1'], ['a', '=', '1']]}`, `'where': {'or': [['a', '=', '1'], true]}`,
		`'where': ['a', '=', '1'], 'order': [['b', 'asc']]`, `'where': ['a', '=', '1'], 'after': {'id': '1'}`,
		`'where': ['a', '=', '1'], 'related': {'u': {'from': 'u'}}`, `'where': ['a', '=', '1'], 'from': 'u'`},
}, {
	"a literal is fixed", `'where': {'and': [['a', '=', '7'], ['b', 'in', ['1', $x]], ['c', 'is', null]]}`,
	[]string{`'where': {'and': [['c', 'is', $z], ['b', 'in', $y], ['a', '=', $x]]} | {'x': 7, 'y': ['1', '9'], 'z': null}`},
	[]string{`'where': {'and': [['a', '=', $x], ['b', 'in', ['1', '2']], ['c', 'is', null]]} | {'x': '8'}`,
		`'where': {'and': [['a', '=', $x], ['b', 'in', ['1', '2']], ['c', 'is', null]]}`,
		`'where': {'and': [['a', '=', '7'], ['b', 'in', $y], ['c', 'is', null]]} | {'y': ['1', '2', '3']}`,
		`'where': {'and': [['a', '=', '7'], ['b', 'in', ['1', '2']], ['c', 'is', 'null']]}`},
}, {
	"a claim is fixed", `'where': ['a', '=', {'auth': 'sub'}]`,
	[]string{`'where': ['a', '=', {'auth': 'sub'}]`},
	[]string{`'where': ['a', '=', {'auth': 'org'}]`, `'where': ['a', '=', $x] | {'x': {'auth': 'sub'}}`},
}, {
	"a repeated param has one value", `'where': {'or': [['a', '=', $x], ['b', '=', $x]]}`,
	[]string{`'where': {'or': [['a', '=', $y], ['b', '=', $z]]} | {'y': '1', 'z': '1'}`,
		`'where': {'or': [['a', '=', $y], ['b', '=', '1']]} | {'y': '1'}`},
	[]string{`'where': {'or': [['a', '=', $y], ['b', '=', $z]]} | {'y': '1', 'z': '2'}`},
}, {
	"a list is bounded", `'where': ['a', 'in', {'param': 'x', 'max': 2}]`,
	[]string{`'where': ['a', 'in', ['1', '2']]`, `'where': ['a', 'in', $y] | {'y': []}`},
	[]string{`'where': ['a', 'in', ['1', '2', '3']]`, `'where': ['a', 'in', $y] | {'y': ['1', '2', '3']}`},
}, {
	"optional filters", `'where': {'and': [{'optional': ['a', '=', $x]}, ['a', '=', '0'],
		{'optional': {'and': [['b', '>', $y], ['b', '<', $z]]}}]}`,
	[]string{`'where': ['a', '=', '0']`, `'where': {'and': [['a', '=', '0'], ['a', '=', '1']]}`,
		`'where': {'and': [['a', '=', '0'], {'and': [['b', '>', '1'], ['b', '<', '2']]}]}`},
	[]string{`'where': ['a', '=', '1']`, `'where': {'and': [['a', '=', '0'], ['b', '>', '1']]}`,
		`'where': {'and': [['a', '=', '0'], {'optional': ['a', '=', '1']}]}`},
}, {
	"orders and the greatest limit", `'orders': [[['a', 'asc']], [['b', 'desc']]], 'limit': 10`,
	[]string{`'order': [['a', 'asc']], 'limit': 10`, `'order': [['b', 'desc']], 'limit': 1`},
	[]string{`'order': [['b', 'asc']], 'limit': 10`, `'order': [['a', 'asc']], 'limit': 11`, `'order': [['a', 'asc']]`,
		`'limit': 10`, `'order': [['a', 'asc']], 'limit': 10, 'after': {'a': '1'}`},
}, {
	"pages", `'order': [['a', 'desc']], 'limit': 10, 'paged': true`,
	[]string{`'order': [['a', 'desc']], 'limit': 10, 'after': {'a': '1', 'id': '2'}`,
		`'order': [['a', 'desc']], 'through': {'a': '5', 'id': '2'}`,
		`'order': [['a', 'desc']], 'through': {'a': null, 'id': '2'}`},
	[]string{`'order': [['a', 'desc']], 'after': {'a': '1'}`, `'order': [['a', 'desc']], 'where': ['b', '>=', '5']`,
		`'order': [['a', 'desc']], 'limit': 11, 'through': {'a': '5'}`},
}, {
	"a param is never a column", `'where': ['a', '=', $x]`,
	[]string{`'where': ['a', '=', '1']`},
	[]string{`'where': ['a', '=', {'expr': ['col', 'a']}]`},
}, {
	"two columns", `'where': ['a', '<', {'expr': ['col', 'b']}]`,
	[]string{`'where': ['a', '<', {'expr': ['col', 'b']}]`},
	[]string{`'where': ['a', '<', {'expr': ['col', 'id']}]`, `'where': ['a', '>', {'expr': ['col', 'b']}]`, `'where': ['a', '<', 'b']`},
}, {
	"an expression is fixed", `'computed': {'e': {'expr': ['coalesce', ['col', 'a'], '1']}}, 'where': ['e', '=', $x]`,
	[]string{`'where': ['e', '=', '2'], 'computed': {'e': {'expr': ['coalesce',['col','a'],'1']}}`},
	[]string{`'computed': {'e': {'expr': ['coalesce', ['col', 'b'], '1']}}, 'where': ['e', '=', '2']`,
		`'computed': {'e': {'expr': ['coalesce', ['col', 'a'], '2']}}, 'where': ['e', '=', '2']`,
		`'computed': {'e': {'expr': ['coalesce', ['col', 'a'], '1']}, 'f': {'expr': ['coalesce', ['col', 'b'], '1']}}, 'where': ['e', '=', '2']`},
}, {
	"subqueries", `'where': {'not': {'exists': {'from': 'u', 'on': {'t': 'id'}, 'where': {'optional': ['id', '=', $x]}}}},
		'related': {'u': {'from': 'u', 'on': {'t': 'id'}, 'limit': 5}}`,
	[]string{`'where': {'not': {'exists': {'from': 'u', 'on': {'t': 'id'}}}},
		'related': {'u': {'from': 'u', 'on': {'t': 'id'}, 'limit': 2}}`},
	[]string{`'where': {'not': {'exists': {'from': 'u', 'on': {'t': 'id'}, 'limit': 0}}},
		'related': {'u': {'from': 'u', 'on': {'t': 'id'}, 'limit': 2}}`,
		`'where': {'not': {'exists': {'from': 'u', 'on': {'t': 'id'}}}}, 'related': {'u': {'from': 'u', 'limit': 2}}`,
		`'where': {'not': {'exists': {'from': 'u', 'on': {'t': 'id'}}}}, 'related': {'u': {'from': 'u', 'on': {'t': 'id'}}}`},
}}

func TestOnlyInstancesOfADeclarationAreAllowed(t *testing.T) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := declared(t, c.declaration)
			check := func(given string) error {
				fields, values, _ := strings.Cut(given, " | ")
				var params query.Values
				_ = json.Unmarshal(jsonOf(values), &params) // there may be none
				text := jsonOf("{'from': 't', " + fields + "}")
				if !json.Valid(text) {
					t.Fatalf("the test's query is not JSON: %s", text)
				}
				_, err := s.Check(text, params)
				return err
			}
			for range 2 { // the second time from the cache
				for _, q := range c.allowed {
					if err := check(q); err != nil {
						t.Errorf("%s: %v", q, err)
					}
				}
				for _, q := range c.refused {
					if err := check(q); !errors.Is(err, ErrUndeclared) {
						t.Errorf("%s was not refused: %v", q, err)
					}
				}
			}
			for _, instance := range s.Instances() {
				if _, err := s.Check(instance.Text, nil); err != nil {
					t.Errorf("its own instance %s: %v", instance.Text, err)
				}
			}
		})
	}
}

func TestInstancesGrowWithTheFiltersAndNotWithTheirCombinations(t *testing.T) {
	s := declared(t, `'orders': [[], [['a', 'asc']]], 'where': {'and': [['id', '>', $x],
		{'optional': ['a', '=', $x]}, {'optional': ['b', '=', $y]}, {'optional': ['c', 'in', {'param': 'z', 'max': 3}]}]}`)
	const onlyC = `{"from":"t","order":[["a","asc"]],"where":{"and":[["id","\u003e",{"param":"x"}],["c","in",{"param":"z"}]]}}`
	if all := s.Instances(); len(all) != 2*(3+2) || string(all[8].Text) != onlyC {
		t.Errorf("got %d instances; the ninth is %s", len(all), all[8].Text)
	}
}

func TestMistakesInADeclarationAreReported(t *testing.T) {
	for fields, says := range map[string]string{
		`'where': {'optional': ['typo', '=', $x]}`:        "typo",
		`'orders': [[], [['typo', 'asc']]]`:               "typo",
		`'orders': [[]], 'order': []`:                     `"orders" takes the place`,
		`'where': {'or': [{'optional': ['a', '=', $x]}]}`: `"optional" must be`,
		`'where': ['a', 'in', {'param': 'x', 'max': 0}]`:  `"max"`,
		`'paged': true`:       `needs a "limit"`,
		`'related': {'u': 3}`: "must be an object",
		`'limt': 3`:           "limt",
	} {
		_, err := Parse(testSchema(), jsonOf("{'q': {'from': 't', "+fields+"}}"))
		if err == nil || !strings.HasPrefix(err.Error(), "queries.q: ") || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: %v", fields, err)
		}
	}
}

func TestAClientCannotMakeTheSearchLong(t *testing.T) {
	filters := func(format string, n int) (list string) {
		for i := range n {
			list += fmt.Sprintf(format, i) + ","
		}
		return list
	}
	s := declared(t, `'where': {'and': [`+filters(`{'optional': ['a', '=', {'param': 'p%d'}]}`, maxOptional)+`['b', '=', $x]]}`)
	tree, _ := decode(jsonOf(`{'from': 't', 'where': {'and': [` + filters(`['a', '=', '%d']`, 12) + `['c', '=', '1']]}}`))
	var m matcher
	if m.query(s.whole().declarations[0].pattern, new(reader).query(tree, true)) || m.steps > 2*maxSteps {
		t.Errorf("it took %d steps", m.steps)
	}
}

func TestPolicyLogsEachUndeclaredQueryOnceAndOnlySoMany(t *testing.T) {
	for _, anyQuery := range []bool{false, true} {
		var log bytes.Buffer
		policy := declared(t, `'limit': 1`).Policy(anyQuery, nil, slog.New(slog.NewTextHandler(&log, nil)))
		for i := range 4 * maxLoggedQueries {
			limit := i / 2
			if err := policy(fmt.Appendf(nil, `{"from": "t", "limit": %d}`, limit), nil); (err == nil) != (anyQuery || limit <= 1) {
				t.Fatalf("with anyQuery %v, a limit of %d gave %v", anyQuery, limit, err)
			}
			if lines := strings.Count(log.String(), "\n"); lines != min(max(limit-1, 0), maxLoggedQueries) {
				t.Fatalf("%d lines after a limit of %d", lines, limit)
			}
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	s := declared(b, `'where': {'and': [['a', '=', $x], ['b', '=', '0'], {'optional': ['c', '=', $y]}]},
		'limit': 50, 'related': {'u': {'from': 'u', 'on': {'t': 'id'}}}`)
	text := jsonOf(`{'from': 't', 'where': {'and': [['a', '=', $x], ['b', '=', $y]]},
		'limit': 50, 'related': {'u': {'from': 'u', 'on': {'t': 'id'}}}}`)
	params := query.Values{"x": []byte(`"7"`), "y": []byte(`"0"`)}
	for b.Loop() {
		if _, err := s.Check(text, params); err != nil {
			b.Fatal(err)
		}
	}
}
