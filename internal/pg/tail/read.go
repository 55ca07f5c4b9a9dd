package tail

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

// slotReader is the goroutine of a Tail that turns the slot's messages into commits. Before a commit goes to the fence, it has
// written in Postgres all that the commit calls for.
type slotReader struct {
	running  context.Context
	source   *Source
	conn     *pgx.Conn // its own
	epoch    *epochs.Row
	second   bool
	standbys func() *failover.Standbys
	fence    *fence
	progress *progress

	receive    func() ([]byte, error)
	enqueue    func(row.Transaction) error
	giveUpSlot func(_ context.Context, reason string, cause error) error

	poller   *ddlPoller // nil if no migration can avoid the event triggers
	decoder  *decoder
	previous uint64 // the last version
	seen     uint64 // as in Options
	written  int    // how many tables it has put in levada.written
}

func (t *Tail) newReader() *slotReader {
	r := &slotReader{
		running: t.running, source: t.source, conn: t.guard.reader, epoch: t.epoch, second: t.second,
		standbys: t.guard.standbys.Load, fence: t.guard.fence, progress: &t.progress,
		receive: t.receive, enqueue: t.enqueue, giveUpSlot: t.giveUpSlot,
		previous: t.start, seen: t.options.seen(t.epoch.ID),
	}
	r.decoder = newDecoder(t.epoch.ID, t.progress.state.Load(), r.missed)
	r.decoder.piece.pass = r.passPiece
	r.decoder.oversized = func(table, column string) { snapshot.WarnOversized(t.db.Log, table, column) }
	r.decoder.charset = cell.NewCharset(t.running, r.conn)
	return r
}

func (r *slotReader) run() error {
	for r.running.Err() == nil {
		message, err := r.next()
		if err == nil {
			err = r.decode(message)
		}
		if err != nil {
			r.fence.await(r.running, r.progress.decoded.Load()) // so that the commits before the failure are given
			return err
		}
	}
	return nil
}

func (r *slotReader) next() ([]byte, error) {
	if r.poller != nil {
		return r.poller.next(r.running, r.decoder)
	}
	return r.receive()
}

// decode takes the next message, and delivers the commit that it ends, if any.
func (r *slotReader) decode(message []byte) error {
	c, err := r.decoder.decode(message)
	r.progress.chunks.Store(r.decoder.chunks)
	if r.second && r.decoder.replaced {
		return errReplaced
	}
	if errors.Is(err, cell.ErrMalformed) && r.source.undecoded.repeats(uint64(r.decoder.xid)) {
		return r.giveUpSlot(r.running, reasonUndecodable, err)
	}
	if err == nil {
		err = r.checkSeen(c.version)
	}
	if errors.Is(err, pg.ErrEpochEnded) && !r.second {
		return r.endEpoch(err)
	} else if errors.Is(err, ErrNeedsText) {
		r.source.metText.Store(true)
	}
	if err == nil && c.state != nil { // whoever learns of it goes on to ask Postgres, and must find it there
		err = r.awaitVisible(r.decoder.xid)
	}
	if err == nil && c.state != nil {
		err = r.recordState(c)
	}
	if err == nil && c.version != 0 {
		err = r.recordWritten(r.decoder.written)
	}
	if err == nil && c.version != 0 {
		r.previous, err = c.version, r.deliver(c)
		r.progress.decoded.Store(c.version)
	}
	return err
}

// endEpoch writes down an end that perhaps only the stream shows, before the slot is let go.
func (r *slotReader) endEpoch(cause error) error {
	return errors.Join(cause, epochs.End(r.running, r.conn, r.epoch.ID, pg.ReasonOf(cause)))
}

// checkSeen fails if the stream has come to a version without the last commit that any Tail is known to have delivered.
func (r *slotReader) checkSeen(version uint64) error {
	if r.previous < r.seen && r.seen < version {
		return pg.Ended(epochs.ReasonForked)
	}
	return nil
}

// passPiece queues ops of a commit that has not ended. Only its end gives its version, so they get the least that it can be.
func (r *slotReader) passPiece(ops []row.Op) error {
	least := r.decoder.position + 1
	if err := r.checkSeen(least); err != nil {
		return err
	}
	return r.enqueue(row.Transaction{Version: least, Time: r.decoder.time, More: true, Ops: ops})
}

// deliver queues a commit's last piece, which waits for the fence.
func (r *slotReader) deliver(c commit) error {
	ops := r.decoder.piece.take()
	r.fence.add(decodedCommit{c.version, r.decoder.xid, c.state != nil || len(ops) > 0})
	return r.enqueue(row.Transaction{Version: c.version, Time: c.time, Ops: ops, NoHeartbeat: c.noHeartbeat})
}

// missed has the backfill read a row again. It comes before the commit that moved the row counts as decoded.
func (r *slotReader) missed(xid uint32, table *row.Table, key row.Row) error {
	if r.second {
		return nil
	}
	texts := make([]string, len(table.Key))
	for i, column := range table.Key {
		texts[i] = table.Type(column).Text(key.Cell(i))
	}
	// Any sooner, the backfill would find no row under the key, and never look again.
	if err := r.awaitVisible(xid); err != nil {
		return err
	}
	_, err := r.conn.Exec(r.running,
		"insert into levada.missed (birth, key) values ($1, $2)", table.Birth, texts)
	return err
}
