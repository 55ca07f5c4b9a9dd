package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const knownStandbys = "SELECT count(*) FROM levada.replica WHERE servers > 0"

func (w *world) hasTheNote(server *localpg.Server, database string) (has bool) {
	conn := pgtest.Connect(w.T, server.URL(database))
	w.must(conn.QueryRow(w.ctx(), "SELECT EXISTS (SELECT FROM note WHERE id = 1001)").Scan(&has))
	return has
}

// The standby runs on while the primary's files are put back. It reports a position beyond the primary's until that has passed it.
func TestAStandbyOfAnUndoneHistoryVouchesForNoWrite(t *testing.T) {
	t.Parallel()
	for name, synchronous := range map[string]string{"asynchronous": "", "synchronous": "next"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			eager := localpg.Options{Settings: map[string]string{"wal_retrieve_retry_interval": "200ms"}}
			standby := pgtest.Standby(t, w.Postgres, "next", eager)
			w.until("the standby is known", func() bool { return w.value(knownStandbys) == "1" })
			w.must(w.Standbys(w.ctx(), "--may-promote", "next"))
			w.exec("ALTER SYSTEM SET synchronous_standby_names = '" + synchronous + "'")
			w.exec("SELECT pg_switch_wal()") // all that follows fits in one segment
			restore := w.snapshotDisks()
			w.exec("CREATE TABLE undone AS SELECT generate_series(1, 60000)")
			w.untilReplicated()

			restore()
			const stray = "has not replayed this primary's WAL"
			w.until("it is named", func() bool { return strings.Contains(w.levada("standbys", "--upstream", w.Upstream).text, stray) })
			w.levada("resume", "--upstream", w.Upstream, "--wait=1s").want(1, stray)
			w.exec("SET LOCAL synchronous_commit = local; CREATE TABLE since AS SELECT generate_series(2, 90000)")
			w.levada("standbys", "--upstream", w.Upstream).want(0, stray)

			standby.Kill()
			w.until("its slot is dropped", func() bool {
				_, err := w.db.Exec(w.ctx(), "SELECT pg_drop_replication_slot('next')")
				return err == nil
			})
			standby = pgtest.Standby(t, w.Postgres, "next", eager)
			w.resume()
			w.connect(1, client.Options{}).save(client.Insert("note", note(1001, 1, "saved")))
			w.Postgres.Kill()
			if w.must(standby.Promote(w.ctx())); !w.hasTheNote(standby, "app") {
				t.Error("the awaited standby lacks a saved write")
			}
		})
	}
}
