package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAClientOfALargeSchemaIsToldOnlyOfTheTablesThatItUses(t *testing.T) {
	t.Parallel()
	var large app
	var tables, rules []string
	for i := range 100 {
		large.ddl += fmt.Sprintf("CREATE TABLE t%d (id int8 PRIMARY KEY, n int8); INSERT INTO t%[1]d VALUES (1, %[1]d);", i)
		tables = append(tables, fmt.Sprintf(`"t%d": {"sync_new_columns": true}`, i))
		rules = append(rules, fmt.Sprintf(`"t%d": {"read": true, "write": true, %s}`, i, allColumns))
	}
	large.config = fmt.Sprintf(`{"tables": {%s}, "rules": {%s}}`, strings.Join(tables, ","), strings.Join(rules, ","))
	w := start(t, large, devcluster.Options{})
	var described atomic.Int64
	options := client.Options{Storage: client.File(filepath.Join(t.TempDir(), "state"))}
	options.Observer.Received = func(frame []byte, _ bool) { described.Add(int64(bytes.Count(frame, []byte(`"columns"`)))) }
	expect := func(what string, most int64) {
		t.Helper()
		if got := described.Swap(0); got > most {
			t.Errorf("%s: %d tables were described, and %d would do", what, got, most)
		}
	}

	u := w.connect(1, options)
	first := u.complete(`{"from": "t1"}`, nil)
	expect("a first load", 1)
	u.save(client.Insert("t2", client.Values{"id": 2, "n": 5}))
	u.received()
	second := u.complete(`{"from": "t2"}`, nil)
	u.agree(second, "SELECT * FROM t2 ORDER BY id")
	if puts, _ := u.received(); puts != 2 {
		t.Errorf("a further table with 2 rows brought %d", puts)
	}
	expect("a further table", 2)

	w.exec("ALTER TABLE t50 ADD extra int8; UPDATE t1 SET n = 7")
	w.settled()
	u.agree(first, "SELECT * FROM t1")
	expect("a migration of another table", 0)

	w.exec("ALTER TABLE t1 ADD extra int8 DEFAULT 3")
	u.agree(first, "SELECT * FROM t1")
	u.Close()
	described.Store(0)

	w.exec("ALTER TABLE t51 ADD extra int8; UPDATE t2 SET n = 9")
	w.settled()
	u = w.connect(1, options)
	u.agree(u.open(`{"from": "t2"}`, nil), "SELECT * FROM t2 ORDER BY id")
	u.agree(u.open(`{"from": "t1"}`, nil), "SELECT * FROM t1")
	if expect("a return", 0); u.Stats().Resets > 0 {
		t.Error("its replica was reset")
	}

	u.Close()
	options.Tables = []string{"t70", "no such table"}
	u = w.connect(1, options)
	w.must(u.CatchUp(w.ctx()))
	expect("a table that it may write", 3)
	u.Close()
	w.killLevada()
	u = w.connect(1, options)
	_, err := u.Write(client.Insert("t70", client.Values{"id": 2, "n": 5}))
	w.must(err)
	written := u.open(`{"from": "t70"}`, nil)
	u.await("it shows the write offline", func(*client.Snapshot) bool { return len(written.Result().Rows) == 1 })
}
