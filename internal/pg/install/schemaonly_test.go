package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// That is how a dump of only the definitions leaves the schema.
func TestLevadasOwnSchemaWithoutRowsIsInstalledAgain(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec(harness.Ask[string](f, "select 'truncate ' || string_agg('levada.' || tablename, ', ') from pg_tables where schemaname = 'levada'"))
	_, err := inspect.Examine(f.Ctx, f.Installation)
	f.Must(err)
	f.Await("the slot, which no dump has, is dropped", func() bool { return epochs.DropUnusedSlot(f.Ctx, f.DB) == nil })
	_, err = f.Installation.Install(f.Ctx)
	f.Must(err)
	f.WantNewEpoch(tail.Options{})
}

func TestExamineRefusesASchemaOfTheAppsAsInstallDoes(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, harness.SimpleTable, "create schema levada; create table levada.invoice ()"), harness.Tables("t"))
	_, err := inspect.Examine(f.Ctx, f.Installation)
	f.WantError(err, pg.ErrSetup, "RENAME TO")
}

// The rows of a backup can follow its definitions in a file of their own, and would collide with an installation's.
func TestNothingIsInstalledBetweenABackupsDefinitionsAndItsRows(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SealedDDL), harness.Tables("item"))
	f.Tail.Close()
	f.Installation.Remember(harness.Ask[string](f, "select database from levada.meta"))
	f.Exec(harness.Ask[string](f, "select 'truncate ' || string_agg('levada.' || tablename, ', ') from pg_tables where schemaname = 'levada'"))
	_, err := f.Installation.Install(f.Ctx)
	f.WantError(err, seal.ErrBroken, "levada resume")
	_, err = f.Resume(restore.Ending{})
	f.Must(err)
	f.Install()
}
