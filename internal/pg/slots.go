package pg

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const SlotNameSQL = `(select 'levada_' || oid from pg_database where datname = current_database())`

const SecondNameSQL = `(` + SlotNameSQL + ` || '_second')`

// PrepareForSlot comes before a session makes a slot. Postgres 18 crashes, with all its sessions, if it then discards an aborted
// transaction that has savepoints and has outgrown the decoding memory. Under this setting it spills at once, and discards nothing.
func PrepareForSlot(ctx context.Context, conn *pgconn.PgConn) error {
	if majorVersionOf(conn) < 18 {
		return nil
	}
	return conn.Exec(ctx, "set debug_logical_replication_streaming = immediate").Close()
}

func ExplainSlot(err error) error {
	switch SQLState(err) {
	case objectInUse, duplicateObject:
		return ErrSlotBusy
	case limitExceeded:
		return fmt.Errorf("%w: drop slots that are no longer used, or raise max_replication_slots", err)
	}
	return err
}

// OpenTransactions names the oldest of the transactions, in any database, that a new slot would wait for.
func OpenTransactions(ctx context.Context, conn *pgx.Conn) (list string) {
	_ = conn.QueryRow(ctx, `select array_to_string(array(
		select format('process %s in the database %s', pid, datname) from pg_stat_activity
		where backend_xid is not null order by age(backend_xid) desc limit 3), ', ')`).Scan(&list) // it is only a hint
	return list
}

const SlotPositionSQL = `(select (confirmed_flush_lsn - '0/0')::bigint from pg_replication_slots
		where slot_name = ` + SlotNameSQL + `)`
