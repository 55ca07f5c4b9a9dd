package protocol

import (
	"encoding/binary"
	"errors"
	"iter"
)

// The puts of a large patch travel ahead of it, in frames of rows. A client keeps those in a list, which outlasts the socket.
// A take frame then says which of them the next patch puts. Nothing else gives the list a meaning: it has no version and no
// schema, and a row in it stands only for its bytes.
const (
	rowsFrame = 4
	takeFrame = 5

	// MaxAhead is how many rows a hello describes in Ahead. They take a third of its room.
	MaxAhead = 1_000_000
)

// Each yields each item whole, with its table and its length, up to the first that is malformed.
func (s Items) Each() iter.Seq[Items] {
	return func(yield func(Items) bool) {
		for at := 0; at < len(s); {
			_, _, end := s.itemAt(at)
			if end < 0 || !yield(s[at:end:end]) {
				return
			}
			at = end
		}
	}
}

// OfItem is the fingerprint by which Hello.Ahead describes a row.
func (s Salt) OfItem(item Items) uint64 { return s.Fingerprint("", item) }

// AppendRows adds a frame of rows to dst. Left is how many bytes of rows are known to follow.
func AppendRows(dst []byte, rows Items, left int, answer bool) []byte {
	return append(binary.AppendUvarint(append(dst, rowsFrame, flag(answer, 1)), uint64(left)), rows...)
}

// IsRows reports whether a binary frame, which is not compressed, is one of rows.
func IsRows(frame []byte) bool { return len(frame) > 2 && frame[0] == rowsFrame }

// RowsHeadLength returns how many bytes of such a frame precede its rows, and 0 for any other frame.
func RowsHeadLength(frame []byte) int {
	if !IsRows(frame) {
		return 0
	}
	_, n := binary.Uvarint(frame[2:])
	return 2 + n
}

// AppendTake adds to dst the frame by which the next patch also puts some of the list's rows. Unless keep is set, that patch
// empties the list, as any does that no such frame precedes.
func AppendTake(dst []byte, places Bitmap, keep bool) []byte {
	return append(append(dst, takeFrame, flag(keep, 1)), places...)
}

// Waiting is a client's list of the rows that have come ahead of their patch. The zero Waiting is empty.
type Waiting struct {
	Bytes, Left int    // of the rows in the list, and of those that are known to follow
	Frames      uint64 // of rows, that the present socket has brought
	Answer      bool   // the node has asked to be told of the frame that was added last

	rows []Items
	take []byte // the frame, until its patch comes
}

var errBadRows = errors.New("a frame of rows is malformed, or a patch takes a row that has not come")

// Add takes a whole binary frame. It returns a patch with all its puts and not compressed, or nil for any other frame.
func (w *Waiting) Add(frame []byte) (patch []byte, _ error) {
	w.Answer = false
	switch frame = decompress(frame); {
	case len(frame) < 2:
		return nil, ErrBadPatch
	case frame[0] == rowsFrame:
		return nil, w.addRows(frame)
	case frame[0] == takeFrame:
		w.take = frame
		return nil, nil
	}
	take, rows := w.take, w.rows
	if w.take = nil; take == nil || take[1]&1 == 0 {
		w.Forget()
	}
	if len(take) <= 2 {
		return frame, nil
	}
	var p Patch
	if err := p.Decode(frame); err != nil {
		return nil, err
	}
	p.Puts = append(Items(nil), p.Puts...)
	for place := range 8 * len(take[2:]) {
		if !Bitmap(take[2:]).Has(place) {
			continue
		} else if place >= len(rows) {
			return nil, errBadRows
		}
		p.Puts, p.PutCount = append(p.Puts, rows[place]...), p.PutCount+1
	}
	return p.Append(make([]byte, 0, len(frame)+len(p.Puts)+binary.MaxVarintLen64)), nil
}

func (w *Waiting) addRows(frame []byte) error {
	r := reader{rest: frame[2:]}
	left := r.uvarint()
	if _, ok := Items(r.rest).Count(); r.bad || !ok {
		return errBadRows
	}
	for item := range Items(r.rest).Each() {
		w.rows = append(w.rows, item)
	}
	w.Bytes, w.Left, w.Frames, w.Answer = w.Bytes+len(r.rest), int(min(left, MaxFrameBytes)), w.Frames+1, frame[1]&1 != 0
	return nil
}

// Forget empties the list.
func (w *Waiting) Forget() { *w = Waiting{Frames: w.Frames} }

// Rows returns the list, which must not be changed.
func (w *Waiting) Rows() []Items { return w.rows }

// Offer describes the list for a hello, or returns nil if it is empty.
func (w *Waiting) Offer(salt Salt) (content Content) {
	rows := w.rows[max(len(w.rows)-MaxAhead, 0):]
	if len(rows) > 0 {
		fingerprints := make([]uint64, len(rows))
		for i, item := range rows {
			fingerprints[i] = salt.OfItem(item)
		}
		content = salt.NewContent(fingerprints, false)
	}
	w.Restart(content, rows)
	return content
}

// Restart makes the list what a socket starts with: the rows that its hello has described, by their places. It takes those from
// among the given ones. A place that the node cannot find a row at stays empty.
func (w *Waiting) Restart(described Content, among []Items) {
	index, _ := described.Index()
	*w = Waiting{rows: make([]Items, index.Len()), Left: w.Left}
	for _, item := range among {
		if place, found := index.Find(index.Salt.OfItem(item)); found && w.rows[place] == nil {
			w.rows[place], w.Bytes = item, w.Bytes+len(item)
		}
	}
}
