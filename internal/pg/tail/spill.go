package tail

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// When its decoding memory is full, Postgres writes the largest subtransaction to a file. After a job with a savepoint for each
// row, that makes room for one row, at the price of a file, and before Postgres 17 of a search through all the others. It
// saves no memory either: at the commit, Postgres reads the first 4,096 changes of every subtransaction back at once. So a stream
// that is found spilling such pieces starts again with more memory, which it gives back once its slot has left the job behind.

const (
	// If the largest subtransaction is this small, all are read back whole, and the memory holds very many.
	smallSpillBytes   = 16 << 10
	manySpills        = 1024
	workMemGrowth     = 4
	mostWorkMemGrowth = 16 // so that the operator's setting still bounds Postgres's memory
)

// raisedWorkMem is a logical_decoding_work_mem for the streams that decode a job, which was open at or before a position.
type raisedWorkMem struct{ kilobytes, position uint64 }

// spilled is a slot's statistics.
type spilled struct{ count, bytes uint64 }

// spillWatch follows one stream. One goroutine uses it.
type spillWatch struct {
	raised *atomic.Pointer[raisedWorkMem] // for the next stream; nil for the usual
	had    *raisedWorkMem                 // by this one
	memory DecodingMemory
	pid    uint32
	socket *pg.WatchedConn

	judged  *spilled // nil before the first look
	noticed int64    // when a look first found more than that, in Unix nanoseconds, or 0
}

// kilobytes returns the stream's decoding memory.
func (w *spillWatch) kilobytes() uint64 {
	if w.had != nil {
		return w.had.kilobytes
	}
	return w.memory.Stream
}

// futile takes the statistics, and when the sender was last heard before they were read. A large transaction is spilled after its
// subtransactions, each of which counts, and the sender is silent throughout. So spills are judged only once it has spoken since.
func (w *spillWatch) futile(s spilled, heard, now int64, memory uint64) bool {
	switch {
	case w.judged == nil || s.count <= w.judged.count:
		w.judged, w.noticed = &s, 0
	case w.noticed == 0:
		w.noticed = now
	case heard > w.noticed:
		count, bytes := s.count-w.judged.count, s.bytes-w.judged.bytes
		w.judged, w.noticed = &s, 0
		return bytes < memory/2 && bytes/count < min(smallSpillBytes, memory/manySpills)
	}
	return false
}

// look returns ErrRestart if the stream should have more memory, or less.
func (w *spillWatch) look(ctx context.Context, conn *pgx.Conn) error {
	var s spilled
	var restart, position uint64
	heard := w.socket.WaitingSince.Load()
	err := conn.QueryRow(ctx, `select spill_count, spill_bytes, coalesce(restart_lsn - '0/0', 0), pg_current_wal_insert_lsn() - '0/0'
		from pg_replication_slots join pg_stat_replication_slots using (slot_name) where active_pid = $1`, w.pid).
		Scan(&s.count, &s.bytes, &restart, &position)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil // the stream has ended, and will say why
	} else if err != nil {
		return err
	}
	switch kilobytes, most := w.kilobytes(), mostWorkMemGrowth*w.memory.Setting; {
	case w.futile(s, heard, time.Now().UnixNano(), kilobytes<<10) && kilobytes < most:
		kilobytes = min(kilobytes*workMemGrowth, most)
		w.raised.Store(&raisedWorkMem{kilobytes, position})
		return fmt.Errorf("%w, with %d kB of decoding memory, for a transaction with very many savepoints", ErrRestart, kilobytes)
	case w.had != nil && restart > w.had.position:
		w.raised.Store(nil)
		return fmt.Errorf("%w, with the usual decoding memory", ErrRestart)
	}
	return nil
}
