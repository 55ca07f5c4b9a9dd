package tail

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/sys/phases"
)

// An epoch outlives its slot. The next Tail makes another, and so leaves a gap in the commits that it gives. A copy from
// before the gap gets past it by a mending; see Base.

const (
	// replacedPrefix is that of a message at which a second Tail stops. It would otherwise read on through a gap, and come
	// to another state than the one that the new slot starts with.
	replacedPrefix = "levada.replaced"
	// noSlotYet is levada.epoch.began while the slot is to be replaced. No slot is so far on, so after a crash that begins again.
	noSlotYet = "7FFFFFFF/0"
)

var errReplaced = fmt.Errorf("%w, since it has been replaced", ErrRestart)

// replaceSlot goes on in an epoch whose slot is lost, or says why it cannot.
func (c *slotClaim) replaceSlot(ctx context.Context, e *epochs.Row, loss string) (whyNot string, err error) {
	branch, whyNot, err := c.commonPast(ctx, e)
	if whyNot != "" || err != nil {
		return whyNot, err
	}
	c.db.Log.Warn("making another slot, once the transactions now open have ended; nodes will then repair their copies",
		"reason", loss, "open", pg.OpenTransactions(ctx, c.conn))
	return c.renewSlot(ctx, e, e.ID, branch)
}

// fork begins an epoch after a failover that may have lost commits. The new one keeps the publication, the marks and the
// line of schemas, so that copies of the last can be mended. It reports false if that cannot be done.
func (c *slotClaim) fork(ctx context.Context, e *epochs.Row, id string) (bool, error) {
	// Should this tailer die, the next must not find that the epoch can go on.
	if _, err := c.conn.Exec(ctx, "update levada.epoch set synchronous = false; delete from levada.fill; delete from levada.missed"); err != nil {
		return false, err
	}
	whyNot, err := c.renewSlot(ctx, e, id, 0)
	return whyNot == "", err
}

// renewSlot makes another slot for an epoch, which from then on has an id that may be another.
func (c *slotClaim) renewSlot(ctx context.Context, e *epochs.Row, id string, branch uint64) (whyNot string, err error) {
	_, err = c.conn.Exec(ctx, "update levada.epoch set began = '"+noSlotYet+"'; "+
		"select pg_logical_emit_message(true, '"+replacedPrefix+"', '')")
	if err == nil {
		err = epochs.DropSlot(ctx, c.conn)
	}
	if err != nil {
		return "", err
	}
	phases.End(ctx, "epoch")
	// As in a mint, the state is settled before the slot is made, and checked afterwards.
	var next *schema.State
	was, err := epochs.LatestState(ctx, c.conn, e.ID)
	if err == nil {
		next, err = c.stateAfterGap(ctx, was)
	}
	if err == nil {
		phases.End(ctx, "schema")
		err = epochs.CreateSlot(ctx, c.conn)
		phases.End(ctx, "new_slot")
	}
	if err == nil {
		err = next.Check(ctx, c.conn)
	}
	if errors.Is(err, schema.ErrMigrating) {
		return "", fmt.Errorf("%w, since a migration came while it was being made", ErrRestart)
	} else if errors.Is(err, pg.ErrEpochEnded) {
		return pg.ReasonOf(err), nil
	} else if err != nil {
		return "", err
	}
	_, err = c.conn.Exec(ctx, `
		with slot(start) as (select setval('levada.confirmed', `+pg.SlotPositionSQL+`)),
		revision as (insert into levada.revision (version, state) select start, $1 from slot),
		branch as (
			insert into levada.mark select -1, $2, horizon, history from levada.mark where $2 > 0::int8
			order by position desc limit 1 `+replaceMarkSQL+`)
		update levada.epoch set began = '0/0'::pg_lsn + start, timeline = $3, id = $4,
			parent = case id when $4 then parent else id end, parent_schema = case id when $4 then parent_schema else $5 end
		from slot`, next.Text(), branch, e.NowTimeline, id, was.Number)
	return "", err
}

// commonPast says whether copies may be mended in this epoch, each once epochs.CheckCopy has passed it. After a failover it also
// returns where the new timeline branched off.
func (c *slotClaim) commonPast(ctx context.Context, e *epochs.Row) (branch uint64, whyNot string, err error) {
	var last uint64
	err = c.conn.QueryRow(ctx, "select history from levada.mark order by position desc limit 1").Scan(&last)
	sameRun := last == e.History && e.Timeline == e.NowTimeline
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return 0, "the slot is lost, and no tailer has left a mark", nil
	case err != nil || sameRun:
		return 0, "", err
	case e.Timeline == e.NowTimeline:
		whyNot, err = c.whyNotSameFiles(ctx, e)
		return 0, whyNot, err
	case !e.Awaited || c.options.seen(e.ID) == 0:
		return 0, reasonUnawaited, nil
	}
	return c.findBranch(ctx, e)
}

// whyNotSameFiles returns "" if a restart of Postgres has lost no slot, since it was Levada that gave the slot up, as in an
// upgrade. The restart is then like any other under an intact slot.
func (c *slotClaim) whyNotSameFiles(ctx context.Context, e *epochs.Row) (string, error) {
	slot, err := epochs.ReadSlot(ctx, c.conn, pg.SlotNameSQL)
	if givenUp, _ := pglogrepl.ParseLSN(noSlotYet); slot.Name != "" && e.Began == uint64(givenUp) {
		return "", err
	}
	return reasonRestarted, err
}

// stateAfterGap takes the latest notes in one step. As in schema.FirstState, every table is served at once: a mending brings all
// the rows of one that would need a backfill.
func (c *slotClaim) stateAfterGap(ctx context.Context, was *schema.State) (*schema.State, error) {
	_, err := c.conn.Exec(ctx, "select levada.note()")
	var notes map[string]schema.Note
	var unnoted bool
	if err == nil {
		err = c.conn.QueryRow(ctx, "select jsonb_object_agg(name, note), exists (select from levada.unnoted) from levada.synced").
			Scan(&notes, &unnoted)
	}
	if err != nil {
		return nil, err
	} else if unnoted {
		return nil, pg.Ended("the slot is lost, and a migration could not be noted")
	}
	for name, e := range was.Entries {
		if now := notes[name]; now.Number < e.Note.Number || now.Number == e.Note.Number && now.Writer != e.Note.Writer {
			return nil, pg.Ended("the slot is lost, and levada.synced has gone back")
		}
	}
	next := was.Draft()
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		next.CatchUp(name, notes[name])
	}
	_, err = next.Seal()
	return next, err
}

// mark adds a row to levada.mark once a second. Its position is read after its snapshot is taken.
func (g *guard) mark(ctx context.Context) error {
	if g.second || time.Since(g.marked) < time.Second {
		return nil
	}
	g.marked = time.Now()
	_, err := g.watcher.Exec(ctx, `insert into levada.mark values (nextval('levada.mark_number'),
		pg_current_wal_insert_lsn() - '0/0', pg_snapshot_xmin(pg_current_snapshot()), `+pg.HistorySQL+`, clock_timestamp()) `+replaceMarkSQL)
	return err
}

const replaceMarkSQL = `on conflict (number) do update
	set position = excluded.position, horizon = excluded.horizon, history = excluded.history, made = excluded.made`
