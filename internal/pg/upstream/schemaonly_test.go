package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/seal"
)

// That is how a dump of only the definitions leaves the schema.
func TestLevadasOwnSchemaWithoutRowsIsInstalledAgain(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.exec(ask[string](f, "select 'truncate ' || string_agg('levada.' || tablename, ', ') from pg_tables where schemaname = 'levada'"))
	_, err := f.db.Examine(f.ctx)
	f.must(err)
	f.await("the slot, which no dump has, is dropped", func() bool { return f.db.DropSlot(f.ctx) == nil })
	_, err = f.db.Installation.Install(f.ctx)
	f.must(err)
	f.wantNewEpoch(TailOptions{})
}

func TestExamineRefusesASchemaOfTheAppsAsInstallDoes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t, simpleTable, "create schema levada; create table levada.invoice ()"), tables("t"))
	_, err := f.db.Examine(f.ctx)
	f.wantError(err, ErrSetup, "RENAME TO")
}

// The rows of a backup can follow its definitions in a file of their own, and would collide with an installation's.
func TestNothingIsInstalledBetweenABackupsDefinitionsAndItsRows(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, sealedDDL), tables("item"))
	f.tail.Close()
	f.db.Installation.Remember(ask[string](f, "select database from levada.meta"))
	f.exec(ask[string](f, "select 'truncate ' || string_agg('levada.' || tablename, ', ') from pg_tables where schemaname = 'levada'"))
	_, err := f.db.Installation.Install(f.ctx)
	f.wantError(err, seal.ErrBroken, "levada resume")
	_, err = f.resume(Resumption{})
	f.must(err)
	f.install()
}
