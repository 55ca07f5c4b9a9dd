package gateway

import (
	"sync"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/protocol"
)

const (
	// aheadBytes is the length from which a patch's puts travel ahead of it.
	aheadBytes = egress.LeastCompressedBytes
	// A cut loses the frame of rows that is on its way. So a frame has about twice leastRowsBytes, or a rowsShare of all that
	// went before it if that is more, since each costs its client some time.
	leastRowsBytes = 8 << 10
	rowsShare      = 32
)

// courier sends a socket's rows ahead of their patches, so that a client whose socket is cut keeps what it has got. It
// mirrors the client's list of those rows (protocol.Waiting), and leaves out of each patch the puts that are in the list.
//
// It deals only in bytes: the patch that the client puts together has exactly the puts of the one that the engine made.
// Any goroutine may call it.
type courier struct {
	socket *egress.Socket

	mu   sync.Mutex
	list aheadList
}

// aheadList is what a node knows of the client's list. The zero list is empty.
type aheadList struct {
	described protocol.ContentIndex // the rows that the hello brought, which come first
	length    int
	sentBytes int
}

func newCourier(s *egress.Socket, described protocol.Content) (*courier, error) {
	index, ok := described.Index()
	if len(described) > 0 && (!ok || index.Brief() || index.Len() > protocol.MaxAhead) {
		return nil, protocol.Errorf(protocol.BadResume, "the content of the rows that came ahead is malformed")
	}
	return &courier{socket: s, list: aheadList{described: index, length: index.Len()}}, nil
}

func (l *aheadList) find(item protocol.Items) (place int, found bool) {
	if l.described.Len() == 0 {
		return 0, false
	}
	return l.described.Find(l.described.Salt.OfItem(item))
}

// without returns the rows that the list lacks, and tells found of the others.
func (l *aheadList) without(rows protocol.Items, found func(place int)) (lacking protocol.Items) {
	if l.length == 0 {
		return rows
	}
	for item := range rows.Each() {
		if place, ok := l.find(item); ok {
			found(place)
		} else {
			lacking = append(lacking, item...)
		}
	}
	return lacking
}

func (c *courier) sendPatch(frame []byte, burst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var p protocol.Patch
	if c.list.length == 0 && len(frame) < aheadBytes || p.Decode(frame) != nil {
		c.socket.SendPatch(frame, burst)
		return
	}
	var taken protocol.Bitmap
	take := func(place int) {
		taken = append(taken, make([]byte, max(place/8+1-len(taken), 0))...)
		taken.Set(place)
		p.PutCount--
	}
	if p.Puts = c.list.without(p.Puts, take); len(p.Puts) >= aheadBytes {
		for first := c.list.length; len(p.Puts) > 0; {
			n := rowsLength(p.Puts, c.list.sentBytes/rowsShare)
			c.sendRows(p.Puts[:n], len(p.Puts)-n, burst)
			for p.Puts = p.Puts[n:]; first < c.list.length; first++ {
				take(first)
			}
		}
	}
	if len(taken) > 0 {
		c.socket.SendAhead(protocol.AppendTake(nil, taken, false), burst)
		frame = p.Append(nil)
	}
	c.socket.SendPatch(frame, burst)
	c.list = aheadList{}
}

// rowsLength returns how much of some rows the next frame has. A frame ends at a row that its own bytes choose, so that the
// frames of clients who get the same rows are the same, and are compressed only once.
func rowsLength(rows protocol.Items, least int) (n int) {
	for item := range rows.Each() {
		if n += len(item); n >= max(least, leastRowsBytes) && int(protocol.Hash(0, item)%leastRowsBytes) < len(item) {
			break
		}
	}
	return n
}

var spareRows = sync.Pool{New: func() any { return new([]byte) }}

func (c *courier) sendRows(rows protocol.Items, left int, burst bool) {
	const largestSpare = 256 << 10
	count, _ := rows.Count()
	c.list.length, c.list.sentBytes = c.list.length+count, c.list.sentBytes+len(rows)
	frame := spareRows.Get().(*[]byte)
	*frame = protocol.AppendRows((*frame)[:0], rows, left, false)
	if c.socket.SendAhead(*frame, burst); cap(*frame) <= largestSpare {
		spareRows.Put(frame)
	}
}
