package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestSavingABpcharBackKeepsItsTrailingSpaces(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    `CREATE TABLE t (id int PRIMARY KEY, code bpchar, codes bpchar[]); INSERT INTO t VALUES (1, 'ab  ', '{"c "}')`,
		config: `{"tables": {"t": {}}, "rules": {"t": {"read": true, "write": true, "insert": false, "update": {"columns": ["code", "codes"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	read := u.complete(`{"from": "t"}`, nil).Result().Rows[0]
	u.save(client.Update("t", client.Values{"id": 1, "code": read.Get("code"), "codes": read.Get("codes")}))
	if length := w.value("SELECT octet_length(code) FROM t"); length != "4" {
		t.Errorf("of its 4 bytes, %s are left", length)
	}
	if codes := w.value("SELECT codes FROM t"); codes != `{"c "}` {
		t.Errorf("the array is %s", codes)
	}
	for _, code := range []string{"ab ", "ab", "new  "} {
		u.save(client.Update("t", client.Values{"id": 1, "code": code}))
		if stored := w.value("SELECT concat(code) FROM t"); stored != code {
			t.Errorf("%q was saved as %q", code, stored)
		}
	}
}

func TestABpcharKeyFindsItsRowWithAnyTrailingSpaces(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE t (code bpchar PRIMARY KEY, n int, note bpchar DEFAULT ' ')`,
		config: `{"tables": {"t": {}}, "rules": {"t": {"read": true, "write": ["code", "=", "k"],
			"insert": {"columns": ["n"]}, "update": {"columns": ["n", "note"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("t", client.Values{"code": "k  ", "n": 1}))
	u.save(client.Update("t", client.Values{"code": "k ", "n": 2, "note": nil}))
	u.save(client.Upsert("t", client.Values{"code": "k", "n": 3}))
	if stored := w.value("SELECT t::text FROM t"); stored != `("k  ",3,)` {
		t.Errorf("Postgres has %s", stored)
	}
}
