package admit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullLineSaysWhenHalfOfItWillHaveGone(t *testing.T) {
	a := NewLine(Config{Loading: 2, Waiting: 3})
	a.waiting.Store(3)
	a.loadTime.Store(int64(4 * time.Second))
	if refusal := a.Enter(); refusal == nil || refusal.RetryMS != 3000 {
		t.Errorf("with a line of 6 s: %+v", refusal)
	}
}

func TestACrowdGivesWayToABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks := 0
		a := NewLine(Config{Engine: func() Engine { return Engine{} }, Backlogged: func() bool { looks++; return looks < 3 }})
		a.giveWay(context.Background())
		if looks > 0 {
			t.Error("a lone arrival gave way")
		}
		a.waiting.Store(Crowd + 1)
		a.giveWay(context.Background())
		if looks < 2 {
			t.Error("a crowd did not")
		}
		a.cfg.Backlogged = func() bool { return true }
		a.giveWay(context.Background()) // and even a link that stays full lets it in at last
	})
}
