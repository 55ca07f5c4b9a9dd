package tail_test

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
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// basis is what a device has seen.
type basis struct {
	line    string
	version uint64
}

func seen(f *harness.Fixture) basis { return basis{f.Line, f.Version} }

func has(f *harness.Fixture, b basis) bool {
	return harness.Ask[bool](f, "select levada.has($1, $2)", b.line, b.version)
}

// lockFence keeps every fence from committing until the returned function is called.
func lockFence(f *harness.Fixture) (unlock func()) {
	blocker := pgtest.Connect(f.TB, f.URL)
	_, err := blocker.Exec(f.Ctx, "begin; lock levada.fence in share mode")
	f.Must(err)
	return func() {
		_, err := blocker.Exec(f.Ctx, "commit")
		f.Must(err)
	}
}

func fenceNeeds(f *harness.Fixture) []pg.Need {
	needs, err := inspect.Needs(f.Ctx, f.Installation)
	f.Must(err)
	return slices.DeleteFunc(needs, func(n pg.Need) bool { return n.Kind != "fence" })
}

func TestPostgresHasEachCommitsFenceBeforeEitherTailGivesIt(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	second, conn := followSecond(f), pgtest.Connect(t, f.URL)
	generation := harness.Ask[string](f, "select generation from levada.seal")
	for id := range 20 {
		f.Exec(fmt.Sprintf("insert into t values (%d)", 10+id))
		for _, reader := range []*harness.Fixture{f, second} {
			for end := f.Heartbeat(); reader.Version < end; {
				_, err := reader.Step()
				f.Must(err)
				var has bool
				f.Must(conn.QueryRow(f.Ctx, "select levada.has($1, $2)", reader.Line, reader.Version).Scan(&has))
				if reader.Line != "" && (!has || !strings.HasPrefix(reader.Line, generation+".1.")) {
					t.Fatalf("it gave %v in the generation %s, and has says %v", seen(reader), generation, has)
				}
			}
		}
	}
	// While only heartbeats come, a line's name goes on with its last change, and Postgres is asked for that one alone.
	plain := func(line string) string { return strings.Join(strings.SplitN(line, ".", 4)[:3], ".") }
	line := plain(f.Line)
	quiet := fmt.Sprintf("%s.%s.%x", line, line[strings.LastIndex(line, ".")+1:], f.Version+1<<30)
	if generation == "0" || line == plain(second.Line) || has(f, basis{line, f.Version + 1<<30}) || has(f, basis{line + "x", 1}) ||
		has(f, basis{quiet, f.Version + 1<<30}) {
		t.Errorf("in the generation %s, too much is vouched for beside %v and %v", generation, seen(f), seen(second))
	}
	if harness.Ask[bool](f, "select count(*) > count(distinct line) from levada.fence") {
		t.Error("a line has kept an earlier row")
	}
}

// Nothing else flushes the WAL here.
func TestAFenceSurvivesACrashJustAfterItsDelivery(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{Settings: map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s"}})
	for id := range 3 {
		f.Exec("set synchronous_commit = on", fmt.Sprintf("insert into t values (%d)", 10+id))
		for ops := 0; ops == 0; {
			tx, err := f.Step()
			f.Must(err)
			ops = len(tx.Ops)
		}
		server.Kill()
		f.Must(server.Restart(f.Ctx))
		if !has(f, seen(f)) {
			t.Fatalf("the crash has lost %v", seen(f))
		}
		f.WantSameEpoch()
	}
}

func TestAFenceStopsBeforeACommitThatSnapshotsDoNotShow(t *testing.T) {
	t.Parallel()
	f, m := followByHand(t)
	open := pgtest.Connect(t, f.URL)
	var hidden uint32
	_, err := open.Exec(f.Ctx, "begin")
	f.Must(err)
	f.Must(open.QueryRow(f.Ctx, "select pg_current_xact_id()::xid").Scan(&hidden))
	shown := harness.Ask[uint32](f, "select pg_current_xact_id()::xid")
	commits := []tail.DecodedCommit{tail.Commit(10, shown, true), tail.Commit(20, hidden, true), tail.Commit(30, shown, true)}
	for _, c := range []struct{ from, passed int }{{0, 1}, {1, 0}} {
		made, err := tail.FenceCommit(m, f.Ctx, commits[c.from:])
		if f.Must(err); made.Passed() != c.passed || !has(f, basis{m.Line().Name(), 10}) || has(f, basis{m.Line().Name(), 20}) {
			t.Fatalf("%d have passed, up to %d", made.Passed(), m.Line().Upto())
		}
	}
	_, err = open.Exec(f.Ctx, "commit")
	f.Must(err)
	if made, err := tail.FenceCommit(m, f.Ctx, commits[1:]); err != nil || made.Passed() != 2 || !has(f, basis{m.Line().Name(), 30}) {
		t.Fatalf("%d have passed: %v", made.Passed(), err)
	}
}

// followByHand returns a fence that only the test moves.
func followByHand(t *testing.T) (*harness.Fixture, *tail.Fence) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	m, err := tail.OpenFence(f.Ctx, f.DB, f.Tail.Status().Epoch, false, f.Tail.Guard().Standbys().Load)
	f.Must(err)
	t.Cleanup(func() { pg.HangUp(m.Control().Conn) })
	return f, m
}

func pass(f *harness.Fixture, m *tail.Fence, version uint64, changes bool) basis {
	f.Helper()
	_, err := tail.FenceCommit(m, f.Ctx, []tail.DecodedCommit{tail.Commit(version, harness.Ask[uint32](f, "select pg_current_xact_id()::xid"), changes)})
	f.Must(err)
	return basis{m.Line().Name(), version}
}

// snapshotMachine returns the function that puts a fence's row and its memory back. The line has then aged by some time.
func snapshotMachine(f *harness.Fixture, m *tail.Fence) (restore func(after time.Duration)) {
	putBack, rows := m.SaveLine(), harness.Ask[string](f, "select json_agg(fence)::text from levada.fence")
	return func(after time.Duration) {
		f.Exec("delete from levada.fence; insert into levada.fence select * from json_populate_recordset(null::levada.fence, '" + rows + "')")
		putBack(after)
	}
}

func TestAMachineThatIsPutBackWithItsMemoryVouchesForNoLostChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		busy, thenChanges bool // before the snapshot, and after the restore
		after             time.Duration
	}{
		"and changes follow":                       {true, true, tail.LineAge},
		"and only heartbeats follow":               {true, false, tail.LineAge},
		"with its clock, if it had no changes":     {false, true, 0},
		"likewise, and only heartbeats follow too": {false, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, m := followByHand(t)
			f.Tail.Close()
			kept := pass(f, m, 10, c.busy)
			restore := snapshotMachine(f, m)
			lost := pass(f, m, 20, true)
			restore(c.after)
			if now := pass(f, m, 30, c.thenChanges); !has(f, kept) || has(f, lost) || !has(f, now) {
				t.Errorf("kept: %v, lost: %v, new: %v", has(f, kept), has(f, lost), has(f, now))
			}
		})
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
			f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
			f.Exec("insert into t values (3)") // so that the next change needs no other line
			second := followSecond(f)
			f.Exec("insert into t values (4)")
			f.CatchUp()
			second.CatchUp()
			f.Exec(c.change + "; insert into t values (5)")
			for _, reader := range []*harness.Fixture{f, second} {
				if ops, err := reader.UntilFailure(); len(ops) > 0 || !strings.Contains(err.Error(), c.want) {
					t.Errorf("it gave %v, and then %v", ops, err)
				}
			}
		})
	}
}

func TestOneFenceTakesAllTheCommitsThatHaveWaited(t *testing.T) {
	t.Parallel()
	const commits = 3000
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.CatchUp()
	unlock := lockFence(f)
	before := harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.Exec(fmt.Sprintf("do $$ begin for id in 10..%d loop insert into t values (id); commit; end loop; end $$", 9+commits))
	end := f.Heartbeat()
	f.Await("all are decoded", func() bool { return f.Tail.Status().Decoded >= end })
	if needs := fenceNeeds(f); len(needs) != 1 || !strings.Contains(needs[0].Why, "lock timeout") {
		t.Errorf("the operator is told %v", needs)
	}
	passed := tail.FencePassage(f.Tail.Guard().Fence())
	if passed.Version() > before {
		t.Fatalf("%d has passed without a fence", passed.Version())
	}
	unlock()
	tail.FenceAwait(f.Tail.Guard().Fence(), f.Ctx, before+1)
	if passed = tail.FencePassage(f.Tail.Guard().Fence()); passed.Version() < end {
		t.Errorf("the first fence has reached %d, and not %d", passed.Version(), end)
	}
	if f.Verify(); len(fenceNeeds(f)) > 0 {
		t.Errorf("the operator is still told %v", fenceNeeds(f))
	}
}

func TestAFenceIsNoCauseOfAnother(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	second := followSecond(f)
	f.Tail.Close() // so no heartbeat comes
	second.CatchUp()
	for range 5 {
		before := seen(second)
		end := f.Heartbeat()
		if tx, err := second.Step(); err != nil || tx.Version < end || second.Tail.Buffered() {
			t.Fatalf("after %v it gave %+v before the heartbeat at %d, or more: %v", before, tx, end, err)
		}
		f.AwaitSQL(fmt.Sprintf("sent_lsn - '0/0' >= %d from pg_stat_replication where pid = %d",
			harness.Ask[uint64](f, "select pg_current_wal_flush_lsn() - '0/0'"), second.Tail.Status().Sender))
	}
}

func TestCommitsAreDeliveredFromADatabaseThatIsReadOnlyByDefault(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Set("default_transaction_read_only", "on")
	f.Retail(tail.Options{})
	f.Exec("begin read write; insert into t values (3); commit")
	for ops := 0; ops == 0; {
		tx, err := f.Step()
		f.Must(err)
		ops = len(tx.Ops)
	}
	if !has(f, seen(f)) || len(fenceNeeds(f)) > 0 {
		t.Errorf("the operator is told %v", fenceNeeds(f))
	}
}

func TestNothingIsDeliveredWhilePostgresRefusesTheFenceAndTheOperatorIsToldWhy(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable, `create function public.fail() returns trigger language plpgsql
		as $$ begin raise disk_full using message = 'no space left on device'; end $$`), harness.Tables("t"))
	f.CatchUp()
	f.Exec("create trigger fail before insert on levada.fence for each row execute function public.fail(); insert into t values (3)")
	for range 2 {
		ops, err := f.UntilFailure()
		if f.WantError(err, tail.ErrNoFence, "no space left"); len(ops) > 0 {
			t.Fatalf("it gave %v", ops)
		}
		f.Retail(tail.Options{})
	}
	if needs := fenceNeeds(f); len(needs) != 1 || needs[0].Warning || !strings.Contains(needs[0].Why, "no space left") {
		t.Errorf("the operator is told %v", needs)
	}
	f.Exec("drop trigger fail on levada.fence")
	f.WantSameEpoch()
}

// The commit then succeeds, with only a warning.
func TestAFenceWhoseWaitForTheStandbyIsCancelledLetsNothingPass(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := withStandby(f, primary, nil)
	m, err := tail.OpenFence(f.Ctx, f.DB, f.Tail.Status().Epoch, false, f.Tail.Guard().Standbys().Load)
	f.Must(err)
	defer pg.HangUp(m.Control().Conn)
	xid := harness.Ask[uint32](f, "select pg_current_xact_id()::xid")
	standby.Kill()
	tail.FenceAdd(m, tail.Commit(10, xid, true))
	ctx, cancel := context.WithCancel(f.Ctx)
	defer cancel()
	failure := make(chan error)
	go func() { failure <- tail.FenceRun(m, ctx) }()
	f.AwaitSQL(fmt.Sprintf("count(pg_cancel_backend(pid)) > 0 from pg_stat_activity where pid = %d and wait_event = 'SyncRep'", m.Control().Conn.PgConn().PID()))
	if f.WantError(<-failure, tail.ErrNoFence, "may not have reached the standbys"); tail.FencePassage(m).Version() != 0 {
		t.Error("the commit has passed")
	}
}

func TestACopyPassesOnlyIfPostgresHasItsLine(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.CatchUp()
	kept, epoch := seen(f), f.Tail.Epoch().ID
	loseSlot(f, "insert into t values (4)")
	lost := basis{f.Line, harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")} // this history has delivered nothing so late
	f.WantGap(tail.Options{})
	loseSlot(f, "insert into t values (5)")
	f.WantGap(tail.Options{})
	f.Must(epochs.CheckCopy(f.Ctx, f.DB, epoch, kept.line, kept.version))
	f.WantError(epochs.CheckCopy(f.Ctx, f.DB, epoch, lost.line, lost.version), pg.ErrEpochEnded, epochs.ReasonForked)
	f.WantNewEpoch(tail.Options{})
	if !has(f, kept) {
		t.Error("the new epoch has forgotten a line")
	}
}

func TestHasTakesAnyText(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec("update levada.seal set generation = '0'; insert into levada.cut (at, history, upto) values (5, 5, 100)")
	f.Must(pg.WithConn(f.Ctx, f.DB, func(conn *pgx.Conn) error {
		for _, line := range []any{nil, "", ".", "..", "0..", "0.1.x", "é", "Z", "-1", "zzzzzzzzzzzz", "zzzzzzzzzzzzz.1", "6.%", strings.Repeat("x.", 5000)} {
			var has bool
			if err := conn.QueryRow(f.Ctx, "select levada.has($1, 1)", line).Scan(&has); err != nil || has {
				return fmt.Errorf("of %.20q it says %v, %v", line, has, err)
			}
		}
		return nil
	}))
}

// Each write asks this, and a busy line leaves 500 dead rows a second in a table that seems to have only a few.
func TestAQuestionToTheFenceReadsNoDeadRow(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("alter table levada.fence set (autovacuum_enabled = off)",
		"insert into levada.fence select generation || '.1.x', generate_series(1, 2000) from levada.seal",
		"delete from levada.fence where upto < 2000", "analyze levada.fence")
	f.Exec(`do $$
		declare
			before constant int8 := pg_stat_get_xact_tuples_returned('levada.fence_pkey'::regclass);
		begin
			set local enable_seqscan = off; -- as in a claim
			assert (select bool_and(levada.has(generation || '.1.x', version)) from levada.seal, generate_series(1, 10) version);
			assert pg_stat_get_xact_tuples_returned('levada.fence_pkey'::regclass) - before = 10;
		end $$`)
}
