package core

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// BenchmarkPatch changes one row of a replica of 700, under 20 top-50 queries of which one has that row.
func BenchmarkPatch(b *testing.B) {
	h, notes := newHarness(b), map[int64]string{}
	for id := range int64(700) {
		notes[id] = "text"
	}
	for i := range 20 {
		h.open(fmt.Sprintf(`{"from": "note", "where": {"and": [["id", ">=", %d], ["id", "<", %d]]},
			"order": [["text", "desc"]], "limit": 50, "related": {"self": {"from": "note", "on": {"id": "id"},
			"where": {"and": [["id", ">=", %[1]d], ["id", "<", %[2]d]]}}}}`, 35*i, 35*i+35))
	}
	h.connect()
	h.patch(protocol.Patch{First: true, Reset: true}, notes)
	patches := []*protocol.Patch{
		h.frame(protocol.Patch{}, map[int64]string{7: "other"}), h.frame(protocol.Patch{}, map[int64]string{7: "text"}),
	}
	for i := 0; b.Loop(); i++ {
		p := patches[i%2]
		p.FromVersion, p.FromStep, p.Version = h.position.Version, h.position.Step, h.position.Version+1
		h.Receive(h.now, h.last.Socket, p.Append(nil), true)
		if len(h.Take().Changed) != 1 {
			b.Fatal("the patch did not change one query")
		}
	}
}
