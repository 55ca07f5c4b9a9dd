package upstream

import (
	"errors"

	"github.com/levada-sync/levada/internal/row"
)

// slotReader is the goroutine of a Tail that turns the slot's messages into commits. It alone uses the decoder.
type slotReader struct {
	*Tail
	decoder *decoder

	previous uint64 // the last version
	seen     uint64 // as in TailOptions
	looked   bool   // at which tables have rows
}

func (t *Tail) read() error {
	r := &slotReader{
		Tail:     t,
		decoder:  newDecoder(t.epoch.ID, t.state.Load(), &spool{dir: t.options.SpoolDir, patience: t.options.DiskPatience}, t.missed),
		previous: t.start, seen: t.options.seen(t.epoch.ID),
	}
	defer r.decoder.spool.reset()
	r.decoder.oversized = t.db.warnOversized
	unchecked := sendsAnyBytes(t.stream.Postgres)
	r.decoder.old.unchecked, r.decoder.new.unchecked = unchecked, unchecked
	for t.running.Err() == nil {
		message, err := r.next()
		if err == nil {
			err = r.decode(message)
		}
		if err != nil {
			t.guard.fence.await(t.running, t.decoded.Load()) // so that the commits before the failure are given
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

// decode takes the next message, and delivers the commit that it ends, if any.
func (r *slotReader) decode(message []byte) error {
	c, err := r.decoder.decode(message)
	r.chunks.Store(r.decoder.chunks)
	if r.second && r.decoder.replaced {
		return errReplaced
	}
	if errors.Is(err, errMalformed) && r.db.past.undecoded.repeats(uint64(r.decoder.xid)) {
		return r.giveUpSlot(r.running, reasonUndecodable, err)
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
		err = errors.Join(r.recordWritten(r.decoder.written), r.recordFilled(c))
	}
	if err == nil && c.version != 0 {
		r.previous, err = c.version, r.deliver(c)
		r.decoded.Store(c.version)
	}
	return err
}

// endEpoch writes down an end that perhaps only the stream shows, before the slot is let go.
func (r *slotReader) endEpoch(cause error) error {
	return errors.Join(cause, endEpoch(r.running, r.guard.reader, r.epoch.ID, reasonOf(cause)))
}

func (r *slotReader) deliver(c commit) error {
	r.guard.fence.add(decodedCommit{c.version, r.decoder.xid, c.state != nil || !r.decoder.spool.empty()})
	return r.decoder.spool.drain(func(ops []row.Op, more bool) error {
		return r.enqueue(row.Transaction{
			Version: c.version, Time: c.time, More: more, Ops: ops, NoHeartbeat: c.noHeartbeat,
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
