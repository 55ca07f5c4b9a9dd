//go:build knownbugs

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAPowerCutThatLosesNothingPutsNoIDInDoubt(t *testing.T) {
	for range 6 { // the log may happen to have stored the last commit
		editAcrossACrash(t, devcluster.Options{}, func(w *world) {
			w.must(os.Remove(filepath.Join(w.Nodes[0].Data, "copy.shown"))) // it is never synced
		})
	}
}
