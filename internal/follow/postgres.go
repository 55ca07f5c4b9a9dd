package follow

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// postgresState is what Postgres says that a copy should be of.
type postgresState struct {
	origin store.Origin
	secret []byte
	ledger uint32
}

// awaitPostgres returns the current epoch, once it has made sure that the data folder and the log are this database's.
func (f *Follower) awaitPostgres(ctx context.Context) (*postgresState, error) {
	db, ours := f.config.Upstream, f.copy.Origin()
	var identity install.Identity
	identify := func(ctx context.Context) (err error) {
		identity, err = f.config.Installation.Identity(ctx)
		return err
	}
	if err := retry.Ask(ctx, f.logger, identify); err != nil {
		return nil, err
	}
	for {
		if err := f.Check(ctx, identity.Database); err != nil {
			return nil, err
		}
		if f.config.Identified != nil {
			f.config.Identified(identity)
		}
		before := identity
		current := &postgresState{origin: store.Origin{Database: before.Database}, secret: before.Secret, ledger: before.Ledger}
		err := retry.Ask(ctx, f.logger, func(ctx context.Context) (err error) {
			if current.origin.History, err = f.testify(ctx, before.Database); err != nil {
				return err
			}
			current.origin.Epoch, err = epochs.Current(ctx, db)
			if had := f.had(before.Database); err == nil && had.Epoch.Schema != nil &&
				!bytes.Equal(had.Epoch.Schema.Stored, current.origin.Epoch.Schema.Stored) {
				err = f.config.Installation.CloseIfGoneBack(ctx, had.Database, had.Epoch.Schema)
			}
			if err == nil && current.origin.Epoch.ID == ours.Epoch.ID {
				// Postgres may have been put back to before our copy.
				err = epochs.CheckCopy(ctx, db, ours.Epoch.ID, f.copy.Line(), f.copy.Version())
			}
			if err != nil {
				return err
			}
			return identify(ctx) // a restore may have come during the wait for an epoch
		})
		if err != nil || identity.Ledger == before.Ledger && bytes.Equal(identity.Secret, before.Secret) {
			return current, err
		}
	}
}

// recallColumns tells Postgres which columns were synced, which only this folder may know after a restore. It comes before each
// new copy.
func (f *Follower) recallColumns(ctx context.Context, current *postgresState) error {
	had := f.had(current.origin.Database).Epoch
	if had.Schema == nil || had.ID == current.origin.Epoch.ID {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return pg.WithConn(ctx, f.config.Upstream, func(conn *pgx.Conn) error { return install.RecallColumns(ctx, conn, had.Schema) })
}

// Schema returns the last that the folder has had from a database that has passed Check, or nil. It must not be called
// while Run is running.
func (f *Follower) Schema(database string) *row.Schema { return f.had(database).Epoch.Schema }

// Database returns the name of the database that the copy is of, or "". It must not be called while Run is running.
func (f *Follower) Database() string { return f.copy.Origin().Database }

// Check fails if the data folder or the log belongs to another database. It must not be called while Run is running.
func (f *Follower) Check(ctx context.Context, database string) error {
	if ours := f.Database(); ours != "" && ours != database && !f.config.Installation.Renamed(ctx, f.copy.Committed()) {
		return fmt.Errorf("%s: %w", f.config.Dir, ErrWrongDatabase)
	}
	if f.logOf == database { // asking again would wait for JetStream, which no copy needs
		return nil
	}
	err := f.config.Log.Check(ctx, database)
	if err == nil {
		f.logOf = database
	}
	return err
}
