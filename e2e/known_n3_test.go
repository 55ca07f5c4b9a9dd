//go:build knownbugs

package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

func TestTheOwnerCanDumpADatabaseWithLevada(t *testing.T) {
	asApp, asLevada := deployForTheOwner(t, "CREATE TABLE todo (id int PRIMARY KEY); INSERT INTO todo VALUES (1)")
	// pg_dump locks and reads every table. This does the same, also where pg_dump is not installed or is too old.
	const readEveryTable = `DO $$ DECLARE name text; BEGIN
		FOR name IN SELECT format('%I.%I', schemaname, tablename) FROM pg_tables
			WHERE schemaname NOT IN ('pg_catalog', 'information_schema')
		LOOP EXECUTE format('LOCK TABLE %s IN ACCESS SHARE MODE; SELECT count(*) FROM %1$s', name); END LOOP; END $$`
	pgtest.Exec(t, asApp, readEveryTable)
	hasPgDump := exec.Command("pg_dump", asApp).Run() == nil
	w := start(t, app{config: `{"tables": {"todo": {}}, "rules": {"todo": {"read": true}}}`}, devcluster.Options{Upstream: asLevada})
	pgtest.Exec(t, asLevada, strings.Join(w.example("docs/deploying.md", "GRANT USAGE"), "\n"))
	if _, err := pgtest.Connect(t, asApp).Exec(w.ctx(), readEveryTable); err != nil {
		t.Errorf("reading every table worked until Levada was started, and now ends with: %v", err)
	}
	if !hasPgDump {
		return
	}
	for _, flags := range [][]string{nil, {"--schema-only"}} {
		var complaint strings.Builder
		dump := exec.Command("pg_dump", append(flags, asApp)...)
		if dump.Stderr = &complaint; dump.Run() != nil {
			t.Errorf("pg_dump %v worked until Levada was started, and now says: %s", flags, complaint.String())
		}
	}
}

// deployForTheOwner makes the database and the two roles of docs/deploying.md, and has the role app run the app's migrations.
// It returns the URLs of the roles app and levada.
func deployForTheOwner(t *testing.T, migrations ...string) (asApp, asLevada string) {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE app LOGIN", "CREATE DATABASE app OWNER app")
	url := server.URL("app")
	pgtest.Exec(t, url, (&world{T: t}).example("docs/deploying.md", "CREATE ROLE")...)
	asApp, asLevada = strings.Replace(url, "postgres@", "app@", 1), strings.Replace(url, "postgres@", "levada@", 1)
	pgtest.Exec(t, asApp, migrations...)
	return asApp, asLevada
}
