// Package patchtest makes patches for tests of their compression.
package patchtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// Of puts the rows with ids from first on. A row's bytes depend only on its id.
func Of(step uint64, first, rows int) []byte {
	p := protocol.Patch{FromStep: step, PutCount: rows}
	for id := first; id < first+rows; id++ {
		p.Puts = p.Puts.Append(1, fmt.Appendf(nil, "issue %d has the title %x", id, rand.NewPCG(uint64(id), 0).Uint64()))
	}
	return p.Append(nil)
}

// WantSame fails unless got, which may be compressed, is the patch that is wanted.
func WantSame(t *testing.T, got, want []byte) {
	t.Helper()
	var p protocol.Patch
	if err := p.Decode(got); err != nil || !bytes.Equal(p.Append(nil), want) {
		t.Fatalf("a patch of %d bytes did not survive: %v", len(want), err)
	}
}
