package check

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// Parents p have children c, which have grandchildren g. The rules hide c(20).
const familySQL = `
CREATE TYPE size AS ENUM ('small', 'large', 'huge');
CREATE TABLE p (id int PRIMARY KEY, n int, name text COLLATE "C.utf8", size size);
CREATE EXTENSION citext;
ALTER TABLE p ADD email citext, ADD code char(3);
CREATE TABLE c (id int PRIMARY KEY, p int, ok bool);
CREATE TABLE g (id int PRIMARY KEY, c int);
INSERT INTO p VALUES (1, 5, 'Größe', 'huge'), (2, NULL, 'a', 'small'), (3, 5, 'İ' || chr(10) || '%', 'large'),
	(4, 7, 'Z', NULL), (5, 1, NULL, 'small');
UPDATE p SET email = (ARRAY['Zed', 'ann', 'ANN', '_', 'Bob'])[id], code = repeat('x', id % 4);
ALTER TABLE p ADD tags int2[], ADD meta jsonb;
UPDATE p SET tags = ARRAY[id, n], meta = jsonb_build_object('a', (ARRAY['1', '2.0', '"2"', 'null', '[1, "x"]'])[id]::jsonb);
INSERT INTO c VALUES (11, 1, true), (10, 1, false), (12, 1, true), (20, 2, true), (30, 3, NULL), (50, 5, true);
INSERT INTO g VALUES (100, 10), (111, 11), (110, 11), (500, 50)`

const (
	familyRules   = `{"p": {"read": true}, "c": {"read": ["id", "!=", {"auth": "hidden"}]}, "g": {"read": true}}`
	hasChild      = `{"exists": {"from": "c", "on": {"p": "id"}}}`
	grandchildren = `{"from": "g", "on": {"c": "id"}, "via": {"from": "c", "on": {"p": "id"}}` // to be closed
	hasOKChild    = `{"exists": {"from": "c", "on": {"p": "id"}, "where": ["ok", "=", true]}}`
	byNext        = `"order": [["next.n", "asc"]], "related": {"next": {"from": "p", "on": {"id": "n"}}}`
	withCount     = `"related": {"cs": {"from": "c", "on": {"p": "id"}, "aggregate": ["count"]}}`
	hasLeaf       = `{"exists": {"from": "c", "on": {"p": "id"},
		"where": {"not": {"exists": {"from": "g", "on": {"c": "id"}}}}}}`
)

// Each answer was worked out by hand from lab/workloads.md and protocol/README.md.
var familyCases = []struct{ query, results, others string }{
	{`"order": [["n", "desc"]]`, "2 4 1 3 5", ""},
	{`"order": [["name", "asc"]], "limit": 3`, "1 4 2", ""},
	{`"order": [["size", "asc"]], "after": {"size": "small"}`, "3 1 4", ""},
	{`"order": [["n", "asc"]], "after": {"n": 5, "id": 1}`, "3 4 2", ""},
	{`"order": [["n", "desc"]], "after": {"n": null}`, "4 1 3 5", ""},
	{`"where": {"not": ["n", "in", [5, 7]]}`, "5", ""},
	{`"where": {"not": ["n", "in", [5, null]]}`, "", ""},
	{`"where": {"not": ["n", "in", {"auth": "absent"}]}`, "", ""},
	{`"where": ["n", "in", {"auth": "list"}]`, "4 5", ""},
	{`"where": ["n", ">", {"expr": ["col", "id"]}]`, "1 3 4", ""},
	{`"where": {"not": ["n", "is", {"expr": ["col", "id"]}]}`, "1 2 3 4 5", ""},
	{`"computed": {"e": {"expr": ["/", ["col", "n"], ["-", ["col", "id"], 3]]}}, "order": [["e", "asc"]]`, "1 5 4 2 3", ""},
	{`"computed": {"e": {"expr": ["coalesce", ["number", ["col", "meta"], "a"], 9]}}, "where": ["e", "<", 9]`, "1 2", ""},
	{`"where": ["n", "is", null]`, "2", ""},
	{`"order": [["n", "desc", "nulls last"]], "start": {"n": 5, "id": 3}`, "3 5 2", ""},
	{`"order": [["n", "asc", "nulls first"]], "after": {"n": null}, "limit": 2`, "5 1", ""},
	{`"where": ["tags", "contains", [5, 1]]`, "1 5", ""},
	{`"where": {"not": ["tags", "overlaps", {"auth": "list"}]}`, "2 3", ""},
	{`"where": [["meta", "a"], "in", [2, true]]`, "2", ""},
	{`"where": {"not": [["meta", "a"], ">", 1]}`, "1", ""},
	{`"where": [["meta", "a"], ">=", "2"]`, "3", ""},
	{`"where": [["meta", "a"], "like", "_"]`, "3", ""},
	{`"where": [["meta", "a"], "is", null]`, "4", ""},
	{`"where": [["meta", "a"], "overlaps", {"auth": "list"}]`, "5", ""},
	{`"where": ["name", "ilike", "GRÖ_E"]`, "1", ""},
	{`"where": ["name", "ilike", "i_\\%"]`, "3", ""},
	{`"where": [["name", "email"], "search", "GROSSE z"]`, "1", ""},
	{`"where": [["name", "email", "code"], "search", "ann I"]`, "3", ""},
	{`"where": ["name", "search", "gro grosse"]`, "", ""},
	{`"where": {"not": ["name", "search", "a"]}`, "1 3 4 5", ""},
	{`"where": ["name", "search", "%"]`, "1 2 3 4 5", ""},
	{`"where": {"not": ["name", "search", {"auth": "absent"}]}`, "", ""},
	{`"where": ["name", "like", "g%"]`, "", ""},
	{`"where": ["email", "in", ["Ann", "zed"]]`, "1 2 3", ""},
	{`"where": ["email", "like", "A%"]`, "2 3", ""},
	{`"where": ["email", ">", "BOB"]`, "1", ""},
	{`"order": [["email", "asc"]], "after": {"email": "Ann", "id": 2}`, "3 5 1", ""},
	{`"where": ["code", "like", "x_ "]`, "1 2 5", ""},
	{`"limit": 2, "related": {"c": {"from": "c", "on": {"p": "id"}, "order": [["ok", "desc"]], "limit": 1}}`,
		"1 2", "c(11)"},
	{`"where": ` + hasOKChild, "1 5", "c(11) c(50)"},
	{`"where": {"exists": ` + grandchildren + `}}`, "1 5", "c(10) c(50) g(100) g(500)"},
	{`"limit": 2, "related": {"g": ` + grandchildren + `, "order": [["id", "desc"]], "limit": 1}}`,
		"1 2", "c(10) c(11) c(12) g(100) g(111)"},
	{`"where": ` + hasOKChild + `, "limit": 0`, "", ""},
	{`"where": {"or": [["n", "=", 1], ` + hasOKChild + `]}`, "1 5", "c(11)"},
	{`"where": {"or": [` + hasChild + `, ` + hasOKChild + `]}, "limit": 1`, "1", "c(10) c(11)"},
	{`"where": {"not": ` + hasChild + `}`, "2 4", "c(10) c(30) c(50)"},
	{`"where": {"not": ` + hasChild + `}, "limit": 1`, "2", "c(10)"},
	{`"where": {"not": ` + hasChild + `}, "limit": 3`, "2 4", "c(10) c(30) c(50)"},
	{`"where": {"not": ` + hasChild + `}, "order": [["n", "asc"]], "limit": 1`, "4", "c(10) c(30) c(50)"},
	{`"where": {"not": ` + hasChild + `}, "order": [["n", "desc"]], "limit": 2`, "2 4", ""},
	{`"where": {"not": ` + hasChild + `}, "after": {"id": 3}`, "4", "c(50)"},
	{`"where": {"not": {"or": [["n", "=", 5], ` + hasChild + `]}}`, "4", "c(50)"},
	{`"where": {"not": ` + hasChild + `}, "limit": 3, "assert": true`, "2 4", ""},
	{`"where": ` + hasLeaf + `, "limit": 2, "assert": true`, "1 3", "c(12) c(30)"},
	{`"limit": 2, "related": {"g": ` + grandchildren + `, "order": [["id", "desc"]], "limit": 1, "assert": true}}`, "1 2", "c(11) g(111)"},
	{`"limit": 1, "related": {"g": ` + grandchildren + `, "limit": 2, "assert": true}}`, "1", "c(10) c(11) g(100) g(110) g(111)"},
	{byNext, "1 3 5 2 4", ""},
	{byNext + `, "limit": 2, "assert": true`, "1 3", "p(5)"},
	{byNext + `, "after": {"next.n": 1, "id": 3}, "assert": true`, "5 2 4", "p(1)"},
	{withCount + `, "order": [["cs.count", "desc"]], "limit": 4, "assert": true`, "1 3 5 2", ""},
	{withCount + `, "order": [["cs.count", "asc"]], "after": {"cs.count": 0, "id": 2}, "assert": true`, "4 3 5 1", ""},
	{withCount + `, "having": {"not": ["cs.count", "in", [1, 3]]}, "assert": true`, "2 4", ""},
	{`"where": ` + hasLeaf, "1 3", "c(12) c(30) g(500)"},
	{`"where": {"not": ` + hasLeaf + `}`, "2 4 5", "c(12) c(30) g(500)"},
	{`"where": {"and": [` + hasOKChild + `, {"not": ` + hasChild + `}]}`, "", "c(10) c(50)"},
}

func TestResultsAndEvidence(t *testing.T) {
	t.Parallel()
	conn := must(pgdata.Connect(t.Context(), pgtest.Database(t, familySQL)))
	defer conn.Close(t.Context())
	k := &checker{byteOrder: true}
	only := &era{catalog: must(pgdata.LoadCatalog(t.Context(), conn)), rules: must(translate.ParseRules([]byte(familyRules)))}
	trial := &trial{judge: &judge{k, only, conn},
		claims: map[string]json.RawMessage{"hidden": []byte(`"20"`), "list": []byte("[1, 7]")}}
	for _, test := range familyCases {
		a := k.queries.Ask([]byte(`{"from": "p", `+test.query+"}"), nil)
		if a.Err != nil {
			t.Fatal(test.query, a.Err)
		}
		got, needed := must(trial.ask(t.Context(), a, false)), map[string]*translate.Asked{}
		got.Needs(needed, a)
		var ids []string
		for _, row := range got.Rows {
			ids = append(ids, strings.Trim(row.Tag, "p()"))
			delete(needed, row.Tag)
		}
		results, others := strings.Join(ids, " "), strings.Join(slices.Sorted(maps.Keys(needed)), " ")
		if results != test.results || others != test.others {
			t.Errorf("%s\n got %q and %q\nwant %q and %q", test.query, results, others, test.results, test.others)
		}
	}
}
