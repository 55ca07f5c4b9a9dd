//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestReloadingANarrowPartitionHidesNothing(t *testing.T) {
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Upkept), harness.Tables("narrow"))
	f.WantUndisturbed("narrow", "a reload", func() { f.Exec("truncate narrow1; insert into narrow values (12)") })
}
