package e2e

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// The backend refuses every write, with its argument as the message.
func TestARejectionIsStoredWhateverTheEncoding(t *testing.T) {
	t.Parallel()
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct{ Args string }
		_ = json.NewDecoder(r.Body).Decode(&request)
		_ = json.NewEncoder(out).Encode(map[string]string{"outcome": "rejected", "message": request.Args})
	}))
	t.Cleanup(backend.Close)
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	pgtest.Exec(t, server.URL("postgres"), "CREATE DATABASE old ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
	pgtest.Exec(t, server.URL("postgres"), "CREATE DATABASE trial TEMPLATE old")
	pgtest.Exec(t, server.URL("trial"), bank.ddl)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	trial, err := devcluster.Start(ctx, devcluster.Options{
		Binary: os.Getenv("LEVADA_TEST_BINARY"), Config: bank.configText(), Upstream: server.URL("trial")})
	if err != nil && strings.Contains(strings.ToUpper(err.Error()), "UTF") {
		return // such a database is refused, with the reason
	} else if err == nil {
		_ = trial.Stop()
	}
	w := start(t, bank.with("mutators", `{"url": `+strconv.Quote(backend.URL)+`, "secret": "s"}`),
		devcluster.Options{Upstream: server.URL("old")})
	want := func(name string, write *client.Write, code protocol.Code) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if err := write.Wait(ctx); codeOf(err) != code {
			t.Errorf("%s: got %v, want %s", name, err, code)
		}
	}
	for _, message := range []string{"You can't do that", "You can’t do that"} {
		write, err := w.connect(1, client.Options{}).Mutate("refuse", message)
		w.must(err)
		want("the message "+message, write, protocol.Mutator)
	}
	for _, value := range []string{"5 $", "5 €"} {
		write := w.connect(1, client.Options{}).write(client.Upsert("tally", client.Values{"person": 1, "n": value}))
		want("the number "+value, write, protocol.BadWrite)
	}
}
