package e2e

import (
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
