package project

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/write"
)

// resume does what an operator would after a reset of the database, or a migration that has replaced a table. The caller
// has found that every table of the configuration is there. If the reset goes on to replace one, this is done again.
func (r *Reloader) resume(ctx context.Context, nodeRuns bool) error {
	c, db, err := r.open()
	if err != nil {
		return err
	}
	s, err := seal.ReadFrom(ctx, db)
	if err != nil || s.Installed && !s.Foreign() && len(s.Replaced) == 0 && !s.Lost { // for a table that is gone, an apply will do
		return err
	}
	if !s.Installed && !nodeRuns {
		_, noFolder := os.Stat(filepath.Join(DataDir, "node0"))
		slots, err := inspect.Slots(ctx, db)
		if err != nil || noFolder != nil && !slices.ContainsFunc(slots, func(s inspect.Slot) bool { return s.Ours }) {
			return err // the database is a new one, in which the node installs
		}
	}
	_, err = restore.Ending{
		Reset: true, Reassign: install.Reassign{All: true}, StandbyPatience: 30 * time.Second, CheckRules: c.CheckRules,
		InstallLedger: func(ctx context.Context) error { return write.Install(ctx, r.Upstream) },
	}.End(ctx, db)
	if err == nil {
		r.Say("The database was reset or a table was replaced, so the node copies your tables again.")
	}
	return err
}
