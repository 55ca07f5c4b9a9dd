//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

func TestSavingABpcharBackKeepsItsTrailingSpaces(t *testing.T) {
	w := start(t, app{
		ddl:    `CREATE TABLE t (id int PRIMARY KEY, code bpchar); INSERT INTO t VALUES (1, 'ab  ')`,
		config: `{"tables": {"t": {}}, "rules": {"t": {"read": true, "write": true, "insert": false, "update": {"columns": ["code"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	read := u.complete(`{"from": "t"}`, nil).Result().Rows[0].Get("code")
	u.save(client.Update("t", client.Values{"id": 1, "code": read}))
	if length := w.value("SELECT octet_length(code) FROM t"); length != "4" {
		t.Errorf("of its 4 bytes, %s are left", length)
	}
}
