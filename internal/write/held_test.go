package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

func TestAWriteRunsOnlyIfPostgresHasAllThatItsDeviceHadSeen(t *testing.T) {
	forEachKind(t, Config{}, func(t *testing.T, d *device) {
		d.send("saved", d.write(1, sound))
		d.send("saved saved", d.write(2, "g.1.a:7"), d.write(3, sound, "g.1.a:99"))
		if d.value("SELECT count(DISTINCT xmin::text) FROM event") != "2" && d.kind(1).Mutator != "sql" {
			t.Error("writes with sound bases have not shared a transaction")
		}
		d.send("saved held saved", d.write(4, sound), d.write(5, lostVersion), d.write(6, sound))
		d.send("held held held held", d.write(7, lostLine), d.write(8, foreign), d.write(9, sound, lostLine), d.write(10, lostVersion, sound))
		d.send("held held held", d.write(11, "g.1.a"), d.write(12, "g.1.\x00:1"), d.write(13, "g.1.a:9223372036854775808"))
		d.wantEvents("1 2 3 4 6")
		if stats := d.w.Stats(); stats["writes_held"] != 8 || stats["writes_rejected"] != 0 {
			t.Errorf("the node has counted %v", stats)
		}
	})
}

func TestOneLostBasisFailsAllThatShareItsTransaction(t *testing.T) {
	f := newInstalled(t)
	w := f.following(Config{})
	for _, name := range []string{"a", "b"} {
		d := &device{fixture: f, w: w, name: name, kind: kindsOfWrite["event"]}
		write := d.kind(1)
		d.send("saved", write)
	}
	for basis, passes := range map[string]bool{sound: true, lostVersion: false, lostLine: false, foreign: false} {
		tickets := []ticket{{Client: "a", ID: 2}, {Client: "b", ID: 2}}
		tickets[0].Premise, _ = ledger.PremiseOf(&protocol.Write{Basis: "g.1.a:3"})
		tickets[1].Premise, _ = ledger.PremiseOf(&protocol.Write{Basis: basis})
		tickets[0].Applied, tickets[0].History = []byte(f.schema.Applied), w.pool.history()
		r := w.pool.run(t.Context(), attempt{statements: []statement{ofLedger(ledger.ClaimAll(tickets)), {sql: "SELECT 1 / 0"}}})
		if r.failed == 1 != passes {
			t.Errorf("row operations on %s gave %+v", basis, r)
		}
		f.exec("BEGIN")
		f.want("SELECT levada.claim('"+ledger.Together(tickets, []string{}, nil)+"')", fmt.Sprint(passes))
		f.exec("ROLLBACK")
	}
}

func TestAWriteOnALostBasisIsNeverRejected(t *testing.T) {
	forEachKind(t, Config{SafeWrites: SafeWrites{All: true}}, func(_ *testing.T, d *device) {
		malformed := d.write(2, lostLine)
		malformed.Mutator, malformed.Ops = "?", []protocol.Op{{}}
		d.send("held held", d.failing(1, lostLine), malformed)
	})
}

func TestAHeldWriteIsRetriedAtMostOnce(t *testing.T) {
	forEachKind(t, Config{}, func(_ *testing.T, d *device) {
		backup := d.copy("backup")
		d.send("held held saved", d.write(1, lostLine), d.write(2, lostLine), d.write(3, sound))
		backup.send("held restored", d.write(1, lostLine), d.write(3, sound))
		backup.send("held", d.write(2, sound)) // only a person may let it run
		d.send("held", retry(d.write(1, lostVersion)))
		d.send("saved saved", retry(d.write(1, sound)), d.write(4, sound))
		backup.send("restored restored restored", retry(d.write(1, sound)), d.write(1, lostLine), retry(d.write(3, sound)))

		d.queue([]*protocol.Write{retry(d.failing(2, sound))}).run(d.Context())
		backup.send("restored", retry(d.write(2, sound))) // a rejection has used up the retry
		d.send("saved", retry(d.write(5, sound)))         // a restore has taken back its first try
		backup.send("restored", retry(d.write(5, sound)))
		d.wantEvents("3 1 4 5")
		d.want("SELECT count(*) FROM levada.held", "0")
	})
}

// A second restore has taken back the verdicts on 1, 2, 4 and 5.
func TestAHeldWriteThatALaterOneHasPassedIsRetriedAtMostOnce(t *testing.T) {
	forEachKind(t, Config{}, func(_ *testing.T, d *device) {
		backup := d.copy("backup")
		d.send("saved", d.write(3, sound))
		d.send("held", d.write(6, lostLine))
		backup.send("restored restored", d.write(1, sound), retry(d.write(3, sound)))
		d.send("saved held", retry(d.write(2, sound)), retry(d.write(4, lostLine)))
		d.send("saved saved saved", retry(d.write(4, sound)), retry(d.write(1, sound)), retry(d.write(6, sound)))
		d.queue([]*protocol.Write{retry(d.failing(5, sound))}).run(d.Context())
		for number := range 6 {
			backup.send("restored", retry(d.write(number+1, sound)))
		}
		d.wantEvents("3 2 4 1 6")
	})
}

func TestASharedTransactionNotesTheOriginsThatItPasses(t *testing.T) {
	f := newInstalled(t)
	for _, name := range []string{"a", "b"} {
		(&device{fixture: f, w: f.following(Config{}), name: name, kind: kindsOfWrite["event"]}).send("saved", event(1))
	}
	f.want("SELECT levada.advance_all('{a,b}', '{2,2}', '{3,2}', '{1,1}', origins => '{o.x.3.4,o.y.1.1}')", "ok")
	f.want("SELECT levada.advance_all('{a,b}', '{4,3}', '{4,3}', '{1,1}', origins => '{o.x.7.7,o.y.2.2}')", "ok")
	f.want("SELECT string_agg(run || numbers::text, ' ') FROM levada.skipped", "x{[1,3),[5,7)}")
}

func TestAWriteOfAnotherGenerationIsHeldWhateverItsOrigin(t *testing.T) {
	forEachKind(t, Config{SafeWrites: SafeWrites{All: true}}, func(_ *testing.T, d *device) {
		d.send("saved saved", d.write(1, sound), d.write(2, ""))
		d.exec("SELECT levada.start_generation(); INSERT INTO levada.fence (line, upto) SELECT generation || '.1.c', 9 FROM levada.seal")
		today, inMemory := d.value("SELECT generation FROM levada.seal")+".1.c:9", d.kind(6)
		d = d.copy("b")
		d.send("held held held held", d.write(1, sound), d.write(2, ""), d.write(3, today, sound), d.write(4, "kf12oi.kf12oi:7"))
		d.send("saved saved saved", retry(d.write(3, today)), inMemory, &protocol.Write{Barrier: true, Basis: sound})
		d.wantEvents("1 2 3 6")
	})
}

func TestAnOlderClientsStandInNeedsNoBasis(t *testing.T) {
	f := newInstalled(t)
	f.exec("UPDATE levada.seal SET first = false")
	stored := ops(0, `{"delete": "(a write that lacks an id)", "row": {}}`)
	stored.Origin = "zz_run.1"
	(&device{fixture: f, w: f.following(Config{}), name: "a"}).send("bad_write", stored)
}

func TestAClientCanHaveItsWriteHeld(t *testing.T) {
	forEachKind(t, Config{}, func(t *testing.T, d *device) {
		whole, bare := d.write(2, sound), &protocol.Write{Origin: "zz_run.3", Run: "zz_run", Basis: sound, Hold: "it needs a held row"}
		whole.Hold = "so"
		d.send("saved held held", d.write(1, sound), whole, bare)
		if entries := d.rejections("a"); entries[len(entries)-1].Message != bare.Hold {
			t.Errorf("the ledger has %v", entries)
		}
		saved := d.write(1, sound)
		saved.Hold = "so"
		d.send("restored saved", saved, retry(d.write(3, sound)))
		d.wantEvents("1 3")
	})
}

func TestOnlyAWriteThatIsDeclaredSafeRunsAfterALoss(t *testing.T) {
	f := newInstalled(t)
	d := &device{fixture: f, w: f.following(Config{SafeWrites: SafeWrites{Names: []string{"event", "plain"}}}), name: "a"}
	of := func(kind string, n int, basis string) *protocol.Write {
		d.kind = kindsOfWrite[kind]
		return d.write(n, basis)
	}
	mixed := of("event", 3, lostLine)
	mixed.Ops = append(mixed.Ops, ops(0, newDoc(3, "")).Ops...)
	d.send("saved saved held held", of("event", 1, lostLine), of("event", 2, lostVersion), mixed, of("event", 4, foreign))
	d.send("saved held saved held", of("plain", 5, lostLine), of("sql", 6, lostLine), of("plain", 7, lostLine), of("plain", 8, foreign))
	d.wantEvents("1 2 5 7")
}

func TestPostgresKeepsOnlyAUsersLatestHeldOrigins(t *testing.T) {
	f := newInstalled(t)
	d := &device{fixture: f, w: f.following(Config{}), name: "a", kind: kindsOfWrite["event"]}
	d.send("held held", d.write(1, lostLine), d.write(2, lostLine))
	f.exec(fmt.Sprintf(`INSERT INTO levada.held SELECT owner, 'other.' || n, clock_timestamp()
		FROM unnest('{%s,another}'::text[]) owner, generate_series(3, %d) n`, ledger.OwnerOf("1"), ledger.MostHeld))
	d.send("held", d.write(3, lostLine))
	d.send("restored saved saved", retry(d.write(1, sound)), retry(d.write(2, sound)), retry(d.write(3, sound)))
	f.want("SELECT count(*) FROM levada.held", fmt.Sprint(2*(ledger.MostHeld-2)))
}

func TestAnIDExpiresOnlyByThePresentSecret(t *testing.T) {
	f := newInstalled(t)
	d, expired := &device{fixture: f, w: f.following(Config{})}, protocol.Error{Code: protocol.ClientExpired}
	if got := d.w.Expiry(t.Context(), expired, "1", func([]byte) bool { return false }); got.Code != expired.Code {
		t.Errorf("a foreign id is told %v", got)
	}
	if got := d.w.Expiry(t.Context(), expired, "1", func([]byte) bool { return true }); got.Code != protocol.Unavailable {
		t.Errorf("a node whose secret is out of date says %v", got)
	}
}
