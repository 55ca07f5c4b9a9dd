//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

func TestVacuumFullKeepsTheEpoch(t *testing.T) {
	for name, statements := range map[string][]string{
		"control":            {"vacuum full t"},
		"the whole database": {"vacuum full"},
	} {
		t.Run(name, func(t *testing.T) {
			f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
			f.exec(append(statements, "select levada.note()")...)
			for end := f.heartbeat(); f.version < end; {
				if _, err := f.step(); err != nil {
					t.Fatalf("after %q: %v", statements, err)
				}
			}
			if f.schema.Number != 0 {
				t.Fatalf("after %q the table is hidden (%v): %v", statements, f.schema.Table("t") == nil, f.schema.Lacks["t"].Reason)
			}
		})
	}
}
