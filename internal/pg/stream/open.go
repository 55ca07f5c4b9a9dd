package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/levada-sync/levada/internal/sys/scratch"
)

// Kinds of message that frame a transaction which Postgres streams before it has ended.
const (
	blockStart   = 'S'
	blockStop    = 'E'
	streamCommit = 'c'
	streamAbort  = 'A'
)

// hasXID reports whether a message within a block names its transaction or subtransaction, straight after its kind.
func hasXID(kind byte) bool { return kind != 'O' && kind != blockStop }

// ReadEnding returns the transaction that a message shows to have committed, and where its commit record starts. That is
// the first message of a transaction that is sent whole, and the last of one that was streamed.
func ReadEnding(message []byte) (xid uint32, position uint64, ok bool) {
	switch w := (Reader{Rest: message}); w.Byte() {
	case 'B':
		position = w.Uint64()
		w.Take(8) // its time
		xid = w.Uint32()
		return xid, position, !w.Short
	case streamCommit:
		xid = w.Uint32()
		w.Take(1) // flags
		position = w.Uint64()
		return xid, position, !w.Short
	}
	return 0, 0, false
}

// Event is what a message has meant to Open.
type Event int

// The events.
const (
	Whole     Event = iota // the message is of a transaction that is sent whole, and the caller must decode it
	Changed                // the transaction has grown, or has been cut back to a savepoint
	Aborted                // the caller must close the transaction
	Committed              // likewise, once it has read it
)

// Open keeps the transactions that Postgres streams while they are open, each until it ends. The zero value has none.
type Open struct {
	Dir string // for their files; by default the temporary folder

	all   map[uint32]*Transaction
	block *Transaction // whose messages are coming
}

// Take sorts out the next message of the stream.
func (o *Open) Take(message []byte) (Event, *Transaction, error) {
	w := Reader{Rest: message}
	kind := w.Byte()
	if t := o.block; t != nil {
		if kind == blockStop {
			o.block = nil
			return Changed, t, nil
		}
		return Changed, t, t.add(message)
	}
	if kind != blockStart && kind != streamCommit && kind != streamAbort {
		return Whole, nil, nil
	}
	xid := w.Uint32()
	t := o.all[xid]
	switch {
	case kind == blockStart && (w.Byte() == 1) != (t == nil), kind == streamCommit && t == nil:
		return 0, nil, ErrMalformed // it says whether it is the first block
	case t == nil: // Postgres may also report the abort of what it never sent
		t = &Transaction{XID: xid, dir: o.Dir}
	}
	switch kind {
	case blockStart:
		if o.all == nil {
			o.all = map[uint32]*Transaction{}
		}
		o.all[xid], o.block = t, t
		return Changed, t, nil
	case streamAbort:
		if sub := w.Uint32(); sub != xid {
			t.rollBack(sub)
			return Changed, t, nil
		}
		delete(o.all, xid)
		return Aborted, t, nil
	}
	if len(w.Rest) != 1+3*8 {
		return 0, nil, ErrMalformed
	}
	delete(o.all, xid)
	t.ending = bytes.Clone(w.Rest)
	return Committed, t, nil
}

// Close drops the transactions that have not ended.
func (o *Open) Close() {
	for _, t := range o.all {
		t.Close()
	}
}

// heldBytes is how much of a transaction gathers in memory before it goes to its file.
const heldBytes = 256 << 10

// Transaction is the messages of one streamed transaction, as they would be if it were sent whole. Its file has no name,
// so a stream that is cut leaves nothing behind.
//
// From a subtransaction's first message until its abort, every message is its own or a descendant's. So an abort cuts off
// the end. That also takes the logical messages, which Postgres labels with the whole transaction's id.
type Transaction struct {
	XID uint32

	dir   string
	file  *os.File
	filed int64
	held  []byte // what follows the file; each message is led by its length

	starts  map[uint32]int64 // where each subtransaction's first message is
	lastSub uint32           // of the latest message
	ending  []byte           // flags, two positions and a time, as in a message of commit
}

const lengthBytes = 4

// Size returns the place after the last message.
func (t *Transaction) Size() int64 { return t.filed + int64(len(t.held)) }

func (t *Transaction) add(message []byte) error {
	w := Reader{Rest: message[1:]}
	if hasXID(message[0]) {
		if sub := w.Uint32(); sub != t.XID && sub != t.lastSub {
			if t.starts == nil {
				t.starts = map[uint32]int64{}
			}
			if _, known := t.starts[sub]; !known {
				t.starts[sub] = t.Size()
			}
			t.lastSub = sub
		}
	}
	if w.Short {
		return ErrMalformed
	}
	t.held = append(binary.BigEndian.AppendUint32(t.held, uint32(1+len(w.Rest))), message[0])
	if len(t.held)+len(w.Rest) < heldBytes {
		t.held = append(t.held, w.Rest...)
		return nil
	}
	if err := t.write(t.held, w.Rest); err != nil {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	t.held = t.held[:0]
	return nil
}

// ErrNoRoom means that an open transaction could not be written down.
var ErrNoRoom = errors.New("keeping a large transaction on disk")

func (t *Transaction) write(parts ...[]byte) (err error) {
	if t.file == nil {
		if t.file, err = scratch.File(t.dir); err != nil {
			return err
		}
	}
	for _, part := range parts {
		if _, err := t.file.WriteAt(part, t.filed); err != nil {
			return err
		}
		t.filed += int64(len(part))
	}
	return nil
}

func (t *Transaction) rollBack(sub uint32) {
	start, sent := t.starts[sub]
	delete(t.starts, sub)
	t.lastSub = 0
	switch {
	case !sent || start >= t.Size(): // the abort of a descendant has taken it
	case start >= t.filed:
		t.held = t.held[:start-t.filed]
	default:
		t.filed, t.held = start, t.held[:0]
	}
}

// Subtransactions returns those that have sent a message, and of which no abort was reported. Postgres fails to report
// some, so the caller must ask it about each.
func (t *Transaction) Subtransactions() []uint32 { return slices.Collect(maps.Keys(t.starts)) }

// Nested reports whether there are any.
func (t *Transaction) Nested() bool { return len(t.starts) > 0 }

// Read visits the messages that start in [from, to), and returns the place after the last. A message is valid during
// its visit.
func (t *Transaction) Read(from, to int64, visit func(message []byte) error) (int64, error) {
	var buffer []byte
	for to = min(to, t.Size()); from < to; {
		messages := t.held[max(from-t.filed, 0):]
		if from < t.filed {
			var length [lengthBytes]byte
			if _, err := t.file.ReadAt(length[:], from); err != nil {
				return from, fmt.Errorf("reading a large transaction back from disk: %w", err)
			}
			size := min(max(lengthBytes+int64(binary.BigEndian.Uint32(length[:])), min(to-from, heldBytes)), t.filed-from)
			buffer = slices.Grow(buffer[:0], int(size))[:size]
			if _, err := t.file.ReadAt(buffer, from); err != nil {
				return from, fmt.Errorf("reading a large transaction back from disk: %w", err)
			}
			messages = buffer
		}
		w, began := Reader{Rest: messages}, from
		for from < to {
			message := w.Take(int(w.Uint32()))
			if w.Short {
				break
			}
			if err := visit(message); err != nil {
				return from, err
			}
			from += int64(lengthBytes + len(message))
		}
		if from == began {
			return from, ErrMalformed
		}
	}
	return from, nil
}

// Begin returns the message that would have begun a committed transaction, if it had been sent whole.
func (t *Transaction) Begin() []byte {
	position, time := t.ending[1:][:8], t.ending[1+2*8:]
	return binary.BigEndian.AppendUint32(slices.Concat([]byte{'B'}, position, time), t.XID)
}

// Commit returns the message that would have ended it.
func (t *Transaction) Commit() []byte { return append([]byte{'C'}, t.ending...) }

// Close gives the disk space back.
func (t *Transaction) Close() { scratch.Discard(t.file) }
