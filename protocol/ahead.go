package protocol

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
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
	Bytes, Left int    // of the rows that have come since the list was empty, and of those that are known to follow
	Frames      uint64 // of rows, that the present socket has brought
	Answer      bool   // the node has asked to be told of the frame that was added last

	rows  []Items
	taken Bitmap // the places of those that some patch has put
	take  []byte // the frame, until its patch comes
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
	take := w.take
	if w.take = nil; take == nil || take[1]&1 == 0 {
		defer w.Forget()
	}
	if len(take) <= 2 {
		return frame, nil
	}
	return w.complete(frame, take[2:])
}

// complete gives a patch the rows at some places of the list.
func (w *Waiting) complete(frame []byte, places Bitmap) ([]byte, error) {
	var p Patch
	if err := p.Decode(frame); err != nil {
		return nil, err
	}
	var rows []Items
	w.taken = append(w.taken, make(Bitmap, max(len(places)-len(w.taken), 0))...)
	for place := range 8 * len(places) {
		if !places.Has(place) {
			continue
		} else if place >= len(w.rows) {
			return nil, errBadRows
		}
		rows = append(rows, w.rows[place])
		w.taken.Set(place)
	}
	var ok bool
	p.Puts = slices.Clip(p.Puts).appendJoined(rows)
	if p.PutCount, ok = p.Puts.Count(); !ok {
		return nil, errBadRows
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

// Offer describes for a hello the rows that no patch has put, or returns nil if there are none.
func (w *Waiting) Offer(salt Salt) (content Content) {
	var rows []Items
	for place, item := range w.rows {
		if !w.taken.Has(place) {
			rows = append(rows, item)
		}
	}
	if rows = rows[max(len(rows)-MaxAhead, 0):]; len(rows) > 0 {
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
	*w = Waiting{rows: make([]Items, index.Len()), Bytes: w.Bytes, Left: w.Left}
	for _, item := range among {
		if place, found := index.Find(index.Salt.OfItem(item)); found && w.rows[place] == nil {
			w.rows[place] = item
		}
	}
}
