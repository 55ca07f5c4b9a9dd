package tail

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// levada.revision has the state after each commit that changed it. A delivery waits for that row, so the row is partial:
// it has only the entries that changed. The reconciler later makes the latest row whole, and the rows before a whole one
// can then be forgotten.

// revision is a state and the version of its row.
type revision struct {
	state   *schema.State
	version uint64
}

// recallState finds the state at the Tail's start. The tailer that confirmed that version had recorded it first.
func (t *Tail) recallState(ctx context.Context, conn *pgx.Conn) error {
	var texts [][]byte
	if err := conn.QueryRow(ctx, "select "+schema.RevisionsSQL, t.start).Scan(&texts); err != nil {
		return err
	}
	if len(texts) == 0 {
		const reason = "the slot is older than any schema on record"
		if t.second {
			return pg.Ended(reason)
		}
		return errors.Join(pg.Ended(reason), epochs.End(ctx, conn, t.epoch.ID, reason))
	}
	s, err := schema.ParseState(texts...)
	if err == nil {
		t.progress.state.Store(s)
		t.epoch.Schema = s.Schema
	}
	return err
}

// recordState comes before the commit is delivered. It keeps a few states from before the slot's oldest WAL, for a
// standby's slot that lags.
func (r *slotReader) recordState(c commit) error {
	was := r.progress.state.Swap(c.state)
	if r.second && !r.standbys().Awaited() {
		return nil
	}
	if c.state.Number != was.Number && !r.second {
		r.source.db.Log.Info("following a migration", "schema", c.state.Number, "version", c.version)
	}
	// Once the slot is being replaced, the next state follows from the rows so far, and a second Tail may add none.
	_, err := r.conn.Exec(r.running, `
		with forgotten as (
			delete from levada.revision where version < (
				select max(version) from levada.revision where not partial and version <= (
					select version from levada.revision, pg_replication_slots
					where slot_name = `+pg.SlotNameSQL+` and version <= restart_lsn - '0/0' order by version desc offset 31 limit 1))),
		passed as (delete from levada.late where noted < (select min(version) from levada.revision))
		insert into levada.revision (version, state, partial)
		select $1, $2, true from levada.epoch where id = $3 and began - '0/0' = $4 for share on conflict do nothing`,
		c.version, c.state.TextAfter(was), r.epoch.ID, r.epoch.Began)
	if err != nil {
		return err
	}
	r.progress.lastRevision.Store(&revision{c.state, c.version})
	return r.awaitRevision(c.version)
}

// awaitRevision returns once the row of a version is written, by whichever Tail comes first. The fence then takes it to the
// standbys. Without it, no copy of that version could be mended after a failover.
func (r *slotReader) awaitRevision(version uint64) error {
	for ; r.standbys().Awaited(); time.Sleep(secondPause) {
		var written bool
		err := r.conn.QueryRow(r.running, "select exists (select from levada.revision where version >= $1)", version).Scan(&written)
		if err != nil || written {
			return err
		}
	}
	return nil
}

// makeWhole replaces the latest row that this Tail has recorded, unless that is done.
func (r *reconciler) makeWhole() error {
	last := r.progress.lastRevision.Load()
	if last == nil {
		return nil
	}
	_, err := r.conn.Exec(r.running, `update levada.revision set state = $2, partial = false
		where version = $1 and partial and exists (select from levada.epoch where id = $3 for share)`,
		last.version, last.state.Text(), r.epoch.ID)
	if err == nil {
		r.progress.lastRevision.CompareAndSwap(last, nil)
	}
	return err
}
