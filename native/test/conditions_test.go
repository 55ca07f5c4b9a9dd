//go:build cgo

package test

import (
	"fmt"
	"testing"
)

func TestANarrowerQueryDoesNotHideTheWritesThatAFormShowed(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	a.complete(a.watch(`{"from": "note", "select": ["id"]}`))
	first := a.write(`{"update": "note", "row": {"id": 1, "body": "bad"}}`)
	w.expect("the first edit", code(a.outcome(first)), "constraint")
	a.catchUp()
	second := a.write(`{"update": "note", "row": {"id": 1, "parent": 2}, "if_unchanged": ["parent"],
		"seen_row": {"row": {"id": 1, "body": "bad", "parent": null}, "pending": [0, %s]}}`, first)
	w.expect("the form's edit", code(a.outcome(second)), "changed")
}

func TestAConditionNeverGoesByTheReplicaWhileTheAppIsFarBehind(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	q := fmt.Sprint(a.call(`{"do": "open", "confirms": true, "query": %s}`, allNotes)["query"])
	a.complete(q)
	hand := func(r *result) { a.call(`{"do": "handed", "query": %s, "result": %v}`, q, r.number) }
	hand(a.results[q])
	w.exec("INSERT INTO note VALUES (3, 'c')")
	a.catchUp()
	withNewRow := a.results[q]
	for range 20 {
		w.exec("UPDATE note SET body = body || '!' WHERE id = 3")
		a.catchUp()
	}
	const update = `{"update": "note", "row": {"id": %d, "body": "mine"}, "if_unchanged": ["body"]}`
	hand(withNewRow)
	w.expect("a new row's edit", code(a.try(`{"do": "write", "ops": [`+update+`]}`, 3)), "not_seen")
	w.expect("a known row's edit", code(a.outcome(a.write(update, 1))), nil)
	hand(a.results[q])
	w.expect("the edit after the latest result", code(a.outcome(a.write(update, 3))), nil)
	w.expect("saved", w.value(bodies), "mine b mine")
}
