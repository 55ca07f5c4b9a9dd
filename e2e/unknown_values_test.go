package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// packages/client/test/unknown-values.test.ts describes the cases, and runs them too.
func TestAnAnswerThatDependsOnAnUnknownValueIsPartialUntilTheWriteIsSaved(t *testing.T) {
	t.Parallel()
	var shared struct {
		SQL, Rows string
		Held      json.RawMessage
		Cases     []struct {
			Name, Status string
			Query        json.RawMessage
			Write        protocol.Op
		}
	}
	if text, err := os.ReadFile("../testdata/unknown-values.json"); err != nil || json.Unmarshal(text, &shared) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	w := start(t, openTables(shared.SQL, "invoice", "line"), devcluster.Options{})
	for _, c := range shared.Cases {
		w.exec(shared.Rows)
		u := w.connect(1, client.Options{})
		w.must(u.CatchUp(w.ctx()))
		u.complete(string(shared.Held), nil)
		q := u.complete(string(c.Query), nil)
		lock, err := w.db.Begin(w.ctx())
		w.must(err)
		_, err = lock.Exec(w.ctx(), "LOCK invoice, line IN SHARE MODE")
		w.must(err)
		write := u.write(client.RawOp(c.Write))
		if state := q.Result().State.String(); state != c.Status {
			t.Errorf("%s is %s, want %s", c.Name, state, c.Status)
		}
		w.must(lock.Rollback(w.ctx()))
		w.must(write.Wait(w.ctx()))
		if state := q.Result().State; state != client.Complete {
			t.Errorf("%s is %s once the write is saved", c.Name, state)
		}
		u.Close()
	}
}
