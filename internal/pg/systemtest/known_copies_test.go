//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

const (
	copyOfJob  = "create table shadow (like job including all); insert into shadow table job;"
	turnToCopy = "alter table job rename to old; alter table shadow rename to job"
)

func TestASwapInATablesCopyIsAskedAbout(t *testing.T) {
	f := harness.FollowOwnServer(t, true, jobDDL, jobTables)
	f.Exec(copyOfJob + `alter table shadow rename owner to t; alter table shadow rename report to owner;
		alter table shadow rename t to report;` + turnToCopy)
	if f.Verify(); len(questions(f)) == 0 {
		t.Error("a name was lost in the copy: nobody is asked about the swap")
	}
}

func TestAPolledRenameIsFollowedThoughItsTransactionCopiesTheTable(t *testing.T) {
	f := harness.FollowOwnServer(t, false, jobDDL, harness.Tables("job"))
	f.Tail.Close()
	f.Exec("alter table job rename report to body;" + copyOfJob + turnToCopy)
	applyNames(f, harness.Tables("job"))
	const former = "select note->'names'->>'former' from levada.synced where name = 'job'"
	if got := harness.Ask[string](f, former); got != `[["report", "body"]]` {
		t.Errorf("a name was lost in the copy: the former names are %s", got)
	}
}
