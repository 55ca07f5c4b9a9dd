package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// restoredLines has a table that clients write, one that they only read, one that is not synced, and some that stay empty.
var restoredLines = app{
	ddl: `CREATE TABLE account (id serial PRIMARY KEY); CREATE TABLE folder (id serial PRIMARY KEY);
		CREATE TABLE line (id serial PRIMARY KEY, n int, folder int, account int);
		CREATE TABLE unused (id int PRIMARY KEY);
		CREATE TABLE event (id int NOT NULL) PARTITION BY LIST (id); CREATE UNIQUE INDEX event_key ON event (id);
		ALTER TABLE event REPLICA IDENTITY USING INDEX event_key;
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
		INSERT INTO event VALUES (1)`,
	config: `{"tables": {"folder": {"columns": ["id"]}, "line": {"columns": ["id", "n", "folder", "account"]},
			"unused": {"columns": ["id"]}, "event": {"columns": ["id"]}},
		"queries": {"lines": {"from": "line"}},
		"rules": {"line": ` + anybody + `, "folder": {"read": true}, "unused": {"read": true}, "event": {"read": true}}}`,
}

const addLine = "INSERT INTO account DEFAULT VALUES; INSERT INTO folder DEFAULT VALUES; INSERT INTO line DEFAULT VALUES"

// storedDevice is a client that runs only within its methods.
type storedDevice struct {
	*world
	person int
	file   string
}

// queueOffline has a new device see the lines as they are, and then queue a write.
func (w *world) queueOffline(person int, op client.Op) storedDevice {
	d := storedDevice{w, person, filepath.Join(w.TempDir(), "state")}
	u := w.connect(person, client.Options{Storage: client.File(d.file)})
	u.agree(u.complete(`{"from": "line"}`, nil), "SELECT * FROM line ORDER BY id")
	u.Close()
	u = w.connect(person, client.Options{Storage: client.File(d.file), Addrs: []string{"127.0.0.1:1"}})
	u.write(op)
	u.Close()
	return d
}

// wantOutcome connects, and demands that the write is "saved", "held" or "held, maybe saved".
func (d storedDevice) wantOutcome(want string) {
	d.Helper()
	u := d.connect(d.person, client.Options{Storage: client.File(d.file)})
	defer u.Close()
	u.await("its write is settled", func(s *client.Snapshot) bool { return s.Live && s.Pending == 0 })
	u.untilVisible()
	got := "saved"
	for _, kept := range u.KeptWrites() {
		got = string(kept.Reason.Code) + map[bool]string{true: ", maybe saved"}[kept.MaybeSaved]
	}
	if got != want {
		d.Errorf("the write of person %d is %s, and not %s", d.person, got, want)
	}
}

// restoreKind is a backup and its restore, as scripts. The app then gives the lost ids to new rows, and levada resume comes last.
type restoreKind struct {
	backUp, restore string
	unpaused        bool
	flags           []string
	asks            bool   // the dump looks whole, so resume needs a flag; without one here, that is --whole
	holdsAll        string // what resume gives as its reason, if it must
}

const (
	dumpWith  = `pg_dump -Fc -f dump "$APP" `
	dumpRows  = `pg_dump --data-only -t 'line*' -f dump "$APP"`
	refill    = `psql "$APP" -v ON_ERROR_STOP=1 -c 'TRUNCATE line' -f dump`
	elsewhere = freeSlots + afresh + byPsql
	copyAside = `psql "$SERVER" -v ON_ERROR_STOP=1 -c "SELECT pg_terminate_backend(pid, 1000) FROM pg_stat_activity WHERE datname = 'app'" \
		-c 'CREATE DATABASE other TEMPLATE app'`
)

func TestEachKindOfRestoreHoldsTheWritesThatItMust(t *testing.T) {
	t.Parallel()
	const earlier = `; psql "$APP" -c 'UPDATE levada.meta SET version = 31'`
	rowsOnly := []string{"--rows-only"}
	for name, kind := range map[string]restoreKind{
		"a whole dump in place":                      {asks: true, backUp: dumpWith, restore: inPlace},
		"a whole dump into a new database":           {asks: true, backUp: dumpWith, restore: elsewhere},
		"a whole dump, with no pause":                {asks: true, backUp: dumpWith, restore: inPlace, unpaused: true},
		"a whole dump, in parallel":                  {asks: true, backUp: dumpWith, restore: inPlace + " -j 3"},
		"a whole dump, in one transaction":           {asks: true, backUp: dumpWith, restore: inPlace + " -1"},
		"a whole dump, its rows last":                {asks: true, backUp: dumpWith, restore: freeSlots + afresh + `pg_restore -s -d "$APP" dump && pg_restore -a --disable-triggers -d "$APP" dump`},
		"a dump of restored rows, made in the pause": {backUp: dumpRows, restore: refill + " && " + dumpWith + " && " + elsewhere, holdsAll: "made during a pause"},
		"a dump of a partial restore":                {backUp: dumpWith + "-T 'account*'", restore: inPlace + " && " + dumpWith + " && " + inPlace + " -j 3", holdsAll: "after another restore"},
		"that, with no comments":                     {backUp: dumpWith + "-T 'account*'", restore: inPlace + " && " + dumpWith + "--no-comments && " + inPlace, holdsAll: "after another restore"},
		"that, with nothing to count restores": {backUp: dumpWith + "-T 'account*' --exclude-table-data levada.arrival", holdsAll: "after another restore",
			restore: inPlace + " && " + dumpWith + " && " + inPlace},
		"a whole dump with no comments": {asks: true, backUp: dumpWith + "--no-comments", restore: inPlace},
		"a dump of a restored copy with other rows": {backUp: dumpWith + ` && pg_dump --data-only -t 'line*' -f rows "$APP"`, holdsAll: "after another restore",
			restore: elsewhere + ` && psql "$APP" -v ON_ERROR_STOP=1 -c 'TRUNCATE line' -f rows && ` + dumpWith + " && " + elsewhere},
		"a whole dump, twice":                {asks: true, backUp: dumpWith, restore: inPlace + " && " + inPlace},
		"a whole dump, and then a migration": {asks: true, backUp: dumpWith, restore: inPlace + ` && psql "$APP" -c 'CREATE TABLE later (id int PRIMARY KEY)'`},
		"a whole dump, and then another's table": {backUp: dumpWith + ` && pg_dump -Fc -f other -t 'account*' "$APP"`, holdsAll: "another backup: public.account",
			restore: inPlace + ` && pg_restore --clean -d "$APP" other`},
		"a copy from a template":            {backUp: copyAside, restore: swapNames},
		"a dump that lacks a table":         {backUp: dumpWith + "-T 'account*'", restore: inPlace, holdsAll: "public.account"},
		"that, said to be whole":            {backUp: dumpWith + "-T 'account*'", restore: inPlace, flags: []string{"--whole"}},
		"a dump that lacks the fence":       {backUp: dumpWith + "-T levada.fence", restore: inPlace + " || true", holdsAll: "levada.fence"},
		"an earlier release's dump":         {backUp: dumpWith + "-T levada.fence", restore: inPlace + earlier, flags: []string{"--whole"}, holdsAll: "earlier release"},
		"one schema in place":               {backUp: dumpWith + "-n public", restore: inPlace, holdsAll: "line"},
		"only rows":                         {backUp: dumpRows, restore: refill, holdsAll: "pause"},
		"only rows, with no pause":          {backUp: dumpRows, restore: refill, unpaused: true, flags: []string{"--rows-only"}, holdsAll: "only rows"},
		"a table that clients only read":    {backUp: dumpWith + "-t 'folder*'", restore: inPlace, holdsAll: "pause"},
		"a table that is not synced":        {backUp: dumpWith + "-t 'account*'", restore: inPlace, holdsAll: "pause"},
		"a dump without a table's rows":     {backUp: dumpWith + "--exclude-table-data 'folder*'", restore: elsewhere, asks: true, flags: rowsOnly, holdsAll: "only rows"},
		"a dump without a partition's rows": {backUp: dumpWith + "--exclude-table-data event_1", restore: inPlace, asks: true, flags: rowsOnly, holdsAll: "only rows"},
		"a dump without a partition":        {backUp: dumpWith + "-T event_1", restore: freeSlots + afresh + `{ pg_restore -d "$APP" dump || true; }`, asks: true, flags: rowsOnly, holdsAll: "only rows"},
		"a dump without a table's rows, while the app inserts": {backUp: dumpWith + "--exclude-table-data 'folder*'", asks: true, flags: rowsOnly, holdsAll: "only rows",
			restore: freeSlots + afresh + `pg_restore -d "$APP" --section pre-data --section data dump &&
				psql "$APP" -c 'INSERT INTO folder DEFAULT VALUES' && pg_restore -d "$APP" --section post-data dump`},
		"one schema, while the app inserts": {backUp: dumpWith + "-n public", holdsAll: "lacks the schema levada",
			restore: freeSlots + afresh + `psql "$APP" -c 'DROP SCHEMA public'; pg_restore -d "$APP" --section pre-data --section data dump;
				psql "$APP" -c 'INSERT INTO line DEFAULT VALUES'; pg_restore -d "$APP" --section post-data dump || true`},
	} {
		t.Run(name, kind.test)
	}
}

func (k restoreKind) test(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, restoredLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	w.exec(addLine)
	early := w.queueOffline(1, client.Update("line", client.Values{"id": 1, "n": 1}))
	if k.backUp == copyAside { // which needs the database to itself
		w.must(w.Nodes[0].Stop())
		run(k.backUp)
		w.restart(w.Nodes[0])
	} else {
		run(k.backUp)
	}
	w.exec(addLine)
	late := w.queueOffline(2, client.Update("line", client.Values{"id": 2, "n": 2, "folder": 2, "account": 2}))

	if !k.unpaused {
		w.pause()
	}
	run(k.restore)
	w.exec(addLine)
	if k.asks {
		w.levada("resume", "--upstream", w.Upstream).want(1, "nothing was changed", "--whole", "--rows-only")
		if k.flags == nil {
			k.flags = []string{"--whole"}
		}
	}
	said := w.levada(append([]string{"resume", "--upstream", w.Upstream}, k.flags...)...)
	if said.want(0, k.holdsAll); strings.Contains(said.text, "is held") != (k.holdsAll != "") {
		t.Errorf("it says: %s", said.text)
	}
	earlyOutcome, lateOutcome, edits := "saved", "held", "{1}"
	if k.holdsAll != "" {
		earlyOutcome, lateOutcome, edits = "held, maybe saved", "held, maybe saved", "{}"
	}
	early.wantOutcome(earlyOutcome)
	late.wantOutcome(lateOutcome)
	if got := w.value("SELECT array(SELECT id FROM line WHERE n IS NOT NULL)"); got != edits {
		t.Errorf("these lines were edited: %s", got)
	}

	since := w.queueOffline(3, client.Update("line", client.Values{"id": 2, "n": 3}))
	w.resume()
	since.wantOutcome("saved")
}

func TestAPauseAfterAWholeRestoreHoldsAllWritesToo(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, restoredLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	w.exec(addLine + "; " + addLine)
	queued := w.queueOffline(1, client.Update("line", client.Values{"id": 2, "n": 2}))
	run := w.mustRunPrograms(bin)
	run(dumpWith)
	w.pause()
	run(inPlace)
	w.pause()
	w.exec("DELETE FROM line WHERE id = 2; INSERT INTO line (id) VALUES (2)")
	w.resume()
	queued.wantOutcome("held, maybe saved")
}

func TestResumeHoldsNothingAfterTheAppsOwnWork(t *testing.T) {
	t.Parallel()
	w := start(t, restoredLines, devcluster.Options{})
	w.exec(addLine + "; " + addLine)
	queued := w.queueOffline(1, client.Update("line", client.Values{"id": 2, "folder": 2, "account": 2}))
	w.exec("SELECT setval('account_id_seq', 1); TRUNCATE event; " + replaceTable("unused"))
	w.resume()
	queued.wantOutcome("saved")
}

func TestAQueuedWriteIsHeldAfterRestoredFilesThatHaveRunUnseen(t *testing.T) {
	t.Parallel()
	for name, beforeTheNode := range map[string]func(*world){
		"once":                func(*world) {},
		"twice":               func(w *world) { w.Postgres.Shutdown(); w.must(w.Postgres.Restart(w.ctx())); w.db.Reset() },
		"until levada resume": func(w *world) { w.resume() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, restoredLines, devcluster.Options{})
			w.exec(addLine)
			early := w.queueOffline(1, client.Update("line", client.Values{"id": 1, "n": 1}))
			restore := w.snapshotDisks()
			w.exec(addLine)
			late := w.queueOffline(2, client.Delete("line", client.Values{"id": 2}))
			w.Nodes[0].Kill()
			restore()
			w.exec(addLine)
			beforeTheNode(w)
			w.restart(w.Nodes[0])
			w.resumeSkippingNothing()
			early.wantOutcome("saved")
			late.wantOutcome("held")
		})
	}
}

func TestAQueuedWriteReachesNoNewRowOnceARestoreIsUndone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		paused         bool
		flags          []string
		original, copy string
	}{
		"with no pause":    {false, nil, "saved", "held"},
		"said to be whole": {true, []string{"--whole"}, "saved", "held"},
		"after a pause":    {true, []string{}, "held, maybe saved", "held, maybe saved"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, restoredLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			w.exec(addLine)
			sawOriginal := w.queueOffline(1, client.Update("line", client.Values{"id": 1, "n": 1}))
			swapBack := w.restoreBeside(w.mustRunPrograms(bin))
			const insert = "INSERT INTO line (id) VALUES (100)"
			w.exec(insert)
			sawCopy := w.queueOffline(2, client.Delete("line", client.Values{"id": 100}))
			if swapBack(); c.paused {
				w.pause()
			}
			w.exec(insert)
			w.resume(c.flags...)
			sawOriginal.wantOutcome(c.original)
			sawCopy.wantOutcome(c.copy)
		})
	}
}
