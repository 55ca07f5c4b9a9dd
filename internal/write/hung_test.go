package write

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/write/mutator"
)

func TestAWriteThatHungOnceWaitsForNoOtherOnceTheBackendHasRoom(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		_ = json.NewDecoder(r.Body).Decode(&request)
		w.Header().Set("Levada-Heeds", "optional")
		if requests.Add(1) < 3 || !request.Optional {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done"})
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	b := newBackend(server.URL, "s")
	for range hangingRequests {
		_, _ = b.hanging.take(ctx, "stuck", false) // and never left
	}
	_, _, _ = b.send(ctx, pending{}, mutator.Request{}, false) // its first attempt fails
	if answer, _, err := b.send(ctx, pending{earlier: shown{hung: true}}, mutator.Request{}, true); answer.Outcome != "done" {
		t.Error(err)
	}
}
