//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

const inPlaceByPsql = `pg_restore --clean --if-exists -f - dump | psql "$APP"`

func TestWritesWaitFromTheFirstStepOfAnyRestore(t *testing.T) {
	t.Run("rejected", stoppedRestore{"-n public", inPlaceByPsql, "indexed", true, client.Values{"id": 2}}.wantSavedAfterwards)
	t.Run("saved", stoppedRestore{"-n public", inPlace, "indexed", true, client.Values{"id": 2, "slug": "own"}}.wantSavedAfterwards)
}
