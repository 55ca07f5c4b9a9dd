//go:build knownbugs

package upstream

import (
	"errors"
	"testing"
)

// Only psql is known by its last statement: an app's pool can keep a connection idle after a migration for ever.
func TestARestoreByAnotherProgramMayPause(t *testing.T) {
	f := followRestorable(t)
	f.tail.Close()
	f.exec("drop publication levada; drop table item cascade")
	f.goOn(f.restoreItem("a-driver", dumpHeader), "CREATE INDEX item_n ON public.item USING btree (n)")
	if err := f.db.CheckInstalled(f.ctx); !errors.Is(err, errRestoring) {
		t.Errorf("a pause was taken for the end of the restore: %v", err)
	}
}
