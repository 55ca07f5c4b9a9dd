//go:build invariants

package store

import (
	"bytes"
	"testing"

	"github.com/levada-sync/levada/internal/sys/invariants"
)

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestInvariantsCatchMisuseOfADurableCopy(t *testing.T) {
	s, _ := openLoaded(t, newWorld(0), testTuning(), 0)
	commit(t, s, insert(1, 1))
	snapshot, table := s.Snapshot(), s.Origin().Epoch.Schema.Tables[plainTable]
	key, r := table.AppendKeySortKey(nil, plainKey(1)), snapshot.Reader()
	kept, _ := r.Get(table, key)
	stored := Stored{bytes.Clone(kept.Row), kept.Version}
	must(t, r.Close())
	if len(kept.Row) == 0 || bytes.Count(kept.Row, []byte{invariants.PoisonByte}) != len(kept.Row) {
		t.Errorf("a row that outlived its reader is %x", kept.Row)
	}

	for name, c := range map[string]struct {
		change Change
		wrong  bool
	}{
		"the truth":        {Change{Table: table, New: stored}, false},
		"another version":  {Change{Table: table, New: Stored{stored.Row, stored.Version + 1}}, true},
		"a missing row":    {Change{Table: table, New: Stored{insert(2, 1).Row, stored.Version}}, true},
		"a delete in vain": {Change{Table: table, Old: stored}, true},
	} {
		if panics(func() { checkTick(Tick{Changes: []Change{c.change}, Snapshot: snapshot}) }) != c.wrong {
			t.Errorf("a tick with %s: want a panic to be %v", name, c.wrong)
		}
	}

	r = snapshot.Reader()
	snapshot.Release()
	commit(t, s, remove(1)) // so that the copy lets go of it too
	if !panics(func() { r.Get(table, key) }) {
		t.Error("a snapshot could be used after it had been released")
	}
}
