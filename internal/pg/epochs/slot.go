package epochs

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// Slot is a row of pg_replication_slots. Some of its columns exist only from Postgres 17.
type Slot struct {
	Name        string `json:"slot_name"`
	Owner       uint32 `json:"active_pid"`
	Confirmed   string `json:"confirmed_flush_lsn"`
	WALStatus   string `json:"wal_status"`
	Invalidated string `json:"invalidation_reason"`
	Failover    bool   `json:"failover"`
	Synced      bool   `json:"synced"` // from a primary, while this server was its standby
}

// ReadSlot returns the zero slot if there is none.
func ReadSlot(ctx context.Context, conn *pgx.Conn, nameSQL string) (s Slot, err error) {
	err = conn.QueryRow(ctx, `select coalesce(
		(select to_jsonb(s) from pg_replication_slots s where slot_name = `+nameSQL+`), '{}')`).Scan(&s)
	return s, err
}

// BusyError is an pg.ErrSlotBusy that says in which epoch the slot's owner is. That is empty while it mints one.
type BusyError struct{ Epoch string }

func (*BusyError) Error() string { return pg.ErrSlotBusy.Error() }

func (*BusyError) Unwrap() error { return pg.ErrSlotBusy }

// EvictOwner ends the stream of the slot's owner if the slot is still confirmed only so far. It returns how far it is.
func EvictOwner(ctx context.Context, db *pg.DB, ifAt uint64) (confirmed uint64, evicted bool, _ error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return 0, false, err
	}
	defer pg.HangUp(conn)
	err = conn.QueryRow(ctx, `select at, case when at = $1 and active then pg_terminate_backend(active_pid, 1000) else false end
		from pg_replication_slots, cast(confirmed_flush_lsn - '0/0' as bigint) at where slot_name = `+pg.SlotNameSQL, ifAt).
		Scan(&confirmed, &evicted)
	return confirmed, evicted, err
}

// LockSlot returns a session that alone may drop, make or take the slot, which nobody holds. Only a streaming
// connection can own a slot, so this lock covers the steps before; Postgres takes it from a process that freezes.
func LockSlot(ctx context.Context, db *pg.DB) (*pgx.Conn, error) {
	return pg.ConnectIf(ctx, db, func(conn *pgx.Conn) error {
		tag, err := conn.Exec(ctx, lockSlotSQL, pg.SlotLock, db.LockTimeout())
		locked := tag.RowsAffected() > 0
		var s Slot
		if locked {
			s, err = ReadSlot(ctx, conn, pg.SlotNameSQL)
		}
		if err == nil && (!locked || s.Owner != 0) {
			busy := new(BusyError)
			_ = conn.QueryRow(ctx, "select id from levada.epoch").Scan(&busy.Epoch) // there may be none
			err = busy
		}
		if err != nil && locked {
			pg.UnlockAll(conn)
		}
		return err
	})
}

// lockSlotSQL gives no row, and changes nothing, if the lock or the slot is taken.
const lockSlotSQL = leaseSQL + ` where case when not exists (select from pg_replication_slots where active and slot_name = ` + pg.SlotNameSQL + `)
		then pg_try_advisory_lock($1) end`

const leaseSQL = `select set_config('idle_session_timeout', $2, false), set_config('idle_in_transaction_session_timeout', $2, false)`

// LockSecond takes the lock of a process that is about to be the second tailer, or returns pg.ErrSlotBusy. All that stand by
// apply at once, and each would otherwise make the logins of a tailer.
func LockSecond(ctx context.Context, db *pg.DB, conn *pgx.Conn) error {
	tag, err := conn.Exec(ctx, leaseSQL+" where pg_try_advisory_lock($1)", pg.SecondLock, db.LockTimeout())
	if err == nil && tag.RowsAffected() == 0 {
		return pg.ErrSlotBusy
	}
	return err
}

// KeepingLock runs a step that leaves the lock's session unused, and shows Postgres meanwhile that this process has not
// frozen. A busy Postgres can take longer to open a few connections than that session may be idle.
func KeepingLock(ctx context.Context, lock *pgx.Conn, step func() error) error {
	done := make(chan error, 1)
	go func() { done <- step() }()
	for ticks := time.Tick(StatusInterval); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
			_ = lock.Ping(ctx) // the session's next use fails too
		}
	}
}

func CreateSlot(ctx context.Context, conn *pgx.Conn) error {
	if err := pg.PrepareForSlot(ctx, conn.PgConn()); err != nil {
		return err
	}
	failover := ""
	if pg.MajorVersion(conn) >= 17 {
		failover = ", failover => true"
	}
	_, err := conn.Exec(ctx, "select pg_create_logical_replication_slot("+pg.SlotNameSQL+", 'pgoutput'"+failover+")")
	return pg.ExplainSlot(err)
}

func DropSlot(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx,
		"select pg_drop_replication_slot(slot_name) from pg_replication_slots where slot_name = "+pg.SlotNameSQL)
	return pg.ExplainSlot(err)
}

const StatusInterval = 250 * time.Millisecond

// DropUnusedSlot lets Postgres remove the WAL that a stopped installation has not read. The next tailer makes another slot.
// It fails with pg.ErrSlotBusy while a tailer runs.
func DropUnusedSlot(ctx context.Context, db *pg.DB) error {
	conn, err := LockSlot(ctx, db)
	if err != nil {
		return err
	}
	defer pg.UnlockAll(conn)
	return DropSlot(ctx, conn)
}
