package resume

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// The model is a map, and the keys are few, so that every mix of recorded, gained, lost, needed and changed occurs. Half of
// them tie in their first eight bytes.
func TestAResumeByKeysAgreesWithAMap(t *testing.T) {
	type name struct {
		table uint32
		key   string
	}
	const version = 5
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all []name
		for table := range uint32(3) {
			for i := range 12 {
				all = append(all, name{table, string(row.Row{}.Append([]byte(strings.Repeat("long ", i%2*2) + strconv.Itoa(i*7))))})
			}
		}
		some := func() (items protocol.Items, set map[name]bool) {
			set = map[name]bool{}
			for range random.IntN(30) {
				n := all[random.IntN(len(all))]
				items, set[n] = items.Append(n.table, []byte(n.key)), true
			}
			return items, set
		}
		recorded, has := some()
		gained, gainedSet := some()
		gone, goneSet := some()
		maps.DeleteFunc(has, func(n name, _ bool) bool { return goneSet[n] })
		maps.Copy(has, gainedSet)
		inOrder := slices.SortedFunc(maps.Keys(has), func(a, b name) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.key, b.key)) })

		keys, digest := Amend(recorded, gained, gone), uint32(0)
		for n := range has {
			digest += protocol.Hash(n.table, []byte(n.key))
		}
		if keys.Digest() != digest {
			t.Fatalf("seed %d: the digest is not that of %v", seed, has)
		}
		replica, emptied := keys.AtWithDigest(version, 0), uint32(random.IntN(6))
		replica.Forget(func(table uint32) bool { return table != emptied })
		maps.DeleteFunc(has, func(n name, _ bool) bool { return n.table == emptied })
		_, needed := some()
		wantKept, wantMoved, sum := protocol.NewBitmap(len(inOrder)), 0, uint32(0)
		for _, n := range all {
			if !needed[n] {
				continue
			}
			changed, r := uint64(version+random.IntN(3)-1), row.Row(n.key).Append([]byte("more"))
			want := has[n] && changed <= version
			if got := replica.Has(&row.Table{ID: n.table, Key: []int{0}}, r, changed, protocol.Hash(n.table, r)); got != want {
				t.Fatalf("seed %d: it has %v: %v", seed, n, got)
			} else if want {
				wantKept.Set(slices.Index(inOrder, n))
				sum += protocol.Hash(n.table, r)
			} else if !has[n] {
				wantMoved++
			}
			delete(has, n)
		}
		var p protocol.Patch
		moved, deleted := replica.Finish(&p), map[name]bool{}
		for table, key := range p.Deletes.All() {
			deleted[name{table, string(key)}] = true
		}
		if !maps.Equal(deleted, has) || p.DeleteCount != len(has) || moved != wantMoved+len(has) {
			t.Fatalf("seed %d: it deletes %v, want %v, and %d keys moved", seed, deleted, has, moved)
		}
		if v := replica.Verify(); (v == nil) != (sum == 0) || v != nil && (!bytes.Equal(v.Kept, wantKept) || *v.Digest != sum) {
			t.Fatalf("seed %d: it asks %+v, want %v", seed, v, wantKept)
		}
	}
}
