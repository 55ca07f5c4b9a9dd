package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/query/declare"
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
	// Release says what becomes of the declared queries that the file lacks. Unless it has a date, they are withdrawn if
	// the configuration may have gone back, until a node says that they were kept. Otherwise they are kept for the usual time.
	Release declare.Release
	// SkipIDs says how far the sequences move.
	SkipIDs idskip.Margins
	// NodePatience is how long to wait for a node to say which ids were skipped before, and which queries were kept.
	NodePatience time.Duration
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
	Unheard       bool // no node has said what the restore may have undone
	install.Applied
}

// End installs what is missing, applies the pg.DB's tables and rules, skips ids and renews the seal. It refuses a database that
// plainly is not whole yet, and changes nothing while it has a question for the operator.
//
// It may be killed anywhere and run again: until one transaction renews the seal and starts the generation, every step leaves
// the seal as broken as it was, and for the same reason.
func (r Ending) End(ctx context.Context, db *pg.DB) (done Outcome, err error) {
	err = operate(ctx, db, func(conn *pgx.Conn, found seal.State) error {
		ids, err := r.prepare(ctx, db, conn, found)
		if err == nil && !r.Migrated {
			done.Skipped, err = ids.Skip(ctx, conn)
		}
		var renewed Outcome
		if err == nil {
			err = commit(ctx, conn, func() error { return r.renew(ctx, db, conn, &renewed) })
		}
		if err != nil {
			return err
		}
		done.NewGeneration, done.Applied = renewed.NewGeneration, renewed.Applied
		if !r.Migrated {
			if err := r.hearNodes(ctx, conn, ids, &done); err != nil {
				return err
			}
		}
		return awaitOperation(ctx, db, conn, r.StandbyPatience)
	})
	return done, err
}

// commit runs a transaction again if Postgres ends it to break a deadlock, as with a tailer that is beginning an epoch.
func commit(ctx context.Context, conn *pgx.Conn, work func() error) error {
	for {
		if err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return work() }); pg.SQLState(err) != pg.DeadlockDetected {
			return err
		}
	}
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

// prepare checks the database against the file and the operator's words, and then installs all that writes need.
func (r Ending) prepare(ctx context.Context, db *pg.DB, conn *pgx.Conn, found seal.State) (ids idskip.Plan, _ error) {
	switch {
	case found.Partial:
		return ids, errors.New("the schema levada lacks its keys, so the restore has not ended; if it has failed, run it again")
	case r.Migrated && (found.NewLedger || !found.Installed):
		return ids, errors.New("the ledger was replaced or is missing, which no migration does: leave out --migrated")
	case r.Migrated && found.Lost:
		return ids, errors.New("the database may have lost commits, which no migration does: leave out --migrated")
	}
	wanted := db
	if blind, err := install.IsBlind(ctx, conn, found); err != nil {
		return ids, err
	} else if blind {
		wanted = wanted.WithAllColumns()
	}
	earlier, err := isEarlierBackup(ctx, conn, found)
	if err != nil {
		return ids, err
	}
	described, err := install.DescribeUninstalled(ctx, wanted, conn)
	if err == nil {
		err = r.CheckRules(described.Schema)
	}
	if err != nil {
		return ids, fmt.Errorf("nothing was changed, since the restore has not ended or the file does not fit the database: %w", err)
	}
	if ids, err = r.ask(ctx, conn, found, earlier, described.Notes); err != nil {
		return ids, fmt.Errorf("nothing was changed, since %w", err)
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf("rollback; set levada.upgrades_backup = %t", earlier)); err != nil {
		return ids, err
	}
	if err := install.New(db).RunInstall(ctx, conn, true); err != nil {
		return ids, err
	}
	if err := r.InstallLedger(ctx); err != nil {
		return ids, err
	}
	if !r.Migrated {
		if err := install.MendGrants(ctx, conn); err != nil {
			return ids, err
		}
	}
	return ids, schema.SetIdentities(ctx, conn, described.Notes)
}

// ask fails with all the questions that the operator has yet to answer.
func (r Ending) ask(ctx context.Context, conn *pgx.Conn, found seal.State, earlier bool, synced []schema.Note) (idskip.Plan, error) {
	var apart string
	var whole error
	if found.Installed && !earlier {
		if apart, whole = r.whyApart(ctx, conn, found); whole != nil && !errors.Is(whole, ErrWholeOrNot) {
			return idskip.Plan{}, whole
		}
	}
	var tables []uint32
	for _, n := range synced {
		if n.Wanted.Name != row.Ledger().Name {
			tables = append(tables, n.Shape.OID)
		}
	}
	ids, err := r.SkipIDs.Plan(ctx, conn, tables)
	ids.Apart = apart != ""
	if whole != nil && err != nil {
		return ids, fmt.Errorf("%w\nBesides, %w", whole, err)
	}
	return ids, errors.Join(whole, err)
}

// renew is the transaction that lets writes in.
func (r Ending) renew(ctx context.Context, db *pg.DB, conn *pgx.Conn, done *Outcome) error {
	if _, err := conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return err
	}
	s, err := seal.Read(ctx, conn)
	if err != nil {
		return err
	}
	onlyApplies := r.Migrated && !s.Foreign() && len(s.Replaced) == 0
	if !onlyApplies {
		if done.NewGeneration, err = r.whyApart(ctx, conn, s); err != nil {
			return err
		}
	}
	var wentBack bool
	if !r.Migrated && !r.Reset {
		if wentBack, err = mayHaveGoneBack(ctx, conn, s); err != nil {
			return err
		}
	}
	if done.Applied, err = r.apply(ctx, db, conn, wentBack); err != nil {
		return err
	} else if onlyApplies {
		return seal.Unpause(ctx, conn)
	}
	if _, err := conn.Exec(ctx, "update levada.seal set blind = false where $1", r.Reset); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, epochs.ChooseTimelineSQL+" where not $1", r.Migrated); err != nil {
		return err
	}
	if !s.Kept() || wentBack {
		err = failover.AskAgain(ctx, conn)
	}
	if err == nil {
		err = seal.Renew(ctx, conn)
	}
	if err == nil && done.NewGeneration != "" {
		err = seal.StartGeneration(ctx, conn)
	}
	if err == nil && !r.Migrated {
		err = seal.Accept(ctx, conn)
	}
	if err == nil && !r.Migrated {
		_, err = conn.Exec(ctx, install.DoubtColumnsSQL)
	}
	if err == nil {
		_, err = conn.Exec(ctx, schema.RenumberSQL)
	}
	return err
}

// apply never lets a backup decide what is served: it may have a query that has since been withdrawn.
func (r Ending) apply(ctx context.Context, db *pg.DB, conn *pgx.Conn, wentBack bool) (install.Applied, error) {
	release := r.Release
	unsaid := release.KeepUntil.IsZero() && !release.WithdrawAll
	if unsaid {
		release = install.Unattended(wentBack || r.Reset)
		release.Withdraw = r.Release.Withdraw
	}
	since, waits, err := install.KeptSince(ctx, conn)
	if err != nil {
		return install.Applied{}, err
	}
	applied, err := install.StoreTables(ctx, conn, db.Wanted, release, r.Reassign)
	if err == nil && (wentBack || waits) && unsaid && release.Withdraw == nil {
		err = install.DoubtKept(ctx, conn, since)
	}
	return applied, err
}
