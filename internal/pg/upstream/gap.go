package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// An epoch outlives its slot. The next Tail makes another, and so leaves a gap in the commits that it gives. A copy from
// before the gap gets past it by a repair; see Base.

const (
	// replacedPrefix is that of a message at which a second Tail stops. It would otherwise read on through a gap, and come
	// to another state than the one that the new slot starts with.
	replacedPrefix = "levada.replaced"
	// noSlotYet is levada.epoch.began while the slot is to be replaced. No slot is so far on, so after a crash that begins again.
	noSlotYet = "7FFFFFFF/0"
)

var errReplaced = fmt.Errorf("%w, since it has been replaced", ErrRestart)

// replaceSlot goes on in an epoch whose slot is lost, or says why it cannot.
func (c *slotClaim) replaceSlot(ctx context.Context, e *epochRow, loss string) (whyNot string, err error) {
	branch, whyNot, err := c.commonPast(ctx, e)
	if whyNot != "" || err != nil {
		return whyNot, err
	}
	c.db.log.Warn("making another slot, once the transactions now open have ended; nodes will then repair their copies",
		"reason", loss, "open", openTransactions(ctx, c.conn))
	return c.renewSlot(ctx, e, e.ID, branch)
}

// fork begins an epoch after a failover that may have lost commits. The new one keeps the publication, the marks and the
// line of schemas, so that copies of the last can be repaired. It reports false if that cannot be done.
func (c *slotClaim) fork(ctx context.Context, e *epochRow, id string) (bool, error) {
	// Should this tailer die, the next must not find that the epoch can go on.
	if _, err := c.conn.Exec(ctx, "update levada.epoch set synchronous = false; delete from levada.fill; delete from levada.missed"); err != nil {
		return false, err
	}
	whyNot, err := c.renewSlot(ctx, e, id, 0)
	return whyNot == "", err
}

// renewSlot makes another slot for an epoch, which from then on has an id that may be another.
func (c *slotClaim) renewSlot(ctx context.Context, e *epochRow, id string, branch uint64) (whyNot string, err error) {
	_, err = c.conn.Exec(ctx, "update levada.epoch set began = '"+noSlotYet+"'; "+
		"select pg_logical_emit_message(true, '"+replacedPrefix+"', '')")
	if err == nil {
		err = dropSlot(ctx, c.conn)
	}
	if err != nil {
		return "", err
	}
	// As in a mint, the state is settled before the slot is made, and checked afterwards.
	var next *state
	was, err := latestState(ctx, c.conn, e.ID)
	if err == nil {
		next, err = c.stateAfterGap(ctx, was)
	}
	if err == nil {
		err = createSlot(ctx, c.conn)
	}
	if err == nil {
		err = next.check(ctx, c.conn)
	}
	if errors.Is(err, errMigrating) {
		return "", fmt.Errorf("%w, since a migration came while it was being made", ErrRestart)
	} else if errors.Is(err, ErrEpochEnded) {
		return reasonOf(err), nil
	} else if err != nil {
		return "", err
	}
	_, err = c.conn.Exec(ctx, `
		with slot(start) as (select setval('levada.confirmed', `+slotPositionSQL+`)),
		revision as (insert into levada.revision (version, state) select start, $1 from slot),
		branch as (
			insert into levada.mark select -1, $2, horizon, history from levada.mark where $2 > 0::int8
			order by position desc limit 1 `+replaceMarkSQL+`)
		update levada.epoch set began = '0/0'::pg_lsn + start, timeline = $3, id = $4,
			parent = case id when $4 then parent else id end, parent_schema = case id when $4 then parent_schema else $5 end
		from slot`, next.text(), branch, e.nowTimeline, id, was.Number)
	return "", err
}

// commonPast says whether copies may be repaired in this epoch, each once CheckCopy has passed it. After a failover it also
// returns where the new timeline branched off.
func (c *slotClaim) commonPast(ctx context.Context, e *epochRow) (branch uint64, whyNot string, err error) {
	var last uint64
	err = c.conn.QueryRow(ctx, "select history from levada.mark order by position desc limit 1").Scan(&last)
	sameRun := last == e.history && e.timeline == e.nowTimeline
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return 0, "the slot is lost, and no tailer has left a mark", nil
	case err != nil || sameRun:
		return 0, "", err
	case e.timeline == e.nowTimeline:
		return 0, reasonRestarted, nil
	case !e.awaited || c.options.seen(e.ID) == 0:
		return 0, reasonUnawaited, nil
	}
	return c.findBranch(ctx, e)
}

// stateAfterGap takes the latest notes in one step. As in firstState, every table is served at once: a repair brings all
// the rows of one that would need a backfill.
func (c *slotClaim) stateAfterGap(ctx context.Context, was *state) (*state, error) {
	_, err := c.conn.Exec(ctx, "select levada.note()")
	var notes map[string]note
	var unnoted bool
	if err == nil {
		err = c.conn.QueryRow(ctx, "select jsonb_object_agg(name, note), exists (select from levada.unnoted) from levada.synced").
			Scan(&notes, &unnoted)
	}
	if err != nil {
		return nil, err
	} else if unnoted {
		return nil, ended("the slot is lost, and a migration could not be noted")
	}
	for name, e := range was.Entries {
		if now := notes[name]; now.Number < e.Note.Number || now.Number == e.Note.Number && now.Writer != e.Note.Writer {
			return nil, ended("the slot is lost, and levada.synced has gone back")
		}
	}
	next := was.draft()
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		next.catchUp(name, notes[name])
	}
	_, err = next.seal()
	return next, err
}

// catchUp takes a note that may have had others before it.
func (s *state) catchUp(name string, latest note) {
	if e := s.Entries[name]; e != nil && e.Note.Number == latest.Number && e.Shadow == nil && len(e.Doubted) == 0 {
		return
	}
	e := s.edit(name)
	e.Shadow, e.Unnoted = nil, nil // the gap may have taken some of a backfill's rows
	latest.Exact = false
	if s.take(name, latest); e.Shadow != nil {
		e.promote()
	}
}

// mark adds a row to levada.mark once a second. Its position is read after its snapshot is taken.
func (g *guard) mark(ctx context.Context) error {
	if g.second || time.Since(g.marked) < time.Second {
		return nil
	}
	g.marked = time.Now()
	_, err := g.watcher.Exec(ctx, `insert into levada.mark values (nextval('levada.mark_number'),
		pg_current_wal_insert_lsn() - '0/0', pg_snapshot_xmin(pg_current_snapshot()), `+HistorySQL+`, clock_timestamp()) `+replaceMarkSQL)
	return err
}

const replaceMarkSQL = `on conflict (number) do update
	set position = excluded.position, horizon = excluded.horizon, history = excluded.history, made = excluded.made`

// GapAfter reports whether a slot was lost after a version. It fails as CheckCopy does unless the epoch is current.
func (db *DB) GapAfter(ctx context.Context, epoch string, version uint64) (bool, error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer hangUp(conn)
	e, err := db.checkEpoch(ctx, conn, epoch)
	return err == nil && version < e.began, err
}

// ErrNoRepair says that a copy cannot be repaired, and must be replaced.
var ErrNoRepair = errors.New("the copy cannot be repaired")

// Base is a copy from before a gap. Postgres is known to have all its commits, unless it is forked.
type Base struct {
	// Fork, unless it is 0, is the last position that the copy is known to share with Postgres. The copy's rows of later
	// versions mean nothing, and it may lack any.
	Fork uint64

	Schema  *row.Schema
	History uint64 // the run of Postgres in which that was found

	horizon uint64 // the copy has the work of every transaction before this one
}

// FindBase takes a copy's version and schema, and a run of Postgres that had that version, or 0. The copy must have passed
// CheckCopy. The error is ErrNoRepair unless a slot was lost since, and the marks show what the copy has.
func (db *DB) FindBase(ctx context.Context, epoch string, version, history uint64, schema *row.Schema) (*Base, error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	e, err := db.checkEpoch(ctx, conn, epoch)
	if err != nil {
		return nil, err
	}
	b := &Base{Schema: schema, History: e.history}
	var shared bool
	var revisions [][]byte
	// Once Postgres is known to have the copy's version, the marks of its earlier runs hold for the copy too.
	err = conn.QueryRow(ctx, `select `+revisionsSQL+`,
			coalesce(bool_or(history = $2 and position >= $1), false),
			coalesce(max(horizon::text::int8) filter (where position <= $1
				and horizon::text::int8 > `+oldestHorizonSQL+`), 0)
		from levada.mark`, version, history).Scan(&revisions, &shared, &b.horizon)
	switch {
	case err != nil:
		return nil, err
	case version >= e.began:
		return nil, fmt.Errorf("%w: no slot was lost after its version", ErrNoRepair)
	case !shared && history != e.history || b.horizon == 0 || len(revisions) == 0:
		return nil, fmt.Errorf("%w: it shares no mark with Postgres", ErrNoRepair)
	}
	recorded, err := parseState(revisions...)
	if err == nil && recorded.Number != schema.Number { // the state after the gap may give that number to another
		const reason = "the slot is lost, and only the second tailer had delivered the last schema"
		err = errors.Join(ended(reason), endEpoch(ctx, conn, epoch, reason))
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Fork is the last mark that a copy of one epoch shares with the next.
type Fork struct{ Position, Horizon uint64 }

// FindFork takes a copy of another epoch, with its version and a run of Postgres that had that. It returns the zero Fork
// unless a failover has led from that epoch to this one, and lost none of the copy's migrations.
func (db *DB) FindFork(ctx context.Context, epoch string, had row.Epoch, version, history uint64) (fork Fork, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `select coalesce(max(position), 0), coalesce(max(horizon::text::int8), 0) from levada.mark, levada.epoch
			where id = $1 and parent = $2 and parent_schema >= $3 and number > 0 and position <= $4 and history = $5`,
			epoch, had.ID, had.Schema.Number, version, history).Scan(&fork.Position, &fork.Horizon)
	})
	return fork, err
}

// HorizonAt returns a transaction before which a copy at a version has all work, or 0. The marks go back an hour.
func (db *DB) HorizonAt(ctx context.Context, version, history uint64) (horizon uint64, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select coalesce(max(horizon::text::int8), 0) from levada.mark where history = $2 and position <= $1",
			version, history).Scan(&horizon)
	})
	return horizon, err
}

// BaseFrom is FindBase for a copy whose horizon is known, whatever has left the gap after it. That may be a Draft.
func (db *DB) BaseFrom(ctx context.Context, epoch string, history, horizon uint64, schema *row.Schema) (*Base, error) {
	b := &Base{Schema: schema, History: history, horizon: horizon}
	return b, WithConn(ctx, db, func(conn *pgx.Conn) error {
		var oldest int64
		e, err := db.checkEpoch(ctx, conn, epoch)
		if err == nil {
			err = conn.QueryRow(ctx, "select "+oldestHorizonSQL).Scan(&oldest)
		}
		if err == nil && (history != e.history || int64(horizon) <= max(oldest, 0)) {
			err = fmt.Errorf("%w: Postgres has restarted since it was read, or has gone too far on", ErrNoRepair)
		}
		return err
	})
}

// oldestHorizonSQL keeps a horizon far from where transaction ids wrap around.
const oldestHorizonSQL = `pg_snapshot_xmax(pg_current_snapshot())::text::int8 - (1 << 30)`

// Ancestor returns the base's table that has the stored rows of one from a later schema, or nil.
func (b *Base) Ancestor(t *row.Table) *row.Table {
	if had := b.Schema.Heir(t); had != nil && !had.Hidden && !t.Hidden {
		return had
	}
	return nil
}
