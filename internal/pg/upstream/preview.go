package upstream

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

const (
	leastPreview  = pieceBytes // of messages; a smaller transaction is applied quickly enough at its commit
	previewPiece  = 64 << 10   // of ops
	previewStride = 4 << 20    // of messages that are decoded again, before the stream has its turn
	mostPreviews  = 4          // of one transaction
)

// preview decodes an open transaction ahead of its commit, and hands out its ops as the pieces of a stage.
//
// Its invariant is that those are the very ops that decoding at the commit would give. So it takes only plain changes of
// served tables, and only while those tables' entries stay as they were. If they change, or a rollback takes back what
// it has decoded, the stage is dropped and another begins. A transaction that itself changes the state gets no stage.
type preview struct {
	decoder *decoder // nil if the transaction cannot be previewed
	xid     uint32
	place   int64  // of the next message
	stage   uint64 // 0 until the first piece; its low half is the xid
	number  int    // how many previews of the transaction came before
}

var errNotPlain = errors.New("the transaction does more than change rows of served tables")

func (r *slotReader) newPreview(tx *stream.Transaction, number int) *preview {
	p := &preview{xid: tx.XID, number: number}
	if number < mostPreviews {
		p.decoder = newDecoder(r.epoch.ID, r.decoder.state, &spool{dir: r.options.SpoolDir},
			func(uint32, *row.Table, row.Row) error { return errNotPlain })
	}
	return p
}

// lookAhead takes a transaction's preview a stride further. A second Tail makes none, as nobody listens to it.
func (r *slotReader) lookAhead(tx *stream.Transaction) error {
	p := r.previews[tx]
	if p == nil {
		if r.second || tx.Size() < leastPreview {
			return nil
		}
		p = r.newPreview(tx, 0)
		r.previews[tx] = p
	}
	if p.decoder != nil && (p.place > tx.Size() || !p.moveTo(r.decoder.state)) {
		if err := r.dropPreview(tx); err != nil {
			return err
		}
		p = r.newPreview(tx, p.number+1)
		r.previews[tx] = p
	}
	end := tx.Size()
	if tx.Nested() { // most rollbacks are of a few rows, and then cost nothing
		end -= previewPiece
	}
	if p.decoder == nil || end-p.place < previewPiece {
		return nil
	}
	return r.advance(tx, p, min(end, p.place+previewStride))
}

// advance decodes up to a place. It gives the preview up at the first message that is not plain.
func (r *slotReader) advance(tx *stream.Transaction, p *preview, end int64) (err error) {
	p.place, err = tx.Read(p.place, end, func(message []byte) error {
		if !p.decode(message) {
			return errNotPlain
		}
		if d := p.decoder; len(d.spool.last) < previewPiece && !d.spool.large() {
			return nil
		}
		return r.sendPiece(p)
	})
	if errors.Is(err, errNotPlain) {
		err = r.dropPreview(tx)
		r.previews[tx] = r.newPreview(tx, mostPreviews)
	}
	return err
}

// decode reports whether a message was plain. An error is left for the commit to meet, if there is one.
func (p *preview) decode(message []byte) bool {
	d := p.decoder
	if w := (stream.Reader{Rest: message[1:]}); message[0] == 'I' || message[0] == 'U' || message[0] == 'D' {
		if of := d.relations[w.Uint32()]; of == nil || of.Own != "" {
			return false
		}
	}
	_, err := d.decode(message)
	return err == nil && d.draft == nil && !d.migrated
}

// sendPiece fails for a hidden table: its backfill writes rows that the transaction has locked.
func (r *slotReader) sendPiece(p *preview) error {
	tables := p.decoder.state.schema.Tables
	return p.decoder.spool.drain(func(ops []row.Op, _ bool) error {
		if slices.ContainsFunc(ops, func(op row.Op) bool { return tables[op.Table].Hidden }) {
			return errNotPlain
		}
		if p.stage == 0 {
			p.stage = uint64(rand.Uint32())<<32 | uint64(p.xid)
		}
		return r.enqueue(row.Transaction{Stage: p.stage, More: true, Ops: ops})
	})
}

// moveTo takes the preview to a later state, and reports whether that would have given the same ops so far.
func (p *preview) moveTo(next *state) bool {
	d := p.decoder
	if d.state == next {
		return true
	}
	for oid := range d.relations {
		was, now := d.state.namesOf(oid), next.namesOf(oid)
		edited := func(name string) bool { return next.Entries[name] != d.state.Entries[name] }
		if len(was) == 0 || len(now) != len(was) || slices.ContainsFunc(was, edited) {
			return false
		}
	}
	d.state = next
	return true
}

// finishPreview comes once the decoder has begun the committed transaction. If the preview holds, it sends the remaining
// pieces, and leaves the decoder as if that had decoded them.
func (r *slotReader) finishPreview(tx *stream.Transaction) (held bool, err error) {
	p, d := r.previews[tx], r.decoder
	settled := d.draft == nil && len(d.awaited) == 0 && d.spool.empty() // it begins no version of several commits
	if p == nil || p.stage == 0 || !settled || !p.moveTo(d.state) {
		return false, r.dropPreview(tx)
	}
	if err := r.advance(tx, p, tx.Size()); err != nil || r.previews[tx] != p {
		return false, cmp.Or(err, r.dropPreview(tx))
	}
	if !p.decoder.spool.empty() {
		if err := r.sendPiece(p); errors.Is(err, errNotPlain) {
			return false, r.dropPreview(tx)
		} else if err != nil {
			return false, err
		}
	}
	delete(r.previews, tx)
	maps.Copy(d.relations, p.decoder.relations) // Postgres will not describe them again
	maps.Copy(d.written, p.decoder.written)
	d.stage = p.stage
	return true, nil
}

func (r *slotReader) dropPreview(tx *stream.Transaction) error {
	p := r.previews[tx]
	delete(r.previews, tx)
	if p == nil || p.decoder == nil {
		return nil
	}
	p.decoder.spool.reset()
	if p.stage == 0 {
		return nil
	}
	return r.enqueue(row.Transaction{Stage: p.stage, More: true, Dropped: true})
}
