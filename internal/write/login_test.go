package write

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Sixteen attempts want a connection all the time, for a minute.
func TestWaitingWritesDoNotFloodPostgresWithLogins(t *testing.T) {
	for name, c := range map[string]struct {
		takes time.Duration
		err   error
		most  int64
	}{
		"it answers none in time":  {connectTimeout, context.DeadlineExceeded, 42},
		"it is a standby":          {10 * time.Millisecond, errSilent, 480},
		"it is of another history": {10 * time.Millisecond, errOtherHistory, 62},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := logins{turns: make(semaphore, loginsAtOnce)}
			var tried atomic.Int64
			var attempts sync.WaitGroup
			for range 16 {
				attempts.Go(func() {
					for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(firstRetry) {
						if err := l.try(t.Context(), 1, func() error { tried.Add(1); time.Sleep(c.takes); return c.err }); err != c.err {
							t.Errorf("%s: got %v", name, err)
						}
					}
				})
			}
			if attempts.Wait(); tried.Load() > c.most {
				t.Errorf("%s: %d logins", name, tried.Load())
			}
			if err := l.try(t.Context(), 2, func() error { return nil }); err != nil {
				t.Errorf("%s: once the node followed another history, it got %v", name, err)
			}
		})
	}
}
