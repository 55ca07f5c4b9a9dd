package load

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// Tallyboard withholds its hot row from every fourth client, and the small install has one full client in a hundred.
func TestFullClientsFollowNoPatternOfTheWorkload(t *testing.T) {
	plan := &part.Plan{Shape: part.Shape{Clients: 5000, FullClients: 50}, Draws: 1}
	c := &crowd{plan: plan, share: &part.Assignment{Of: 1}, seats: make([]atomic.Pointer[user], plan.Clients)}
	var byRemainder [4]int
	for seat, r := range c.cast() {
		if r.full {
			byRemainder[seat%4]++
		}
	}
	if slices.Min(byRemainder[:]) == 0 || byRemainder[0]+byRemainder[1]+byRemainder[2]+byRemainder[3] != 50 {
		t.Errorf("the full clients, by their seat modulo 4: %v", byRemainder)
	}
}

func TestSubscriptionsFollowThePatches(t *testing.T) {
	s := subscriptions{}
	s.opened([]uint32{1, 2, 3, 4, 5}, make([]json.RawMessage, 5), nil)
	complete := func(id uint32) protocol.QueryState { return protocol.QueryState{ID: id, State: protocol.Complete} }
	for i, step := range []struct {
		first          bool
		told           []protocol.QueryState
		kept, complete []uint32
	}{
		{true, []protocol.QueryState{complete(1), complete(2), complete(3), {ID: 4, State: protocol.Refused}},
			[]uint32{1, 2, 3, 5}, []uint32{1, 2, 3}},
		{false, []protocol.QueryState{{ID: 1, State: protocol.Dropped}, {ID: 2, State: protocol.Refused, Code: protocol.Migrating}},
			[]uint32{2, 3, 5}, []uint32{3}},
		{true, []protocol.QueryState{complete(2)}, []uint32{2, 5}, []uint32{2}},
	} {
		s.patched(&protocol.Patch{First: step.first, Queries: step.told})
		kept := slices.Sorted(maps.Keys(s))
		done := slices.DeleteFunc(slices.Clone(kept), func(id uint32) bool { return !s[id].complete })
		if !slices.Equal(kept, step.kept) || !slices.Equal(done, step.complete) {
			t.Errorf("after patch %d: %v are kept, and %v complete", i+1, kept, done)
		}
	}
}

// realClient stands for a device that asks for assertions by itself.
type realClient struct{ device }

func (realClient) open([]json.RawMessage, workload.Values) []uint32 { return []uint32{1} }

func TestASpotCheckHasAQueryAsARealClientSendsIt(t *testing.T) {
	u := &user{device: realClient{}, subscriptions: subscriptions{}}
	u.open([]json.RawMessage{[]byte(`{"from": "a", "limit": 1, "where": {"not": {"exists": {"from": "b"}}}}`)}, nil)
	if text := u.subscriptions[1].Query.Query; !bytes.Contains(text, []byte(`"assert":true`)) {
		t.Errorf("the checker would be given %s", text)
	}
}
