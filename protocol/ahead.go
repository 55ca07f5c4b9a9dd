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
	rowsFrame   = 4
	takeFrame   = 5
	reuseFrame  = 6
	ledgerFrame = 7

	// MaxAhead is how many bundles a hello describes in Ahead. They take a third of its room.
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

// OfBundle is the fingerprint by which Hello.Ahead describes a bundle.
func (s Salt) OfBundle(bundle Items) uint64 { return s.Fingerprint("", bundle) }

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

// AppendReuse adds to dst the frame by which the rows of some bundles that the hello has described join the list.
func AppendReuse(dst []byte, places Bitmap) []byte { return append(append(dst, reuseFrame), places...) }

// AppendLedger adds to dst the frame that tells ahead of a long first patch which ledger it has.
func AppendLedger(dst []byte, ledger *Ledger) []byte {
	return (&Patch{Ledger: ledger}).Append(append(dst, ledgerFrame))
}

// Waiting is a client's list of the rows that have come ahead of their patch. The zero Waiting is empty.
type Waiting struct {
	Bytes, Left int     // of the rows that have come since the list was empty, and of those that are known to follow
	Frames      uint64  // of rows, that the present socket has brought
	Answer      bool    // the node has asked to be told of the frame that was added last
	Ledger      *Ledger // of the first patch, if the frame that was added last has told it

	described []Items // the hello's bundles, by their places
	reused    Bitmap  // the places of those that have joined the rows
	rows      []Items
	taken     Bitmap // the places of those that some patch has put
	take      []byte // the frame, until its patch comes
}

var errBadRows = errors.New("a frame of rows is malformed, or a patch takes a row that has not come")

// Add takes a whole binary frame. It returns a patch with all its puts and not compressed, or nil for any other frame.
func (w *Waiting) Add(frame []byte) (patch []byte, _ error) {
	w.Answer, w.Ledger = false, nil
	switch frame = decompress(frame); {
	case len(frame) < 2:
		return nil, ErrBadPatch
	case frame[0] == rowsFrame:
		return nil, w.addRows(frame)
	case frame[0] == reuseFrame:
		return nil, w.reuse(frame[1:])
	case frame[0] == ledgerFrame:
		var p Patch
		err := p.Decode(frame[1:])
		w.Ledger = p.Ledger
		return nil, err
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

func (w *Waiting) reuse(places Bitmap) error {
	for place := range 8 * len(places) {
		if !places.Has(place) {
			continue
		} else if place >= len(w.described) || w.described[place] == nil {
			return errBadRows
		}
		w.rows = slices.AppendSeq(w.rows, w.described[place].Each())
		w.reused.Set(place)
	}
	return nil
}

// Forget empties the list.
func (w *Waiting) Forget() { *w = Waiting{Frames: w.Frames} }

// Rows returns the list, which must not be changed.
func (w *Waiting) Rows() []Items { return w.rows }

// Bundles returns the rows that no patch has put, as a hello describes them.
func (w *Waiting) Bundles() []Items {
	var rows Items
	for place, bundle := range w.described {
		if !w.reused.Has(place) {
			rows = append(rows, bundle...)
		}
	}
	for place, item := range w.rows {
		if !w.taken.Has(place) {
			rows = append(rows, item...)
		}
	}
	bundles := slices.Collect(rows.Bundles())
	return bundles[max(len(bundles)-MaxAhead, 0):]
}

// Offer describes those rows for a hello, or returns nil if there are none.
func (w *Waiting) Offer(salt Salt) (content Content) {
	bundles := w.Bundles()
	if len(bundles) > 0 {
		fingerprints := make([]uint64, len(bundles))
		for i, bundle := range bundles {
			fingerprints[i] = salt.OfBundle(bundle)
		}
		content = salt.NewContent(fingerprints, false)
	}
	w.Restart(content, bundles)
	return content
}

// Restart makes the list what a socket starts with: it is empty, and can reuse the bundles that its hello has described. It takes
// those from among the given ones. A place that the node cannot find a bundle at stays empty.
func (w *Waiting) Restart(described Content, among []Items) {
	index, _ := described.Index()
	*w = Waiting{described: make([]Items, index.Len()), reused: NewBitmap(index.Len()), Bytes: w.Bytes, Left: w.Left}
	for _, bundle := range among {
		if place, found := index.Find(index.Salt.OfBundle(bundle)); found && w.described[place] == nil {
			w.described[place] = bundle
		}
	}
}
