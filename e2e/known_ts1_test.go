//go:build knownbugs

package e2e

import "testing"

func TestAnInsertBeforeAnUndoneRestoreIsResumedDoesNotCountAsTheOriginals(t *testing.T) {
	undoRestore(t, func(w *world, insert func()) { insert(); w.resume() })
}
