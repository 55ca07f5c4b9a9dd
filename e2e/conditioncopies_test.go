package e2e

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/client"
)

// copyOf gives a condition a row as a host has it after that was serialized.
func copyOf(literals string) client.RawRow {
	row := client.RawRow{Equals: func(client.Row) bool { return false }}
	_ = json.Unmarshal([]byte(literals), &row.Literals) // a condition on no values is refused
	return row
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
