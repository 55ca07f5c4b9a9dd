package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestPostgresOwnProgramsRestoreUnderARunningNode(t *testing.T) {
	t.Parallel()
	bin, _ := localpg.FindBinaries()
	if _, err := exec.LookPath(filepath.Join(bin, "pg_dump")); err != nil {
		t.Skip("this Postgres has no pg_dump")
	}
	const (
		afresh  = `psql "$SERVER" -c 'DROP DATABASE app WITH (FORCE)' -c 'CREATE DATABASE app' && `
		inPlace = `pg_restore --clean --if-exists -d "$APP" dump`
		script  = `pg_restore -f - dump | psql -v ON_ERROR_STOP=1 "$APP"`
	)
	for name, c := range map[string]struct{ dump, restore string }{
		"a whole dump in place":            {"", inPlace},
		"a whole dump in one transaction":  {"", inPlace + " --single-transaction"},
		"one table in place":               {"-t note", inPlace},
		"a whole dump into a new database": {"", afresh + script},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, dir := start(t, numberedBank(), devcluster.Options{}), t.TempDir()
			run := func(script string) bool {
				cmd := exec.CommandContext(w.ctx(), "sh", "-c", script)
				cmd.Dir, cmd.Env = dir, []string{"PATH=" + bin, "APP=" + w.Postgres.URL("app"), "SERVER=" + w.Postgres.URL("postgres")}
				said, err := cmd.CombinedOutput()
				if err != nil {
					t.Logf("%s: %.2000s", err, said)
				}
				return err == nil
			}
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			u.save(client.Insert("tally", client.Values{"person": 1, "n": 1}))
			if !run(`pg_dump -Fc -f dump "$APP" ` + c.dump) {
				t.FailNow()
			}
			w.exec("INSERT INTO note (team, body) VALUES (1, 'lost')")
			u.save(client.Upsert("tally", client.Values{"person": 1, "n": 2}))
			w.until("the restore is through", func() bool { // it may deadlock with the tailer, whose slot also keeps the database
				return run(`psql "$SERVER" -c 'SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots' && ` + c.restore)
			})
			w.db.Reset()
			waiting := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 3}))
			w.untilResumeIsAskedFor()
			w.untilTried(waiting)
			w.resume()
			w.must(waiting.Wait(w.ctx()))
			w.exec("INSERT INTO note (team, body) VALUES (1, 'new')")
			u.agree(notes, notesOfTeam, 1)
			if ids := w.value("SELECT array_agg(id) FROM note WHERE id > 1000"); ids != "{1002}" {
				t.Errorf("the new notes are %s", ids)
			}
		})
	}
}
