//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAQueuedWriteReachesNoNewRowByALostRowsScrambledKey(t *testing.T) {
	deleteByALostKey(t, "int8 DEFAULT nextval('s') * 829348951234567 % 999999999999989")
}

func TestAQueuedWriteReachesNoNewRowByALostRowsComputedText(t *testing.T) {
	t.Run("run together", func(t *testing.T) { deleteByALostKey(t, "text DEFAULT 'INV2027' || lpad(nextval('s')::text, 5, '0')") })
	t.Run("function", func(t *testing.T) { deleteByALostKey(t, "text DEFAULT next_number()") })
}

func deleteByALostKey(t *testing.T, key string) {
	w := start(t, app{
		ddl: `CREATE SEQUENCE s; CREATE FUNCTION next_number() RETURNS text LANGUAGE sql AS $$ SELECT 'INV-' || nextval('public.s') $$;
			CREATE TABLE task (id ` + key + ` PRIMARY KEY, body text)`,
		config: `{"tables": {"task": {"columns": ["id", "body"]}}, "queries": {"tasks": {"from": "task"}}, "rules": {"task": ` + anybody + `}}`,
	}, devcluster.Options{})
	insert := func(body string) (id string) {
		w.exec("INSERT INTO task (body) VALUES ('" + body + "')")
		return w.value("SELECT id FROM task WHERE body = '" + body + "'")
	}
	keptID := insert("kept")
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(`{"from": "task"}`, nil)
	lostID := insert("lost")
	u.agree(shown, "SELECT * FROM task ORDER BY id")
	online.Store(false)
	w.Nodes[0].Kill()
	kept, lost := u.write(client.Delete("task", client.Values{"id": keptID})), u.write(client.Delete("task", client.Values{"id": lostID}))
	restore()
	if id := insert("new"); id != lostID {
		t.Fatalf("the new row is %s, and the lost one was %s", id, lostID)
	}
	w.exec("UPDATE task SET body = 'touched'") // so a row's age does not tell
	w.restart(w.Nodes[0])
	online.Store(true)
	if w.must(kept.Wait(w.ctx())); lost.Wait(w.ctx()) == nil && w.value("SELECT count(*) FROM task") == "0" {
		t.Error("a queued write has deleted a new row")
	}
}
