package rows

import (
	"strconv"
	"sync"
	"testing"
)

func TestNothingThatATurnCanSeeIsFreedBeforeItsEnd(t *testing.T) {
	table := newTable(t, Hasher{})
	set, r := setOf(table, 3), table.Tuple(nil, []byte("key"))
	before, turn := table.heap.Usage(), table.Begin()
	set.Release()
	table.Release(r)
	for range 5 {
		table.Begin().End()
		table.Sweep()
	}
	if now := table.heap.Usage(); now != before || table.CanSweep() {
		t.Errorf("the heap went from %v to %v during the turn", before, now)
	}
	later := table.Begin()
	defer later.End()
	turn.End()
	if table.Sweep(); table.heap.Usage() == before {
		t.Error("a turn that began after the release keeps the garbage")
	}
}

func TestARowOutlivesItsReleaseWhileOthersSweep(t *testing.T) {
	table := newTable(t, Hasher{})
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for i := range 5000 {
				key, turn := strconv.Itoa(4*i+worker), table.Begin()
				r := table.Tuple(nil, []byte(key))
				table.Release(r)
				if table.Sweep(); string(r.KeyCells()) != key {
					t.Errorf("the row %s has become %q", key, r.KeyCells())
				}
				turn.End()
			}
		})
	}
	workers.Wait()
}
