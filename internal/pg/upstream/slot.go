package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/row"
)

// slot is a row of pg_replication_slots. Some of its columns exist only from Postgres 17.
type slot struct {
	Name        string `json:"slot_name"`
	Holder      uint32 `json:"active_pid"`
	Confirmed   string `json:"confirmed_flush_lsn"`
	WALStatus   string `json:"wal_status"`
	Invalidated string `json:"invalidation_reason"`
	Failover    bool   `json:"failover"`
	Synced      bool   `json:"synced"` // from a primary, while this server was its standby
}

// readSlot returns the zero slot if there is none.
func readSlot(ctx context.Context, conn *pgx.Conn, nameSQL string) (s slot, err error) {
	err = conn.QueryRow(ctx, `select coalesce(
		(select to_jsonb(s) from pg_replication_slots s where slot_name = `+nameSQL+`), '{}')`).Scan(&s)
	return s, err
}

// BusyError is an ErrSlotBusy that says in which epoch the slot's holder is. That is empty while it mints one.
type BusyError struct{ Epoch string }

func (*BusyError) Error() string { return ErrSlotBusy.Error() }
func (*BusyError) Unwrap() error { return ErrSlotBusy }

// EvictHolder ends the stream of the slot's holder if the slot is still confirmed only so far. It returns how far it is.
func (db *DB) EvictHolder(ctx context.Context, ifAt uint64) (confirmed uint64, evicted bool, _ error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return 0, false, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, `select at, case when at = $1 and active then pg_terminate_backend(active_pid, 1000) else false end
		from pg_replication_slots, cast(confirmed_flush_lsn - '0/0' as bigint) at where slot_name = `+slotNameSQL, ifAt).
		Scan(&confirmed, &evicted)
	return confirmed, evicted, err
}

// lockSlot returns a session that alone may drop, make or take the slot, which nobody holds. Only a streaming
// connection can hold a slot, so this lock covers the steps before; Postgres takes it from a process that freezes.
func (c *connector) lockSlot(ctx context.Context) (*pgx.Conn, error) {
	conn, err := c.connect(ctx, "control",
		settings{"idle_session_timeout": holderTimeout, "idle_in_transaction_session_timeout": holderTimeout})
	if err != nil {
		return nil, err
	}
	var locked bool
	var s slot
	err = conn.QueryRow(ctx, "select pg_try_advisory_lock($1)", slotLock).Scan(&locked)
	if locked {
		s, err = readSlot(ctx, conn, slotNameSQL)
	}
	if err == nil && (!locked || s.Holder != 0) {
		busy := new(BusyError)
		_ = conn.QueryRow(ctx, "select id from levada.epoch").Scan(&busy.Epoch) // there may be none
		err = busy
	}
	if err != nil {
		unlockAll(conn)
		return nil, err
	}
	return conn, nil
}

// keepingLock runs a step that leaves the lock's session unused, and shows Postgres meanwhile that this process has not
// frozen. A busy Postgres can take longer to open a few connections than that session may be idle.
func keepingLock(ctx context.Context, lock *pgx.Conn, step func() error) error {
	done := make(chan error, 1)
	go func() { done <- step() }()
	for ticks := time.Tick(statusInterval); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
			_ = lock.Ping(ctx) // the session's next use fails too
		}
	}
}

// unlockAll does not leave it to the end of the session, which Postgres gets to only after we have moved on.
func unlockAll(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_, _ = conn.Exec(ctx, "select pg_advisory_unlock_all()")
	hangUp(conn)
}

// prepareForSlot comes before a session makes a slot. Postgres 18 crashes, with all its sessions, if it then discards an aborted
// transaction that has savepoints and has outgrown the decoding memory. Under this setting it spills at once, and discards nothing.
func prepareForSlot(ctx context.Context, conn *pgconn.PgConn) error {
	if majorVersionOf(conn) < 18 {
		return nil
	}
	return conn.Exec(ctx, "set debug_logical_replication_streaming = immediate").Close()
}

func createSlot(ctx context.Context, conn *pgx.Conn) error {
	if err := prepareForSlot(ctx, conn.PgConn()); err != nil {
		return err
	}
	failover := ""
	if majorVersion(conn) >= 17 {
		failover = ", failover => true"
	}
	_, err := conn.Exec(ctx, "select pg_create_logical_replication_slot("+slotNameSQL+", 'pgoutput'"+failover+")")
	return explainSlot(err)
}

func dropSlot(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx,
		"select pg_drop_replication_slot(slot_name) from pg_replication_slots where slot_name = "+slotNameSQL)
	return explainSlot(err)
}

func explainSlot(err error) error {
	switch sqlState(err) {
	case objectInUse, duplicateObject:
		return ErrSlotBusy
	case limitExceeded:
		return fmt.Errorf("%w: drop slots that are no longer used, or raise max_replication_slots", err)
	}
	return err
}

// slotClaim is the steps from lockSlot to a slot that can be streamed in a current epoch.
type slotClaim struct {
	db      *DB
	conn    *pgx.Conn // from lockSlot
	options TailOptions
}

// epoch returns the last epoch if it can go on, and otherwise mints one.
func (c *slotClaim) epoch(ctx context.Context) (*epochRow, error) {
	reason := "there is none yet"
	e, err := c.db.readEpoch(ctx, c.conn)
	justPromoted := err == nil && e.timeline != e.nowTimeline
	if err == nil || errors.Is(err, ErrNoEpoch) {
		// This comes first, since the next steps remove the sign of a promotion, and may then fail.
		err = failover.Record(ctx, c.conn, justPromoted)
	}
	if err == nil && e != nil {
		if reason, err = c.whyOver(ctx, e); err == nil && reason == "" {
			return c.db.checkEpoch(ctx, c.conn, e.ID)
		}
	}
	if err == nil {
		err = checkMayMint(ctx, c.conn)
	}
	lost := strings.Contains(reason, reasonForked)
	if err == nil && lost { // a machine that is restored with its memory keeps its history
		_, err = c.conn.Exec(ctx, seal.TurnSQL)
	}
	if err == nil && (justPromoted || reason == reasonRestarted || reason == reasonGoneBack || lost) {
		err = failover.AskAgain(ctx, c.conn)
	}
	if err != nil {
		return nil, err
	}
	id := newID()
	c.db.log.Info("starting a new epoch, once the transactions now open have ended", "epoch", id, "reason", reason,
		"open", openTransactions(ctx, c.conn))
	forked := justPromoted && e.ended == "" && (reason == reasonUnawaited || reason == reasonForked)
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
	return c.db.checkEpoch(ctx, c.conn, id)
}

// openTransactions names the oldest of the transactions, in any database, that a new slot would wait for.
func openTransactions(ctx context.Context, conn *pgx.Conn) (list string) {
	_ = conn.QueryRow(ctx, `select array_to_string(array(
		select format('process %s in the database %s', pid, datname) from pg_stat_activity
		where backend_xid is not null order by age(backend_xid) desc limit 3), ', ')`).Scan(&list) // it is only a hint
	return list
}

// whyOver returns "" once the epoch has a slot that can be streamed.
func (c *slotClaim) whyOver(ctx context.Context, e *epochRow) (string, error) {
	if e.ended != "" {
		return e.ended, nil
	} else if c.options.seen(e.ID) > e.walEnd {
		return reasonForked, nil
	}
	switch loss, err := c.whyLost(ctx, e); {
	case err != nil:
		return "", err
	case loss != "":
		return c.replaceSlot(ctx, e, loss)
	case e.timeline == e.nowTimeline:
		return "", nil
	case !e.awaited:
		return reasonUnawaited, nil
	}
	return c.crossFailover(ctx, e)
}

const (
	reasonUnawaited = "Postgres failed over to a standby that may lack delivered commits"
	reasonRestarted = "the slot is lost and Postgres has restarted, as after a restore of its files"

	slotPositionSQL = `(select (confirmed_flush_lsn - '0/0')::bigint from pg_replication_slots
		where slot_name = ` + slotNameSQL + `)`
)

// whyLost says why the slot cannot give every commit that no tailer has read, if so.
func (c *slotClaim) whyLost(ctx context.Context, e *epochRow) (loss string, _ error) {
	s, err := readSlot(ctx, c.conn, slotNameSQL)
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
	case uint64(confirmed) < max(e.began, oldestSchema):
		return "the slot was given up, or is that of a former primary", nil
	case e.timeline != e.nowTimeline && !(s.Failover && s.Synced):
		return "the slot did not follow the failover", nil
	case e.timeline != e.nowTimeline:
		return "", nil
	}
	err = c.conn.QueryRow(ctx, `select case when `+slotPositionSQL+` > last_value
		then 'the slot was moved past commits that no tailer had read' else '' end from levada.confirmed`).Scan(&loss)
	return loss, err
}

// crossFailover moves the epoch and its slot to the new timeline.
func (c *slotClaim) crossFailover(ctx context.Context, e *epochRow) (whyNot string, err error) {
	if _, whyNot, err = c.findBranch(ctx, e); whyNot != "" || err != nil {
		return whyNot, err
	}
	c.db.log.Info("the epoch goes on after a failover", "epoch", e.ID, "timeline", e.nowTimeline)
	_, err = c.conn.Exec(ctx, "update levada.epoch set timeline = $1 where setval('levada.confirmed', "+slotPositionSQL+") > 0",
		e.nowTimeline)
	return "", err
}

// findBranch returns where the new timeline left the epoch's, if that was after everything known to be delivered.
func (c *slotClaim) findBranch(ctx context.Context, e *epochRow) (branch uint64, whyNot string, err error) {
	var history pglogrepl.TimelineHistoryResult
	err = keepingLock(ctx, c.conn, func() error {
		replication, err := c.db.connector.connectReplication(ctx, "control", nil)
		if err != nil {
			return err
		}
		defer hangUp(replication)
		history, err = pglogrepl.TimelineHistory(ctx, replication, e.nowTimeline)
		return err
	})
	if err != nil {
		return 0, "", err
	}
	branch, found := branchPoint(string(history.Content), e.timeline)
	if !found || branch < c.options.seen(e.ID) {
		return 0, reasonForked, nil
	}
	return branch, "", nil
}

// branchPoint finds where a timeline history left an earlier timeline.
func branchPoint(history string, timeline int32) (position uint64, found bool) {
	for line := range strings.Lines(history) {
		var left int32
		var high, low uint64
		if _, err := fmt.Sscanf(line, "%d %X/%X", &left, &high, &low); err == nil && left == timeline {
			return high<<32 | low, true
		}
	}
	return 0, false
}

// mint gives each epoch a new slot, made after its publication and its state are committed. Making a slot waits for
// open transactions, so every commit in the stream saw both. A crash at any step leaves no epoch and at most one slot.
func (c *slotClaim) mint(ctx context.Context, id string) error {
	// The mark stops a second Tail, which must not read the next publication as the last epoch's.
	const end = "update levada.meta set copied = true from levada.epoch where " + elsewhereSQL + "; " +
		"update levada.applied set copied_at = extract(epoch from clock_timestamp()) * 1e6 from levada.epoch where " + elsewhereSQL + "; " +
		"delete from levada.epoch; insert into levada.ended (reason) values ('" + replaced + "')"
	if _, err := c.conn.Exec(ctx, end); err != nil {
		return err
	}
	if err := dropSlot(ctx, c.conn); err != nil {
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
	if err := createSlot(ctx, c.conn); err != nil {
		return err
	}
	if err := first.check(ctx, c.conn); errors.Is(err, errMigrating) { // the stream may lack its note
		return ended("a migration came while it was being minted")
	} else if err != nil {
		return err
	}
	_, err = c.conn.Exec(ctx, "update levada.epoch set id = $1, minted = now() where setval('levada.confirmed', "+slotPositionSQL+") > 0", id)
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
func (c *slotClaim) publish(ctx context.Context) (*state, error) {
	notes, err := c.freshNotes(ctx)
	if err == nil && len(notes) == 0 {
		notes, err = c.publishFirst(ctx)
	} else if err == nil {
		notes, err = c.publishStored(ctx, notes)
	}
	if err != nil {
		return nil, err
	}
	first := firstState(notes)
	_, err = c.conn.Exec(ctx, `with revision as (insert into levada.revision values (0, $1))
		insert into levada.epoch (system_id, timeline, slot, footing)
		values (`+systemIDSQL+`, `+timelineSQL+`, `+slotNameSQL+`, levada.footing())`, first.text())
	return first, err
}

// publishStored returns the notes as they are afterwards, since a shape covers the publication.
func (c *slotClaim) publishStored(ctx context.Context, notes []note) (_ []note, err error) {
	if err := lockTables(ctx, c.conn, notes); err != nil {
		return nil, err
	}
	if err := prepare(ctx, c.conn, notes, true); err != nil {
		return nil, err
	}
	if notes, err = c.freshNotes(ctx); err != nil {
		return nil, err
	}
	var fit []note
	for _, n := range notes {
		switch err := n.check(ctx, c.conn); {
		case err == nil:
			fit = append(fit, n)
		case !errors.Is(err, ErrSetup) || n.Wanted.Name == row.Ledger().Name:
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
func (c *slotClaim) publishFirst(ctx context.Context) ([]note, error) {
	if _, err := c.conn.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return nil, err
	}
	if notes, err := readNotes(ctx, c.conn); err != nil {
		return nil, err
	} else if len(notes) > 0 {
		return c.publishStored(ctx, notes)
	}
	if err := checkInstalled(ctx, c.conn); err != nil {
		return nil, err
	}
	described, err := c.db.Wanted.describe(ctx, c.conn)
	if err != nil {
		return nil, err
	}
	if err := lockTables(ctx, c.conn, described.notes); err != nil {
		return nil, err
	}
	if err := prepare(ctx, c.conn, described.notes, true); err != nil {
		return nil, err
	}
	if err := publishTables(ctx, c.conn, described.notes); err != nil {
		return nil, err
	}
	if _, err := c.conn.Exec(ctx, "select levada.want($1)", c.db.Wanted.sources); err != nil {
		return nil, err
	}
	notes, err := readNotes(ctx, c.conn)
	for _, n := range notes { // a migration may have come before the locks
		err = cmp.Or(err, setupError(n.read(nil).fatal...))
	}
	return notes, err
}

// freshNotes clears away the last epoch, and returns the notes of the stored configuration, if there is one.
func (c *slotClaim) freshNotes(ctx context.Context) ([]note, error) {
	_, err := c.conn.Exec(ctx, `delete from levada.revision; delete from levada.fill; delete from levada.missed;
		delete from levada.late; delete from levada.mark; select levada.lock_vouched();
		select setval('levada.vouched', (pg_current_wal_insert_lsn() - '0/0')::bigint);
		delete from levada.synced where note->'wanted' = 'null';
		update levada.synced set note = note || jsonb_build_object('appliedAt', 1, 'appliedIn', levada.place())
		where name = 'levada.ledger' and not note ? 'appliedAt'; -- an earlier release stored it
		update levada.synced set note = note - 'filled' where note ? 'filled'; select levada.note()`)
	if err != nil {
		return nil, err
	}
	return readNotes(ctx, c.conn)
}
