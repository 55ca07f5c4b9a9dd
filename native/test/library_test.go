//go:build cgo

package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

const (
	notesDDL = `CREATE TABLE note (id serial PRIMARY KEY, body text NOT NULL CHECK (body <> 'bad'), parent int REFERENCES note);
		INSERT INTO note (body) VALUES ('a'), ('b')`
	allNotes   = `{"from": "note"}`
	insertNote = `{"insert": "note", "serial": "id", "row": {"body": %q}}`
	bodies     = `SELECT string_agg(body, ' ' ORDER BY id) FROM note`
)

func notes(t *testing.T) *world {
	t.Parallel()
	return start(t, devcluster.Options{}, notesDDL, nil, "note")
}

func TestWritesAreSavedOnceThroughKillsAndTheDeathOfNodes(t *testing.T) {
	t.Parallel()
	w := start(t, devcluster.Options{Nodes: 2, LogServers: 1}, notesDDL, nil, "note")
	var confirmed []string
	for round := range 12 {
		a := w.launch().open(nil)
		q := a.watch(allNotes)
		shown := strings.Fields(a.column(q, "body"))
		if round > 0 { // before it has a token, and so from its store alone
			w.expect("the stored notes, but for any of the last burst", withoutBursts(shown), append([]string{"a", "b"}, confirmed...))
		}
		if round%4 != 1 {
			a.complete(q)
		}
		for i := range 6 {
			if i == 3 && round%4 == 2 { // whichever has the client is among them
				for _, node := range w.Nodes {
					node.Kill()
					w.must(node.Restart(w.Context()))
					a.catchUp()
				}
			}
			confirmed = append(confirmed, fmt.Sprintf("%d.%d", round, i))
			a.write(insertNote, confirmed[len(confirmed)-1])
		}
		for i := range 50 { // the kill strikes amid these, and amid their patches
			a.send(`{"do": "write", "ops": [`+insertNote+`]}`, fmt.Sprintf("burst-%d.%d", round, i))
		}
		for range 4 * round {
			a.next(time.After(patience), "a line")
		}
		a.kill()
	}
	a := w.launch().open(nil)
	q := a.watch(allNotes)
	a.complete(q)
	w.Nodes[0].Kill()
	a.catchUp()
	saved := strings.Fields(w.value(bodies))
	w.expect("the notes shown", a.column(q, "body"), w.value(bodies))
	w.expect("the notes saved", withoutBursts(saved), append([]string{"a", "b"}, confirmed...))
	w.expect("notes saved twice", w.value("SELECT count(*) - count(DISTINCT body) FROM note"), 0)
	w.expect("kept writes", a.latest["kept"]["writes"], "[]")
}

func withoutBursts(bodies []string) (rest []string) {
	for _, body := range bodies {
		if !strings.HasPrefix(body, "burst") {
			rest = append(rest, body)
		}
	}
	return rest
}

func TestOfflineWritesAreShownAtOnceAndSettledAfterAKill(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	q := a.watch(allNotes)
	a.complete(q)
	a.call(`{"do": "pause"}`)
	w.expect("connected and paused", a.status("connected")+" "+a.status("paused"), "false true")
	a.received = 0
	parent := a.call(`{"do": "write", "ops": [`+insertNote+`]}`, "parent")
	temporary := parent["ids"].([]any)[0]
	a.write(`{"insert": "note", "serial": "id", "row": {"body": "child", "parent": %v}}`, temporary)
	bad := a.write(insertNote, "bad")
	mutator := fmt.Sprint(a.call(`{"do": "mutate", "name": "shout", "args": {"n": {"$bigint": "9007199254740993"}},
		"guess": [{"update": "note", "row": {"id": 1, "body": "A"}}]}`)["write"])
	w.expect("shown", a.column(q, "body"), "A b parent child bad")
	w.expect("rows sent to the app", a.received, 4)
	a.kill()

	a = w.launch().open(nil)
	q = a.watch(allNotes)
	w.expect("shown after a kill", a.column(q, "body")+", "+a.status("pending"), "A b parent child bad, 4")
	w.expect("the real id", a.outcome(fmt.Sprint(parent["write"]))["ids"], object{fmt.Sprint(temporary): 3})
	w.expect("the bad write", code(a.outcome(bad)), "constraint")
	w.expect("the mutator, without a backend", a.outcome(mutator)["state"], "rejected")
	w.expect("shown in the end", a.column(q, "body")+", "+a.column(q, "parent"), "a b parent child, <nil> <nil> <nil> 3")

	w.exec("ALTER TABLE note DROP CONSTRAINT note_body_check")
	kept := a.call(`{"do": "kept"}`)["writes"].([]any)
	w.expect("the kept mutator's arguments", text(kept[1].(object)["args"]), `{"n":{"$bigint":"9007199254740993"}}`)
	a.call(`{"do": "discard", "write": %s}`, mutator)
	w.expect("the retry", a.outcome(fmt.Sprint(a.call(`{"do": "retry", "write": %s}`, bad)["write"]))["state"], "saved")
	w.expect("a second retry", code(a.try(`{"do": "retry", "write": %s}`, bad)), "not_kept")
	w.expect("kept writes", a.latest["kept"]["writes"], "[]")
	w.expect("saved", w.value(bodies), "a b parent child bad")
}

func TestTokensAreRenewedAndTheAppsSignalsAreFollowed(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	a.call(`{"do": "token"}`)
	a.lifetime = 2 * time.Second
	q := a.watch(allNotes)
	a.until("a third token", func() bool { return a.tokens == 3 })
	a.lifetime = time.Hour
	a.call(`{"do": "network"}`)
	w.expect("connected, just after a change of network", a.status("connected"), false)
	a.catchUp()
	a.call(`{"do": "pause"}`)
	w.exec("INSERT INTO note (body) VALUES ('c')")
	a.call(`{"do": "resume"}`)
	a.until("the new note", func() bool { return a.column(q, "body") == "a b c" })
}

func TestAStoreHasOneClientAndALogoutDeletesIt(t *testing.T) {
	w := notes(t)
	a, b := w.launch().open(nil), w.launch()
	a.complete(a.watch(allNotes))
	w.expect("another process", code(b.tryOpen(nil)), "in_use")
	b.open(object{"user": "../2"})
	w.expect("another user's rows", b.column(b.watch(allNotes), "id"), "")
	b.call(`{"do": "logout"}`)

	a.call(`{"do": "pause"}`)
	a.write(insertNote, "unsent")
	w.expect("a logout with an unsent write", code(a.try(`{"do": "logout"}`)), "unsaved")
	a.call("close")
	w.expect("a call after closing", code(a.try(`{"do": "kept"}`)), "closed")
	b.call("close")
	w.expect("pending, in the other process", b.openOffline().status("pending"), 1)
	b.call(`{"do": "logout", "discard": true}`)
	w.expect("a call after a logout", code(b.try(`{"do": "kept"}`)), "closed")
	left, _ := os.ReadDir(w.directory)
	w.expect("what is left in the directory", left, "[]")
}

func TestValuesAreReadAndWrittenBackExactly(t *testing.T) {
	t.Parallel()
	w := start(t, devcluster.Options{}, `
		CREATE TABLE thing (id int8 PRIMARY KEY, big int8, price numeric, f float8, r real, raw bytea, at timestamptz, local timestamp,
			day date, clock time, doc json, docb jsonb, words text[], docs jsonb[], floats float8[], body text);
		INSERT INTO thing VALUES
			(1, 9007199254740993, 123456789012345678901234567890.10, '-0', 0.1, '\x00ff', '2026-01-31 09:30:00.000001+02', '0044-03-15 12:00 BC',
				'2026-01-31', '24:00', E'{"n":\n 12345678901234567890.10}', 'null', '[0:1]={a,NULL}', '{{"[1]"},{"null"}}', '{NaN,-0}', E'<"\t😀>'),
			(2, -9223372036854775808, 'NaN', 'Infinity', 'NaN', '', 'infinity', '-infinity', 'infinity', '00:00', '"text"', '{"$json": "1"}',
				'{}', '{"[1]",NULL,"null"}', '[2:2][3:4]={{1e300,Infinity}}', '')`, nil, "thing")
	a := w.launch().open(nil)
	q := a.watch(`{"from": "thing"}`)
	rows := a.complete(q)
	w.expect("the first row", text(rows[0]), `{"at":"2026-01-31T07:30:00.000001Z","big":9007199254740993,"body":"\u003c\"\t😀\u003e",`+
		`"clock":"24:00:00","day":"2026-01-31","doc":{"$json":"{\"n\":\n 12345678901234567890.10}"},"docb":{"$json":"null"},`+
		`"docs":{"$array":[[{"$json":"[1]"}],[{"$json":"null"}]],"lower":[1,1]},"f":-0.0,"floats":["NaN",-0.0],"id":1,`+
		`"local":"-000043-03-15T12:00:00Z","price":"123456789012345678901234567890.10","r":0.1,"raw":"\\x00ff",`+
		`"words":{"$array":["a",null],"lower":[0]}}`)
	for i, row := range rows {
		row["id"] = i + 11
		write := a.write(`{"insert": "thing", "row": %s}`, text(row))
		w.expect("the copy as it is shown", text(a.results[q].rows[2+i]), text(row))
		w.expect("its outcome", a.outcome(write)["error"], nil)
		const stored = `SELECT substr(thing::text, strpos(thing::text, ',')) FROM thing WHERE id = %d`
		w.expect("the copy in Postgres", w.value(fmt.Sprintf(stored, i+11)), w.value(fmt.Sprintf(stored, i+1)))
	}
}

func TestADeclaredQueryIsOpenedByNameAndPaged(t *testing.T) {
	t.Parallel()
	queries := object{"notes": object{
		"from": "note", "where": object{"optional": []any{"body", "!=", object{"param": "but"}}},
		"orders": []any{[]any{}, []any{[]any{"body", "desc"}}}, "limit": 2, "paged": true,
	}}
	w := start(t, devcluster.Options{}, notesDDL+", ('c'), ('d'), ('e')", object{"queries": queries}, "note")
	a := w.launch().open(object{"queries": queries})
	const open = `{"do": "open", "name": "notes", "params": {"but": "d"}, "order": 1%s}`
	first := fmt.Sprint(a.call(open, "")["query"])
	second := fmt.Sprint(a.call(open, `, "after": `+text(a.complete(first)[1]))["query"])
	a.complete(second)
	w.expect("the pages", a.column(first, "body")+", "+a.column(second, "body"), "e c, b a")
	undeclared := a.watch(allNotes)
	a.until("a refusal", func() bool { return a.results[undeclared].state == "refused" })
}

func TestBadInputIsRefusedAndHarmsNothing(t *testing.T) {
	w := notes(t)
	a := w.launch()
	for _, options := range []string{``, `[]`, `null`, `{}`, `{"addrs": ["ftp://x"]}`, `{"addrs": ["x"], "user": 1}`, `{"addrs": ["x"], "token": "t"}`} {
		w.expect(options, code(a.try("open "+options)), "bad_request")
	}
	w.expect("a file for a directory", code(a.tryOpen(object{"directory": w.ConfigFile})), "storage")
	q := a.open(nil).watch(allNotes)
	a.complete(q)
	for _, request := range []string{
		`NULL`, ``, `{`, `[]`, `null`, `{}`, `{"do": 1}`, `{"do": "fly"}`, `{"do": "kept"} x`, `{"do": "kept", "extra": 1}`,
		`{"do": "kept", "do": "pause"}`, "{\"do\": \"mutate\", \"name\": \"\xff\"}", `{"do": "mutate"}`,
		`{"do": "mutate", "name": "m", "args": ` + strings.Repeat("[", 20_000) + strings.Repeat("]", 20_000) + `}`,
		`{"do": "mutate", "name": "m", "guess": [{"insert": "note", "serial": "id", "row": {}}]}`,
		`{"do": "open"}`, `{"do": "open", "name": "x"}`, `{"do": "open", "query": 1}`, `{"do": "open", "declaration": []}`,
		`{"do": "open", "query": {"from": "note"}, "limit": 1}`, `{"do": "open", "declaration": {"from": "note"}, "order": -1}`,
		`{"do": "open", "declaration": {"from": "note", "limit": 1, "paged": true}, "after": {}}`, `{"do": "close", "query": -1}`,
		`{"do": "write"}`, `{"do": "write", "ops": [null]}`, `{"do": "write", "ops": [{"insert": "note"}]}`,
		`{"do": "write", "ops": [{"insert": "note", "delete": "note", "row": {}}]}`,
		`{"do": "write", "ops": [{"insert": "note", "serial": "id", "row": {"id": 5}}]}`,
		`{"do": "write", "ops": [{"insert": "note", "serial": "id", "row": {"id": null}}]}`,
	} {
		w.expect(request, code(a.try("%s", request)), "bad_request")
	}
	w.expect("a huge write", code(a.try(`{"do": "write", "ops": [`+insertNote+`]}`, strings.Repeat("x", 20<<20))), "too_large")
	w.expect("a wrong value", code(a.outcome(a.write(`{"update": "note", "row": {"id": "one", "body": 1}}`))), "bad_write")
	a.outcome(a.write(insertNote, "c"))
	w.expect("shown", a.column(q, "body"), "a b c")
}

func TestAConditionalUpdateIsRejectedAndRetriedAnyway(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	const update, isPending = `{"update": "note", "row": {"id": 1, "body": "mine"}, "if_unchanged": ["body"]}`,
		`{"do": "is_pending", "table": "note", "key": {"id": %d}}`
	w.expect("without the row", code(a.try(`{"do": "write", "ops": [`+update+`]}`)), "not_seen")
	a.complete(a.watch(allNotes))
	a.call(`{"do": "pause"}`)
	write := a.write(update)
	w.expect("pending rows", fmt.Sprint(a.call(isPending, 1)["pending"], a.call(isPending, 2)["pending"]), "true false")
	w.exec("UPDATE note SET body = 'theirs' WHERE id = 1")
	a.call(`{"do": "resume"}`)
	w.expect("the outcome", code(a.outcome(write)), "changed")
	w.expect("pending", a.call(isPending, 1)["pending"], false)
	a.outcome(fmt.Sprint(a.call(`{"do": "retry", "write": %s, "anyway": true}`, write)["write"]))
	w.expect("saved", w.value(bodies), "mine b")
}

func TestAProfilerThatStartsLateHarmsNothing(t *testing.T) {
	a := notes(t).launch().openOffline()
	a.call("profile")
	for i := range 1000 {
		a.write(insertNote, fmt.Sprint(i))
	}
	a.expect("pending writes", a.status("pending"), 1000)
}
