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
}

// Here Postgres remembers 16 of a user's runs, in place of 16,384.
func TestABackupWhoseRunWasForgottenRepeatsNoWrite(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	clients := 0
	send := func(user, origin, want string) {
		t.Helper()
		clients++
		issued := time.Now().Add(time.Duration(clients) * time.Minute) // after the ledger forgot the earlier clients
		from := ticket{client: fmt.Sprint(clients), issued: issued, id: 1, owner: ownerOf(user), mostRows: 1, origin: origin}
		if refusal := w.settle(f.Context(), from, pending{write: event(1), claims: personOne, schema: ruled}); refusal != nil {
			t.Fatal(refusal)
		}
		f.want("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger WHERE client = '"+from.client+"'", want)
	}
	send("1", "zfastclock.1", "saved")
	for i := range 20 {
		send("1", fmt.Sprintf("run%02d.1", i), "saved")
	}
	f.want("SELECT count(*) || ' from ' || min(run) FROM levada.origin", "16 from run05")

	for _, origin := range []string{"run00.1", "run04.1", "run05.1", "zfastclock.1"} {
		send("1", origin, "restored")
	}
	f.want("SELECT count(*) FROM event", "21")

	send("1", "run05.2", "saved")
	send("1", "run04offline.1", "saved")
	send("2", "run00.1", "saved")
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

func TestAnUpgradeKeepsTheOriginsOfAnEarlierBuild(t *testing.T) {
	f := newFixture(t, `CREATE TABLE levada.origin (owner text, run text, last bigint NOT NULL, first boolean NOT NULL,
		began timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (owner, run));
		INSERT INTO levada.origin VALUES ('`+ownerOf("1")+`', 'old', 1, true)`)
	for origin, want := range map[string]string{"old.1": "false", "new.1": "true"} {
		from := ticket{client: origin, issued: time.Now(), id: 1, owner: ownerOf("1"), mostRows: 100, origin: origin}
		f.want(fmt.Sprintf("SELECT levada.claim('%s')", from), want)
	}
	f.want("SELECT pg_collation_for(run) FROM levada.origin LIMIT 1", `"C"`)
}

func TestAnUpgradeDropsWhatOnlyAnEarlierBuildUsed(t *testing.T) {
	f := newFixture(t, `CREATE TABLE levada.testimony (); CREATE FUNCTION levada.lock_bans(text[]) RETURNS int RETURN 1`)
	f.want("SELECT num_nonnulls(to_regclass('levada.testimony'), to_regproc('levada.lock_bans'))", "0")
}
