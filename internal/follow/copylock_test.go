package follow

import (
	"testing"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// It has a server of its own, since its open transaction would hold up every other test's copy.
func TestANodeThatIsCutOffFromTheLogGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	w := startWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), 3)
	await(t, "an epoch", func() bool { return w.number("select count(id) from levada.epoch") == 1 })
	open := pgtest.Connect(t, w.url)
	_, err := open.Exec(t.Context(), "begin; select pg_current_xact_id()")
	must(t, err)
	only := "nats://" + w.servers[0].role.Listen
	log, err := changelog.Connect(changelog.Config{URLs: only, Secret: clusterSecret, Logger: testLogger(t)})
	must(t, err)
	t.Cleanup(log.Close)
	startNode(t, w.url, t.TempDir(), log)
	await(t, "its copy to begin", func() bool {
		return w.number(`select count(*) from pg_replication_slots where slot_name like 'levada\_copy\_%'`) > 0
	})
	w.servers[0].kill()
	_, err = open.Exec(t.Context(), "commit")
	must(t, err)
	w.current()
}
