package phases

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedPhasesAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		End(t.Context(), "unwatched")
		ctx := With(t.Context(), Start())
		for i, name := range []string{"ask", "read", "ask"} {
			time.Sleep(time.Duration(i+1) * time.Second)
			End(ctx, name)
		}
		if got, want := Of(ctx).LogValue().String(), "[all=6s ask=4s read=2s]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}
