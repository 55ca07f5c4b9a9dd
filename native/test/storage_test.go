//go:build cgo

package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

const pageBytes = 4096

// stored leaves a store with 2,000 notes and one unsent write.
func stored(w *world) (file string, content []byte) {
	w.exec("INSERT INTO note (body) SELECT 'note ' || n FROM generate_series(3, 2000) n")
	a := w.launch().open(nil)
	a.catchUp()
	a.complete(a.watch(allNotes))
	a.call(`{"do": "pause"}`)
	a.write(insertNote, "unsent")
	a.call("close")
	content, err := os.ReadFile(w.storeFile())
	w.must(err)
	return w.storeFile(), content
}

func TestADamagedReplicaIsFetchedAgainAndTheQueueStays(t *testing.T) {
	for name, damage := range map[string]func(content []byte, at int){
		"a letter": func(content []byte, at int) { content[at] ^= 1 },
		"a page":   func(content []byte, at int) { clear(content[at/pageBytes*pageBytes:][:pageBytes]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := notes(t)
			file, content := stored(w)
			for range bytes.Count(content, []byte("note 1500")) {
				damage(content, bytes.Index(content, []byte("note 1500")))
			}
			w.must(os.WriteFile(file, content, 0o600))
			a := w.launch().open(nil)
			q := a.watch(allNotes)
			w.expect("rows, and pending writes", fmt.Sprint(len(a.results[q].rows), " ", a.status("pending")), "0 1")
			a.complete(q)
			a.catchUp()
			w.expect("unsent notes in Postgres", w.value("SELECT count(*) FROM note WHERE body = 'unsent'"), 1)
			a.kill()
			a = w.launch().openOffline()
			w.expect("the notes that are stored anew", a.column(a.watch(allNotes), "body"), w.value(bodies))
		})
	}
}

func TestAQueueWithBothCopiesDamagedOrALaterFormatIsRefused(t *testing.T) {
	w := notes(t)
	file, content := stored(w)
	a, twin := w.launch(), filepath.Join(filepath.Dir(file), "queue")
	w.must(os.Remove(twin))
	const userVersion = 63 // the last byte of that field in SQLite's header
	later := bytes.Clone(content)
	later[userVersion]++
	w.must(os.WriteFile(file, later, 0o600))
	w.expect("a later format", a.tryOpen(object{"reset_if_damaged": true})["error"],
		object{"code": "storage", "message": "the store is in format 2, and this release reads up to 1"})
	for _, damaged := range [][]byte{bytes.ReplaceAll(content, []byte("unsent"), []byte("unseen")), bytes.Repeat([]byte("text"), pageBytes)} {
		w.must(errors.Join(os.WriteFile(file, damaged, 0o600), os.WriteFile(twin, damaged, 0o600)))
		w.expect("a damaged queue", code(a.tryOpen(nil)), "damaged")
		w.expect("pending after a reset", a.open(object{"reset_if_damaged": true}).status("pending"), 0)
		a.call("close")
	}
}

func TestWritesThatDamageCutsFromTheLogAreRecoveredOrReported(t *testing.T) {
	w := notes(t)
	a := w.launch().open(nil)
	a.complete(a.watch(allNotes))
	a.call(`{"do": "pause"}`)
	a.write(insertNote, "unsent")
	file := w.storeFile()
	for flushed := []byte(nil); len(flushed) == 0; time.Sleep(time.Millisecond) {
		flushed, _ = os.ReadFile(filepath.Join(filepath.Dir(file), "flushed"))
	}
	a.kill()
	a = w.launch().openOffline()
	w.expect("pending without damage", a.status("pending"), 1)
	a.kill()
	log, err := os.ReadFile(file + "-wal")
	w.must(err)
	log[bytes.Index(log, []byte("unsent"))] ^= 1
	database, err := os.ReadFile(file)
	w.must(errors.Join(err, os.WriteFile(file+"-wal", log, 0o600)))
	a = w.launch().openOffline()
	w.expect("pending with a damaged log", a.status("pending"), 1)
	a.kill()
	w.must(errors.Join(os.WriteFile(file, database, 0o600), os.WriteFile(file+"-wal", log, 0o600),
		os.Remove(filepath.Join(filepath.Dir(file), "queue"))))
	a = w.launch()
	w.expect("a damaged log, and no twin", code(a.tryOpen(nil)), "damaged")
	w.expect("pending after a reset", a.open(object{"reset_if_damaged": true}).status("pending"), 0)
}

func TestACatchUpThatWaitsDoesNotStopALogout(t *testing.T) {
	w := notes(t)
	a := w.launch().openOffline()
	a.call(`{"do": "catch_up"}`)
	w.expect("the error", code(a.try(`{"do": "logout"}`)), nil)
}

// A limit on the size of files stands in for the disk.
func TestAFullDiskIsReportedAndLosesNoWrite(t *testing.T) {
	w := notes(t)
	a, written := w.launch("trap '' XFSZ; ulimit -f 1000").openOffline(), 0
	for ; code(a.try(`{"do": "write", "ops": [`+insertNote+`]}`, strings.Repeat("x", 10_000))) == nil; written++ {
	}
	w.expect("the event", code(a.latest["ended"]), "disk_full")
	w.expect("a further call", code(a.try(`{"do": "kept"}`)), "disk_full")
	w.launch().open(nil).catchUp() // though the first has not been closed
	w.expect("some were written", written > 5, true)
	w.expect("writes saved", w.value("SELECT count(*) - 2 FROM note"), written)
}

func TestALaunchKeepsTheRowsOfQueriesThatItHasYetToOpenAndStoresOnlyAChange(t *testing.T) {
	w := notes(t)
	file, content := stored(w)
	w.exec("UPDATE note SET body = 'changed' WHERE id = 1000")
	a := w.launch().open(nil)
	a.catchUp()
	q := a.watch(allNotes)
	w.expect("the rows on the device", a.column(q, "body"), w.value(bodies))
	a.complete(q)
	log, err := os.ReadFile(file + "-wal")
	w.must(err)
	if written, all := bytes.Count(log, []byte("note ")), bytes.Count(content, []byte("note ")); all < 1990 || written > all/4 {
		t.Errorf("the pages that were written have %d notes of %d", written, all)
	}
}

func TestTheStoreFollowsMigrationsAndColumnFamilies(t *testing.T) {
	t.Parallel()
	rules := object{"note": object{"read": true, "write": true, "insert": object{"columns": "all"}, "update": object{"columns": "all"},
		"families": []any{object{"columns": []string{"parent"}}}}}
	w := start(t, devcluster.Options{}, notesDDL+`; INSERT INTO note (body, parent) SELECT 'note ' || n, n % 2 + 1 FROM generate_series(3, 2000) n;
		ALTER TABLE note ADD COLUMN stars int DEFAULT 5`,
		object{"rules": rules}, "note")
	const newest = `{"from": "note", "where": ["parent", "=", 1], "order": [["id", "desc"]], "limit": 3}`
	for _, migration := range []string{
		"DELETE FROM note WHERE id = 2000", "ALTER TABLE note ALTER COLUMN stars TYPE numeric USING stars + 0.5", "ALTER TABLE note DROP COLUMN stars",
	} {
		a := w.launch().open(nil)
		a.complete(fmt.Sprint(a.call(`{"do": "open", "preload": true, "query": %s}`, allNotes)["query"]))
		q := a.watch(newest)
		w.exec(migration)
		want := w.value(`SELECT string_agg(id || ' ' || coalesce(to_jsonb(n)->>'stars', '<nil>'), ', ')
			FROM (SELECT * FROM note WHERE parent = 1 ORDER BY id DESC LIMIT 3) n`)
		shown := func() string {
			var rows []string
			for _, row := range a.results[q].rows {
				rows = append(rows, fmt.Sprint(row["id"], " ", fmt.Sprint(row["stars"])))
			}
			return strings.Join(rows, ", ")
		}
		a.until(migration, func() bool { return shown() == want })
		a.kill()
		a = w.launch().openOffline()
		q = a.watch(newest)
		w.expect("offline, after "+migration, shown(), want)
		a.kill()
	}
}
