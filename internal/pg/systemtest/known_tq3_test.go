//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAPolledTableWithoutAPrimaryKeyTakesUpdatesAfterANewPartition(t *testing.T) {
	f := harness.FollowOwnServer(t, false, `create table m (id int not null, part int not null, unique (id, part)) partition by list (part);
		create table a partition of m for values in (1)`, harness.Tables("m"))
	f.Tail.Close()
	f.Exec("create table b partition of m for values in (2)", "update m set id = id")
}
