package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The backend follows docs/writes.md. One of its instances freezes, or loses its power, in the midst of one request, so
// Postgres hears nothing more on that connection. All later requests are served by instances that are well.
func TestASilentBackendGivesUpTheLedgersLock(t *testing.T) {
	t.Parallel()
	var w *world
	var frozen atomic.Bool
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct{ Mutator, Ticket string }
		if json.NewDecoder(r.Body).Decode(&request) != nil {
			out.WriteHeader(http.StatusBadRequest)
			return
		}
		conn, err := pgx.Connect(r.Context(), w.Upstream)
		if err != nil {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if request.Mutator == "unlucky" && frozen.CompareAndSwap(false, true) {
			_, _ = conn.Exec(t.Context(), "BEGIN")
			_, _ = conn.Exec(t.Context(), "SELECT levada.claim($1)", request.Ticket)
			context.AfterFunc(t.Context(), func() { conn.Close(context.Background()) })
			out.WriteHeader(http.StatusBadGateway) // from the load balancer
			return
		}
		defer conn.Close(context.Background())
		if _, err := conn.Exec(r.Context(), "SELECT levada.claim($1)", request.Ticket); err != nil {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(out, `{"outcome": "done"}`)
	}))
	t.Cleanup(backend.Close)
	w = start(t, bank.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL)), devcluster.Options{})
	u := w.connect(1, client.Options{})
	control, err := u.Mutate("lucky", nil)
	w.must(err)
	w.must(control.Wait(w.ctx()))

	write, err := u.Mutate("unlucky", nil)
	w.must(err)
	next := u.write(client.Upsert("tally", client.Values{"person": 1, "n": 1}))
	ctx, cancel := context.WithTimeout(t.Context(), 110*time.Second)
	defer cancel()
	if code := codeOf(write.Wait(ctx)); code != "" && code != protocol.GaveUp || next.Wait(ctx) != nil {
		t.Fatalf("after 110 s the write is not settled (%s), and the next waits behind it; the node has given up %d, "+
			"and %s transactions are idle", code, w.stat("writes_given_up"),
			w.value("SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'"))
	}
}
