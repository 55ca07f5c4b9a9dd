package e2e

import (
	"context"
	"errors"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

const (
	emptyAll = `psql -At "$APP" -c "SELECT 'TRUNCATE ' || string_agg(schemaname || '.' || tablename, ', ' ORDER BY tablename <> 'meta')
		FROM pg_tables WHERE schemaname IN ('levada', 'public')" | psql -v ON_ERROR_STOP=1 "$APP" && `
	rowsOf = `pg_restore --data-only --disable-triggers -d "$APP" dump -n `
)

func TestBusyWritersLoseNoPendingWriteInARestoreAndAreToldOfTheLostOnes(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	for name, c := range map[string]struct {
		dump           string
		steps          []string
		polled, paused bool
	}{
		"in parallel":                        {"", []string{inPlace + " -j 4"}, false, false},
		"of a schema by an ordinary role":    {"-n public", []string{inPlace + " --section pre-data", inPlace}, true, false},
		"of only rows, Levada's first":       {"", []string{emptyAll + rowsOf + "levada", rowsOf + "public"}, false, false},
		"of only the app's rows, in a pause": {"-t note", []string{`psql "$APP" -c 'TRUNCATE note' && ` + rowsOf + "public"}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var w *world
			if c.polled {
				w = startInDatabase(t, bank, bin, "", false)
			} else {
				w = start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, Postgres: localpg.Options{Bin: bin}})
			}
			run, writers := w.postgresPrograms(bin), w.startNoteWriters(8)
			writers.untilMoreAreSaved()
			if !run(`pg_dump -Fc -f dump "$APP" ` + c.dump) {
				t.FailNow()
			}
			w.restore(witnessNotes)
			writers.untilMoreAreSaved()
			// The others may all be waiting to hear of a write that was committed after the publication was dropped.
			latecomer, waiting := w.connect(9, client.Options{}), []*client.Write{}
			latecomer.complete(myTally, nil)
			if c.paused {
				w.pause()
			}
			for n, step := range c.steps {
				w.until("the step is through", func() bool { return run(step) }) // it may deadlock with the tailer
				w.untilResumeIsAskedFor()
				waiting = append(waiting, latecomer.write(client.Upsert("tally", client.Values{"person": 9, "n": n})))
				w.untilTried(waiting...)
			}
			w.restore("DROP FUNCTION witness.see CASCADE")
			writers.restored.Store(true)
			w.resume(wordOn(c.dump)...)
			writers.check()
			latecomer.saveHeld(waiting...)
			if w.value("SELECT count(*) FROM tally WHERE person = 9 AND n = $1", len(c.steps)-1) != "1" {
				t.Error("the last write that waited is not in Postgres")
			}
		})
	}
}

// witnessNotes lists the notes that are committed before a restore, in a table that no dump has.
const witnessNotes = `CREATE SCHEMA witness; CREATE TABLE witness.note (id int8);
	CREATE FUNCTION witness.see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO witness.note VALUES (NEW.id); RETURN NULL; END';
	CREATE TRIGGER see AFTER INSERT ON public.note FOR EACH ROW EXECUTE FUNCTION witness.see();
	INSERT INTO witness.note SELECT id FROM public.note`

// noteWriters each insert one note after another, until a few have been saved after the restore.
type noteWriters struct {
	*world
	restored atomic.Bool
	saved    atomic.Int64
	running  sync.WaitGroup
	each     []*noteWriter
}

type noteWriter struct {
	*user
	notes   []int
	failure error
}

func (w *world) startNoteWriters(count int) *noteWriters {
	all, ctx := &noteWriters{world: w}, w.ctx()
	for person := 1; person <= count; person++ {
		u := &noteWriter{user: w.connect(person, client.Options{})}
		all.each = append(all.each, u)
		all.running.Go(func() {
			for id, late := person*1_000_000, 0; late < 3 && u.failure == nil; id++ {
				write, err := u.Write(client.Insert("note", note(id, person%4, "busy")))
				if err == nil {
					err = write.Wait(ctx)
				}
				if errors.Is(err, client.ErrHeld) {
					err = u.retryOnlyHeld(ctx)
				}
				if u.notes, u.failure = append(u.notes, id), err; all.restored.Load() {
					late++
				}
				all.saved.Add(1)
			}
		})
	}
	return all
}

// retryOnlyHeld fails if the note is there already, since its key is then taken.
func (u *noteWriter) retryOnlyHeld(ctx context.Context) error {
	s, err := u.Wait(ctx, func(s *client.Snapshot) bool { return len(s.KeptWrites()) == 1 })
	if err != nil {
		return err
	}
	retry, err := s.KeptWrites()[0].Retry()
	if err != nil {
		return err
	}
	return retry.Wait(ctx)
}

func (all *noteWriters) untilMoreAreSaved() {
	goal := all.saved.Load() + 30
	all.until("more notes are saved", func() bool { return all.saved.Load() >= goal })
}

func (all *noteWriters) check() {
	const missing = "SELECT count(*) FROM unnest($1::int8[]) n WHERE n NOT IN (SELECT id FROM note)"
	all.running.Wait()
	for _, u := range all.each {
		all.must(u.failure)
		u.untilVisible()
		if n := all.value(missing+" AND n NOT IN (TABLE witness.note)", u.notes); n != "0" {
			all.Errorf("%s saved notes are missing that the restore has not taken back", n)
		}
		told := regexp.MustCompile("ledger_behind|client_expired").MatchString(u.closed())
		if n := all.value(missing, u.notes); n != "0" && !told {
			all.Errorf("a client was not told that %s of its notes are lost", n)
		}
	}
}
