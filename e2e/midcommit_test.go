package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// An import adds its rows under one team, and sorts them into their own teams before it commits. So team 1 has 100 notes at
// every committed version, and its query is never near its budget of 50,000 rows.
func TestRowsThatMatchOnlyMidCommitRefuseNoQuery(t *testing.T) {
	for name, rows := range map[string]int{"control: 40,000 rows": 40_000, "200,000 rows": 200_000} {
		t.Run(name, func(t *testing.T) {
			w := start(t, bank, devcluster.Options{})
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.exec(fmt.Sprintf(`BEGIN;
				INSERT INTO note SELECT 1000 + n, 1, 'imported note ' || n FROM generate_series(1, %d) n;
				UPDATE note SET team = 100 + id %% 50 WHERE id > 1000;
				COMMIT`, rows))
			w.must(u.CatchUp(w.ctx()))
			if r := notes.Result(); r.State != client.Complete || len(r.Rows) != 100 {
				t.Errorf("Postgres has %s notes of the team; the client has %d, in the state %v: %v",
					w.value("SELECT count(*) FROM note WHERE team = 1"), len(r.Rows), r.State, r.Reason)
			}
		})
	}
}
