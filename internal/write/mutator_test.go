package write

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

func TestAUserWithManySocketsTakesOnlyAFewRequestsToTheBackend(t *testing.T) {
	stuck := make(chan struct{}, 2*backendRequests)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		_ = json.NewDecoder(r.Body).Decode(&request)
		if request.Mutator == "greedy" {
			stuck <- struct{}{}
			<-r.Context().Done()
		}
		_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done"})
	}))
	defer server.Close()
	b := newBackend(server.URL, "s")
	ctx, cancel := context.WithCancel(t.Context())
	run := func(user string) outcome {
		claims := query.Values{"sub": json.RawMessage(`"` + user + `"`)}
		p := pending{write: &protocol.Write{Mutator: user}, claims: claims}
		return b.run(ctx, ticket{}, p, requestFor(ticket{}, p, mutator.Tables{}, nil), false)
	}
	var greedy sync.WaitGroup
	for range cap(stuck) {
		greedy.Go(func() { run("greedy") })
	}
	for range writesForUser {
		<-stuck
	}
	if o := run("modest"); o.retry != nil || len(stuck) > 0 {
		t.Errorf("another user's write gave %v, beside %d of the greedy one", o.retry, writesForUser+len(stuck))
	}
	cancel()
	greedy.Wait()
}

func TestARequestRepeatsLongIntegersAsText(t *testing.T) {
	for args, want := range map[string]string{
		`[7, "1234567890123456789", 0.30000000000000004]`: "",
		`[1234567890.123456789]`:                          `{"args":[1234567890.123456789],"claims":{"sub":1}}`,
		`[1234567890123456789]`:                           `{"args":[1234567890123456789],"claims":{"sub":1}}`,
	} {
		if got := requestFor(ticket{}, pending{write: &protocol.Write{Args: json.RawMessage(args)}, claims: personOne}, mutator.Tables{}, nil).Exact; got != want {
			t.Errorf("%s gives %q", args, got)
		}
	}
}
