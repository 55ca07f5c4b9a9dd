//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAnInsertAfterTheRestoreOfAReadOnlyTableDoesNotCountAsTheDumps(t *testing.T) {
	w := start(t, filing, devcluster.Options{})
	w.exec("INSERT INTO folder DEFAULT VALUES")
	if w.fileInSecondFolder(func() { w.replaceFolders(); w.resume() }) == nil {
		t.Error("a queued write has referred to a new row")
	}
}
