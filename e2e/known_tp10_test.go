//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestWritesWaitFromTheFirstStepOfAnyRestore(t *testing.T) {
	t.Run("rejected", stoppedRestore{"-n public", inPlaceByPsql, "indexed", false, client.Values{"id": 2}}.wantSavedAfterwards)
	t.Run("saved", stoppedRestore{"-n public", inPlace, "indexed", false, client.Values{"id": 2, "slug": "own"}}.wantSavedAfterwards)
}
