package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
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
	w.discardAll(e)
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

func TestADraftWhoseVersionCameBeneathARejectedEditReplacesNothing(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO raised VALUES (1), (2)")
	e := w.storingEditor(1, "raised")
	want := func(column, value, seen, outcome string) {
		t.Helper()
		op := client.Update("raised", client.Values{"id": "1", column: value}).IfUnchanged("version")
		if got := w.outcomeOf(e.write(op.RawSeen(copyOf(seen)))); got != outcome {
			t.Errorf("an edit of %s on %s is %s, want %s", column, seen, got, outcome)
		}
		w.discardAll(e)
	}
	e.shown()
	lock := pgtest.Connect(t, w.Upstream)
	_, err := lock.Exec(w.ctx(), "BEGIN; SELECT FROM raised WHERE id = 2 FOR UPDATE")
	w.must(err)
	e.write(client.Update("raised", client.Values{"id": "2", "body": "it holds up the other"}))
	first := e.write(client.Update("raised", client.Values{"id": "1", "body": "mine"}).IfUnchanged("version"))
	w.exec("UPDATE raised SET body = 'theirs' WHERE id = 1")
	w.until("the other's version is shown", func() bool { return e.shown().Get("version") == int64(12) })
	_, err = lock.Exec(w.ctx(), "COMMIT")
	if w.must(err); w.outcomeOf(first) != "changed" {
		t.Fatalf("the first edit is %s", w.outcomeOf(first))
	}
	for range 2 {
		want("body", "more", `{"id": "1", "body": "more", "version": 12}`, "changed")
		want("body", "more", `{"id": "1", "version": 12}`, "changed")
		e = w.restarted(e)
	}
	want("status", "done", `{"id": "1", "version": 12}`, "saved") // which that edit did not hide
	want("body", "more", `{"id": "1", "version": 13}`, "saved")
}

func TestARowsPendingWritesOfAnEarlierRunStillCount(t *testing.T) {
	w, _ := startConditionCases(t)
	w.exec("INSERT INTO plain VALUES (1, '')")
	e := w.storingEditor(1, "plain")
	e.Pause()
	first := e.write(addWord(e.shown(), "mine"))
	seen, edit := copyOf(literalsOf(e.shown(), "body", "status", "version")), addWord(e.shown(), "more")
	seen.Pending = e.shown().Pending()
	w.exec("UPDATE plain SET body = 'theirs', version = 2")
	e.Resume()
	outcome := w.outcomeOf(first)
	if e = w.restarted(e); outcome != "changed" || w.outcomeOf(e.write(edit.RawSeen(seen))) != "changed" {
		t.Errorf("the first edit is %s, and Postgres has %q", outcome, w.value("SELECT body FROM plain"))
	}
}

// formAtRandom returns a text that an app has, its version, and the form that has them: a row from the app's own API, a
// copy of the shown row, its key and version alone, or a draft.
func (w *world) formAtRandom(r *rand.Rand, e editor) (body string, version int64, _ func(edited string) form) {
	row := e.shown()
	body, version = row.Get("body").(string), row.Get("version").(int64)
	held := []form{formOfCopy(literalsOf(row, "body", "status", "version")), formOfCopy(literalsOf(row, "version")), nil, nil}
	kind := r.IntN(len(held))
	if kind == 2 {
		var has struct {
			Body    string
			Version int64
		}
		literals := w.fetched(e.table)
		w.must(json.Unmarshal([]byte(literals), &has))
		body, version, held[kind] = has.Body, has.Version, formOfCopy(literals)
	}
	return body, version, func(edited string) form {
		if held[kind] != nil {
			return held[kind]
		}
		return formOfCopy(fmt.Sprintf(`{"id": "1", "body": %q, "version": %d}`, edited, version))
	}
}

// As in TestNoEditReplacesOneThatItsMakerHadNotSeen, with forms that outlast discards and restarts. A draft may bring
// back the word of a rejected edit that hid nothing.
func TestNoFormReplacesAnEditThatItsRowLacked(t *testing.T) {
	w, _ := startConditionCases(t)
	for seed := range 24 {
		r, table := rand.New(rand.NewPCG(uint64(seed), 1)), []string{"plain", "plain", "raised"}[seed%3]
		w.exec("DELETE FROM " + table + "; INSERT INTO " + table + " VALUES (1, '')")
		editors := []editor{w.storingEditor(seed+1, table), w.storingEditor(seed+101, table)}
		saved := w.saveFormsAtRandom(r, editors)
		words := strings.Fields(w.value("SELECT body FROM " + table))
		if slices.ContainsFunc(saved, func(word string) bool { return !slices.Contains(words, word) }) {
			t.Errorf("seed %d: %v are saved, and Postgres has %v", seed, saved, words)
		}
		for _, e := range editors {
			e.Close()
		}
	}
}

func (w *world) saveFormsAtRandom(r *rand.Rand, editors []editor) (saved []string) {
	words, saves := map[*client.Write]string{}, map[int]func(word string, isTick bool) client.Op{}
	settle := func(e editor) {
		e.Resume()
		w.must(e.CatchUp(w.ctx()))
		e.untilVisible()
	}
	for step := range 60 {
		at, word, choice := r.IntN(len(editors)), fmt.Sprint("w", step), r.IntN(10)
		e := editors[at]
		if choice < 4 || saves[at] == nil {
			body, version, held := w.formAtRandom(r, e)
			saves[at] = func(word string, isTick bool) client.Op {
				values, edited := client.Values{"id": "1", "status": word}, body
				if !isTick {
					edited = body + " " + word
					values = client.Values{"id": "1", "body": edited}
				}
				if e.table == "plain" {
					values["version"] = version + 1
				}
				return held(edited)(client.Update(e.table, values).IfUnchanged("version"))
			}
		}
		switch choice {
		case 0:
			words[e.write(addWord(e.shown(), word))] = word
		case 1, 4:
			e.write(saves[at](word, true))
		case 2, 5, 6:
			words[e.write(saves[at](word, false))] = word
		case 7:
			e.Pause()
		case 8:
			settle(e)
		case 9:
			settle(e)
			w.discardAll(e)
			editors[at] = w.restarted(e)
		}
	}
	for _, e := range editors {
		settle(e)
	}
	for write, word := range words {
		if w.outcomeOf(write) == "saved" {
			saved = append(saved, word)
		}
	}
	return saved
}

func TestAnEditOfARowThatAMutatorHasGuessedReplacesNoOtherUsersRow(t *testing.T) {
	t.Parallel()
	const ensure = "INSERT INTO plain (id, body) VALUES (1, '') ON CONFLICT DO NOTHING"
	logs := openTables("CREATE TABLE plain (id numeric PRIMARY KEY, body text, version int DEFAULT 1)", "plain")
	w := withSQLMutators(t, logs, devcluster.Options{})
	for i, c := range []struct{ meanwhile, outcome, body string }{
		{"SELECT", "saved", "mine"},
		{"INSERT INTO plain VALUES (1, 'theirs')", "changed", "theirs"},
	} {
		w.exec("DELETE FROM plain")
		e := w.editor(i+1, "plain", client.Options{Mutators: map[string]client.Mutator{
			ensure: func(tx client.Tx, _ json.RawMessage) error {
				return tx.Apply(client.Insert("plain", client.Values{"id": "1", "body": ""}))
			},
		}})
		e.Pause()
		_, err := e.Mutate(ensure, "")
		w.must(err)
		e.shown()
		edit := e.write(client.Update("plain", client.Values{"id": "1", "body": "mine"}).IfUnchanged("version"))
		w.exec(c.meanwhile)
		e.Resume()
		if outcome := w.outcomeOf(edit); outcome != c.outcome || w.value("SELECT body FROM plain") != c.body {
			t.Errorf("after %s the edit is %s, or the body is not %q", c.meanwhile, outcome, c.body)
		}
		e.Close()
	}
}
