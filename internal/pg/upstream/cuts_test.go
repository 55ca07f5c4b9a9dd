package upstream

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// formerLine returns a line as installation 31 had them, or without a cut the bare history of those before.
func formerLine(run uint64, cut ...uint64) string {
	line := strconv.FormatUint(run, 36)
	for _, at := range cut {
		line += "." + strconv.FormatUint(at, 36)
	}
	return line
}

// asVersion31 makes the installation one whose tailer has delivered a version in this run of Postgres, which it returns.
func (f *fixture) asVersion31() (run, delivered uint64) {
	f.tail.Close()
	run, delivered = f.tail.History(), ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec(fmt.Sprintf(`update levada.meta set version = 31; update levada.seal set generation = '0'; drop table levada.fence;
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
				f, server := followServer(t, localpg.Options{})
				f.catchUp()
				f.tail.Confirm(f.version)
				run, delivered := f.asVersion31()
				line := formerLine(run, run)
				if version == 28 { // which recorded only what the log had stored
					line, delivered = formerLine(run), f.version
					f.exec("drop table levada.cut cascade; drop sequence levada.delivered; update levada.meta set version = 28")
				}
				if restarts {
					f.must(server.Restart(f.ctx))
				}
				f.install()
				if later := (basis{line, delivered + 1<<20}); !f.has(basis{line, delivered}) || f.has(later) == restarts {
					t.Errorf("has says %v of what was delivered, and %v of what files may have lost", f.has(basis{line, delivered}), f.has(later))
				}
				if f.has(basis{formerLine(run+1<<40, run+1<<40), 1}) || f.has(basis{formerLine(run + 1<<40), 1}) {
					t.Error("it vouches for a run that came after the backup")
				}
				if ask[bool](f, "select coalesce(to_regclass('levada.reached'), to_regclass('levada.delivered'), to_regproc('levada.run_of')::oid) is not null") {
					t.Error("something obsolete is left")
				}
				if f.exec("select levada.start_generation()"); f.has(basis{line, delivered}) {
					t.Error("it vouches for that in the next generation")
				}
			})
		}
	}
}

func TestTheFrozenCutsJudgeAnEarlierBasis(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec(`update levada.seal set generation = '0'; insert into levada.cut (at, history, upto, made_in, intact, until) values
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
		if f.has(c.basis) != c.want {
			t.Errorf("%s: has says %v", c.what, !c.want)
		}
	}
}
