package e2e

import (
	"context"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A service passes on JSON from elsewhere, in which one text is in Latin-1. json.Valid and json.Marshal accept that.
func TestAWriteOfInvalidUTF8DoesNotStopTheClient(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	for i, body := range []string{"\"caf\xc3\xa9\"", "\"caf\xe9\""} {
		options := client.Options{Storage: client.File(filepath.Join(t.TempDir(), "state"))}
		u := w.connect(1, options)
		u.complete(myTally, nil)
		// An error here, or a rejection, would be fine.
		_, _ = u.Write(client.Insert("note", client.Values{"id": 1000 + i, "team": 1, "body": json.RawMessage(body)}))
		u.Close()

		u = w.connect(1, options) // as after a restart
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		err := u.write(client.Upsert("tally", client.Values{"person": 1, "n": i})).Wait(ctx)
		cancel()
		if err != nil {
			t.Errorf("after the value %q and a restart, a good write ends with %q; the client has stopped with: %v",
				body, err, u.Snapshot().Stopped)
		}
	}
}
