package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAForgottenClientCannotWriteTwice(t *testing.T) {
	f := newFixture(t)
	w, issued := f.node(Config{}), time.Now().Add(-time.Minute)
	first := func(user, client string, issued time.Time) ticket {
		return ticket{client: client, issued: issued, id: 1, owner: ownerOf(user), mostRows: 2}
	}
	settle := func(t ticket) *protocol.Error {
		return w.settle(f.Context(), t, pending{write: event(1), claims: personOne, schema: ruled})
	}
	for _, c := range []string{"a", "b"} {
		settle(first("1", c, issued))
	}
	f.want(fmt.Sprintf("SELECT levada.claim('%s')", first("1", "by a backend", issued)), "true")
	settle(first("2", "another user's", issued))
	f.want("SELECT string_agg(client, ', ' ORDER BY client) FROM levada.ledger", "another user's, b, by a backend")

	if refusal := settle(first("1", "a", issued)); refusal == nil || refusal.Code != protocol.ClientExpired {
		t.Errorf("the forgotten client's write was sent again, and gave %v", refusal)
	}
	if refusal := settle(first("1", "a new one", time.Now().Add(time.Second))); refusal != nil {
		t.Errorf("a new client gave %v", refusal)
	}
	f.want("SELECT count(*) FROM event", "4")
}

// A device that was offline comes back with as many writes as it may have, and has lost the right to make them.
func TestAnHonestBurstOfRejectionsIsNotSlowed(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	for id := range uint64(protocol.MaxPendingWrites) {
		f.settle(w, "c", time.Now(), ops(id+1, denied))
	}
	list := f.rejections("c")
	if last := list[len(list)-1]; w.paced.Load() > 0 || list[0].Message == "" || last.Code != protocol.Forbidden {
		t.Errorf("%d writes were slowed; the first rejection is %v, and the last %v", w.paced.Load(), list[0], last)
	}
}
