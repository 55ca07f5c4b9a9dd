//go:build knownbugs

package upstream

import (
	"errors"
	"testing"
)

// Only a session's last statement can be seen, and this one says nothing of a dump.
func TestARestoreThatCommitsEachStatementMayPause(t *testing.T) {
	f := followRestorable(t)
	f.tail.Close()
	f.exec("drop publication levada; drop table item cascade")
	restorer := f.restoreItem("a-driver", dumpHeader)
	for _, sql := range []string{"BEGIN", dumpedIndex, "COMMIT"} {
		f.goOn(restorer, sql)
	}
	if err := f.db.CheckInstalled(f.ctx); !errors.Is(err, errRestoring) {
		t.Errorf("a pause was taken for the end of the restore: %v", err)
	}
}
