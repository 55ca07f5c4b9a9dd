package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/store"
)

func TestClientsAreKeptWaitingOnlyForANewEpochAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(Config{})
		e.End(store.ErrDamaged)
		if e.State().Renewing {
			t.Error("for a copy that only this node lacks")
		}
		e.End(follow.ErrNewEpoch)
		if !e.State().Renewing {
			t.Error("not for a new epoch")
		}
		time.Sleep(renewal)
		if e.State().Renewing {
			t.Error("for ever")
		}
	})
}
