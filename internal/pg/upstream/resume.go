package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// Resumption is the operator's word that a restore, or a migration that replaced a table, has ended.
type Resumption struct {
	// Migrated says that no saved write was lost.
	Migrated bool
	// RowsOnly says that saved writes were lost although no table was replaced, as by the restore of rows or of a partition.
	RowsOnly bool
	// Reset says that the tables were made afresh and are no backup's, so none has a column that was dropped for a reason.
	Reset bool
	// Mutators says that the app has some, so a client's write may have changed any table.
	Mutators bool
	// StandbyPatience, unless it is zero, is how long a migration waits for the standbys, as ApplyDurably does.
	StandbyPatience time.Duration
	// CheckRules is Apply's check.
	CheckRules func(*row.Schema) error
	// InstallLedger installs the ledger's functions, before any write is let in.
	InstallLedger func(context.Context) error
}

// Resume installs what is missing, applies the DB's tables and rules, and renews the seal. It reports whether the client
// ids have expired. It refuses a database that plainly is not whole yet, and may be run again after any failure.
func (r Resumption) Resume(ctx context.Context, db *DB) (expired bool, _ error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return false, explainConnect(err)
	}
	defer hangUp(conn)
	found, err := seal.Read(ctx, conn)
	switch {
	case err != nil:
		return false, explainOwnership(err)
	case found.Partial:
		return false, errors.New("the schema levada lacks its keys, so the restore has not ended; if it has failed, run it again")
	case r.Migrated && (found.NewLedger || !found.Installed):
		return false, errors.New("the ledger was replaced or is missing, which no migration does: leave out --migrated")
	}
	wanted := db.Wanted
	if blind, err := isBlind(ctx, conn, found); err != nil {
		return false, err
	} else if blind {
		wanted = wanted.withAllColumns()
	}
	described, err := wanted.describeUninstalled(ctx, conn)
	if err == nil {
		err = r.CheckRules(described.schema)
	}
	if err != nil {
		return false, fmt.Errorf("nothing was changed, since the restore has not ended or the file does not fit the database: %w", err)
	}
	if _, err := conn.Exec(ctx, "rollback"); err != nil {
		return false, err
	}
	stayed, err := found.Stayed(ctx, conn)
	if err != nil {
		return false, err
	}
	if err := db.Installation.runInstall(ctx, conn, resuming); err != nil {
		return false, err
	}
	if err := r.InstallLedger(ctx); err != nil {
		return false, err
	}
	if !r.Migrated {
		if err := mendGrants(ctx, conn); err != nil {
			return false, err
		}
	}
	if err := setIdentities(ctx, conn, described.notes); err != nil {
		return false, err
	}
	err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		if _, err := conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
			return err
		}
		now, err := seal.Read(ctx, conn) // another resume may have had the lock
		if err != nil {
			return err
		}
		if _, err := storeTables(ctx, conn, db.Wanted.sources); err != nil || r.Migrated && !now.Stopped() {
			return err
		}
		if _, err := conn.Exec(ctx, "update levada.seal set blind = false where $1", r.Reset); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, chooseLineSQL+" where not $1", r.Migrated); err != nil {
			return err
		}
		if !found.Kept() {
			if err := failover.AskAgain(ctx, conn); err != nil {
				return err
			}
		}
		if err := seal.Renew(ctx, conn); err != nil || r.Migrated {
			return err
		}
		misfit, err := r.misfit(ctx, conn, found, now, stayed)
		if expired = misfit != seal.InStep; err == nil {
			err = misfit.Expire(ctx, conn, stayed, r.Mutators)
		}
		if err == nil {
			err = addCut(ctx, conn, found, now, stayed, misfit)
		}
		if err == nil {
			_, err = conn.Exec(ctx, doubtColumnsSQL)
		}
		return err
	})
	if err == nil && !r.Migrated {
		err = readRestoredKeys(ctx, db)
	}
	if err == nil && r.Migrated && r.StandbyPatience > 0 {
		err = awaitStandbys(ctx, conn, db.FailoverMayLoseWrites, r.StandbyPatience)
	}
	return expired || !found.Installed, err
}

// addCut records which ids have come through, and whether that is all of them.
func addCut(ctx context.Context, conn *pgx.Conn, found, now seal.State, stayed []uint32, misfit seal.Misfit) (err error) {
	replaced := found.NewLedger || !found.Installed || len(now.Replaced) > 0
	sameFiles, intact := found.Kept(), false
	if found.Moved && !replaced {
		if err = conn.QueryRow(ctx, upgradedSQL).Scan(&sameFiles); err == nil && !sameFiles {
			_, err = conn.Exec(ctx, copiedSQL)
		}
	}
	if err == nil && sameFiles { // these may be restored files, or a former primary's
		_, err = conn.Exec(ctx, BeginRunSQL)
	}
	if err == nil && sameFiles && !replaced && !now.Unsealed && misfit == seal.InStep {
		err = conn.QueryRow(ctx, "select levada.has_all_ids()").Scan(&intact)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "select levada.cut_by_dump("+HistorySQL+", $1, $2, $3)", stayed, found.NewLedger, replaced)
	}
	if err == nil && intact {
		_, err = conn.Exec(ctx, intactSQL)
	}
	return err
}

// misfit takes the seal as it was found, and as it was once Levada had been installed.
func (r Resumption) misfit(ctx context.Context, conn *pgx.Conn, found, now seal.State, stayed []uint32) (seal.Misfit, error) {
	if found.NewLedger {
		var written bool
		err := conn.QueryRow(ctx, `select exists (select from levada.sealed
			where relation = any ($1) and (writable or name in (table levada.written)))
			or levada.has_side_effects(detached => true)`, stayed).Scan(&written) // the restore drops a trigger that its dump lacks
		if err != nil || (written || r.Mutators) && len(stayed) > 0 {
			return seal.TablesAhead, err
		}
	}
	if r.RowsOnly || found.Kept() && (now.Unsealed || len(now.Replaced) > 0) {
		return seal.LedgerAhead, nil
	}
	return seal.InStep, nil // a ledger that came with the tables knows by itself which writes are lost
}

// WithConn lends a connection to the app's database, with Levada's settings.
func WithConn(ctx context.Context, db *DB, use func(*pgx.Conn) error) error {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	return use(conn)
}

// ReadSeal is seal.Read on a connection of its own.
func ReadSeal(ctx context.Context, db *DB) (s seal.State, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) error {
		s, err = seal.Read(ctx, conn)
		return explainOwnership(err)
	})
	return s, err
}

func sealNeed(s seal.State) []Need {
	if !s.Broken() {
		return nil
	}
	which := "Writes"
	if !s.Stopped() {
		which = "Writes that need a missing table"
	}
	why, when, command := s.Explain()
	return []Need{{Kind: "resume", Why: which + " wait, because " + why + ". " + when, Command: command}}
}

func brokenSealNeed(ctx context.Context, conn *pgx.Conn) ([]Need, error) {
	s, err := seal.Read(ctx, conn)
	if err != nil {
		return nil, err
	}
	if s.Broken() {
		return sealNeed(s), nil
	}
	return blindTablesNeed(ctx, conn)
}

// checkMayMint fails if a restore has dropped the publication along with tables, since it will make its own.
func checkMayMint(ctx context.Context, conn *pgx.Conn) error {
	s, err := seal.Read(ctx, conn)
	if err != nil || !s.Broken() {
		return err
	}
	var dropped bool
	err = conn.QueryRow(ctx, `select exists (select from levada.epoch
		where footing->'publication'->0 is distinct from levada.footing()->'publication'->0)`).Scan(&dropped)
	if dropped {
		return s.Err()
	}
	return err
}

// checkInstalled fails unless the schema levada is the sealed one, and at least of this release.
func checkInstalled(ctx context.Context, conn *pgx.Conn) error {
	version, err := installedVersion(ctx, conn) // first, or an installation that commits between the two would pass
	if s, err := seal.Read(ctx, conn); err != nil {
		return explainOwnership(err)
	} else if s.Foreign() {
		return s.Err()
	}
	switch {
	case err != nil || version >= installVersion:
		return err
	case version == 0:
		return errNotInstalled
	}
	return setupError("the schema levada is an earlier release's, as after a restore: a tailer upgrades it, and so does a node that starts")
}

// CheckInstalled fails while nothing may be added to the schema levada, because it is missing or is being restored.
func (db *DB) CheckInstalled(ctx context.Context) error {
	return WithConn(ctx, db, func(conn *pgx.Conn) error { return checkInstalled(ctx, conn) })
}

// recordWritten adds to levada.written, before any client is told that its write to one of these tables is saved.
func (t *Tail) recordWritten(tables map[string]bool) error {
	if t.second || len(tables) == t.written {
		return nil
	}
	t.written = len(tables)
	_, err := t.guard.barriers.conn.Exec(t.running, `insert into levada.written select name
		from unnest($1::text[]) name, set_config('synchronous_commit', 'local', true) on conflict do nothing`,
		slices.Sorted(maps.Keys(tables)))
	return err
}
