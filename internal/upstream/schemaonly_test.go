package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// That is how a dump of only the definitions leaves the schema, and so does a test cleaner.
func TestLevadasOwnSchemaWithoutRowsIsInstalledAgain(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.exec(ask[string](f, "select 'truncate ' || string_agg('levada.' || tablename, ', ') from pg_tables where schemaname = 'levada'"))
	_, err := f.db.Examine(f.ctx)
	f.must(err)
	_, err = f.db.Install(f.ctx)
	f.must(err)
	f.wantNewEpoch(TailOptions{})
}

func TestExamineRefusesASchemaOfTheAppsAsInstallDoes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t, simpleTable, "create schema levada; create table levada.invoice ()"), tables("t"))
	_, err := f.db.Examine(f.ctx)
	f.wantError(err, ErrSetup, "RENAME TO")
}
