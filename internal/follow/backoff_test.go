package follow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTwoTriesFitInHalfThePromisedTimeHoweverLongAFaultHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pause := backoff{most: mostPause}
		for range 1000 {
			began := time.Now()
			pause.wait(t.Context())
			pause.wait(t.Context())
			if took := time.Since(began); took > 15*time.Second {
				t.Fatalf("two pauses took %v", took)
			}
		}
	})
}
