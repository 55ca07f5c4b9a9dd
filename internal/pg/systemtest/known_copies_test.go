//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAPolledRenameIsFollowedThoughItsTransactionDropsTheTable(t *testing.T) {
	f := harness.FollowOwnServer(t, false, jobDDL, harness.Tables("job"))
	f.Tail.Close()
	f.Exec("alter table job rename report to body;" + copyOfJob + turnToCopy + "; drop table old")
	applyNames(f, harness.Tables("job"))
	const former = "select note->'names'->>'former' from levada.synced where name = 'job'"
	if got := harness.Ask[string](f, former); got != `[["report", "body"]]` {
		t.Errorf("a name was lost in the copy: the former names are %s", got)
	}
}
