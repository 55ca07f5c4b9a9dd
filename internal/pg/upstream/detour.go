package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/stream"
)

// ErrRestart ends a Tail only so that the next one reads the slot in another way.
var ErrRestart = errors.New("the slot must be read again")

// detour is a stretch of the WAL that is read without streaming, because of one transaction that cannot be streamed: it
// may have a value that fails the stream, though it will never commit. Postgres then sends only what has committed, as a
// whole. The detour ends when the slot has been confirmed past that transaction. Any goroutine may use it.
type detour struct {
	mu      sync.Mutex
	xid     uint32 // 0 while there is no detour
	through uint64 // a position after the transaction's end; 0 until that is known
}

// begin returns the error with which the Tail must end.
func (d *detour) begin(xid uint32, cause error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.xid, d.through = xid, 0
	return fmt.Errorf("%w, without streaming transaction %d: %v", ErrRestart, xid, cause)
}

// Unstage is for a caller that cannot keep a stage, and must close the Tail. The next Tail gives that transaction only if
// it commits. It returns ErrRestart.
func (t *Tail) Unstage(stage uint64, cause error) error {
	return t.db.past.detour.begin(uint32(stage), cause)
}

func (d *detour) active() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.xid != 0
}

// check is for a Tail that does not stream. It returns ErrRestart once the next one may.
func (d *detour) check(ctx context.Context, conn *pgx.Conn, confirmed uint64) error {
	d.mu.Lock()
	xid, through := d.xid, d.through
	d.mu.Unlock()
	if xid != 0 && through == 0 {
		over, err := visible(ctx, conn, xid)
		if err == nil && over {
			err = conn.QueryRow(ctx, "select pg_current_wal_insert_lsn() - '0/0'").Scan(&through)
		}
		if err != nil || !over {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.xid != xid {
		return nil
	}
	if d.through = through; confirmed < through {
		return nil
	}
	d.xid, d.through = 0, 0
	return fmt.Errorf("%w, with streaming", ErrRestart)
}

var errUnreportedAbort = errors.New("the stream had rows that were rolled back")

// checkSubtransactions makes sure that nothing in a committed transaction was rolled back. Postgres reports no abort of a
// subtransaction that it streamed out of its own spill files, in more than one batch.
func (r *slotReader) checkSubtransactions(tx *stream.Transaction) error {
	const atOnce = 50_000
	for xids := range slices.Chunk(tx.Subtransactions(), atOnce) {
		var kept bool
		err := r.guard.barriers.conn.QueryRow(r.running,
			"select bool_and(coalesce(pg_xact_status("+wholeXIDSQL+") <> 'aborted', false)) from "+xidsSQL, xids).Scan(&kept)
		if err != nil {
			return err
		} else if !kept {
			return r.db.past.detour.begin(tx.XID, errUnreportedAbort)
		}
	}
	return nil
}
