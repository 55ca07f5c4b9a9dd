package mutator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// slowBackend rejects each write after this long.
type slowBackend time.Duration

func (b slowBackend) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(time.Duration(b)):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"outcome": "rejected"}`))}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestEachRunOfAMutatorGetsTheFullTime(t *testing.T) {
	for _, c := range []struct {
		run, all, waited time.Duration
		answered         bool
	}{
		{run: 19 * time.Second, all: 57 * time.Second, waited: 57 * time.Second, answered: true},
		{run: time.Hour, all: time.Hour, waited: Timeout},
		{run: 19 * time.Second, all: time.Hour, waited: longestWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, began := NewClient("http://backend", "s", 1), time.Now()
			client.pooled.Transport = slowBackend(c.all)
			answer, err := client.Ask(t.Context(), Request{}, func() Claim {
				if earlier := time.Since(began).Truncate(c.run); earlier > 0 {
					return Claim{Held: true, Rerun: began.Add(earlier)}
				}
				return Claim{Held: true}
			})
			if time.Since(began) != c.waited || (answer.Outcome != "") != c.answered || errors.Is(err, context.DeadlineExceeded) == c.answered {
				t.Errorf("%+v gave %+v, %v after %v", c, answer, err, time.Since(began))
			}
		})
	}
}
