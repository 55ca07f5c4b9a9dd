package gateway

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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
	// placeBytes is about what an entry of aheadList.loaded takes.
	placeBytes = 32
)

// courier sends a socket's rows ahead of their patches, so that a client whose socket is cut keeps what it has got. It
// mirrors the client's list of those rows (protocol.Waiting), and leaves out of each patch the puts that are in the list.
//
// It deals only in bytes: the patch that the client puts together has exactly the puts of the one that the engine made.
// Any goroutine may call it.
type courier struct {
	socket *egress.Socket

	keep atomic.Bool // the list, beyond the next patch

	mu              sync.Mutex
	list            aheadList
	frames          uint64        // of rows, that it has sent
	loads           []waitingLoad // see loads.go
	window          window
	patched, closed bool // loads are sent only between the two
}

// aheadList is what a node knows of the client's list. The zero list is empty.
type aheadList struct {
	described      protocol.ContentIndex // the bundles that the hello brought
	describedBytes int                   // that those take here
	loaded         map[uint64]int32      // the places of the rows of loads, and of the reused ones, by a secret hash
	length         int
	sentBytes      int
}

func newCourier(s *egress.Socket, described protocol.Content) (*courier, error) {
	index, ok := described.Index()
	if len(described) > 0 && (!ok || index.Brief() || index.Len() > protocol.MaxAhead) {
		return nil, protocol.Errorf(protocol.BadResume, "the content of the rows that came ahead is malformed")
	}
	return &courier{socket: s, list: aheadList{described: index, describedBytes: 2 * len(described)}}, nil
}

var loadedSeed = maphash.MakeSeed()

// remember takes the rows that are about to be added, for a later patch to find.
func (l *aheadList) remember(rows protocol.Items) {
	if l.loaded == nil {
		l.loaded = map[uint64]int32{}
	}
	place := int32(l.length)
	for item := range rows.Each() {
		l.loaded[maphash.Bytes(loadedSeed, item)], place = place, place+1
	}
}

// isFull bounds the list of a client that always has some query loading.
func (l *aheadList) isFull() bool {
	return l.length > 4*protocol.MaxAhead || l.sentBytes > protocol.MaxFrameBytes
}

// reuse has the client add to its list those bundles of some sorted rows that it has described. It returns the other rows, which it
// has moved together.
func (c *courier) reuse(rows protocol.Items, send func([]byte)) (lacking protocol.Items) {
	l, found := &c.list, map[int]protocol.Items{}
	if l.described.Len() == 0 {
		return rows
	}
	var others []protocol.Items
	for bundle := range rows.Bundles() {
		if place, has := l.described.Find(l.described.Salt.OfBundle(bundle)); has && found[place] == nil {
			found[place] = bundle
		} else {
			others = append(others, bundle)
		}
	}
	if len(found) == 0 {
		return rows
	}
	places := protocol.NewBitmap(l.described.Len())
	for _, place := range slices.Sorted(maps.Keys(found)) {
		places.Set(place)
		l.remember(found[place])
		count, _ := found[place].Count()
		l.length += count
	}
	send(protocol.AppendReuse(nil, places))
	lacking = rows[:0]
	for _, bundle := range others {
		lacking = append(lacking, bundle...)
	}
	return lacking
}

// without returns the rows that the list lacks, and tells found of the others.
func (l *aheadList) without(rows protocol.Items, found func(place int)) (lacking protocol.Items) {
	if len(l.loaded) == 0 {
		return rows
	}
	copying := false // most rows of a load are all lacking, and need no copy
	for item := range rows.Each() {
		place, has := l.loaded[maphash.Bytes(loadedSeed, item)]
		switch {
		case has:
			if found(int(place)); !copying {
				lacking, copying = slices.Clip(lacking), true
			}
		case copying:
			lacking = append(lacking, item...)
		default:
			lacking = rows[:len(lacking)+len(item)]
		}
	}
	return lacking
}

func (c *courier) sendPatch(frame []byte, burst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	keep := c.keep.Load() && !c.list.isFull()
	if c.list.length+c.list.described.Len() > 0 || len(frame) >= aheadBytes {
		frame = c.sendAhead(frame, keep, burst)
	}
	c.socket.SendPatch(frame, burst)
	if c.patched = true; !keep {
		c.list = aheadList{}
	}
	if len(c.loads) > 0 {
		c.sendLoads(false)
	}
}

// sendAhead sends what precedes a patch, and returns the patch without the puts that are then in the client's list.
func (c *courier) sendAhead(frame []byte, keep, burst bool) []byte {
	var p protocol.Patch
	if p.Decode(frame) != nil {
		return frame
	}
	send := func(frame []byte) { c.socket.SendAhead(frame, burst) }
	if p.First && p.Ledger != nil && len(frame) >= aheadBytes {
		send(protocol.AppendLedger(nil, p.Ledger)) // so that the client's writes need not wait for the rest
	}
	var taken protocol.Bitmap
	take := func(place int) {
		taken = append(taken, make([]byte, max(place/8+1-len(taken), 0))...)
		taken.Set(place)
	}
	var sliced bool
	p.Puts, sliced = p.Puts.Sliced()
	if len(p.Puts) > c.list.length/8 { // or the bitmap could be longer than the rows
		p.Puts = c.list.without(p.Puts, take)
	}
	if first, later := c.list.length, c.loadBytes(); sliced || len(p.Puts) >= aheadBytes {
		sorted := sortRows(p.Puts)
		defer sorted.free()
		p.Puts = nil
		for rows := c.reuse(sorted.rows, send); len(rows) > 0; {
			n := rowsLength(rows, c.list.sentBytes/rowsShare)
			c.sendRows(rows[:n], len(rows)-n+later, false, send)
			rows = rows[n:]
		}
		for place := first; place < c.list.length; place++ {
			take(place)
		}
	}
	if len(taken) > 0 || keep {
		send(protocol.AppendTake(nil, taken, keep))
	}
	if len(taken) == 0 {
		return frame
	}
	p.PutCount, _ = p.Puts.Count()
	return p.Append(nil)
}

// rowsLength returns how much of some rows the next frame has. A frame ends at a row that its own bytes choose, so that the
// frames of clients who get the same rows are the same, and are compressed only once. That row also ends a bundle.
func rowsLength(rows protocol.Items, least int) (n int) {
	for item := range rows.Each() {
		if n += len(item); n >= max(least, leastRowsBytes) && int(protocol.Hash(0, item)%leastRowsBytes) < len(item) {
			break
		}
	}
	return n
}

var spareRows = sync.Pool{New: func() any { return new([]byte) }}

func (c *courier) sendRows(rows protocol.Items, left int, answer bool, send func([]byte)) {
	const largestSpare = 256 << 10
	count, _ := rows.Count()
	c.list.length, c.list.sentBytes = c.list.length+count, c.list.sentBytes+len(rows)
	frame := spareRows.Get().(*[]byte)
	*frame = protocol.AppendRows((*frame)[:0], rows, left, answer)
	c.frames++
	if send(*frame); cap(*frame) <= largestSpare {
		spareRows.Put(frame)
	}
}
