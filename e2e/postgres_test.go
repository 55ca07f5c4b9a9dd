package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

func TestPostgresRestartsAndCrashesAreSurvived(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	c := w.gather(8, nil)
	sockets := c.sockets()
	for _, stop := range []func(){w.Postgres.Shutdown, w.Postgres.Kill} {
		stop()
		w.must(w.Postgres.Restart(w.ctx()))
		c.current()
	}
	c.finish(0)
	if c.sockets() != sockets {
		t.Errorf("%d clients reconnected", c.sockets()-sockets)
	}
}

const theEpoch = "SELECT id FROM levada.epoch"

// expectNoNewStart checks that everybody is in the same epoch on the same sockets, after so many repairs of copies.
func (c *crowd) expectNoNewStart(old string, sockets int, repairs int64) {
	c.Helper()
	if c.sockets() != sockets || c.stat("copy_repairs") != repairs {
		c.Errorf("%d clients reconnected, and %d copies were repaired", c.sockets()-sockets, c.stat("copy_repairs"))
	}
	c.expectEpoch(old)
}

// expectEpoch checks that everybody is in an epoch, and that nobody was sent again a note that had not changed.
func (c *crowd) expectEpoch(epoch string) {
	c.Helper()
	for _, p := range c.people {
		if at := p.Snapshot().Position; at.Epoch != epoch {
			c.Errorf("person %d is in epoch %s, and not in %s", p.person, at.Epoch, epoch)
		}
		// A resume may bring the team's 20 accounts, its first note and the person's tally.
		if puts := p.mostResent(); puts > 22 {
			c.Errorf("person %d was sent %d rows in one resume", p.person, puts)
		}
	}
}

func TestLostSlotKeepsSocketsAndPendingWrites(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
	c, epoch := w.gather(8, nil), w.value(theEpoch)
	sockets := c.sockets()
	w.dropSlotDuring(c.untilWritesArePending)
	c.finish(0)
	c.expectNoNewStart(epoch, sockets, 2)
}

func (c *crowd) untilWritesArePending() {
	c.until("writes are pending", func() bool { return c.people[0].Snapshot().Pending > 2 })
}

func TestANewEpochKeepsReplicasAndPendingWrites(t *testing.T) {
	t.Parallel()
	w := start(t, bank, twoNodesAndATailer())
	c, old := w.gather(8, nil), w.value(theEpoch)
	w.dropSlotDuring(func() {
		c.untilWritesArePending()
		w.exec("DELETE FROM levada.mark") // without which no copy can be repaired
	})
	c.finish(0)
	if c.expectEpoch(w.value(theEpoch)); w.value(theEpoch) == old {
		t.Errorf("epoch %s went on", old)
	}
}

// Postgres is put back to an older state of its disk, slot and all, so its positions are used again for other data.
func TestForkedHistoryStartsANewEpoch(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	restart := func() {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
	}
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "kept")))
	w.Postgres.Shutdown()
	rewind := w.rewinder(w.Postgres.DataDir())
	restart()
	w.exec("UPDATE note SET body = 'lost'")
	u.save(client.Insert("note", note(1002, 1, "lost")))

	w.Postgres.Kill()
	pending := u.write(client.Insert("note", note(1003, 1, "pending")))
	rewind()
	restart()
	w.untilResumeIsAskedFor()
	w.resume()
	u.saveByRetry(pending)
	u.agree(notes, notesOfTeam, 1)
	got := w.value("SELECT string_agg(body, ' ' ORDER BY id) FROM note WHERE id > 1000")
	if got != "kept pending" || !strings.Contains(u.closed(), string(protocol.LedgerBehind)) {
		t.Errorf("Postgres has %q; the sockets ended with %s", got, u.closed())
	}
}

func TestFailoverToASynchronousStandbyTakesNothingBack(t *testing.T) {
	t.Parallel()
	failOver(t, "", false)
}

func TestFailoverWithAFailoverSlotKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	script := exec.Command("../scripts/postgres.sh", "17")
	script.Stderr = t.Output()
	bin, err := script.Output()
	if err != nil {
		t.Fatal(err)
	}
	failOver(t, strings.TrimSpace(string(bin)), true)
}

// eitherOf returns a URL that names two servers.
func eitherOf(first, second *localpg.Server) string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres?sslmode=disable", first.Port(), second.Port())
}

// startWithStandby names the standby first in the nodes' URL, so that they have to look for the primary.
func startWithStandby(t *testing.T, bin string, syncSlots bool) (w *world, primary, standby *localpg.Server) {
	primary = pgtest.Server(t, localpg.Options{Bin: bin, Settings: map[string]string{"fsync": "off"}})
	pgtest.Exec(t, primary.URL("postgres"), bank.ddl)
	var options localpg.Options
	if syncSlots {
		options.Settings = pgtest.SlotSync(t, primary)
	}
	standby = pgtest.Standby(t, primary, "standby", options)
	pgtest.Exec(t, primary.URL("postgres"),
		"ALTER SYSTEM SET synchronous_standby_names = 'standby'", "SELECT pg_reload_conf()")
	w = start(t, app{config: bank.config}, devcluster.Options{Upstream: eitherOf(standby, primary), LogServers: 1, Nodes: 2})
	if syncSlots {
		conn := pgtest.Connect(t, standby.URL("postgres"))
		w.until("the standby has the slot", func() (has bool) {
			w.exec("SELECT pg_log_standby_snapshot()")
			const sql = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)"
			w.must(conn.QueryRow(w.ctx(), sql).Scan(&has))
			return has
		})
	}
	return w, primary, standby
}

// failOver kills a primary that has a commit which its standby never got.
func failOver(t *testing.T, bin string, syncSlots bool) {
	w, primary, standby := startWithStandby(t, bin, syncSlots)
	c, epoch := w.gather(8, nil), w.value(theEpoch)
	w.until("records are stored", func() bool { return w.stat("records_written") > 0 && w.stat("writes_saved") > 0 })
	witness := w.connect(9, client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
		if rows := s.Results[1].Rows; len(rows) > 0 {
			t.Errorf("a commit was shown that the standby does not have: %s", show(s.Results[1]))
		}
	}}})
	doomed := witness.complete(`{"from": "note", "where": ["id", "=", 9999]}`, nil)

	sockets, repairs := c.sockets(), int64(len(w.Nodes))
	if syncSlots {
		repairs = 0
	}
	standby.Kill()
	watcher, err := pgxpool.New(w.ctx(), primary.URL("postgres"))
	w.must(err)
	defer watcher.Close()
	go func() { _, _ = watcher.Exec(w.Context(), "INSERT INTO note VALUES (9999, 1, 'doomed')") }()
	w.until("the commit has waited for the standby", func() (waited bool) {
		w.must(watcher.QueryRow(w.ctx(), `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'
			AND query LIKE 'INSERT INTO note%' AND query_start < now() - interval '2 s')`).Scan(&waited))
		return waited
	})
	primary.Kill()
	w.must(standby.Restart(w.ctx()))
	w.must(standby.Promote(w.ctx()))
	w.db.Reset()
	c.finish(0)
	c.expectNoNewStart(epoch, sockets, repairs)
	witness.agree(doomed, "SELECT * FROM note WHERE id = 9999")
}
