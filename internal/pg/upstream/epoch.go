package upstream

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// What an epoch is tied to, as SQL. Slots are named for a whole cluster, hence the database in the name.
const (
	systemIDSQL = `(select system_identifier::text from pg_control_system())`
	timelineSQL = `('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::int`
	slotNameSQL = `(select 'levada_' || oid from pg_database where datname = current_database())`

	// HistorySQL names the present run of the Postgres server by the microsecond at which it started. Within one run the
	// WAL only grows, and no files can be restored without a restart. So any two commits that were delivered during the same
	// run are in one history, which the system id and the timeline cannot promise after a disk has been put back.
	HistorySQL = `(extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint`
	// LedgerSQL names the ledger. A dump is restored without a restart, but that or levada resume changes this number.
	LedgerSQL = `levada.ledger_number()`

	secondNameSQL = `(` + slotNameSQL + ` || '_second')`
)

// epochRow is the last epoch minted, and how it stands now.
type epochRow struct {
	row.Epoch
	triggered   bool   // the event trigger notes a migration in its own transaction
	polled      bool   // but not every migration, so a tailer looks at the catalog before each delivery
	began       uint64 // its present slot starts here, or later
	publication uint32 // its OID
	timeline    int32
	awaited     bool // commits waited for a standby, synchronous or not

	ended       string // why it is over, whatever the timeline, or ""
	nowTimeline int32
	walEnd      uint64
	history     uint64
}

// readEpoch returns ErrNoEpoch if there is no row, or one still being minted. It leaves out the state and the schema.
func (db *DB) readEpoch(ctx context.Context, conn *pgx.Conn) (*epochRow, error) {
	var e epochRow
	err := conn.QueryRow(ctx, `
		select id, (footing->'triggered')::bool, levada.polled(e), began - '0/0', (footing->'publication'->>0)::oid,
			timeline, synchronous, coalesce(
			case when `+elsewhereSQL+` or not levada.in_place() then '`+reasonCopied+`' end,
			(select min(reason) from levada.ended), levada.drift(e), ''),
			`+timelineSQL+`, pg_current_wal_insert_lsn() - '0/0', `+HistorySQL+`
		from levada.epoch e where id is not null`).
		Scan(&e.ID, &e.triggered, &e.polled, &e.began, &e.publication, &e.timeline, &e.awaited, &e.ended,
			&e.nowTimeline, &e.walEnd, &e.history)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, ErrNoEpoch
	} else if err != nil {
		return nil, explainMissing(err)
	}
	return &e, nil
}

// latestState returns the latest state that a tailer has recorded in an epoch.
func latestState(ctx context.Context, conn *pgx.Conn, epoch string) (*state, error) {
	var texts [][]byte
	err := conn.QueryRow(ctx, "select "+revisionsSQL+" from levada.epoch where id = $2", math.MaxInt64, epoch).Scan(&texts)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, ended(replaced)
	} else if err != nil {
		return nil, err
	}
	return parseState(texts...)
}

// CurrentEpoch returns the epoch that Postgres is in, or ErrNoEpoch. Each call makes a connection.
func (db *DB) CurrentEpoch(ctx context.Context) (row.Epoch, error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return row.Epoch{}, err
	}
	defer hangUp(conn)
	e, err := db.readEpoch(ctx, conn)
	switch {
	case err != nil:
		return row.Epoch{}, err
	case e.ended != "":
		return row.Epoch{}, fmt.Errorf("%w, since %s", ErrNoEpoch, e.ended)
	case e.timeline != e.nowTimeline:
		return row.Epoch{}, errUndecided
	}
	s, err := latestState(ctx, conn, e.ID)
	if errors.Is(err, ErrEpochEnded) {
		return row.Epoch{}, ErrNoEpoch
	} else if err != nil {
		return row.Epoch{}, err
	}
	return row.Epoch{ID: e.ID, Schema: s.schema}, nil
}

// MintedWithin reports whether an epoch is known to have begun from nothing within some time.
func (db *DB) MintedWithin(ctx context.Context, epoch string, d time.Duration) bool {
	return db.connector.says(ctx, "select minted > now() - $2::interval from levada.epoch where id = $1", epoch, d)
}

const (
	reasonCopied = "the database was restored or copied"
	// elsewhereSQL is true of a row of levada.epoch that was minted in another database.
	elsewhereSQL = `(system_id, slot) <> (` + systemIDSQL + `, ` + slotNameSQL + `)`
)

// Copied reports whether this database began as a copy of another. If it has had an epoch of its own since, it names that.
func (db *DB) Copied(ctx context.Context) (copied bool, ownEpoch string, _ error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return false, "", err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, `select copied or exists (select from levada.epoch where `+elsewhereSQL+`),
		coalesce((select id from levada.epoch where not `+elsewhereSQL+`), '') from levada.meta`).Scan(&copied, &ownEpoch)
	return copied, ownEpoch, err
}

// replaced is why an epoch ended whose row is gone, whoever is the first to notice.
const replaced = "a tailer has replaced it"

// errUndecided holds from a promotion until a tailer has found whether the epoch goes on.
var errUndecided = fmt.Errorf("%w, or to carry the last one over a failover", ErrNoEpoch)

// checkEpoch returns the epoch if it is the current one. Otherwise the error is ErrEpochEnded or errUndecided.
func (db *DB) checkEpoch(ctx context.Context, conn *pgx.Conn, id string) (*epochRow, error) {
	e, err := db.readEpoch(ctx, conn)
	switch {
	case errors.Is(err, ErrNoEpoch) || err == nil && e.ID != id:
		return nil, ended(replaced)
	case err != nil:
		return nil, err
	case e.ended != "":
		return nil, ended("%s", e.ended)
	case e.timeline != e.nowTimeline:
		return nil, errUndecided
	}
	return e, nil
}

// CheckCopy returns nil if the epoch is current and Postgres has every commit of a copy, given the line and the version of its
// last. Without a line, as for a snapshot, Postgres need only have reached the version. If it has lost any, CheckCopy ends the epoch.
// The error is ErrEpochEnded, or ErrNoEpoch while the outcome of a failover is unknown.
func (db *DB) CheckCopy(ctx context.Context, epoch, line string, version uint64) error {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	e, err := db.checkEpoch(ctx, conn, epoch)
	if err != nil {
		return err
	}
	has := version <= e.walEnd
	if has && line != "" {
		err = conn.QueryRow(ctx, "select levada.has($1, $2)", line, version).Scan(&has)
	}
	if err != nil || has {
		return err
	}
	return errors.Join(ended(reasonForked), endEpoch(ctx, conn, epoch, reasonForked))
}

const reasonForked = "Postgres has lost commits that were already delivered"

func endEpoch(ctx context.Context, conn *pgx.Conn, id, reason string) error {
	_, err := conn.Exec(ctx, "insert into levada.ended (reason) select $2 from levada.epoch where id = $1", id, reason)
	return err
}
