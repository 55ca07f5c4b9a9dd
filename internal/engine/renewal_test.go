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
		if e.End(store.ErrDamaged); e.State().Renewing {
			t.Error("for a copy that only this node lacks")
		}
		if e.End(follow.ErrNewEpoch); !e.State().Renewing {
			t.Error("not for a new epoch")
		}
		if time.Sleep(renewal); e.State().Renewing {
			t.Error("for ever")
		}
	})
}
