package tail_test

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// lastChange follows until only heartbeats come, and returns the change that the line's name then has.
func lastChange(f *harness.Fixture) string {
	for f.CatchUp(); strings.Count(f.Line, ".") < 4; {
		f.CatchUp()
	}
	return strings.SplitN(f.Line, ".", 4)[3]
}

// A standby that was cut off before the restart has the change and the earlier line's fence, and none of the later
// line.
func TestAChangeThatIsDecodedAgainKeepsItsEarlierLine(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile string
		keeps     bool
	}{
		"if Postgres has it":             {"select", true},
		"but not if it may be another":   {"delete from levada.fence", false},
		"and only until the next change": {"insert into t values (4)", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
			f.Exec("insert into t values (3)") // nothing confirms it
			earlier := lastChange(f)
			f.Tail.Close()
			f.Exec(c.meanwhile)
			f.Retail(tail.Options{Delivered: seal.Delivery{Epoch: f.Tail.Epoch().ID, Line: f.Line, Version: f.Version}})
			if later := lastChange(f); (later == earlier) != c.keeps {
				t.Errorf("the last change was %s, and is now %s", earlier, later)
			}
		})
	}
}
