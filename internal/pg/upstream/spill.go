package upstream

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// When its decoding memory is full, Postgres writes the largest subtransaction to a file. After a job with a savepoint for each
// row, that makes room for one row, at the price of a file, and before Postgres 17 of a search through all the others. It
// saves no memory either: at the commit, Postgres reads the first 4,096 changes of every subtransaction back at once. So a stream
// that is found spilling such pieces starts again with more memory, which it gives back once its slot has left the job behind.

const (
	// If the largest subtransaction is this small, all are read back whole, and the memory holds very many.
	smallSpillBytes = 16 << 10
	manySpills      = 1024
	workMemGrowth   = 4
)

// raisedWorkMem is a logical_decoding_work_mem for the streams that decode a job, which was open at or before a position.
type raisedWorkMem struct{ kilobytes, position uint64 }

// spillWatch follows one stream. One goroutine uses it.
type spillWatch struct {
	raised *atomic.Pointer[raisedWorkMem] // for the next stream; nil for Postgres's own setting
	had    *raisedWorkMem                 // by this one
	pid    uint32

	looked        bool
	spills, bytes uint64 // of the slot, at the last look
	futile        int    // how many looks have found small spills since one found large ones
}

// look returns ErrRestart if the stream should have more memory, or less.
func (w *spillWatch) look(ctx context.Context, conn *pgx.Conn) error {
	var spills, bytes, restart uint64
	var now raisedWorkMem
	err := conn.QueryRow(ctx, `select spill_count, spill_bytes, coalesce(restart_lsn - '0/0', 0),
			pg_size_bytes(current_setting('logical_decoding_work_mem')) / 1024, pg_current_wal_insert_lsn() - '0/0'
		from pg_replication_slots join pg_stat_replication_slots using (slot_name) where active_pid = $1`, w.pid).
		Scan(&spills, &bytes, &restart, &now.kilobytes, &now.position)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil // the stream has ended, and will say why
	} else if err != nil {
		return err
	}
	if w.had != nil {
		now.kilobytes = w.had.kilobytes
	}
	small := min(smallSpillBytes, now.kilobytes<<10/manySpills)
	if w.looked && spills > w.spills {
		if w.futile++; (bytes-w.bytes)/(spills-w.spills) >= small {
			w.futile = 0
		}
	}
	w.looked, w.spills, w.bytes = true, spills, bytes
	switch {
	case w.futile > 1: // one look can fall between a large transaction's small subtransactions and itself
		now.kilobytes *= workMemGrowth
		w.raised.Store(&now)
		return fmt.Errorf("%w, with %d kB of decoding memory, for a transaction with very many savepoints", ErrRestart, now.kilobytes)
	case w.had != nil && restart > w.had.position:
		w.raised.Store(nil)
		return fmt.Errorf("%w, with the usual decoding memory", ErrRestart)
	}
	return nil
}
