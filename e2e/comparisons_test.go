package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// Each column of a row gets each of its type's values, so any two columns meet with values that are less, equal and greater.
var comparedColumns = []struct{ name, declared, values string }{
	{"i2", "int2", "0 1 2"}, {"i8", "int8", "1 0 2"}, {"num", "numeric", "1.00 0.5 NaN"}, {"cents", "cents", "2 1 0"},
	{"f4", "float4", "0.1 1 NaN"}, {"f8", "float8", "1 0.1 NaN"}, {"yes", "bool", "t f t"},
	{"txt", `text COLLATE "C"`, "a a_ B"}, {"var", `varchar COLLATE "C"`, "a_ a B"}, {"pad", `char(3) COLLATE "C"`, "B a_ a"},
	{"wide", `char(5) COLLATE "C"`, "a B b"}, {"loose", `bpchar COLLATE "C"`, "a_ B a"}, {"ident", "name", "B a a_"},
	{"prose", "text", "a B b"}, {"prose2", "varchar", "B a_ a"}, {"ci", "citext", "a B A"}, {"ci2", "citext", "b A c"},
	{"day", "date", "2026-01-01 infinity 1999-01-01"}, {"wall", "timestamp", "2026-01-01 1999-01-01 -infinity"},
	{"instant", "timestamptz", "2026-01-01 2026-01-02 infinity"}, {"clock", "time", "00:00 24:00 12:00"},
	{"span", "interval", "24:00 1_day 1_mon"}, {"mood", "mood", "sad glad sad"}, {"feeling", "feeling", "glad sad sad"},
	{"ip", "inet", "::1 10.0.0.1 ::1"}, {"raw", "bytea", "a b ab"}, {"doc", "jsonb", "1 2 1"},
}

func TestAComparisonOfAnyTwoColumnsIsPostgressOrRefused(t *testing.T) {
	t.Parallel()
	var columns, values []string
	for i, c := range comparedColumns {
		list := strings.ReplaceAll("'"+strings.ReplaceAll(c.values, " ", "', '")+"', NULL", "_", " ")
		columns = append(columns, c.name+" "+c.declared)
		values = append(values, fmt.Sprintf("(ARRAY[%s])[1 + (n / %d + n * %d) %% 4]::%s", list, 1<<(2*(i%3)), i/3, strings.Fields(c.declared)[0]))
	}
	w := start(t, openTables(`CREATE EXTENSION citext; CREATE DOMAIN cents AS int4;
		CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE feeling AS ENUM ('sad', 'glad');
		CREATE TABLE pair (id int PRIMARY KEY, `+strings.Join(columns, ", ")+`);
		INSERT INTO pair SELECT n, `+strings.Join(values, ", ")+` FROM generate_series(0, 63) n`, "pair"), devcluster.Options{})
	accepted := 0
	for i, left := range comparedColumns {
		u := w.connect(1+i, client.Options{})
		for _, right := range comparedColumns {
			for test, sql := range map[string]string{"=": "=", "<": "<", "is not": "IS DISTINCT FROM"} {
				q := u.open(fmt.Sprintf(`{"from": "pair", "select": [], "where": [%q, %q, {"expr": ["col", %q]}]}`, left.name, test, right.name), nil)
				if _, err := q.Complete(w.ctx()); err != nil {
					u.refused(q, protocol.BadQuery, "pair.")
				} else {
					u.agree(q, fmt.Sprintf("SELECT id FROM pair WHERE %s %s %s ORDER BY id", left.name, sql, right.name))
					accepted++
				}
				q.Close()
			}
		}
		u.Close()
	}
	if accepted < 200 {
		t.Errorf("only %d comparisons were accepted", accepted)
	}
}

func TestARuleComparesTwoColumnsAlikeForReadsAndWrites(t *testing.T) {
	t.Parallel()
	const owing, ordered = `["paid", "<=", {"expr": ["col", "total"]}]`, `["first", "<", {"expr": ["col", "last"]}]`
	w := start(t, app{
		ddl: `CREATE TABLE bill (id int PRIMARY KEY, paid int, total numeric, first text COLLATE "C", last text COLLATE "C");
			INSERT INTO bill VALUES (1, 0, 10.5, 'B', 'a'), (2, 11, 10.5, 'B', 'a'), (3, NULL, 1, 'B', 'a')`,
		config: `{"tables": {"bill": {}}, "rules": {"bill": {"read": ` + owing + `, "write": {"and": [` + owing + `, ` + ordered + `]},
			"insert": {"columns": "all"}, "update": {"columns": "all"}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Update("bill", client.Values{"id": 1, "paid": 10}))
	u.save(client.Insert("bill", client.Values{"id": 4, "paid": 9, "total": "10", "first": "a", "last": "b"}))
	var rejection *protocol.Error
	for _, op := range []client.Op{
		client.Update("bill", client.Values{"id": 1, "paid": 11}), client.Update("bill", client.Values{"id": 1, "total": "9.99"}),
		client.Update("bill", client.Values{"id": 1, "total": nil}), client.Update("bill", client.Values{"id": 1, "last": "A"}),
		client.Insert("bill", client.Values{"id": 5, "paid": 10, "total": "9", "first": "a", "last": "b"}),
		client.Insert("bill", client.Values{"id": 5, "paid": 10, "first": "a", "last": "b"}),
	} {
		if err := u.write(op).Wait(w.ctx()); !errors.As(err, &rejection) || rejection.Code != protocol.Forbidden {
			t.Errorf("%+v gave %v", op, err)
		}
	}
	u.agree(u.open(`{"from": "bill", "select": []}`, nil), "SELECT id FROM bill WHERE id IN (1, 4) ORDER BY id")
}
