package write

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAnOriginIsSettledOnceUnderAnyID(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	first := func(user, client, origin string) ticket {
		return ticket{client: client, issued: time.Now(), id: 1, owner: ownerOf(user), mostRows: 100, origin: origin}
	}
	settle := func(t ticket, p pending) {
		p.claims, p.schema = personOne, ruled
		if refusal := w.settle(f.Context(), t, p); refusal != nil {
			f.Errorf("%s: %v", t, refusal)
		}
	}
	const restored = `SELECT count(*) FROM levada.ledger WHERE rejected @> '[{"code": "restored"}]'`

	var copies sync.WaitGroup
	for i := range 8 {
		copies.Go(func() { settle(first("1", fmt.Sprint("copy", i), "run.1"), pending{write: event(1)}) })
	}
	copies.Wait()
	f.want("SELECT count(*) FROM event", "1")
	f.want(restored, "7")

	f.want(fmt.Sprintf("SELECT levada.claim('%s')", first("1", "by a backend", "run.1")), "false")
	f.want(fmt.Sprintf("SELECT levada.claim('%s')", first("2", "of another user", "run.1")), "true")

	settle(first("1", "rejected", "run.2"), pending{write: ops(1, denied)})
	f.want(restored, "7")
	settle(first("1", "allowed by now", "run.2"), pending{write: event(1)})
	settle(first("1", "still denied", "run.2"), pending{write: ops(1, denied)})
	f.want("SELECT count(*) FROM event", "1")
	f.want(restored, "9")

	for i := range 3 {
		next := first("3", "c", fmt.Sprintf("run%d.1", i))
		next.id, next.settled, next.mostRows = uint64(i+1), uint64(i), 2
		settle(next, pending{write: event(next.id)})
	}
	f.want("SELECT string_agg(run, ' ' ORDER BY run) FROM levada.origin WHERE run <> 'run'", "run0 run2")
}

func TestAMutatorFromABackupIsNotRunAgain(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{MutatorURL: f.serveMutators(), MutatorSecret: "s"}) // which loses its first answers
	for _, client := range []string{"original", "original", "restored"} {
		from := ticket{client: client, issued: time.Now(), id: 1, owner: ownerOf("1"), mostRows: 100, origin: "run.1"}
		p := pending{write: &protocol.Write{ID: 1, Mutator: "add", Args: []byte("0")}, claims: personOne, schema: ruled}
		if refusal := w.settle(f.Context(), from, p); refusal != nil {
			t.Fatal(refusal)
		}
	}
	f.want("SELECT count(*) FROM event", "1")
	f.want("SELECT string_agg(coalesce(rejected->0->>'code', 'saved'), ' ' ORDER BY client) FROM levada.ledger", "saved restored")
}
