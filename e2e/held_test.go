package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/protocol"
)

// Book 1 is in every backup. Book 50 is lost, and the app gives its id to a new book before Levada can act.
const (
	keptBook   = "INSERT INTO book (title) VALUES ('kept')"
	lostBooks  = "INSERT INTO book (title) SELECT 'lost' FROM generate_series(1, 60)" // a recovery skips up to 32 ids
	newBooks   = "INSERT INTO book (title) SELECT 'new' FROM generate_series(1, 60)"
	retitleSQL = "UPDATE book SET title = 'edited' WHERE id = $1"
	titlesSQL  = "SELECT string_agg(DISTINCT title, ' ') FROM book"
)

// meetRestore queues writes on three devices across a restore. BackUp returns the restore, which adds newBooks.
// One device has seen nothing that the backup lacks, one has seen lost rows, and one has also saved a write that is lost.
func (w *world) meetRestore(newGeneration bool, backUp func() (restore func())) {
	w.exec(keptBook)
	early := w.device(1)
	early.leave()
	insert, loan := client.InsertNew("loan", "id", client.Values{"book": 1})
	early.write(insert)
	early.write(client.Update("loan", client.Values{"id": loan, "title": "early"}))
	early.runSQL("INSERT INTO remark (about) VALUES ($1)", 1)

	restore := backUp()
	w.exec(lostBooks)
	reader, writer := w.device(2), w.device(3)
	insert, own := client.InsertNew("book", "id", client.Values{"title": "lost"})
	writer.save(insert)
	for _, d := range []*device{reader, writer} {
		d.leave()
		d.retitle(1, "retried")
		d.write(client.Delete("book", client.Values{"id": 50}))
		d.runSQL(retitleSQL, 50)
	}
	writer.retitle(own, "edited")

	restore()
	w.startLevada()
	w.resumeSkippingNothing()
	w.expect("SELECT title FROM book WHERE id = 50", "new")
	for _, d := range []*device{early, reader, writer} {
		d.comeBack()
	}
	held := map[bool]string{false: "h", true: "m"}[newGeneration]
	reader.keeps(strings.Repeat(held, 3))
	writer.keeps(strings.Repeat(held, 4))
	const earlyEffects = "SELECT concat_ws(' ', (SELECT string_agg(title, ' ') FROM loan), (SELECT sum(about) FROM remark))"
	if newGeneration {
		early.keeps("mmm")
		w.expect(earlyEffects, "", early)
		for range 3 {
			w.must(early.retry())
		}
	}
	early.keeps("")
	w.expect(earlyEffects, "early 1", early)
	w.expect(titlesSQL, "kept new", reader, writer)
	w.expect("SELECT title FROM book WHERE id = 50", "new")

	w.must(reader.retry())
	w.expect(titlesSQL, "new retried", reader)
	writer.save(client.Update("book", client.Values{"id": 50, "title": "seen"}))
	reader.sync()
}

func TestARestoreOfFilesHoldsJustTheWritesThatSawSomethingLost(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*world){
		"with the node first":        func(*world) {},
		"with an empty folder":       func(w *world) { w.must(w.Nodes[0].Wipe()) },
		"then levada resume":         func(w *world) { w.resume() },
		"then a migration's resume":  func(w *world) { w.resume("--migrated") },
		"then every row is touched":  func(w *world) { w.exec("UPDATE book SET title = title") },
		"then Postgres starts again": func(w *world) { w.startPostgres() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := startLibrary(t)
			w.meetRestore(false, func() func() {
				putBack := w.snapshotDisks()
				return func() { w.killLevada(); putBack(); w.exec(newBooks); then(w) }
			})
		})
	}
	t.Run("with the node's disk", func(t *testing.T) {
		t.Parallel()
		w, _ := startLibrary(t)
		w.meetRestore(false, func() func() {
			putBack := w.snapshotDisks(w.Nodes[0])
			return func() { putBack(); w.exec(newBooks) }
		})
	})
	t.Run("a base backup, under a node that runs on", func(t *testing.T) {
		t.Parallel()
		bin := postgresWithPgDump(t)
		w := withSQLMutators(t, lending, devcluster.Options{LogServers: 1, Tailers: 1, Postgres: localpg.Options{Bin: bin}})
		w.meetRestore(false, func() func() {
			putBack := w.backUpWhileRunning(bin)
			return func() { w.Tailers[0].Kill(); putBack(); w.exec(newBooks) }
		})
	})
	t.Run("an earlier backup, and then a later one", func(t *testing.T) {
		t.Parallel()
		w, _ := startLibrary(t)
		w.meetRestore(false, func() func() {
			earlier := w.snapshotDisks()
			w.exec(newBooks)
			w.device(4).Close() // so they have been delivered
			later := w.snapshotDisks()
			w.killLevada()
			earlier()
			w.resumeSkippingNothing()
			w.startLevada()
			return func() { w.killLevada(); later() }
		})
	})
}

func TestARestoreOfADumpHoldsTheWritesThatSawSomethingLostOrAllIfItIsPartial(t *testing.T) {
	t.Parallel()
	const (
		anew        = freeSlots + afresh + `psql "$APP" -c 'DROP SCHEMA public'; `
		schemaFirst = anew + `pg_restore -d "$APP" --schema-only dump || true; pg_restore -d "$APP" --data-only --disable-triggers dump`
		onlyRows    = `psql "$APP" -c 'TRUNCATE book CASCADE' && pg_restore -d "$APP" dump`
	)
	for name, c := range map[string]struct {
		dump, restore      string
		emptyFolder, twice bool
	}{
		"whole, in place":                       {restore: inPlace},
		"whole, with an empty folder":           {restore: inPlace, emptyFolder: true},
		"whole, into a new database":            {restore: freeSlots + afresh + byPsql},
		"whole, twice":                          {restore: inPlace, twice: true},
		"one schema, in place":                  {dump: "-n public", restore: inPlace},
		"one schema, into a new database":       {dump: "-n public", restore: freeSlots + afresh + inPlace},
		"one schema, whose tables come first":   {dump: "-n public", restore: schemaFirst},
		"one schema, twice":                     {dump: "-n public", restore: inPlace, twice: true},
		"only the rows of a table, after pause": {dump: "-t book -t book_id_seq --data-only", restore: onlyRows},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, run := startLibrary(t)
			word := append(wordOn(c.dump), "--skip-ids=0")
			w.meetRestore(c.dump != "", func() func() {
				run(`pg_dump -Fc -f dump "$APP" ` + c.dump)
				return func() {
					if c.restore == onlyRows {
						w.pause()
					}
					if w.killLevada(); c.twice { // the app deletes the kept book in between
						run(c.restore)
						w.resume(word...)
						w.startLevada()
						w.exec("DELETE FROM book")
						w.device(4).Close()
						w.killLevada()
					}
					run(c.restore)
					w.exec(newBooks)
					if w.resume(word...); c.emptyFolder {
						w.must(w.Nodes[0].Wipe())
					}
				}
			})
		})
	}
}

func TestAFailoverThatLosesCommitsHoldsJustTheWritesThatSawThem(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*world){
		"the nodes run on":  func(*world) {},
		"the nodes restart": (*world).killLevada,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, standby, use := startLendingWithStandby(t, false)
			w.meetRestore(false, func() func() {
				w.untilReplicated()
				w.must(standby.Promote(w.ctx()))
				w.must(standby.Exec(w.ctx(), "app", newBooks))
				return func() { before(w); w.Postgres.Kill(); use(standby) }
			})
		})
	}
}

func TestGoingBackToTheOldPrimaryHoldsJustTheWritesThatSawTheOtherSide(t *testing.T) {
	t.Parallel()
	for name, awaited := range map[string]bool{"the standby was awaited": true, "it was not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, standby, use := startLendingWithStandby(t, awaited)
			w.meetRestore(false, func() func() {
				if w.untilReplicated(); awaited {
					w.killLevada()
				} else {
					w.must(w.Standbys(w.ctx(), "--never", "next"))
				}
				w.must(standby.Promote(w.ctx()))
				if w.exec(newBooks); !awaited {
					w.device(4).Close() // so they have been delivered
				}
				w.killLevada()
				w.Postgres.Shutdown()
				use(standby)
				if w.startLevada(); !awaited {
					w.resumeSkippingNothing()
				}
				return func() {
					w.killLevada()
					standby.Kill()
					w.startPostgres()
					if use(w.Postgres); awaited {
						w.must(w.Standbys(w.ctx(), "--forget", "next"))
					}
					w.resume()
				}
			})
		})
	}
}

// No value of a write is looked at, so no way of making or storing a key gets past.
func TestAWriteIsHeldHoweverItNamesALostRow(t *testing.T) {
	t.Parallel()
	const tables = `CREATE SEQUENCE s; CREATE TABLE counter AS SELECT 0 n;
		CREATE FUNCTION next_number() RETURNS text LANGUAGE sql AS $$ UPDATE public.counter SET n = n + 1 RETURNING 'INV-' || n $$;
		CREATE FUNCTION number_offer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := public.next_number(); RETURN NEW; END $$;
		CREATE TABLE bill (id text PRIMARY KEY DEFAULT next_number(), long text UNIQUE DEFAULT repeat('x', 600) || nextval('s'), body text);
		CREATE TABLE offer (id text PRIMARY KEY, body text);
		CREATE TRIGGER number BEFORE INSERT ON offer FOR EACH ROW EXECUTE FUNCTION number_offer();
		CREATE TABLE note (id int PRIMARY KEY, kind text, about text);`
	a := lending.but(`"tables": {`, `"tables": {"offer": {}, "note": {}, `).but(`"rules": {`, `"rules": {"offer": `+anybody+`, "note": `+anybody+`, `)
	a.ddl += tables
	w, _ := startWithSQLMutators(t, a)
	add := func(title string) {
		w.exec(addToLibrary(title) + "; INSERT INTO bill DEFAULT VALUES; INSERT INTO offer DEFAULT VALUES")
	}
	restore := w.snapshotDisks()
	add("lost")
	d := w.device(1)
	d.leave()
	queued := map[string]*client.Write{
		"as text in a column with no join": d.write(client.Insert("loan", client.Values{"title": "1"})),
		"in an unsynced table":             d.runSQL("INSERT INTO remark (about) VALUES ($1)", 1),
		"inside JSON":                      d.runSQL(`INSERT INTO remark (links) VALUES ('{"books": ["$1"]}')`, 1),
		"in a column for several tables":   d.write(client.Insert("note", client.Values{"id": 1, "kind": "bill", "about": "INV-1"})),
		"by a key that a trigger makes":    d.write(client.Update("offer", client.Values{"id": "INV-2", "body": "edited"})),
		"by a key that it builds":          d.runSQL("UPDATE bill SET body = 'paid' WHERE id = 'INV-$1'", 1),
		"by a long key":                    d.runSQL("DELETE FROM bill WHERE long = repeat('x', 600) || $1", 1),
		"only to read it":                  d.runSQL("INSERT INTO loan (title) SELECT id FROM bill WHERE id = 'INV-$1'", 1),
		"after it has reset its settings":  d.runSQL("RESET ALL; SET CONSTRAINTS ALL IMMEDIATE; "+retitleSQL, 1),
	}
	w.killLevada()
	restore()
	add("new")
	const everything = `SELECT concat((SELECT json_agg(t) FROM book t), (SELECT json_agg(t) FROM loan t), (SELECT json_agg(t) FROM remark t),
		(SELECT json_agg(t) FROM bill t), (SELECT json_agg(t) FROM offer t), (SELECT json_agg(t) FROM note t))`
	before := w.value(everything)
	w.startLevada()
	w.resumeSkippingNothing()
	d.setOffline(false)
	for how, write := range queued {
		if err := write.Wait(w.ctx()); !isHeld(err) {
			t.Errorf("a write that names it %s ended with %v", how, err)
		}
	}
	w.expect(everything, before, d)
}

// The backup has a row that Levada had yet to deliver. A device sees that later, and nothing else. Postgres cannot tell.
func TestAWriteToARowThatWasNotYetDeliveredAtTheBackupIsHeldAndCanBeRetried(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	w.killLevada()
	w.exec(keptBook)
	restore := w.snapshotDisks()
	w.startLevada()
	d := w.device(1)
	d.leave()
	d.retitle(1, "edited")
	w.killLevada()
	restore()
	w.exec("UPDATE book SET title = title")
	w.startLevada()
	w.resumeSkippingNothing()
	d.comeBack()
	d.keeps("h")
	w.must(d.retry())
	w.expect(titlesSQL, "edited", d)
}

// The edits are made on the restored rows, so only the basis of a real id can tell that it is a lost row's.
func TestATemporaryIDOutlivesEachRestoreThatItsRowDoes(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"files", "dump"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w, run := startLibrary(t)
			d := w.device(1)
			var ids []client.TemporaryID
			var restores []func()
			for i := range 3 {
				insert, id := client.InsertNew("book", "id", client.Values{"title": "mine"})
				d.save(insert)
				if ids = append(ids, id); kind == "files" {
					restores = append(restores, w.snapshotDisks())
					continue
				}
				run(fmt.Sprintf(`pg_dump -Fc -f dump%d "$APP"`, i))
				restores = append(restores, func() { run(fmt.Sprint(inPlace, i)); w.resume("--whole", "--skip-ids=0") })
			}
			for _, restore := range []func(){restores[1], restores[0]} { // the second loses no write of the client's new id
				d.leave()
				w.killLevada()
				restore()
				w.exec(newBooks)
				w.resumeSkippingNothing()
				w.startLevada()
				d.comeBack()
			}
			d.sync()
			for _, id := range ids {
				d.retitle(id, "edited")
			}
			d.comeBack()
			d.keeps("hh")
			const titles = "SELECT string_agg(title, ' ' ORDER BY id) FROM book WHERE id <= 3"
			w.expect(titles, "edited new new", d)
			for range 2 {
				if err := d.retry(); !errors.Is(err, client.ErrHeld) {
					t.Errorf("a retry by a lost row's temporary id gave %v", err)
				}
			}
			w.expect(titles, "edited new new", d)
		})
	}
}

func TestATemporaryIDIsGoodAgainOnceTheRestoreThatLostItsRowIsUndone(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.device(1)
	restore := w.snapshotDisks()
	insert, id := client.InsertNew("book", "id", client.Values{"title": "mine"})
	d.save(insert)
	undo := w.snapshotDisks()
	for _, putBack := range []func(){restore, undo} {
		d.leave()
		w.killLevada()
		putBack()
		w.resumeSkippingNothing()
		w.startLevada()
		d.comeBack()
		d.sync()
	}
	d.save(client.Update("book", client.Values{"id": id, "title": "edited"}))
	w.expect(titlesSQL, "edited", d)
}

// Nobody has paused, and the fence has stayed, so only the ledger shows the loss.
func TestATemporaryIDReachesNoRowOnceTheLedgersRowsHaveGoneBack(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	d := w.device(1)
	kept, _ := client.InsertNew("book", "id", client.Values{"title": "kept"})
	d.save(kept)
	run(`pg_dump --data-only -t book -t book_id_seq -t levada.ledger -f rows.sql "$APP"`)
	insert, id := client.InsertNew("book", "id", client.Values{"title": "mine"})
	d.save(insert)
	d.leave()
	d.retitle(id, "edited")
	run(`psql -1 -v ON_ERROR_STOP=1 -c 'DELETE FROM book' -c 'DELETE FROM levada.ledger' -f rows.sql "$APP"`)
	w.exec(newBooks)
	w.device(2).sync()
	d.comeBack()
	d.keeps("h")
	w.expect(titlesSQL, "kept new", d)
}

func TestNoWriteIsRejectedWhileARestoreTakesTheTablesApart(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	d := w.device(1)
	run(`pg_dump -Fc -f dump "$APP" -n public`)
	w.restore("ALTER TABLE loan DROP CONSTRAINT loan_pkey; ALTER TABLE loan ALTER id DROP DEFAULT") // as pg_restore begins
	waiting := d.runSQL("INSERT INTO loan DEFAULT VALUES", 0)
	w.untilTried(waiting)
	run(inPlace)
	w.resume()
	if err := waiting.Wait(w.ctx()); !isHeld(err) {
		t.Fatalf("its outcome is %v", err)
	}
	w.must(d.retry())
	w.expect("SELECT count(*) FROM loan", "1", d)
}

// A client of ba107268 gives its position in its hello, and no basis with a write.
func TestAnEarlierReleasesClientIsToldToUpgradeAfterARestore(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	run(`pg_dump -Fc -f dump "$APP"`)
	w.exec(lostBooks)
	w.device(2).Close() // so they have been delivered
	s := w.dial()
	s.send(hello(1, ""))
	welcome := s.next().(*protocol.Welcome)
	position, err := json.Marshal(protocol.Position{Epoch: welcome.Epoch, History: welcome.History, Version: s.next().(*protocol.Patch).Version})
	w.must(err)

	w.killLevada()
	run(inPlace)
	w.exec(newBooks)
	w.resume("--whole", "--skip-ids=0")
	w.startLevada()
	s = w.dial()
	s.send(hello(1, fmt.Sprintf(`, "holds": false, "client": %q, "position": %s`, welcome.Client, position)))
	s.send(`{"type": "write", "id": 1, "settled": 0, "ops": [{"delete": "book", "row": {"id": 50}}]}`)
	if answer, _ := s.next().(*protocol.Error); answer == nil || answer.Code != protocol.OldProtocol {
		t.Errorf("it was told %v", answer)
	}
	w.expect("SELECT title FROM book WHERE id = 50", "new")
}

func TestAHeldWriteCanBeRetriedAfterASecondRestore(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	w.exec(keptBook)
	putBack := w.snapshotDisks()
	restore := func() { w.killLevada(); putBack(); w.resumeSkippingNothing(); w.startLevada() }
	w.exec(lostBooks)
	d := w.device(1)
	d.leave()
	write := d.retitle(1, "retried")
	restore()
	d.setOffline(false)
	if err := write.Wait(w.ctx()); !isHeld(err) {
		t.Fatalf("its outcome is %v", err)
	}

	d.leave()
	later := d.retitle(1, "later")
	restore()
	d.setOffline(false)
	if err := later.Wait(w.ctx()); !isHeld(err) {
		t.Fatalf("the later write's outcome is %v", err)
	}
	if err := d.retry(); err != nil {
		t.Fatalf("the retry of a write that never ran is refused: %v", err)
	}
	w.expect(titlesSQL, "retried", d)
}
