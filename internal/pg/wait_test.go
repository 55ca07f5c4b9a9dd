package pg

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkThatOutlastsItsLimitIsNotBegunAgainForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		patience := Patience{Least: 5 * time.Second}
		passes := func(needs time.Duration) bool {
			return patience.Try(t.Context(), func(ctx context.Context) error { Pause(ctx, needs); return ctx.Err() }) == nil
		}
		for try, want := range []bool{false, false, true, true} {
			if passes(12*time.Second) != want {
				t.Fatalf("try %d passed: %t", try+1, !want)
			}
		}
		if passes(0); passes(0) && passes(6*time.Second) {
			t.Error("it is still patient, though Postgres is quick again")
		}
	})
}
