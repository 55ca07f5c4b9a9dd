package upstream

import (
	"errors"

	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// slotReader is the goroutine of a Tail that turns the slot's messages into commits. It alone uses the decoder.
type slotReader struct {
	*Tail
	decoder  *decoder
	open     stream.Open
	previews map[*stream.Transaction]*preview

	previous uint64 // the last version
	seen     uint64 // as in TailOptions
}

func (t *Tail) read() error {
	r := &slotReader{
		Tail: t, open: stream.Open{Dir: t.options.SpoolDir}, previews: map[*stream.Transaction]*preview{},
		decoder:  newDecoder(t.epoch.ID, t.state.Load(), &spool{dir: t.options.SpoolDir}, t.missed),
		previous: t.start, seen: t.options.seen(t.epoch.ID),
	}
	defer r.open.Close()
	defer r.decoder.spool.reset()
	r.decoder.oversized = t.db.warnOversized
	for t.running.Err() == nil {
		message, err := r.next()
		if err == nil {
			err = r.take(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *slotReader) next() ([]byte, error) {
	if r.poller != nil {
		return r.poller.next(r.running, r.decoder)
	}
	return r.receive(r.decoder.spool.large())
}

func (r *slotReader) take(message []byte) error {
	event, tx, err := r.open.Take(message)
	switch {
	case errors.Is(err, stream.ErrNoRoom):
		return r.db.past.detour.begin(tx.XID, err)
	case err != nil:
		return err
	case event == stream.Changed:
		return r.lookAhead(tx)
	case event == stream.Aborted:
		defer tx.Close()
		return r.dropPreview(tx)
	case event == stream.Committed:
		defer tx.Close()
		return r.commitStreamed(tx)
	}
	if err := r.decode(message); err != nil || message[0] != 'C' {
		return err
	}
	for tx := range r.previews { // the commit may have been a migration, and a preview that is behind must catch up
		if err := r.lookAhead(tx); err != nil {
			return err
		}
	}
	return nil
}

// commitStreamed delivers a transaction that was streamed. Unless its preview holds, it is decoded from its start, in its
// place among the commits, just as if Postgres had sent it whole.
func (r *slotReader) commitStreamed(tx *stream.Transaction) error {
	if err := r.checkSubtransactions(tx); err != nil {
		return err
	}
	if err := r.decode(tx.Begin()); err != nil {
		return err
	}
	switch held, err := r.finishPreview(tx); {
	case err != nil:
		return err
	case !held:
		if _, err := tx.Read(0, tx.Size(), r.decode); err != nil {
			return err
		}
	}
	return r.decode(tx.Commit())
}

// decode takes a message of a transaction that has committed.
func (r *slotReader) decode(message []byte) error {
	c, err := r.decoder.decode(message)
	r.chunks.Store(r.decoder.chunks)
	if r.second && r.decoder.fenced {
		return errFenced
	}
	if err == nil && r.previous < r.seen && r.seen < c.version {
		err = ended(reasonForked)
	}
	if errors.Is(err, ErrEpochEnded) && !r.second {
		return r.endEpoch(err)
	} else if errors.Is(err, errNeedsText) {
		r.db.past.metText.Store(true)
	}
	if err == nil && c.state != nil { // whoever learns of it goes on to ask Postgres, and must find it there
		err = r.guard.awaitVisible(r.running, r.decoder.xid)
	}
	if err == nil && c.state != nil {
		err = r.recordState(c)
	}
	if err == nil && c.version != 0 {
		err = r.recordWritten(r.decoder.written)
	}
	if err == nil && c.version != 0 {
		r.previous, err = c.version, r.deliver(c)
		r.decoded.Store(c.version)
	}
	return err
}

// endEpoch writes down an end that perhaps only the stream shows, before the slot is let go.
func (r *slotReader) endEpoch(cause error) error {
	return errors.Join(cause, endEpoch(r.running, r.guard.barriers.conn, r.epoch.ID, reasonOf(cause)))
}

func (r *slotReader) deliver(c commit) error {
	err := r.guard.awaitStandbys(r.running, c.version)
	if err == nil && r.poller == nil {
		err = r.guard.checkTriggers(r.running, r.decoder.xid)
	}
	if err != nil {
		return err
	}
	return r.decoder.spool.drain(func(ops []row.Op, more bool) error {
		return r.enqueue(row.Transaction{
			Version: c.version, Time: c.time, More: more, Ops: ops, NoHeartbeat: c.noHeartbeat, Stage: c.stage,
		})
	})
}

func (r *slotReader) enqueue(tx row.Transaction) error {
	if err := r.room.Acquire(r.running, weight(tx.Ops)); err != nil {
		return err
	}
	select {
	case r.queue <- tx:
		return nil
	case <-r.running.Done():
		return r.running.Err()
	}
}
