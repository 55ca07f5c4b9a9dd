package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func (w *world) doctor() string {
	w.Helper()
	said := w.levada("doctor", "--upstream", w.Upstream, "--data", w.TempDir(), "--any-query")
	said.want(0)
	return said.text
}

func TestDoctorListsTheTablesWhoseKeysAreAllUUIDs(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(`CREATE DOMAIN key AS uuid; CREATE TABLE team (id serial PRIMARY KEY); CREATE TABLE tag (id key PRIMARY KEY);
		CREATE TABLE note (id uuid PRIMARY KEY, tag uuid REFERENCES tag, ticket int, body varchar(9));
		CREATE TRIGGER quiet BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE TABLE seat (id uuid PRIMARY KEY, team int REFERENCES team); CREATE TABLE line (note uuid, n int, PRIMARY KEY (note, n));
		CREATE TABLE unsynced (id uuid PRIMARY KEY)`, "team", "tag", "note", "seat", "line"), devcluster.Options{})
	want := []string{"note: other columns: ticket integer, body character varying(9); triggers: quiet", "tag: other columns: none; triggers: none"}
	if got := find(w.doctor(), `(\w+: other columns: .*)`); !slices.Equal(got, want) {
		t.Errorf("it lists %q", got)
	}
}

func TestDoctorsFilterLetsADumpWithoutTheSchemaLevadaBeRestoredWithNoError(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, openTables("CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED)", "t"),
		devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	w.connect(1, client.Options{}).save(client.Insert("t", client.Values{"id": 1}))
	filter, run := find(w.doctor(), `(pg_restore --list .*)`)[0], w.postgresPrograms(bin+":"+os.Getenv("PATH"))
	w.must(w.Nodes[0].Stop())
	const restore = `pg_restore --single-transaction -d "$APP" app.dump`
	w.until("the database is empty", func() bool {
		return run(`test -f app.dump || pg_dump -Fc -N levada -f app.dump "$APP"; ` + freeSlots + afresh + filter)
	})
	if run(restore) || !run(restore+" --use-list app.list") {
		t.Fatal("the filter is needless, or not enough")
	}
	w.db.Reset()
	w.resume()
	w.restart(w.Nodes[0])
	u := w.connect(1, client.Options{})
	u.save(client.Insert("t", client.Values{"id": 2}))
	u.agree(u.complete(`{"from": "t"}`, nil), "SELECT * FROM t ORDER BY id")
}
