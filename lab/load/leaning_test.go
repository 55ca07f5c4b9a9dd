package load

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// The faults of the records kill a node for which this is not 0, and then demand that a client is asked for its content.
func TestOnlyClientsThatWouldNameTheirRecordsCountAsLeaning(t *testing.T) {
	c := &crowd{plan: new(part.Plan), seats: make([]atomic.Pointer[user], 40)}
	c.plan.LeanOnRecords = true
	want := map[string]int{}
	for seat := range c.seats {
		u := &user{crowd: c, name: fmt.Sprint("client-", seat), live: true, addr: "without records"}
		device := newThin(u)
		u.device, u.replica = device, replica{schema: newSource(t).node.schema, rows: newRowSet(0), since: 1}
		if seat >= len(c.seats)/2 {
			u.addr, u.replica.stored = "with records", 1
		}
		// A key that has left makes the record the longer way to describe an empty replica.
		u.replica.moves = append([]byte{2}, protocol.Items(nil).Append(1, keyOf("a long key that has left the replica"))...)
		if held, _ := u.replica.offer(device.leansOnRecord(), false); held != nil {
			want[u.addr]++
		}
		c.seats[seat].Store(u)
	}
	if got := c.leaning(); len(got) != 1 || !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
