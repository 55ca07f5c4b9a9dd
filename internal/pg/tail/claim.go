package tail

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/wal"
	"github.com/levada-sync/levada/internal/row"
)

// slotClaim is the steps from epochs.LockSlot to a slot that can be streamed in a current epoch.
type slotClaim struct {
	db      *pg.DB
	conn    *pgx.Conn // from epochs.LockSlot
	options Options
}

// epoch returns the last epoch if it can go on, and otherwise mints one.
func (c *slotClaim) epoch(ctx context.Context) (*epochs.Row, error) {
	if err := seal.NoteLoss(ctx, c.conn, c.options.Delivered); err != nil {
		return nil, err
	}
	reason := "there is none yet"
	e, err := epochs.Read(ctx, c.db, c.conn)
	justPromoted := err == nil && e.Timeline != e.NowTimeline
	if err == nil || errors.Is(err, epochs.ErrNoEpoch) {
		// This comes first, since the next steps remove the sign of a promotion, and may then fail.
		err = failover.Record(ctx, c.conn, justPromoted)
	}
	if err == nil && e != nil {
		if reason, err = c.whyOver(ctx, e); err == nil && reason == "" {
			return epochs.Check(ctx, c.db, c.conn, e.ID)
		}
	}
	if err == nil {
		err = checkMayMint(ctx, c.conn)
	}
	if err == nil {
		err = c.leave(ctx, e, reason, justPromoted)
	}
	if err != nil {
		return nil, err
	}
	id := pg.NewID()
	c.db.Log.Info("starting a new epoch, once the transactions now open have ended", "epoch", id, "reason", reason,
		"open", pg.OpenTransactions(ctx, c.conn))
	forked := justPromoted && e.Ended == "" && (reason == reasonUnawaited || reason == epochs.ReasonForked)
	if forked {
		forked, err = c.fork(ctx, e, id)
	}
	if err == nil && !forked {
		err = c.mint(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	if err := failover.Record(ctx, c.conn, justPromoted); err != nil { // a mint can take long
		return nil, err
	}
	return epochs.Check(ctx, c.db, c.conn, id)
}

// leave notes what the end of the last epoch, if there is one, may have cost.
func (c *slotClaim) leave(ctx context.Context, e *epochs.Row, reason string, justPromoted bool) error {
	forked, steps := strings.Contains(reason, epochs.ReasonForked), seal.LeaveEpochSQL
	if forked { // a machine that is restored with its memory keeps its history
		steps += "; " + seal.TurnSQL
	}
	if restored, err := c.looksRestored(ctx, e, reason); err != nil {
		return err
	} else if restored {
		steps += "; " + seal.SuspectLossSQL
	}
	if _, err := c.conn.Exec(ctx, steps); err != nil {
		return err
	}
	s, err := seal.Read(ctx, c.conn)
	if err == nil && (s.Lost || forked || justPromoted || reason == reasonRestarted || reason == epochs.ReasonGoneBack) {
		err = failover.AskAgain(ctx, c.conn)
	}
	return err
}

// looksRestored reports whether Postgres has come from a base backup, which has no slot, or from a recovery to a point in
// time. That counts only if no delivery is known, since one would show exactly whether anything was lost.
func (c *slotClaim) looksRestored(ctx context.Context, e *epochs.Row, reason string) (bool, error) {
	switch {
	case c.options.Delivered.Line != "":
	case reason == reasonRestarted:
		slot, err := epochs.ReadSlot(ctx, c.conn, pg.SlotNameSQL)
		return slot.Name == "", err
	case reason == reasonUnawaited:
		branches, err := c.branches(ctx, e)
		return slices.ContainsFunc(branches, func(b wal.Branch) bool { return b.Timeline >= e.Timeline && b.Targeted }), err
	}
	return false, nil
}

// whyOver returns "" once the epoch has a slot that can be streamed.
func (c *slotClaim) whyOver(ctx context.Context, e *epochs.Row) (string, error) {
	if e.Ended != "" {
		return e.Ended, nil
	} else if c.options.seen(e.ID) > e.WALEnd {
		return epochs.ReasonForked, nil
	}
	switch loss, err := c.whyLost(ctx, e); {
	case err != nil:
		return "", err
	case loss != "":
		return c.replaceSlot(ctx, e, loss)
	case e.Timeline == e.NowTimeline:
		return "", nil
	case !e.Awaited:
		return reasonUnawaited, nil
	}
	return c.crossFailover(ctx, e)
}

const (
	reasonUnawaited = "Postgres failed over to a standby that may lack delivered commits"
	reasonRestarted = "the slot is lost and Postgres has restarted, as after a restore of its files"
)

// whyLost says why the slot cannot give every commit that no tailer has read, if so.
func (c *slotClaim) whyLost(ctx context.Context, e *epochs.Row) (loss string, _ error) {
	s, err := epochs.ReadSlot(ctx, c.conn, pg.SlotNameSQL)
	confirmed, _ := pglogrepl.ParseLSN(s.Confirmed) // 0 if it has no place yet
	var oldestSchema uint64
	if err == nil {
		err = c.conn.QueryRow(ctx, "select coalesce(min(version), 0) from levada.revision where not partial").Scan(&oldestSchema)
	}
	switch {
	case err != nil:
		return "", err
	case s.Name == "":
		return "the slot is gone", nil
	case s.WALStatus == "lost" || s.Invalidated != "":
		return "Postgres invalidated the slot", nil
	case uint64(confirmed) < max(e.Began, oldestSchema):
		return "the slot was given up, or is that of a former primary", nil
	case e.Timeline != e.NowTimeline && !(s.Failover && s.Synced):
		return "the slot did not follow the failover", nil
	case e.Timeline != e.NowTimeline:
		return "", nil
	}
	err = c.conn.QueryRow(ctx, `select case when `+pg.SlotPositionSQL+` > last_value
		then 'the slot was moved past commits that no tailer had read' else '' end from levada.confirmed`).Scan(&loss)
	return loss, err
}

// crossFailover moves the epoch and its slot to the new timeline.
func (c *slotClaim) crossFailover(ctx context.Context, e *epochs.Row) (whyNot string, err error) {
	if _, whyNot, err = c.findBranch(ctx, e); whyNot != "" || err != nil {
		return whyNot, err
	}
	c.db.Log.Info("the epoch goes on after a failover", "epoch", e.ID, "timeline", e.NowTimeline)
	_, err = c.conn.Exec(ctx, "update levada.epoch set timeline = $1 where setval('levada.confirmed', "+pg.SlotPositionSQL+") > 0",
		e.NowTimeline)
	return "", err
}

func (c *slotClaim) branches(ctx context.Context, e *epochs.Row) (branches []wal.Branch, err error) {
	err = epochs.KeepingLock(ctx, c.conn, func() (err error) {
		branches, err = wal.Branches(ctx, c.db, e.NowTimeline)
		return err
	})
	return branches, err
}

// findBranch returns where the new timeline left the epoch's, if that was after everything known to be delivered.
func (c *slotClaim) findBranch(ctx context.Context, e *epochs.Row) (branch uint64, whyNot string, err error) {
	branches, err := c.branches(ctx, e)
	if err != nil {
		return 0, "", err
	}
	i := slices.IndexFunc(branches, func(b wal.Branch) bool { return b.Timeline == e.Timeline })
	if i < 0 || branches[i].Position < c.options.seen(e.ID) {
		return 0, epochs.ReasonForked, nil
	}
	return branches[i].Position, "", nil
}

// mint gives each epoch a new slot, made after its publication and its state are committed. Making a slot waits for
// open transactions, so every commit in the stream saw both. A crash at any step leaves no epoch and at most one slot.
func (c *slotClaim) mint(ctx context.Context, id string) error {
	// The mark stops a second Tail, which must not read the next publication as the last epoch's.
	const end = "update levada.meta set copied = true from levada.epoch where " + epochs.ElsewhereSQL + "; " +
		"update levada.applied set copied_at = extract(epoch from clock_timestamp()) * 1e6 from levada.epoch where " + epochs.ElsewhereSQL + "; " +
		"delete from levada.epoch; insert into levada.ended (reason) values ('" + epochs.ReasonReplaced + "')"
	if _, err := c.conn.Exec(ctx, end); err != nil {
		return err
	}
	if err := epochs.DropSlot(ctx, c.conn); err != nil {
		return err
	}
	// This commits even if the next publication cannot be made: a table that has lost its key must not stay published.
	if _, err := c.conn.Exec(ctx, "drop publication if exists levada; delete from levada.ended"); err != nil {
		return err
	}
	first, err := c.publishWhenFree(ctx)
	if err != nil {
		return err
	}
	if err := epochs.CreateSlot(ctx, c.conn); err != nil {
		return err
	}
	if err := first.Check(ctx, c.conn); errors.Is(err, schema.ErrMigrating) { // the stream may lack its note
		return pg.Ended("a migration came while it was being minted")
	} else if err != nil {
		return err
	}
	_, err = c.conn.Exec(ctx, "update levada.epoch set id = $1, minted = now() where setval('levada.confirmed', "+pg.SlotPositionSQL+") > 0", id)
	return err
}

// handOverSQL gives the publication to the owner of the schema levada, so that any login that has that role can drop it.
const handOverSQL = `; do $$
	declare
		heir regrole := (select nspowner from pg_namespace where nspname = 'levada');
	begin
		if pg_get_userbyid(heir) <> current_user and pg_has_role(heir, 'usage') then
			execute format('alter publication levada owner to %s', heir);
		end if;
	exception when insufficient_privilege then
		null; -- checkServer tells the next login
	end $$`

// ownPublished are the tables of Levada's that the publication has, beside the ledger.
var ownPublished = []string{"levada.ended", "levada.synced", "levada.fill", "levada.unnoted", "levada.touched"}

// publish checks the tables first, since publishing one without a key makes the app's own updates fail.
//
// Whole tables are published, and partitions under their own names. A column list would make Postgres refuse some of
// the app's migrations and updates, and publishing through the root would hide the TRUNCATE of one partition.
func (c *slotClaim) publish(ctx context.Context) (*schema.State, error) {
	notes, err := c.freshNotes(ctx)
	if err == nil && len(notes) == 0 {
		notes, err = c.publishFirst(ctx)
	} else if err == nil {
		notes, err = c.publishStored(ctx, notes)
	}
	if err != nil {
		return nil, err
	}
	first := schema.FirstState(notes)
	_, err = c.conn.Exec(ctx, `with revision as (insert into levada.revision values (0, $1))
		insert into levada.epoch (system_id, timeline, slot, footing)
		values (`+epochs.SystemIDSQL+`, `+epochs.TimelineSQL+`, `+pg.SlotNameSQL+`, levada.footing())`, first.Text())
	return first, err
}

// publishStored returns the notes as they are afterwards, since a shape covers the publication.
func (c *slotClaim) publishStored(ctx context.Context, notes []schema.Note) (_ []schema.Note, err error) {
	if err := lockTables(ctx, c.conn, notes); err != nil {
		return nil, err
	}
	if err := schema.Prepare(ctx, c.conn, notes, true); err != nil {
		return nil, err
	}
	if notes, err = c.freshNotes(ctx); err != nil {
		return nil, err
	}
	var fit []schema.Note
	for _, n := range notes {
		switch err := n.Check(ctx, c.conn); {
		case err == nil:
			fit = append(fit, n)
		case !errors.Is(err, pg.ErrSetup) || n.Wanted.Name == row.Ledger().Name:
			return nil, err
		}
	}
	if err := publishTables(ctx, c.conn, fit); err != nil {
		return nil, err
	}
	return c.freshNotes(ctx)
}

// publishFirst gives a new installation this process's configuration. That is the file as it was when the process
// started, and rules may have been tightened since. So it never replaces another, and never follows a restore.
// The tables are noted last, and so only once.
func (c *slotClaim) publishFirst(ctx context.Context) ([]schema.Note, error) {
	if _, err := c.conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return nil, err
	}
	if notes, err := schema.ReadNotes(ctx, c.conn); err != nil {
		return nil, err
	} else if len(notes) > 0 {
		return c.publishStored(ctx, notes)
	}
	if err := seal.CheckInstalled(ctx, c.conn); err != nil {
		return nil, err
	}
	described, err := schema.ReadWanted(ctx, c.db, c.conn)
	if err != nil {
		return nil, err
	}
	if err := lockTables(ctx, c.conn, described.Notes); err != nil {
		return nil, err
	}
	if err := schema.Prepare(ctx, c.conn, described.Notes, true); err != nil {
		return nil, err
	}
	if err := publishTables(ctx, c.conn, described.Notes); err != nil {
		return nil, err
	}
	if _, err := c.conn.Exec(ctx, "select levada.want($1)", c.db.Wanted); err != nil {
		return nil, err
	}
	notes, err := schema.ReadNotes(ctx, c.conn)
	for _, n := range notes { // a migration may have come before the locks
		err = cmp.Or(err, pg.SetupError(n.Reading(nil).Fatal...))
	}
	return notes, err
}

// freshNotes clears away the last epoch, and returns the notes of the stored configuration, if there is one.
func (c *slotClaim) freshNotes(ctx context.Context) ([]schema.Note, error) {
	_, err := c.conn.Exec(ctx, `delete from levada.revision; delete from levada.fill; delete from levada.missed;
		delete from levada.late; delete from levada.mark; select levada.lock_vouched();
		select setval('levada.vouched', (pg_current_wal_insert_lsn() - '0/0')::bigint);
		with gone as (delete from levada.synced where note->'wanted' = 'null' returning name, note->'names' names)
		update levada.shelved s set note = jsonb_set(note, '{names}', names) from gone where gone.name = s.name and names ? 'parts';
		update levada.synced set note = note || jsonb_build_object('appliedAt', 1, 'appliedIn', levada.place())
		where name = 'levada.ledger' and not note ? 'appliedAt'; -- an earlier release stored it
		update levada.synced set note = note - 'filled' where note ? 'filled'; select levada.note()`)
	if err != nil {
		return nil, err
	}
	return schema.ReadNotes(ctx, c.conn)
}

// dropLeftPublication drops the publication of that OID if it has outlived the ledger. A restore in place drops the
// publication first, and a tailer may make another before anything shows the restore. The dump's would collide with that.
func dropLeftPublication(ctx context.Context, conn *pgx.Conn, oid uint32) error {
	var left bool
	err := conn.QueryRow(ctx, `select exists (select from pg_publication p, pg_replication_slots
		where (p.oid, pubname, slot_name) = ($1, 'levada', `+pg.SlotNameSQL+`) and not exists (
			select from pg_publication_rel where (prpubid, prrelid) = (p.oid, to_regclass('levada.ledger'))))`, oid).Scan(&left)
	if left {
		_, err = conn.Exec(ctx, "drop publication levada")
	}
	return err
}

// checkMayMint fails if a restore has dropped the publication along with tables, since it will make its own.
func checkMayMint(ctx context.Context, conn *pgx.Conn) error {
	s, err := seal.Read(ctx, conn)
	if s.Lost = false; err != nil || !s.Broken() { // a loss stops only writes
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
