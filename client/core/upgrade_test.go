package core

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// The release cfea3f0c saved testdata/state-1.json. Its client had inserted the note 3 under a former id, and not yet told
// the app. It had sent a write in doubt and an edit of that note. Offline, it queued an insert, an edit of that, a mutator
// and a barrier.
func TestAStateOfFormat1OpensWhole(t *testing.T) {
	h := newHarness(t)
	var err error
	if h.disk, err = os.ReadFile("testdata/state-1.json"); err != nil {
		t.Fatal(err)
	}
	h.config.Stored = true
	h.crash()
	h.take()
	h.settled("[{1 c1 1 <nil>}]")
	h.shows(1, "partial 1:a 2:later 3:see 3 5000000000000002:see 5000000000000002")

	h.disk = h.Save()
	h.client, h.history, h.notes = "c2", "h1", map[int64]string{1: "a", 2: "later", 3: "new"}
	h.restart("0.1.a", ledger(0))
	sends := func(want ...string) {
		t.Helper()
		writes := h.sentWrites()
		if len(writes) != len(want) {
			t.Fatalf("it sent %d writes, want %d", len(writes), len(want))
		}
		for i, w := range writes {
			got, _ := json.Marshal([]any{w.ID, w.Origin, w.Basis, w.Bases, w.Hold != "", len(w.Ops), w.Mutator, w.Args, w.Barrier})
			if string(got) != want[i] {
				t.Errorf("it sent %s, want %s", got, want[i])
			}
		}
	}
	sends(`[1,"zz_2ztsd6vml00ep.2","h1.r1:20",null,true,0,"",null,false]`,
		`[2,"zz_2ztsd6vml00ep.3","h1.r2:30",["h1.r2:40"],false,1,"",null,false]`,
		`[3,"zz_2ztsd6vml00ep.4","h1.r2:40",null,false,1,"",null,false]`)

	p := savedWith(3, "note", "4")
	p.Ledger.Rejected = []protocol.Rejection{{ID: 1, Code: protocol.WriteHeld}}
	h.patch(p, nil)
	h.sentText(`{"id":4,"text":"see 4"}`)
	sends(`[4,"zz_2ztsd6vml00ep.5","h1.r2:40",["0.1.a:60"],false,1,"",null,false]`,
		`[5,"zz_2ztsd6vml00ep.6","h1.r2:40",null,false,0,"archive",{"id":2},false]`,
		`[6,"","",null,false,0,"",null,true]`)
	h.keeps("2:held?")

	h.write(editNote)
	h.sentText(`{"id":3,"text":"see 3"}`)
	h.sentText(`"bases":["h1.r2:40"]`)
}

func TestAWriteThatWasStoredWithoutABasisGetsThatOfTheStoredRows(t *testing.T) {
	const state = `{"format": 1, "position": {"epoch": "e", "history": "h", "version": 7}, "last_ref": 1,
		"pending": [{"ref": 1, "ops": [{"delete": "note", "row": {"id": 4}}]}]}`
	c, err := Restore(testConfig(), time.Now(), []byte(state))
	if err != nil {
		t.Fatal(err)
	}
	if basis := c.writes.pending[0].Basis; basis != "h:7" {
		t.Errorf("its basis is %q", basis)
	}
}
