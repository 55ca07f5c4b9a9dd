package tail_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// formerLine returns a line as installation 31 had them, or without a cut the bare history of those before.
func formerLine(run uint64, cut ...uint64) string {
	line := strconv.FormatUint(run, 36)
	for _, at := range cut {
		line += "." + strconv.FormatUint(at, 36)
	}
	return line
}

// asVersion31 makes the installation one whose tailer has delivered a version in this lifetime of Postgres, which it returns.
func asVersion31(f *harness.Fixture) (run, delivered uint64) {
	f.Tail.Close()
	run, delivered = f.Tail.History(), harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.Exec(fmt.Sprintf(`update levada.meta set version = 31; update levada.seal set generation = '0'; drop table levada.fence;
		alter table levada.cut add horizon xid not null, add given jsonb; insert into levada.cut (at, history, horizon) values (%d, %[1]d, '3');
		create table levada.reached (); create function levada.run_of(bigint, bigint) returns levada.cut return null::levada.cut;
		create unlogged sequence levada.delivered; select setval('levada.delivered', %d)`, run, delivered))
	return run, delivered
}

func TestAnUpgradeVouchesForWhatTheEarlierReleaseDelivered(t *testing.T) {
	t.Parallel()
	for _, version := range []int{31, 28} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("from %d, after a restart: %v", version, restarts), func(t *testing.T) {
				t.Parallel()
				f, server := harness.FollowServer(t, localpg.Options{})
				f.CatchUp()
				f.Tail.Confirm(f.Version)
				run, delivered := asVersion31(f)
				line := formerLine(run, run)
				if version == 28 { // which recorded only what the log had stored
					line, delivered = formerLine(run), f.Version
					f.Exec("drop table levada.cut cascade; drop sequence levada.delivered; update levada.meta set version = 28")
				}
				if restarts {
					f.Must(server.Restart(f.Ctx))
				}
				f.Install()
				if later := (basis{line, delivered + 1<<20}); !has(f, basis{line, delivered}) || has(f, later) == restarts {
					t.Errorf("has says %v of what was delivered, and %v of what files may have lost", has(f, basis{line, delivered}), has(f, later))
				}
				if has(f, basis{formerLine(run+1<<40, run+1<<40), 1}) || has(f, basis{formerLine(run + 1<<40), 1}) {
					t.Error("it vouches for a run that came after the backup")
				}
				if harness.Ask[bool](f, "select coalesce(to_regclass('levada.reached'), to_regclass('levada.delivered'), to_regproc('levada.run_of')::oid) is not null") {
					t.Error("something obsolete is left")
				}
				if f.Exec("select levada.start_generation()"); has(f, basis{line, delivered}) {
					t.Error("it vouches for that in the next generation")
				}
			})
		}
	}
}

func TestTheFrozenCutsJudgeAnEarlierBasis(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec(`update levada.seal set generation = '0'; insert into levada.cut (at, history, upto, made_in, intact, until) values
		(10, null, null,    5, null,   50), -- the installation
		(11,    5,  100, null, null, null),
		(20,   19,  300, null, null, null),
		(25, null, null,   19, null,  220), -- a restore in place
		(30,   29,  500, null, null, null),
		(35, null, null,   29,  400,  410)  -- a levada resume that lost nothing`)
	for _, c := range []struct {
		what string
		basis
		want bool
	}{
		{"before the restore", basis{formerLine(19, 20), 200}, false},
		{"in an earlier run", basis{formerLine(5, 11), 90}, false},
		{"after the restore", basis{formerLine(19, 25), 300}, true},
		{"past the end of its run", basis{formerLine(19, 25), 301}, false},
		{"a bare history, before the restore", basis{formerLine(19), 220}, false},
		{"a bare history, after it", basis{formerLine(19), 221}, true},
		{"before the harmless cut", basis{formerLine(29, 30), 400}, true},
		{"past what that cut found intact", basis{formerLine(29, 30), 401}, false},
		{"after it", basis{formerLine(29, 35), 500}, true},
		{"after a cut of another database", basis{formerLine(29, 33), 390}, false},
		{"in a run of another database", basis{formerLine(31, 35), 1}, false},
	} {
		if has(f, c.basis) != c.want {
			t.Errorf("%s: has says %v", c.what, !c.want)
		}
	}
}
