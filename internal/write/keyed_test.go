package write

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

func keyed(write *protocol.Write, name, body int) *protocol.Write {
	write.Key = fmt.Sprintf("%032x.%032x", name, body)
	return write
}

func TestOnlyTheFirstWriteWithAKeyRunsAndLaterOnesGetItsOutcome(t *testing.T) {
	forEachKind(t, Config{}, func(_ *testing.T, d *device) {
		d.send("saved saved saved saved", d.kind(1), keyed(d.kind(2), 1, 1), keyed(d.kind(2), 1, 1), d.kind(3))
		other := d.copy("b")
		other.send("saved key_reused", keyed(d.kind(2), 1, 1), keyed(d.kind(4), 1, 2))
		failure := map[bool]string{true: "not_found", false: "mutator"}[d.kind(0).Mutator == ""]
		d.send(failure, keyed(d.kind(0), 2, 1))
		other.send(failure+" saved", keyed(d.kind(5), 2, 1), keyed(d.kind(0), 1, 1))
		damaged := d.kind(6)
		damaged.Key = "'"
		d.send("bad_write", damaged)
		d.exec("UPDATE levada.seal SET generation = 'h'")
		d.send("restored", keyed(d.kind(2), 1, 1))
		d.wantEvents("1 2 3")
	})
}

func TestABackendWhoseSnapshotIsOlderThanAKeyCannotClaimIt(t *testing.T) {
	f := newInstalled(t)
	d := &device{fixture: f, w: f.following(Config{}), name: "a", kind: kindsOfWrite["event"]}
	backend, err := pgx.Connect(t.Context(), f.url)
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close(t.Context())
	if _, err := backend.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"); err != nil {
		t.Fatal(err)
	}
	write := keyed(d.kind(1), 1, 1)
	d.send("saved", write)
	repeat := d.w.ticket(Socket{Client: "b", User: "1", Issued: time.Now()}, 1, 0)
	repeat.Premise, _ = ledger.PremiseOf(write)
	if _, err := backend.Exec(t.Context(), "SELECT levada.claim($1)", repeat.String()); !strings.Contains(fmt.Sprint(err), "40001") {
		t.Errorf("the claim gave %v", err)
	}
}

func TestKeysAreKeptForADayAndUpToANumber(t *testing.T) {
	f := newInstalled(t)
	w := f.following(Config{})
	f.exec(`INSERT INTO levada.keyed SELECT owner, gen_random_uuid(), gen_random_uuid(), 'g', now() - n * interval '61 s', '{}'
		FROM generate_series(1, 3000) n, unnest('{a,b}'::text[]) owner`)
	const kept = "SELECT string_agg(n::text, ' ') FROM (SELECT count(*) n FROM levada.keyed GROUP BY owner ORDER BY owner) counts"
	if err := w.Keeper.Collect(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.want(kept, "1416 1416")
	if _, err := w.Keeper.Ask(t.Context(), "a", ledger.KeysBeyond("a", 10)); err != nil {
		t.Fatal(err)
	}
	f.want(kept, "10 1416")
	f.want("SELECT min(at) > now() - interval '12 min' FROM levada.keyed WHERE owner = 'a'", "true")
}
