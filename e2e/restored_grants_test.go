package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestResumeMendsTheGrantsThatAMissingRoleHasLost(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, numberedBank(), devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	w.Nodes[0].Kill()
	w.exec(`CREATE ROLE backend; CREATE ROLE stranger; CREATE ROLE absent;
		GRANT USAGE ON SCHEMA levada TO backend, absent; GRANT SELECT ON levada.ledger TO absent;
		GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO backend;
		GRANT EXECUTE ON FUNCTION levada.on_event, levada.on_detach TO absent`)
	run(`pg_dump -Fc -f dump "$APP"`)
	run(freeSlots + afresh + `psql "$SERVER" -c 'DROP ROLE IF EXISTS absent'`)
	run(`pg_restore -d "$APP" dump || true`)
	w.resume("--whole")
	for _, right := range strings.Split(`has_schema_privilege('backend', 'levada', 'usage')
		has_schema_privilege('pg_database_owner', 'levada', 'usage')
		has_table_privilege('pg_database_owner', 'levada.ledger', 'select')
		NOT has_schema_privilege('stranger', 'levada', 'usage')
		NOT has_function_privilege('stranger', 'levada.on_event'::regproc, 'execute')
		NOT has_function_privilege('stranger', 'levada.on_detach'::regproc, 'execute')`, "\n\t\t") {
		if w.value("SELECT "+right) != "true" {
			t.Errorf("this does not hold: %s", right)
		}
	}
}
