//go:build knownbugs

package write

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func (f *fixture) wantItToWait(w *Writer) {
	f.Helper()
	if f.untilItHasFailedOften(w); w.givenUp.Load() > 0 {
		f.Fatal("the write was given up for a fault that would have passed")
	}
}

func TestAShortWaitForARowCostsNoWrite(t *testing.T) {
	f := newFixture(t, "CREATE TABLE hot AS SELECT 0 AS n")
	commit := f.begin("SELECT FROM hot FOR UPDATE")
	w := f.backendOf(hasty, http.StatusInternalServerError, nil)
	f.submitSQL(w, "c", "SET LOCAL lock_timeout = 50; UPDATE hot SET n = 1")
	f.wantItToWait(w)
	commit()
	f.wantBothSaved("c")
}

func TestAMutatorThatHangsOnADeadServiceIsNotGivenUp(t *testing.T) {
	f := newFixture(t)
	var mended atomic.Bool
	w := f.backendOf(Config{giveUpAfter: hasty.giveUpAfter}, 0, func(w http.ResponseWriter, r mutatorRequest) bool {
		if mended.Load() || r.ID == 0 {
			return false
		}
		w.WriteHeader(http.StatusGatewayTimeout) // as a backend does whose mutator has run out of time
		return true
	})
	f.submitSQL(w, "c", "SELECT")
	f.wantItToWait(w)
	mended.Store(true)
	f.wantBothSaved("c")
}
