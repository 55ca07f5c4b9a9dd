package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// meetFault has a device go offline the moment that it has seen the last of some commits, and queue writes to that row across a
// fault which loses nothing. It does so several times, since a record that is made after a delivery may happen to be in time.
func (w *world) meetFault(rounds int, before, fault func()) {
	d := w.device(1)
	for round := range rounds {
		before()
		var latest string
		for range 10 { // the log stores a lone commit at once
			d.sync()
			w.must(w.db.QueryRow(w.ctx(), `INSERT INTO book (title) VALUES ('new')
				RETURNING id::text, set_config('synchronous_commit', 'on', true)`).Scan(&latest, nil))
		}
		d.await("it has the row", func(s *client.Snapshot) bool { return len(s.Results[d.books.ID()].Rows) == 10*(round+1) })
		d.setOffline(true)
		fault()
		insert, loan := client.InsertNew("loan", "id", nil)
		d.retitle(latest, "edited")
		d.write(insert)
		d.runSQL("UPDATE loan SET book = "+latest+" WHERE id = $1", loan)
		w.startLevada()
		d.comeBack()
		d.keeps("")
		w.expect("SELECT count(*) FROM loan JOIN book ON book.id = book WHERE book.title = 'edited'", fmt.Sprint(round+1), d)
	}
}

func (w *world) wipeLevada() {
	w.killLevada()
	for _, p := range w.Processes() {
		p.Kill()
		w.must(p.Wipe())
	}
}

func TestAFaultThatLosesNothingHoldsNothing(t *testing.T) {
	t.Parallel()
	// With these, a kill of Postgres loses every commit that has not asked to be flushed, as a power cut would.
	unflushed := localpg.Options{Settings: map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s"}}
	crash := func(w *world) { w.Postgres.Kill(); w.startPostgres() }
	restart := func(w *world) { w.Postgres.Shutdown(); w.startPostgres() }
	loseSlots := func(w *world) { w.exec("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots") }
	stop := func(w *world) { w.must(w.Nodes[0].Stop()) }
	resume := func(w *world) { w.resume() }
	kill, wipe := (*world).killLevada, (*world).wipeLevada
	type steps []func(*world)
	for name, c := range map[string]struct {
		options devcluster.Options
		rounds  int
		steps   steps
	}{
		"a crash under a running node": {rounds: 2, steps: steps{crash}},
		"a crash with the node":        {rounds: 2, steps: steps{kill, crash}},
		"a crash with the tailer": {
			options: devcluster.Options{LogServers: 1, Tailers: 1}, rounds: 2, steps: steps{func(w *world) { w.Tailers[0].Kill() }, crash},
		},
		"a power cut":                            {options: devcluster.Options{Postgres: unflushed}, rounds: 6, steps: steps{kill, crash, wipe}},
		"restarts while the node is stopped":     {rounds: 2, steps: steps{stop, restart, restart}},
		"restarts while its disk is lost":        {rounds: 6, steps: steps{wipe, crash, restart}},
		"a lost slot and a restart":              {rounds: 2, steps: steps{kill, restart, loseSlots, restart}},
		"levada resume under a running node":     {rounds: 1, steps: steps{resume}},
		"levada resume twice, with no node":      {rounds: 1, steps: steps{stop, resume, resume}},
		"a pause, which ends as a whole restore": {rounds: 1, steps: steps{(*world).pause, func(w *world) { w.resume("--whole") }}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := withSQLMutators(t, lending, c.options)
			w.meetFault(c.rounds, func() {}, func() {
				for _, step := range c.steps {
					step(w)
				}
			})
		})
	}
	t.Run("a lost slot and a restart, after only the second tailer has delivered", func(t *testing.T) {
		t.Parallel()
		w := withSQLMutators(t, lending, devcluster.Options{LogServers: 1, Tailers: 2})
		w.meetFault(1, func() {
			w.until("there is a second tailer", func() bool { return w.value("SELECT count(*) FROM pg_replication_slots WHERE active") == "2" })
			w.Holder().Pause()
		}, func() { kill(w); restart(w); loseSlots(w) })
	})
	t.Run("pg_upgrade", func(t *testing.T) {
		t.Parallel()
		postgres := localpg.Options{Bin: postgresOfVersion(t, "17")}
		w := withSQLMutators(t, lending, devcluster.Options{Postgres: postgres})
		w.meetFault(1, func() {}, func() { w.upgradePostgres(postgres) })
	})
}

func TestAFailoverThatLosesNothingHoldsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		awaited bool
		first   func(*world)
	}{
		"awaited, under running nodes":      {true, func(*world) {}},
		"awaited, and no node remembers it": {true, (*world).wipeLevada},
		"not awaited, but it has caught up": {false, func(w *world) { w.wipeLevada(); w.untilReplicated() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, standby, use := startLendingWithStandby(t, c.awaited)
			w.meetFault(1, func() {}, func() {
				c.first(w)
				w.Postgres.Kill()
				w.must(standby.Promote(w.ctx()))
				use(standby)
			})
		})
	}
}

// The standby is not awaited, and has every change. A tailer that starts afterwards delivers only heartbeats.
func TestAFailoverThatLosesOnlyHeartbeatsStopsNoWriteThoughTheTailerHasRestarted(t *testing.T) {
	t.Parallel()
	w, standby, use := startLendingWithStandby(t, false)
	w.exec(newBooks)
	// A change that is decoded again is another case, which TestAChangeThatIsDecodedAgainKeepsItsEarlierLine has.
	confirmed := "SELECT count(*) FROM pg_replication_slots WHERE NOT temporary AND confirmed_flush_lsn >= '" +
		w.value("SELECT pg_current_wal_insert_lsn()::text") + "'"
	w.until("the slot has confirmed the change", func() bool { return w.value(confirmed) != "0" })
	w.untilMarked()
	w.untilReplicated()
	w.must(standby.Promote(w.ctx()))
	w.killLevada()
	w.startLevada()
	w.untilMarked()
	w.Postgres.Kill()
	use(standby)
	w.untilMarked()

	write := w.connect(1, client.Options{}).write(client.Insert("book", client.Values{"title": "after"}))
	if !w.savedUnlessWritesStop(write) {
		t.Error("writes wait for levada resume, though no change was lost")
	}
}
