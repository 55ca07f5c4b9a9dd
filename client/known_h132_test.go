//go:build knownbugs

package client

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestObservedPatchesThatWaitShareOneSave(t *testing.T) {
	patchesShareSaves(t, Observer{Applied: func(*protocol.Patch, protocol.Position) {}})
}
