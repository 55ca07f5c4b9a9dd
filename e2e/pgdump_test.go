package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

const (
	afresh  = `psql "$SERVER" -c 'DROP DATABASE app WITH (FORCE)' -c 'CREATE DATABASE app' && `
	inPlace = `pg_restore --clean --if-exists -d "$APP" dump`
	byPsql  = `pg_restore -f - dump | psql -v ON_ERROR_STOP=1 "$APP"`
	// A slot that is in use keeps its database from being dropped.
	freeSlots = `psql "$SERVER" -c 'SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots' && `
)

// wordOn returns the flag that levada resume needs after a dump that was made with some options.
func wordOn(options string) []string {
	if options == "" {
		return []string{"--whole"}
	}
	return nil
}

// postgresWithPgDump returns the usual binaries, unless those are only the server's.
func postgresWithPgDump(t *testing.T) string {
	bin, _ := localpg.FindBinaries()
	if _, err := exec.LookPath(filepath.Join(bin, "pg_dump")); err != nil {
		return postgresOfVersion(t, "17")
	}
	return bin
}

// postgresPrograms returns a function that runs a script with Postgres's programs, always in one folder, and reports its success.
func (w *world) postgresPrograms(bin string) func(script string) bool {
	dir := w.TempDir()
	return func(script string) bool {
		cmd := exec.CommandContext(w.ctx(), "sh", "-c", script)
		cmd.Dir, cmd.Env = dir, []string{"PATH=" + bin, "APP=" + w.Upstream, "SERVER=" + strings.Replace(w.Upstream, "/app?", "/postgres?", 1)}
		said, err := cmd.CombinedOutput()
		if err != nil {
			w.Logf("%s: %.2000s", err, said)
		}
		return err == nil
	}
}

func TestPostgresOwnProgramsRestoreUnderARunningNode(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	for name, c := range map[string]struct{ dump, restore string }{
		"a whole dump in place":            {"", inPlace},
		"a whole dump in one transaction":  {"", inPlace + " --single-transaction"},
		"one table in place":               {"-t note", inPlace},
		"a whole dump into a new database": {"", afresh + byPsql},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, numberedBank(), devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			run := w.postgresPrograms(bin)
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			u.save(client.Insert("tally", client.Values{"person": 1, "n": 1}))
			if !run(`pg_dump -Fc -f dump "$APP" ` + c.dump) {
				t.FailNow()
			}
			w.exec("INSERT INTO note (team, body) VALUES (1, 'lost')")
			u.save(client.Upsert("tally", client.Values{"person": 1, "n": 2}))
			w.until("the restore is through", func() bool { return run(freeSlots + c.restore) }) // it may deadlock with the tailer
			w.db.Reset()
			waiting := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 3}))
			w.untilResumeIsAskedFor()
			w.untilTried(waiting)
			w.resume(wordOn(c.dump)...)
			u.saveHeld(waiting)
			w.exec("INSERT INTO note (team, body) VALUES (1, 'new')")
			u.agree(notes, notesOfTeam, 1)
			if ids := w.value("SELECT array_agg(id) FROM note WHERE id > 1000"); ids != "{1001001}" {
				t.Errorf("the new notes are %s", ids)
			}
		})
	}
}
