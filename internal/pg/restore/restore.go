package restore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// operatorLock is held by a session for the whole of a pause or the end of a restore, so that each finds what the last has left.
const operatorLock = 0x6c65766164610010

// operate is pg.WithConn under operatorLock.
func operate(ctx context.Context, db *pg.DB, use func(*pgx.Conn, seal.State) error) error {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if _, err := conn.Exec(ctx, "select pg_advisory_lock($1)", int64(operatorLock)); err != nil {
		return err
	}
	found, err := seal.Read(ctx, conn)
	if err != nil {
		return pg.ExplainOwnership(err)
	}
	return use(conn, found)
}

// Pause makes all writes wait for End. It returns once no write is under way, and a failover could not end the pause.
func Pause(ctx context.Context, db *pg.DB, standbyPatience time.Duration) error {
	return operate(ctx, db, func(conn *pgx.Conn, found seal.State) error {
		if found.Partial || found.Unsealed { // writes wait already, and a restore may be filling the schema levada
			return nil
		} else if found.Foreign() { // writes wait too, but End must learn of the pause, unless it holds all writes anyway
			if version, err := pg.InstalledVersion(ctx, conn); err != nil || version < pg.InstallVersion {
				return err
			}
		} else if err := seal.CheckInstalled(ctx, conn); err != nil {
			return fmt.Errorf("nothing was paused: %w", err)
		}
		if err := seal.Pause(ctx, conn); err != nil {
			return pg.ExplainOwnership(err)
		}
		return awaitOperation(ctx, db, conn, standbyPatience)
	})
}

// Ending is the operator's word that a restore, or a migration that replaced a table, has ended.
type Ending struct {
	// Migrated says that no saved write was lost.
	Migrated bool
	// Whole says that the ledger and all tables are from one moment.
	Whole bool
	// RowsOnly says that they are not, whatever the catalog shows, as after the restore of rows or of a partition.
	RowsOnly bool
	// Reset says that the tables were made afresh and are no backup's, so none has a column that was dropped for a reason.
	Reset bool
	// Reassign is Apply's.
	Reassign install.Reassign
	// SkipIDs is the margin of idskip.Skip.
	SkipIDs int64
	// StandbyPatience is how long to wait for the awaited standbys.
	StandbyPatience time.Duration
	// CheckRules is Apply's check.
	CheckRules func(*row.Schema) error
	// InstallLedger installs the ledger's functions, before any write is let in.
	InstallLedger func(context.Context) error
}

// Outcome is what End has done, even if it then failed.
type Outcome struct {
	NewGeneration string // why one was started, or ""
	Skipped       idskip.Report
	install.Applied
}

// End installs what is missing, applies the pg.DB's tables and rules, skips ids and renews the seal. It refuses a database that
// plainly is not whole yet.
//
// It may be killed anywhere and run again: until one transaction renews the seal and starts the generation, every step leaves
// the seal as broken as it was, and for the same reason.
func (r Ending) End(ctx context.Context, db *pg.DB) (done Outcome, err error) {
	err = operate(ctx, db, func(conn *pgx.Conn, found seal.State) error {
		err := r.prepare(ctx, db, conn, found)
		if err == nil {
			done.Skipped, err = idskip.Skip(ctx, conn, r.SkipIDs)
		}
		var why string
		if err == nil {
			err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) (err error) {
				why, err = r.renew(ctx, db, conn, &done.Applied)
				return err
			})
		}
		if err != nil {
			return err
		}
		done.NewGeneration = why
		return awaitOperation(ctx, db, conn, r.StandbyPatience)
	})
	return done, err
}

func awaitOperation(ctx context.Context, db *pg.DB, conn *pgx.Conn, patience time.Duration) error {
	var position uint64
	err := conn.QueryRow(ctx, "select pg_current_wal_flush_lsn() - '0/0'").Scan(&position)
	if err == nil {
		err = failover.Await(ctx, conn, db.FailoverMayLoseWrites, position, patience)
	}
	if err != nil {
		return fmt.Errorf("it is done on this server, but a failover could take it back, so run this again: %w", err)
	}
	return nil
}

// prepare checks the database against the file, and then installs all that writes need.
func (r Ending) prepare(ctx context.Context, db *pg.DB, conn *pgx.Conn, found seal.State) error {
	switch {
	case found.Partial:
		return errors.New("the schema levada lacks its keys, so the restore has not ended; if it has failed, run it again")
	case r.Migrated && (found.NewLedger || !found.Installed):
		return errors.New("the ledger was replaced or is missing, which no migration does: leave out --migrated")
	}
	wanted := db
	if blind, err := install.IsBlind(ctx, conn, found); err != nil {
		return err
	} else if blind {
		wanted = wanted.WithAllColumns()
	}
	described, err := install.DescribeUninstalled(ctx, wanted, conn)
	if err == nil {
		err = r.CheckRules(described.Schema)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed, since the restore has not ended or the file does not fit the database: %w", err)
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf("rollback; set levada.upgrades_backup = %t", found.Foreign())); err != nil {
		return err
	}
	if err := install.New(db).RunInstall(ctx, conn, true); err != nil {
		return err
	}
	if err := r.InstallLedger(ctx); err != nil {
		return err
	}
	if !r.Migrated {
		if err := install.MendGrants(ctx, conn); err != nil {
			return err
		}
	}
	return schema.SetIdentities(ctx, conn, described.Notes)
}

// renew is the transaction that lets writes in. It returns why it has started a generation, or "".
func (r Ending) renew(ctx context.Context, db *pg.DB, conn *pgx.Conn, applied *install.Applied) (why string, _ error) {
	if _, err := conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return "", err
	}
	s, err := seal.Read(ctx, conn)
	if err != nil {
		return "", err
	}
	onlyApplies := r.Migrated && !s.Foreign() && len(s.Replaced) == 0
	if !onlyApplies {
		if why, err = r.whyApart(ctx, conn, s); err != nil {
			return "", err
		}
	}
	if *applied, err = install.StoreTables(ctx, conn, db.Wanted, install.Unattended(r.Reset), r.Reassign); err != nil {
		return "", err
	} else if onlyApplies {
		return "", seal.Unpause(ctx, conn)
	}
	if _, err := conn.Exec(ctx, "update levada.seal set blind = false where $1", r.Reset); err != nil {
		return "", err
	}
	if _, err := conn.Exec(ctx, epochs.ChooseTimelineSQL+" where not $1", r.Migrated); err != nil {
		return "", err
	}
	if !s.Kept() {
		err = failover.AskAgain(ctx, conn)
	}
	if err == nil {
		err = seal.Renew(ctx, conn)
	}
	if err == nil && why != "" {
		err = seal.StartGeneration(ctx, conn)
	}
	if err == nil && !r.Migrated {
		_, err = conn.Exec(ctx, install.DoubtColumnsSQL)
	}
	if err == nil {
		_, err = conn.Exec(ctx, schema.RenumberSQL)
	}
	return why, err
}

// whyApart says why the fence, the ledger and the tables may be from different moments. It returns "" if they are not, and
// the fence then knows by itself what was lost.
func (r Ending) whyApart(ctx context.Context, conn *pgx.Conn, s seal.State) (string, error) {
	if s.Moved && !s.Unsealed { // fresh servers count OIDs alike, so a dump's ledger can get the one that it had
		arrived, err := s.FromDump(ctx, conn)
		if s.NewLedger = s.NewLedger || arrived; err != nil {
			return "", err
		}
	}
	switch {
	case s.Unfenced || s.Unsealed:
		return "the backup lacks the schema levada, or has an earlier release's", nil
	case r.Migrated || r.Whole:
		return "", nil
	case r.RowsOnly || s.Emptied:
		return "only rows were restored", nil
	case s.Paused && s.NewLedger: // the restore has replaced any earlier pause
		return "any rows may have been restored, as the backup was made during a pause, or one followed its restore", nil
	case s.NewLedger:
		if stayed, err := s.Stayed(ctx, conn); err != nil || len(stayed) > 0 {
			return "the backup lacks these tables: " + strings.Join(stayed, ", "), err
		} else if added, err := s.Added(ctx, conn); err != nil || len(added) > 0 {
			return "these tables were made after the restore, perhaps from another backup: " + strings.Join(added, ", "), err
		}
	case len(s.Replaced) > 0:
		return "these tables were replaced, and the ledger was not: " + strings.Join(s.Replaced, ", "), nil
	case s.Paused:
		return "any rows may have been restored during the pause", nil
	case !s.Moved:
		return "", nil
	}
	if secondHand, err := s.SecondHand(ctx, conn); err != nil || secondHand {
		return "the backup was made after another restore, and before levada resume", err
	}
	unfilled, err := s.Unfilled(ctx, conn)
	if len(unfilled) == 0 {
		return "", err
	}
	return "the backup may have left out the rows of " + strings.Join(unfilled, ", "), nil
}
