package tail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
)

// secondPause lets a second Tail's messages and barriers gather: nobody waits for it while the first is well.
const secondPause = 20 * time.Millisecond

var (
	// ErrNoRoomForSecond says that a second slot would leave none for a node's first copy.
	ErrNoRoomForSecond = errors.New("no room for a second slot: raise max_replication_slots and max_wal_senders, " +
		"or the tailer's death will stall clients for some seconds")
	errNoFirst = errors.New("no tailer holds the slot")
)

// Second gives the same commits as the Tail that has the slot, and goes on if that dies. There is at most one;
// for another the error is pg.ErrSlotBusy.
//
// It reads a temporary copy of the slot, which Postgres drops with the connection, so however its owner ends it keeps
// no WAL. It mints and ends no epoch, and commits no heartbeat.
func (s *Source) Second(ctx context.Context, options Options) (_ *Tail, err error) {
	t := &Tail{source: s, db: s.db, options: options, second: true}
	conn, err := pg.ConnectIf(ctx, s.db, func(conn *pgx.Conn) (err error) {
		if t.epoch, err = epochs.Read(ctx, s.db, conn); err != nil {
			return err
		} else if options.seen(t.epoch.ID) > t.epoch.WALEnd {
			return pg.Ended(epochs.ReasonForked)
		} else if err := roomForSecond(ctx, conn); err != nil {
			return err
		}
		return epochs.LockSecond(ctx, s.db, conn)
	})
	if err != nil {
		return nil, err
	}
	defer pg.UnlockAll(conn)
	if err := t.takeSlot(ctx, conn); err != nil {
		return nil, err
	}
	// An epoch's row goes before its slot and comes after it, so this shows whose slot was copied.
	if _, err := epochs.Check(ctx, s.db, conn, t.epoch.ID); err != nil {
		t.abandon()
		return nil, err
	}
	return t.begin(ctx), nil
}

func roomForSecond(ctx context.Context, conn *pgx.Conn) error {
	var first, second bool
	var free int
	err := conn.QueryRow(ctx, `select
		count(*) filter (where slot_name = `+pg.SlotNameSQL+` and active) > 0,
		count(*) filter (where slot_name = `+pg.SecondNameSQL+`) > 0,
		least(current_setting('max_replication_slots')::int - count(*),
			current_setting('max_wal_senders')::int - (select count(*) from pg_stat_replication))
		from pg_replication_slots`).Scan(&first, &second, &free)
	switch {
	case err != nil:
		return err
	case second:
		return pg.ErrSlotBusy
	case !first:
		return errNoFirst
	case free < 2:
		return ErrNoRoomForSecond
	}
	return nil
}

// copySlot makes the second slot and returns its name. Unlike a new slot, a copy does not wait for open transactions,
// and starts where a new first Tail would.
func copySlot(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	results, err := conn.Exec(ctx, fmt.Sprintf(
		"select slot_name from pg_copy_logical_replication_slot(%s::name, %s::name, true)",
		pg.SlotNameSQL, pg.SecondNameSQL)).ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}
