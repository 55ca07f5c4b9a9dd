package retry

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTwoTriesFitInHalfThePromisedTimeHoweverLongAFaultHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pause := Backoff{Most: MostPause}
		for range 1000 {
			began := time.Now()
			pause.Wait(t.Context())
			pause.Wait(t.Context())
			if took := time.Since(began); took > 15*time.Second {
				t.Fatalf("two pauses took %v", took)
			}
		}
	})
}
