package write

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

func TestAnOriginIsSettledOnceUnderAnyID(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	first := func(user, client, origin string) ticket {
		return ticket{Client: client, Issued: time.Now(), ID: 1, Owner: ledger.OwnerOf(user), MostRows: 100, Origin: origin}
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

// sendFrom submits a new client's first write, which has an origin.
func (f *fixture) sendFrom(w *Writer, user, client, origin string) *Queue {
	q := w.Open(Socket{Client: client, User: user, Issued: time.Now(), Schema: ruled, Fail: func(e *protocol.Error) { f.Error(e) }})
	f.Cleanup(q.Close)
	write := event(1)
	write.Origin = origin
	q.Submit(write, personOne)
	return q
}

// wantFrom sends such a write, and checks its outcome.
func (f *fixture) wantFrom(w *Writer, user, origin, want string) {
	f.Helper()
	client := origin + " as client " + f.value("SELECT count(*) FROM levada.ledger")
	f.sendFrom(w, user, client, origin)
	f.untilLast(client, "1")
	f.want("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger WHERE client = '"+client+"'", want)
}

func TestADeviceMayStayAwayForAnyNumberOfRuns(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	f.exec("INSERT INTO levada.origin SELECT '" + ledger.OwnerOf("1") + "', 'run' || n, 1 FROM generate_series(10001, 30000) n")
	f.wantFrom(w, "1", "run30001.1", "saved")
	f.wantFrom(w, "1", "run00000.1", "saved")
	f.wantFrom(w, "1", "run00000.1", "restored")
	f.wantFrom(w, "1", "run10001.1", "restored")
	f.want("SELECT count(*) FROM levada.origin", "20002")
}

func TestABackupWhoseRunWasForgottenRepeatsNoWrite(t *testing.T) {
	f := newFixture(t, `CREATE TABLE levada.origin_horizon (owner text PRIMARY KEY, run text COLLATE "C" NOT NULL);
		INSERT INTO levada.origin_horizon VALUES ('`+ledger.OwnerOf("1")+`', 'run04'), ('`+ledger.OwnerOf("3")+`', 'zzzzzzzzfastcloc')`)
	w := f.node(Config{})
	f.wantFrom(w, "1", "run00.1", "restored")
	f.wantFrom(w, "1", "run04.1", "restored")
	f.wantFrom(w, "1", "run04.2", "restored")
	f.want("SELECT count(*) FROM event", "0")

	f.wantFrom(w, "1", "run04offline.1", "saved")
	f.wantFrom(w, "2", "run00.1", "saved")
	f.wantFrom(w, "3", "zz_0000000000000.1", "saved")
	f.wantFrom(w, "3", "zz_0000000000000.1", "restored")
}

func TestNewRunsBeyondAUsersRateWaitAndAreThenSaved(t *testing.T) {
	f := newFixture(t)
	one, other := f.node(Config{RunsPerMinute: 1}), f.node(Config{RunsPerMinute: 1})
	f.wantFrom(one, "1", "a.1", "saved")
	f.exec("UPDATE levada.origin_pace SET emptied = now() - interval '1 minute'") // one token is left
	f.wantFrom(one, "1", "b.1", "saved")

	waiting := f.sendFrom(other, "1", "waiting", "c.1")
	f.until("the third run waits", func() bool { return other.paced.Load() > 0 })
	f.wantFrom(other, "1", "a.2", "saved")
	f.wantFrom(other, "1", "", "saved")
	f.wantFrom(other, "2", "d.1", "saved")
	f.want("SELECT count(*) FROM levada.ledger WHERE client = 'waiting'", "0")
	waiting.Close()

	quick := f.node(Config{RunsPerMinute: 120})
	f.exec("UPDATE levada.origin_pace SET emptied = now()")
	f.wantFrom(quick, "1", "c.1", "saved")
	f.exec("UPDATE levada.origin_pace SET emptied = now() + interval '1 year'") // Postgres's clock was wrong
	f.wantFrom(one, "1", "e.1", "saved")
}

func TestAUsersBurstOfNewRunsIsBounded(t *testing.T) {
	f := newFixture(t)
	f.want("SELECT count(*) FROM generate_series(1, 9) n WHERE levada.admit_run('user', n::text, 5, '1 day')", "5")
}

func TestAMutatorFromABackupIsNotRunAgain(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{MutatorURL: f.serveMutators(), MutatorSecret: "s"}) // which loses its first answers
	for _, client := range []string{"original", "original", "restored"} {
		from := ticket{Client: client, Issued: time.Now(), ID: 1, Owner: ledger.OwnerOf("1"), MostRows: 100, Origin: "run.1"}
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
		INSERT INTO levada.origin VALUES ('`+ledger.OwnerOf("1")+`', 'old', 1, true)`)
	for origin, want := range map[string]string{"old.1": "false", "new.1": "true"} {
		from := ticket{Client: origin, Issued: time.Now(), ID: 1, Owner: ledger.OwnerOf("1"), MostRows: 100, Origin: origin}
		f.want(fmt.Sprintf("SELECT levada.claim('%s')", from), want)
	}
	f.want("SELECT pg_collation_for(run) FROM levada.origin LIMIT 1", `"C"`)
}

func TestAnUpgradeDropsWhatOnlyAnEarlierBuildUsed(t *testing.T) {
	f := newFixture(t, `CREATE TABLE levada.testimony (); CREATE FUNCTION levada.lock_bans(text[]) RETURNS int RETURN 1`)
	f.want("SELECT num_nonnulls(to_regclass('levada.testimony'), to_regproc('levada.lock_bans'))", "0")
}

func TestASharedTransactionSettlesAnOriginOnce(t *testing.T) {
	f := newFixture(t)
	f.node(Config{})
	write := func(client string, id uint64, origin string) ticket {
		return ticket{Client: client, Issued: time.Now(), ID: id, Owner: ledger.OwnerOf("1"), Origin: origin}
	}
	claim := func(want string, tickets ...ticket) {
		t.Helper()
		_, together, _ := strings.Cut(ledger.Together(tickets, []string{}, nil), "@")
		f.want(fmt.Sprintf("SELECT levada.claim_together('%s')", together), want)
	}
	for _, client := range []string{"phone", "tablet", "unstored"} {
		claim("true", write(client, 1, ""))
	}
	two := write("phone", 2, "zz_run.1")
	two.More, two.LastNumber = 1, 2
	claim("true", two, write("unstored", 2, ""))
	f.want("SELECT string_agg(last::text, ' ' ORDER BY client) FROM levada.ledger", "3 1 2")
	claim("false", write("unstored", 3, ""), write("tablet", 2, "zz_run.2"))
	claim("true", write("unstored", 3, ""), write("tablet", 2, "zz_run.3"))
}
