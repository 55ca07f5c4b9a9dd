package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func countHeldRows() (n int) {
	for i := range heldRows {
		heldRows[i].mu.Lock()
		n += len(heldRows[i].byIdentity)
		heldRows[i].mu.Unlock()
	}
	return n
}

// Each replica takes its own random patches of the same few rows, so their places are freed and taken again all the time.
func TestReplicasThatShareRowsEachKeepTheirOwn(t *testing.T) {
	before, n := countHeldRows(), newSource(t).node
	var clients sync.WaitGroup
	for seed := range uint64(4) {
		clients.Go(func() {
			random, s, r := rand.New(rand.NewPCG(seed, 0)), &source{node: n, rows: map[string]string{}}, new(replica)
			defer r.forget()
			for step := range 1000 {
				changes := map[string]string{}
				for range 5 {
					i := random.IntN(200)
					changes[fmt.Sprint(i, strings.Repeat("-", i%30))] = []string{"", "1", "2"}[random.IntN(3)]
				}
				_, err := r.apply(s.patch(s.version+1, changes), n)
				got, want := map[string]uint32{}, map[string]uint32{}
				for ref := range r.rows.all() {
					got[string(ref.key())] = ref.row().term
				}
				for key, value := range s.rows {
					want[string(keyOf(key))] = protocol.Hash(1, rowOf(key, value))
				}
				if err != nil || !maps.Equal(got, want) || r.rows.len != len(want) {
					t.Errorf("at step %d it has %d rows, and should have %d: %v", step, r.rows.len, len(want), err)
					return
				}
			}
		})
	}
	clients.Wait()
	if left := countHeldRows() - before; left != 0 {
		t.Errorf("%d rows are still held after every replica has forgotten them", left)
	}
}

func TestARowThatManyClientsHoldIsKeptOnce(t *testing.T) {
	before, s := countHeldRows(), newSource(t)
	p := s.patch(1, map[string]string{"a": "1", "b": "1"})
	for range 100 {
		if _, err := new(replica).apply(p, s.node); err != nil {
			t.Fatal(err)
		}
	}
	if kept := countHeldRows() - before; kept != 2 {
		t.Errorf("%d rows are kept for two", kept)
	}
}
