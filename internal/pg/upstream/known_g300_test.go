//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestATableWhoseFunctionsNeedTheAppsPathIsCopiedAndFilled(t *testing.T) {
	copyAndFill(t, pgtest.Database(t, needsAppsPath), "insert into t values (301, 'new')")
}
