//go:build cgo

package test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAListThatHasGrownMissesNoRowThatAChangeHasMoved(t *testing.T) {
	w := notes(t)
	w.exec("DELETE FROM note; INSERT INTO note SELECT 10 * n, n FROM generate_series(1, 30) n")
	a := w.launch().open(nil)
	list := a.openPagedNotes(nil)
	r := rand.New(rand.NewPCG(1, 2))
	// The list ends a page after the last row that it had when it grew.
	end := "0"
	for round := range 40 {
		if rows := a.complete(list); round%4 == 0 && w.value("SELECT count(*) >= 3 FROM note WHERE id > "+end) == "true" {
			end = fmt.Sprint(rows[len(rows)-1]["id"])
			a.call(`{"do": "pause"}`)
			a.call(`{"do": "more", "query": %s}`, list)
			a.call(`{"do": "more", "query": %s}`, list) // which changes nothing while that page loads
			a.complete(list)
			a.call(`{"do": "resume"}`)
			a.until("the list has grown", func() bool {
				return len(a.complete(list)) > len(rows) || w.value("SELECT count(*) FROM note WHERE id > "+end) == "0"
			})
		} else {
			w.exec(fmt.Sprintf("DELETE FROM note WHERE id = %d; INSERT INTO note VALUES (%d, '') ON CONFLICT DO NOTHING",
				10*r.IntN(20), 1+r.IntN(200)))
		}
		a.catchUp()
		a.complete(list)
		w.expect(fmt.Sprint("the list in round ", round), a.column(list, "id"), w.value(`SELECT string_agg(id::text, ' ' ORDER BY id)
			FROM (SELECT id FROM note WHERE id <= `+end+` UNION ALL (SELECT id FROM note WHERE id > `+end+` ORDER BY id LIMIT 3)) shown`))
	}
}
