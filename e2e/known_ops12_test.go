//go:build knownbugs

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestNobodyWaitsForOtherUsersZonesAfterPostgresRestarts(t *testing.T) {
	const byDay = `{"from": "booking",
		"computed": {"day": {"expr": ["day", ["col", "at"]], "zone": {"param": "zone"}}}}`
	w := start(t, bookings, devcluster.Options{})
	holder := w.holdTable(`{"from": "booking"}`)
	delayAfterRestart := func() time.Duration {
		w.Postgres.Shutdown()
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
		began := time.Now()
		holder.commitMark(patience)
		return time.Since(began).Round(time.Millisecond)
	}
	without, other := delayAfterRestart(), w.connect(2, client.Options{})
	const zones = `SELECT string_agg(name, ' ') FROM pg_timezone_names
		WHERE name ~ '^(Africa|America|Asia|Europe)/[A-Za-z_]+$'`
	for zone := range strings.FieldsSeq(w.value(zones)) {
		_, _ = other.open(byDay, client.Values{"zone": zone}).Complete(w.ctx()) // a refusal has the zone read too
	}
	if with := delayAfterRestart(); with > without+2*time.Second {
		t.Errorf("with other users' zones a commit took %v, and without them %v", with, without)
	}
}
