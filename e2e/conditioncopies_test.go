package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// copyOf gives a condition a row as a host has it after that was serialized.
func copyOf(literals string) client.RawRow {
	row := client.RawRow{Equals: func(client.Row) bool { return false }}
	_ = json.Unmarshal([]byte(literals), &row.Literals) // a condition on no values is refused
	return row
}

func TestAGuessThatOnlyTheReplicaHasSeenHidesNoChange(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO raised VALUES (1)")
	e := w.editor(1, "raised", client.Options{})
	guess := e.shown().Get("version").(int64) + 1
	w.exec("UPDATE raised SET body = 'theirs'")
	w.must(e.CatchUp(w.ctx()))
	e.Pause()
	e.write(client.Update("raised", client.Values{"id": "1", "status": "done", "version": guess}))
	edit := e.write(client.Update("raised", client.Values{"id": "1", "body": "mine"}).IfUnchanged("version"))
	if e.Resume(); w.outcomeOf(edit) != "changed" {
		t.Errorf("the edit is %s", w.outcomeOf(edit))
	}
}

func TestAFormFindsItsRowAmongSeveralResults(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO raised VALUES (1)")
	e := w.editor(1, "raised", client.Options{})
	for limit := range 8 {
		e.complete(fmt.Sprintf(`{"from": "raised", "select": ["status"], "limit": %d}`, limit+1), nil)
	}
	form := copyOf(`{"id": "1", "version": 11}`)
	form.Equals = func(row client.Row) bool { return row.Has("version") }
	e.Pause()
	var writes []*client.Write
	for range 5 {
		writes = append(writes, e.write(client.Update("raised", client.Values{"id": "1", "status": "open"}).IfUnchanged("version").RawSeen(form)))
		e.Snapshot()
	}
	e.Resume()
	for _, write := range writes {
		w.must(write.Wait(w.ctx()))
	}
}

func TestACopyOfARowWaitsForTheWritesThatItMayHaveShown(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO plain VALUES (1)")
	e := w.editor(1, "plain", client.Options{})
	save := func(body string, version int) client.Op {
		return client.Update("plain", client.Values{"id": "1", "body": body, "version": version}).IfUnchanged("version")
	}
	want := func(op client.Op, outcome string) {
		t.Helper()
		if got := w.outcomeOf(e.write(op)); got != outcome {
			t.Errorf("the write is %s, want %s", got, outcome)
		}
	}
	w.exec("UPDATE plain SET body = 'theirs', version = 2")
	w.must(e.CatchUp(w.ctx())) // so the write gives the version that the replica has
	want(save("mine", 2), "changed")
	want(save("more", 3).RawSeen(copyOf(`{"id": "1", "body": "mine", "version": 2}`)), "changed")
	for _, k := range e.KeptWrites() {
		w.must(k.Discard())
	}
	want(save("more", 3).RawSeen(copyOf(`{"id": "1.0", "version": 2}`)), "changed")
	w.exec("UPDATE plain SET version = 7")
	want(save("later", 8).RawSeen(copyOf(`{"id": "1", "body": "theirs", "version": 7}`)), "saved")
	if _, err := e.Write(save("other", 9).RawSeen(copyOf(`{"id": "2", "version": 8}`))); err == nil {
		t.Error("another row was taken as seen")
	}
}

func TestACopyWhoseVersionCameBeneathAPendingEditWaitsForThat(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO raised VALUES (1), (2)")
	e := w.editor(1, "raised", client.Options{})
	save := func(id, body string) client.Op {
		return client.Update("raised", client.Values{"id": id, "body": body}).IfUnchanged("version")
	}
	e.shown()
	lock := pgtest.Connect(t, w.Upstream)
	_, err := lock.Exec(w.ctx(), "BEGIN; SELECT FROM raised WHERE id = 2 FOR UPDATE")
	w.must(err)
	e.write(save("2", "it holds up the others"))
	first, before := e.write(save("1", "mine")), e.shown().Get("version")
	w.exec("UPDATE raised SET body = 'theirs' WHERE id = 1")
	w.until("the other's version is shown", func() bool { return e.shown().Get("version") != before })
	second := e.write(save("1", "more").RawSeen(copyOf(fmt.Sprintf(`{"id": "1", "version": %v}`, e.shown().Get("version")))))
	_, err = lock.Exec(w.ctx(), "COMMIT")
	if w.must(err); w.outcomeOf(first) != "changed" || w.outcomeOf(second) != "changed" {
		t.Errorf("the edits are %s and %s", w.outcomeOf(first), w.outcomeOf(second))
	}
}
