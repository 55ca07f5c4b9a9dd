package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

var bookings = openTables(`CREATE TABLE booking (id int PRIMARY KEY, at timestamptz);
	DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''America/New_York''', current_database()); END $$`, "booking")

func TestAWrittenTimeWithNoOffsetIsInTheDatabasesZone(t *testing.T) {
	t.Parallel()
	w := start(t, bookings, devcluster.Options{})
	w.connect(1, client.Options{}).save(client.Insert("booking", client.Values{"id": 1, "at": "2026-02-02T09:00"}))
	if at := w.value("SELECT (at AT TIME ZONE 'UTC')::text FROM booking"); at != "2026-02-02 14:00:00" {
		t.Errorf("nine in New York was saved as %s UTC", at)
	}
}

func TestAnUpgradeIsRefusedWhileARuleOrAQueryHasATimeWithNoOffset(t *testing.T) {
	t.Parallel()
	w := start(t, bookings, devcluster.Options{})
	w.Nodes[0].Interrupt()
	w.exec("UPDATE levada.meta SET version = 28")
	s := w.shell("LEVADA_UPSTREAM=" + w.Upstream)
	w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), bookings.configText(), 0o600))
	const since = `["at", ">=", "2026-02-01"]`
	for place, stored := range map[string]string{
		"rules.booking.read": `{"rules": {"read": ` + since + `}, "queries": {}}`,
		"queries.late":       `{"rules": {}, "queries": {"late": {"from": "booking", "where": ` + since + `}}}`,
	} {
		w.exec(`SELECT levada.renote(name, jsonb_build_object('wanted', note->'wanted' || '` + stored + `'), false)
			FROM levada.synced WHERE name = 'booking'`)
		s.run("levada serve --listen 127.0.0.1:0 --admin '' --any-query --allow-weak-secrets").want(1, "nothing was upgraded", place, "an offset")
	}
}
