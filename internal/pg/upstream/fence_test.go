package upstream

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// basis is what a device has seen.
type basis struct {
	line    string
	version uint64
}

func (f *fixture) seen() basis { return basis{f.line, f.version} }

func (f *fixture) has(b basis) bool {
	return ask[bool](f, "select levada.has($1, $2)", b.line, b.version)
}

// lockFence keeps every fence from committing until the returned function is called.
func (f *fixture) lockFence() (unlock func()) {
	blocker := pgtest.Connect(f.TB, f.url)
	_, err := blocker.Exec(f.ctx, "begin; lock levada.fence in share mode")
	f.must(err)
	return func() {
		_, err := blocker.Exec(f.ctx, "commit")
		f.must(err)
	}
}

func (f *fixture) fenceNeeds() []Need {
	needs, err := f.db.Needs(f.ctx)
	f.must(err)
	return slices.DeleteFunc(needs, func(n Need) bool { return n.Kind != "fence" })
}

func TestPostgresHasEachCommitsFenceBeforeEitherTailGivesIt(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	second, conn := f.second(), pgtest.Connect(t, f.url)
	generation := ask[string](f, "select generation from levada.seal")
	for id := range 20 {
		f.exec(fmt.Sprintf("insert into t values (%d)", 10+id))
		for _, reader := range []*fixture{f, second} {
			for end := f.heartbeat(); reader.version < end; {
				_, err := reader.step()
				f.must(err)
				var has bool
				f.must(conn.QueryRow(f.ctx, "select levada.has($1, $2)", reader.line, reader.version).Scan(&has))
				if reader.line != "" && (!has || !strings.HasPrefix(reader.line, generation+".1.")) {
					t.Fatalf("it gave %v in the generation %s, and has says %v", reader.seen(), generation, has)
				}
			}
		}
	}
	if generation == "0" || f.line == second.line || f.has(basis{f.line, f.version + 1<<30}) || f.has(basis{f.line + "x", 1}) {
		t.Errorf("in the generation %s, too much is vouched for beside %v and %v", generation, f.seen(), second.seen())
	}
	if ask[bool](f, "select count(*) > count(distinct line) from levada.fence") {
		t.Error("a line has kept an earlier row")
	}
}

// Nothing else flushes the WAL here.
func TestAFenceSurvivesACrashJustAfterItsDelivery(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{Settings: map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s"}})
	for id := range 3 {
		f.exec("set synchronous_commit = on", fmt.Sprintf("insert into t values (%d)", 10+id))
		for ops := 0; ops == 0; {
			tx, err := f.step()
			f.must(err)
			ops = len(tx.Ops)
		}
		server.Kill()
		f.must(server.Restart(f.ctx))
		if !f.has(f.seen()) {
			t.Fatalf("the crash has lost %v", f.seen())
		}
		f.wantSameEpoch()
	}
}

func TestAFenceStopsBeforeACommitThatSnapshotsDoNotShow(t *testing.T) {
	t.Parallel()
	f, m := followByHand(t)
	open := pgtest.Connect(t, f.url)
	var hidden uint32
	_, err := open.Exec(f.ctx, "begin")
	f.must(err)
	f.must(open.QueryRow(f.ctx, "select pg_current_xact_id()::xid").Scan(&hidden))
	shown := ask[uint32](f, "select pg_current_xact_id()::xid")
	commits := []decodedCommit{{10, shown, true}, {20, hidden, true}, {30, shown, true}}
	for _, c := range []struct{ from, passed int }{{0, 1}, {1, 0}} {
		made, err := m.commit(f.ctx, commits[c.from:])
		if f.must(err); made.passed != c.passed || !f.has(basis{m.line.name, 10}) || f.has(basis{m.line.name, 20}) {
			t.Fatalf("%d have passed, up to %d", made.passed, m.line.upto)
		}
	}
	_, err = open.Exec(f.ctx, "commit")
	f.must(err)
	if made, err := m.commit(f.ctx, commits[1:]); err != nil || made.passed != 2 || !f.has(basis{m.line.name, 30}) {
		t.Fatalf("%d have passed: %v", made.passed, err)
	}
}

// followByHand returns a fence that only the test moves.
func followByHand(t *testing.T) (*fixture, *fence) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	m, err := openFence(f.ctx, f.db, f.tail.epoch, false, f.tail.guard.standbys.Load)
	f.must(err)
	t.Cleanup(func() { hangUp(m.control.conn) })
	return f, m
}

func (f *fixture) pass(m *fence, version uint64, changes bool) basis {
	f.Helper()
	_, err := m.commit(f.ctx, []decodedCommit{{version, ask[uint32](f, "select pg_current_xact_id()::xid"), changes}})
	f.must(err)
	return basis{m.line.name, version}
}

// snapshotMachine returns the function that puts a fence's row and its memory back. The line has then aged by some time.
func (f *fixture) snapshotMachine(m *fence) (restore func(after time.Duration)) {
	saved, rows := m.line, ask[string](f, "select json_agg(fence)::text from levada.fence")
	return func(after time.Duration) {
		f.exec("delete from levada.fence; insert into levada.fence select * from json_populate_recordset(null::levada.fence, '" + rows + "')")
		m.line, m.line.drawn = saved, saved.drawn.Add(-after)
	}
}

func TestAMachineThatIsPutBackWithItsMemoryVouchesForNoLostChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		busy, thenChanges bool // before the snapshot, and after the restore
		after             time.Duration
	}{
		"and changes follow":                       {true, true, lineAge},
		"and only heartbeats follow":               {true, false, lineAge},
		"with its clock, if it had no changes":     {false, true, 0},
		"likewise, and only heartbeats follow too": {false, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, m := followByHand(t)
			f.tail.Close()
			kept := f.pass(m, 10, c.busy)
			restore := f.snapshotMachine(m)
			lost := f.pass(m, 20, true)
			restore(c.after)
			if now := f.pass(m, 30, c.thenChanges); !f.has(kept) || f.has(lost) || !f.has(now) {
				t.Errorf("kept: %v, lost: %v, new: %v", f.has(kept), f.has(lost), f.has(now))
			}
		})
	}
}

func TestALineEndsWithItsAgeOrWhenTheClockIsSet(t *testing.T) {
	for _, c := range []struct {
		monotonic, wall time.Duration
		want            bool
	}{
		{lineAge - 1, lineAge - 1, true},
		{time.Second, time.Second + time.Millisecond, true},
		{lineAge, lineAge, false},
		{time.Second, 10 * time.Second, false},
		{10 * time.Second, time.Second, false},
	} {
		if isYoung(c.monotonic, c.wall) != c.want {
			t.Errorf("%+v", c)
		}
	}
	drawn := time.Now()
	if idle := drawLine("g", 1, true, drawn); !idle.carries(false, drawn.Add(1000*lineAge)) {
		t.Error("heartbeats alone add rows to levada.fence")
	}
}

func TestNothingPassesOnceTheFencesFootingHasChanged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ change, want string }{
		"the generation": {"update levada.seal set generation = 'next'", "restored"},
		"the turn":       {"update levada.seal set turn = turn + 1", "restored"},
		"the ledger":     {"update levada.seal set ledger = 1", "restored"},
		"the place":      {"update levada.seal set place = '1 1'", "restored"},
		"its last row":   {"lock levada.fence; delete from levada.fence", "has lost the row"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
			f.exec("insert into t values (3)") // so that the next change needs no other line
			second := f.second()
			f.exec("insert into t values (4)")
			f.catchUp()
			second.catchUp()
			f.exec(c.change + "; insert into t values (5)")
			for _, reader := range []*fixture{f, second} {
				if ops, err := reader.untilFailure(); len(ops) > 0 || !strings.Contains(err.Error(), c.want) {
					t.Errorf("it gave %v, and then %v", ops, err)
				}
			}
		})
	}
}

func TestOneFenceTakesAllTheCommitsThatHaveWaited(t *testing.T) {
	t.Parallel()
	const commits = 3000
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.catchUp()
	unlock := f.lockFence()
	before := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec(fmt.Sprintf("do $$ begin for id in 10..%d loop insert into t values (id); commit; end loop; end $$", 9+commits))
	end := f.heartbeat()
	f.await("all are decoded", func() bool { return f.tail.decoded.Load() >= end })
	if needs := f.fenceNeeds(); len(needs) != 1 || !strings.Contains(needs[0].Why, "lock timeout") {
		t.Errorf("the operator is told %v", needs)
	}
	passed := f.tail.guard.fence.passage()
	if passed.version > before {
		t.Fatalf("%d has passed without a fence", passed.version)
	}
	unlock()
	f.tail.guard.fence.await(f.ctx, before+1)
	if passed = f.tail.guard.fence.passage(); passed.version < end {
		t.Errorf("the first fence has reached %d, and not %d", passed.version, end)
	}
	if f.verify(); len(f.fenceNeeds()) > 0 {
		t.Errorf("the operator is still told %v", f.fenceNeeds())
	}
}

func TestAFenceIsNoCauseOfAnother(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	second := f.second()
	f.tail.Close() // so no heartbeat comes
	second.catchUp()
	for range 5 {
		before := second.seen()
		end := f.heartbeat()
		if tx, err := second.step(); err != nil || tx.Version < end || second.tail.Buffered() {
			t.Fatalf("after %v it gave %+v before the heartbeat at %d, or more: %v", before, tx, end, err)
		}
		f.awaitSQL(fmt.Sprintf("sent_lsn - '0/0' >= %d from pg_stat_replication where pid = %d",
			ask[uint64](f, "select pg_current_wal_flush_lsn() - '0/0'"), second.tail.stream.PID))
	}
}

func TestCommitsAreDeliveredFromADatabaseThatIsReadOnlyByDefault(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.set("default_transaction_read_only", "on")
	f.retail(TailOptions{})
	f.exec("begin read write; insert into t values (3); commit")
	for ops := 0; ops == 0; {
		tx, err := f.step()
		f.must(err)
		ops = len(tx.Ops)
	}
	if !f.has(f.seen()) || len(f.fenceNeeds()) > 0 {
		t.Errorf("the operator is told %v", f.fenceNeeds())
	}
}

func TestNothingIsDeliveredWhilePostgresRefusesTheFenceAndTheOperatorIsToldWhy(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable, `create function public.fail() returns trigger language plpgsql
		as $$ begin raise disk_full using message = 'no space left on device'; end $$`), tables("t"))
	f.catchUp()
	f.exec("create trigger fail before insert on levada.fence for each row execute function public.fail(); insert into t values (3)")
	for range 2 {
		ops, err := f.untilFailure()
		if f.wantError(err, errNoFence, "no space left"); len(ops) > 0 {
			t.Fatalf("it gave %v", ops)
		}
		f.retail(TailOptions{})
	}
	if needs := f.fenceNeeds(); len(needs) != 1 || needs[0].Warning || !strings.Contains(needs[0].Why, "no space left") {
		t.Errorf("the operator is told %v", needs)
	}
	f.exec("drop trigger fail on levada.fence")
	f.wantSameEpoch()
}

// The commit then succeeds, with only a warning.
func TestAFenceWhoseWaitForTheStandbyIsCancelledLetsNothingPass(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := f.withStandby(primary, nil)
	m, err := openFence(f.ctx, f.db, f.tail.epoch, false, f.tail.guard.standbys.Load)
	f.must(err)
	defer hangUp(m.control.conn)
	xid := ask[uint32](f, "select pg_current_xact_id()::xid")
	standby.Kill()
	m.add(decodedCommit{10, xid, true})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	failure := make(chan error)
	go func() { failure <- m.run(ctx) }()
	f.awaitSQL(fmt.Sprintf("count(pg_cancel_backend(pid)) > 0 from pg_stat_activity where pid = %d and wait_event = 'SyncRep'", m.control.conn.PgConn().PID()))
	if f.wantError(<-failure, errNoFence, "may not have reached the standbys"); m.passage().version != 0 {
		t.Error("the commit has passed")
	}
}

func TestACopyPassesOnlyIfPostgresHasItsLine(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.catchUp()
	kept, epoch := f.seen(), f.tail.Epoch().ID
	f.loseSlot("insert into t values (4)")
	lost := basis{f.line, ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")} // this history has delivered nothing so late
	f.wantGap(TailOptions{})
	f.loseSlot("insert into t values (5)")
	f.wantGap(TailOptions{})
	f.must(f.db.CheckCopy(f.ctx, epoch, kept.line, kept.version))
	f.wantError(f.db.CheckCopy(f.ctx, epoch, lost.line, lost.version), ErrEpochEnded, reasonForked)
	f.wantNewEpoch(TailOptions{})
	if !f.has(kept) {
		t.Error("the new epoch has forgotten a line")
	}
}

func TestHasTakesAnyText(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("update levada.seal set generation = '0'; insert into levada.cut (at, history, upto) values (5, 5, 100)")
	f.must(WithConn(f.ctx, f.db, func(conn *pgx.Conn) error {
		for _, line := range []any{nil, "", ".", "..", "0..", "0.1.x", "é", "Z", "-1", "zzzzzzzzzzzz", "zzzzzzzzzzzzz.1", "6.%", strings.Repeat("x.", 5000)} {
			var has bool
			if err := conn.QueryRow(f.ctx, "select levada.has($1, 1)", line).Scan(&has); err != nil || has {
				return fmt.Errorf("of %.20q it says %v, %v", line, has, err)
			}
		}
		return nil
	}))
}
