package systemtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/query/permit"
)

const (
	copyOfJob  = "create table shadow (like job including all); insert into shadow table job;"
	turnToCopy = "alter table job rename to old; alter table shadow rename to job"
)

func swapIn(table string) string {
	const swap = "alter table @ rename owner to t; alter table @ rename report to owner; alter table @ rename t to report;"
	return strings.ReplaceAll(swap, "@", table)
}

func TestNamesThatPassOnAreSeenThroughACopy(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"in the original":      {swapIn("job") + copyOfJob + turnToCopy},
		"in the copy":          {copyOfJob + swapIn("shadow") + turnToCopy},
		"in the copy, earlier": {copyOfJob, swapIn("shadow"), turnToCopy + "; drop table old"},
		"in both, earlier":     {copyOfJob, swapIn("shadow"), swapIn("job"), "select levada.note()", turnToCopy},
		"in both, and dropped": {
			copyOfJob, swapIn("shadow"), swapIn("job"), "select levada.note()", "drop table job; alter table shadow rename to job"},
		"aside": {"alter table job rename to old;" + swapIn("old") + "create table job (like old including all)"},
		"in the copy, beside another rename": {
			"alter table job add extra int;" + copyOfJob + swapIn("shadow"), "alter table job rename extra to spare;" + turnToCopy},
		"in both": {copyOfJob + swapIn("job") + swapIn("shadow") + turnToCopy},
	} {
		for _, triggers := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", triggers), func(t *testing.T) {
				t.Parallel()
				f := harness.FollowOwnServer(t, triggers, jobDDL, jobTables)
				f.Exec(append(steps, "select levada.note()")...)
				f.Verify()
				asks := "job.owner job.report"
				if !triggers && strings.HasPrefix(name, "in the copy") {
					asks = "" // a poll sees only another order, for which the rules close
				}
				if _, broken := permit.RulesOf(f.Schema); strings.Join(questions(f), " ") != asks || broken == nil {
					t.Errorf("it asks about %v, and of the rules it says %v", questions(f), broken)
				}
			})
		}
	}
}

func TestACopyWithAnotherOrderOfColumnsAsksNothing(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, jobDDL, jobTables)
	f.Exec(copyOfJob + "alter table shadow drop owner, add owner int;" + turnToCopy)
	f.Verify()
	if _, broken := permit.RulesOf(f.Schema); len(questions(f)) > 0 || broken == nil {
		t.Errorf("it asks about %v, and of the rules it says %v", questions(f), broken)
	}
}

func TestARenameIsFollowedIntoACopy(t *testing.T) {
	t.Parallel()
	for migration, triggers := range map[string]bool{
		copyOfJob + "alter table shadow rename report to x; alter table shadow rename x to body;" + turnToCopy: true,
		"alter table job rename report to body;" + copyOfJob + turnToCopy:                                      false,
	} {
		f := harness.FollowOwnServer(t, triggers, jobDDL, harness.Tables("job"))
		f.Tail.Close()
		f.Exec(migration)
		applyNames(f, harness.Tables("job"))
		const former = "select note->'names'->>'former' from levada.synced where name = 'job'"
		if got := harness.Ask[string](f, former); got != `[["report", "body"]]` {
			t.Errorf("with triggers %v, the former names are %s", triggers, got)
		}
	}
}

func TestAnExcludedColumnStaysSoUnderAnotherNameInACopy(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, jobDDL, []pg.Table{{Name: "job", Exclude: []string{"report"}}})
	f.Exec(copyOfJob + "alter table shadow drop owner; alter table shadow rename report to owner;" + turnToCopy)
	f.Verify()
	if harness.Ask[bool](f, "select note->'admitted' ? 'owner' from levada.synced where name = 'job'") {
		t.Error("the excluded column is synced under the name of one that was dropped")
	}
}

func TestACopyThatIsRenamedBeforeItsNoteKeepsItsFormerName(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, jobDDL, harness.Tables("job"))
	f.Tail.Close()
	holder := f.Open("select from levada.synced where name = 'job' for no key update")
	f.Exec("set statement_timeout = '4s'", copyOfJob+"drop table job; alter table shadow rename to job",
		"alter table job rename to task", "reset statement_timeout")
	f.GoOn(holder, "rollback")
	applyNames(f, harness.Tables("task"))
	f.Exec("create table job (id int primary key)")
	if asked := applyNames(f, harness.Tables("task", "job")); fmt.Sprint(asked) != "[job]" {
		t.Errorf("it asks about %v", asked)
	}
}
