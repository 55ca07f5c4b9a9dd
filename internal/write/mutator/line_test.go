package mutator

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// oneAtATime is a backend with a pool of one connection.
type oneAtATime struct {
	turn     chan struct{}
	requests atomic.Int64
}

func (b *oneAtATime) RoundTrip(*http.Request) (*http.Response, error) {
	b.requests.Add(1)
	b.turn <- struct{}{}
	time.Sleep(300 * time.Millisecond)
	<-b.turn
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"outcome": "done"}`))}, nil
}

func TestRequestsThatWaitInABackendsLineAreSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 64
		backend, c := &oneAtATime{turn: make(chan struct{}, 1)}, NewClient("http://backend.test", "secret", writes)
		c.pooled.Transport, c.fresh.Transport = backend, backend
		var asking sync.WaitGroup
		for range writes {
			asking.Go(func() {
				if _, err := c.Ask(t.Context(), Request{}, func() Claim { return Claim{} }); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		asking.Wait()
		time.Sleep(time.Minute)
		if backend.requests.Load() != writes {
			t.Errorf("%d writes took %d requests", writes, backend.requests.Load())
		}
	})
}
