package epochs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// What an epoch is tied to, as SQL. Slots are named for a whole cluster, hence the database in the name.
const (
	SystemIDSQL = `(select system_identifier::text from pg_control_system())`
	TimelineSQL = `('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::int`
)

// Row is the last epoch minted, and how it stands now.
type Row struct {
	row.Epoch
	Triggered   bool   // the event trigger notes a migration in its own transaction
	Polled      bool   // but not every migration, so a tailer looks at the catalog before each delivery
	Began       uint64 // its present slot starts here, or later
	Publication uint32 // its OID
	Timeline    int32
	Awaited     bool // commits waited for a standby, synchronous or not

	Ended       string // why it is over, whatever the timeline, or ""
	NowTimeline int32
	WALEnd      uint64
	History     uint64
}

// Read returns ErrNoEpoch if there is no row, or one still being minted. It leaves out the state and the schema.
func Read(ctx context.Context, db *pg.DB, conn *pgx.Conn) (*Row, error) {
	var e Row
	err := conn.QueryRow(ctx, `
		select id, (footing->'triggered')::bool, levada.polled(e), began - '0/0', (footing->'publication'->>0)::oid,
			timeline, synchronous, coalesce(
			case when `+ElsewhereSQL+` or not levada.in_place() then '`+reasonCopied+`' end,
			(select min(reason) from levada.ended), levada.drift(e), ''),
			`+TimelineSQL+`, pg_current_wal_insert_lsn() - '0/0', `+pg.HistorySQL+`
		from levada.epoch e where id is not null`).
		Scan(&e.ID, &e.Triggered, &e.Polled, &e.Began, &e.Publication, &e.Timeline, &e.Awaited, &e.Ended,
			&e.NowTimeline, &e.WALEnd, &e.History)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, ErrNoEpoch
	} else if err != nil {
		return nil, pg.ExplainMissing(err)
	}
	return &e, nil
}

// LatestState returns the latest state that a tailer has recorded in an epoch.
func LatestState(ctx context.Context, conn *pgx.Conn, epoch string) (*schema.State, error) {
	var texts [][]byte
	err := conn.QueryRow(ctx, "select "+schema.RevisionsSQL+" from levada.epoch where id = $2", math.MaxInt64, epoch).Scan(&texts)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, pg.Ended(ReasonReplaced)
	} else if err != nil {
		return nil, err
	}
	return schema.ParseState(texts...)
}

// Current returns the epoch that Postgres is in, or ErrNoEpoch.
func Current(ctx context.Context, db *pg.DB) (row.Epoch, error) {
	return pg.Ask(ctx, db, func(conn *pgx.Conn) (row.Epoch, error) { return current(ctx, db, conn) })
}

func current(ctx context.Context, db *pg.DB, conn *pgx.Conn) (row.Epoch, error) {
	e, err := Read(ctx, db, conn)
	switch {
	case err != nil:
		return row.Epoch{}, err
	case e.Ended != "":
		return row.Epoch{}, fmt.Errorf("%w, since %s", ErrNoEpoch, e.Ended)
	case e.Timeline != e.NowTimeline:
		return row.Epoch{}, ErrUndecided
	}
	s, err := LatestState(ctx, conn, e.ID)
	if errors.Is(err, pg.ErrEpochEnded) {
		return row.Epoch{}, ErrNoEpoch
	} else if err != nil {
		return row.Epoch{}, err
	}
	return row.Epoch{ID: e.ID, Schema: s.Schema}, nil
}

// MintedWithin reports whether an epoch is known to have begun from nothing within some time.
func MintedWithin(ctx context.Context, db *pg.DB, epoch string, d time.Duration) bool {
	return db.Says(ctx, "select minted > now() - $2::interval from levada.epoch where id = $1", epoch, d)
}

const (
	reasonCopied = "the database was restored or copied"
	// ElsewhereSQL is true of a row of levada.epoch that was minted in another database.
	ElsewhereSQL = `(system_id, slot) <> (` + SystemIDSQL + `, ` + pg.SlotNameSQL + `)`
)

// Copied reports whether this database began as a copy of another. If it has had an epoch of its own since, it names that.
func Copied(ctx context.Context, db *pg.DB) (copied bool, ownEpoch string, _ error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return false, "", err
	}
	defer pg.HangUp(conn)
	err = conn.QueryRow(ctx, `select copied or exists (select from levada.epoch where `+ElsewhereSQL+`),
		coalesce((select id from levada.epoch where not `+ElsewhereSQL+`), '') from levada.meta`).Scan(&copied, &ownEpoch)
	return copied, ownEpoch, err
}

// ReasonReplaced is why an epoch ended whose row is gone, whoever is the first to notice.
const ReasonReplaced = "a tailer has replaced it"

// ErrUndecided holds from a promotion until a tailer has found whether the epoch goes on.
var ErrUndecided = fmt.Errorf("%w, or to carry the last one over a failover", ErrNoEpoch)

// Check returns the epoch if it is the current one. Otherwise the error is pg.ErrEpochEnded or ErrUndecided.
func Check(ctx context.Context, db *pg.DB, conn *pgx.Conn, id string) (*Row, error) {
	e, err := Read(ctx, db, conn)
	switch {
	case errors.Is(err, ErrNoEpoch) || err == nil && e.ID != id:
		return nil, pg.Ended(ReasonReplaced)
	case err != nil:
		return nil, err
	case e.Ended != "":
		return nil, pg.Ended("%s", e.Ended)
	case e.Timeline != e.NowTimeline:
		return nil, ErrUndecided
	}
	return e, nil
}

// CheckCopy returns nil if the epoch is current and Postgres has every commit of a copy, given the line and the version of its
// last. Without a line, as for a snapshot, Postgres need only have reached the version. If it has lost any, CheckCopy ends the epoch.
// The error is pg.ErrEpochEnded, or ErrNoEpoch while the outcome of a failover is unknown.
func CheckCopy(ctx context.Context, db *pg.DB, epoch, line string, version uint64) error {
	_, err := HistoryOfCopy(ctx, db, epoch, line, version)
	return err
}

// HistoryOfCopy is CheckCopy, and returns the lifetime of Postgres that has answered.
func HistoryOfCopy(ctx context.Context, db *pg.DB, epoch, line string, version uint64) (uint64, error) {
	return pg.Ask(ctx, db, func(conn *pgx.Conn) (uint64, error) { return historyOfCopy(ctx, db, conn, epoch, line, version) })
}

func historyOfCopy(ctx context.Context, db *pg.DB, conn *pgx.Conn, epoch, line string, version uint64) (uint64, error) {
	e, err := Check(ctx, db, conn, epoch)
	if err != nil {
		return 0, err
	}
	has := version <= e.WALEnd
	if has && line != "" {
		err = conn.QueryRow(ctx, "select levada.has($1, $2)", line, version).Scan(&has)
	}
	if err != nil || has {
		return e.History, err
	}
	if err := seal.NoteLoss(ctx, conn, seal.Delivery{Epoch: epoch, Line: line, Version: version}); err != nil {
		return 0, err
	}
	return 0, errors.Join(pg.Ended(ReasonForked), End(ctx, conn, epoch, ReasonForked))
}

const ReasonForked = "Postgres has lost commits that were already delivered"

func End(ctx context.Context, conn *pgx.Conn, id, reason string) error {
	_, err := conn.Exec(ctx, "insert into levada.ended (reason) select $2 from levada.epoch where id = $1", id, reason)
	return err
}

const ReasonGoneBack = "Postgres has gone back to earlier tables or rules, so those that differ are closed"

// ErrNoEpoch says that the last epoch has ended, or none has begun, and that a tailer has yet to mint the next.
var ErrNoEpoch = errors.New("no current epoch: waiting for a tailer to mint one")
