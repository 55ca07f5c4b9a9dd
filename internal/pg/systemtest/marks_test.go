package systemtest

import (
	"regexp"
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

func TestWhatAMigrationHasClosedStaysSoThroughANodeOfTheLastRelease(t *testing.T) {
	t.Parallel()
	unknownToIt := regexp.MustCompile(`,"(partial|replaced|borrowed)":true`)
	f := harness.FollowOwnServer(t, true, jobDDL, jobTables)
	passedOn := func(migration string) *row.Schema {
		f.Exec(migration)
		f.Await("the table is served", func() bool { f.Verify(); return f.Schema.Table("job") != nil })
		s, err := row.ParseSchema(unknownToIt.ReplaceAll(f.Schema.Text(), nil))
		f.Must(err)
		return s
	}
	if _, broken := permit.RulesOf(passedOn("alter table job drop owner, add owner int")); broken == nil {
		t.Error("a rule reads a column that has been replaced")
	}
	applyNames(f, jobTables)
	s := passedOn("alter table job rename report to old; alter table job add report text")
	if _, broken := permit.RulesOf(s); broken != nil || !s.Table("job").Partial {
		t.Errorf("of the rules it says %v, and of the table %v", broken, s.Table("job").Partial)
	}
}
