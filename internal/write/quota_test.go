package write

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

func TestAForgottenClientCannotWriteTwice(t *testing.T) {
	f := newFixture(t)
	w, issued := f.node(Config{}), time.Now().Add(-time.Minute)
	first := func(user, client string, issued time.Time) ticket {
		return ticket{Client: client, Issued: issued, ID: 1, Owner: ledger.OwnerOf(user), MostRows: 2}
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

func TestRequestsCostADeviceNeitherItsRowNorItsFirstWrite(t *testing.T) {
	f := newFixture(t)
	w, issued := f.node(Config{}), time.Now().Add(-time.Minute)
	settle := func(client string) *protocol.Error {
		first := ticket{Client: client, Issued: issued, ID: 1, Owner: ledger.OwnerOf("1"), MostRows: 2}
		return w.settle(f.Context(), first, pending{write: event(1), claims: personOne, schema: ruled})
	}
	for _, client := range []string{"device", "a.http", "b.http", "c.http", "later device"} {
		if refusal := settle(client); refusal != nil {
			t.Errorf("%s: %v", client, refusal)
		}
	}
	f.want("SELECT string_agg(client, ', ' ORDER BY client) FROM levada.ledger", "b.http, c.http, device, later device")
	if refusal := settle("a.http"); refusal == nil || refusal.Code != protocol.ClientExpired {
		t.Errorf("the forgotten client's write was sent again, and gave %v", refusal)
	}
}

func TestAWriteWithAKeyKeepsItsFailuresUnderAnotherClient(t *testing.T) {
	var s interruptedWrites
	keyed := func(user, client string, id uint64) ticket {
		return ticket{Client: client, ID: id, Owner: ledger.OwnerOf(user), Premise: ledger.Premise{Key: "name.body"}}
	}
	s.keep(keyed("1", "a", 7), failures{own: tally{count: 2}})
	if others, own := s.take(keyed("2", "b", 1)), s.take(keyed("1", "c", 1)); others.own.count != 0 || own.own.count != 2 {
		t.Errorf("another user's write has %d failures, and the repeat %d", others.own.count, own.own.count)
	}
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

// Each write is a few bytes long, and leaves 8 MiB of rows for every node to copy.
func TestShortUpdatesOfLongRowsArePaced(t *testing.T) {
	const rowBytes = 8 << 20
	f := newFixture(t, postDDL)
	f.exec(fmt.Sprintf("INSERT INTO post (id, body) VALUES (1, repeat('x', %d)), (2, 'short')", rowBytes))
	w, schema := f.node(Config{}), postSchema(`{"post": {"read": true, `+allColumns+`, "write": true}}`)
	touch := func(ctx context.Context, user string, id uint64, post int) {
		write := ops(id, fmt.Sprintf(`{"update": "post", "row": {"id": %d, "score": %d}}`, post, id))
		w.settle(ctx, ticket{Client: user, Issued: time.Now(), ID: id, Settled: id - 1, Owner: ledger.OwnerOf(user), MostRows: 2},
			pending{write: write, claims: personOne, schema: func() *row.Schema { return schema }})
	}
	ctx, hangUp := context.WithCancel(f.Context())
	began := time.Now()
	var attacker sync.WaitGroup
	attacker.Go(func() {
		for id := uint64(1); id <= 100 && ctx.Err() == nil; id++ {
			touch(ctx, "attacker", id, 1)
		}
	})
	f.until("the attacker has to wait, or has done", func() bool { return w.paced.Load() > 0 || w.saved.Load() == 100 })
	hangUp()
	attacker.Wait()
	saved := w.saved.Load()
	if most := (logBurstBytes+int64(time.Since(began).Seconds()*logBytesPerSecond))/rowBytes + 1; saved < 8 || saved > most {
		t.Errorf("%d writes were saved, and the quota allows %d", saved, most)
	}
	paced := w.paced.Load()
	if touch(f.Context(), "another user", 1, 1); w.saved.Load() != saved+1 || w.paced.Load() != paced {
		t.Error("another user's write was not saved at once")
	}
}

// The rule reads a column that the insert leaves out, so the write runs again with a stand-in for the table and its trigger.
func TestRunsWithAStandInArePaced(t *testing.T) {
	f := newFixture(t)
	w, owner := f.node(Config{}), ledger.OwnerOf("1")
	began := time.Now()
	for id := uint64(1); w.paced.Load() == 0; id++ {
		if most := (logBurstBytes+uint64(time.Since(began).Seconds()*logBytesPerSecond))/standInBytes + 2; id > most {
			t.Fatalf("%d inserts were rejected at once, and the quota allows %d", id, most)
		}
		w.settle(f.Context(), ticket{Client: "c", Issued: began, ID: id, Settled: id - 1, Owner: owner},
			pending{write: ops(id, `{"insert": "doc", "row": {"id": 3, "title": "x"}}`), claims: personOne, schema: ruled})
	}
	if rejected := w.rejected.Load(); rejected <= protocol.MaxPendingWrites {
		t.Errorf("a user was slowed after %d rejections", rejected)
	}
}
