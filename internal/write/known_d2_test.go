//go:build knownbugs

package write

import (
	"net/http"
	"sync/atomic"
	"testing"
)

// The backend still reaches Postgres, and so passes its probes.
func TestAMutatorThatFailsOnADeadServiceIsNotGivenUp(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(hasty, 0, func(w http.ResponseWriter, r mutatorRequest) bool {
		if mended.Load() || r.ID != 1 {
			return false
		}
		w.WriteHeader(http.StatusInternalServerError)
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.wantItToWait(w)
	mended.Store(true)
	f.wantBothSaved("c")
}
