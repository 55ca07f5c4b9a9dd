package e2e

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/sys/checked"
	"github.com/levada-sync/levada/protocol"
)

// swapNames has the database "other" take the place of "app", and the reverse. Nothing can connect meanwhile.
const swapNames = `psql "$SERVER" -v ON_ERROR_STOP=1 -c 'ALTER DATABASE app ALLOW_CONNECTIONS false' \
	-c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = 'app'" \
	-c 'ALTER DATABASE app RENAME TO former; ALTER DATABASE other RENAME TO app; ALTER DATABASE former RENAME TO other;
		ALTER DATABASE other ALLOW_CONNECTIONS true'`

// restoreBeside has the node follow a copy of its database, under the same name. It returns the way back to the original.
func (w *world) restoreBeside(run func(script string)) (swapBack func()) {
	w.must(w.Nodes[0].Stop())
	run(`psql "$SERVER" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'app'" -c 'CREATE DATABASE other TEMPLATE app'`)
	run(swapNames)
	w.resume()
	w.restart(w.Nodes[0])
	return func() { run(swapNames) }
}

func TestADatabaseThatIsPutBackDoesNotBringBackItsRules(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"under a running node": false, "under a stopped one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := postgresWithPgDump(t)
			w := start(t, bank, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
			swapBack := w.restoreBeside(w.mustRunPrograms(bin))
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.apply(tightBank)
			u.agree(notes, tightNotes)
			if stopped {
				w.must(w.Nodes[0].Stop())
			}
			if swapBack(); stopped {
				w.restart(w.Nodes[0])
			}
			u.refused(notes, protocol.Migrating, goneBack)
			w.apply(tightBank)
			u.agree(notes, tightNotes)
		})
	}
}

// After pg_upgrade too, the later rules are those of a database that the backup's files do not have.
func TestFilesFromBeforeAMoveToAnotherDatabaseDoNotBringBackTheirRules(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, bank, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	restore := w.snapshotDisks()
	w.restoreBeside(w.mustRunPrograms(bin))
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.apply(tightBank)
	u.agree(notes, tightNotes)
	restore()
	u.refused(notes, protocol.Migrating, goneBack)
	w.apply(tightBank)
	u.agree(notes, tightNotes)
}

// startWithStaging has the node follow a copy for staging, which has later rules. It also returns the original's URL.
func startWithStaging(t *testing.T) (_ *world, original string) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, bank, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	w.restoreBeside(w.mustRunPrograms(bin))
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.apply(tightBank)
	u.agree(notes, tightNotes)
	return w, w.Postgres.URL("other")
}

func (w *world) wantNothingClosed(url string) {
	conn, err := pgx.Connect(w.ctx(), url)
	w.must(err)
	defer conn.Close(w.ctx())
	var closed int
	w.must(conn.QueryRow(w.ctx(), "SELECT count(*) FROM levada.synced WHERE note->'wanted' ? 'closed'").Scan(&closed))
	if closed != 0 {
		w.Errorf("%d of the original's tables were closed", closed)
	}
}

// The staging node is pointed at the original, and restarted before it has a new copy.
func TestAStagingFolderThatStraysToTheOriginalClosesNothing(t *testing.T) {
	w, original := startWithStaging(t)
	node := w.Nodes[0]
	w.must(node.Stop())

	job, err := pgx.Connect(w.ctx(), original)
	w.must(err)
	defer job.Close(w.ctx())
	_, err = job.Exec(w.ctx(), "BEGIN; SELECT pg_current_xact_id()") // which a new copy waits for
	w.must(err)
	w.writeFile(bank)
	node.Args = append(node.Args, "--upstream", original)
	w.must(node.Start())
	w.until("the node has noted the original's address", func() bool {
		return bytes.Contains(checked.ReadFile(filepath.Join(node.Data, "upstream")), []byte("/other "))
	})
	w.must(node.Stop())
	_, err = job.Exec(w.ctx(), "ROLLBACK")
	w.must(err)
	w.startUnready(node)
	w.wantNothingClosed(original)
}

// The original's node takes a copy from staging, and exits because the staging node has the slot.
func TestAFolderThatComesBackFromStagingClosesNothing(t *testing.T) {
	w, original := startWithStaging(t)
	node, err := w.AddNode()
	w.must(err)
	node.Kill()
	w.must(node.Wipe())
	pointAt := func(url string, file app) {
		w.writeFile(file)
		node.Args = append(node.Args, "--upstream", url)
	}
	pointAt(original, bank)
	w.restart(node)
	w.must(node.Stop())
	pointAt(w.Postgres.URL("app"), tightBank)
	w.must(node.Start())
	w.until("the node has given up", func() bool { return !node.Running() })
	pointAt(original, bank)
	w.startUnready(node)
	w.wantNothingClosed(original)
}
