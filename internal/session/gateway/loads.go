package gateway

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

const (
	// roomForQueries is how many bytes of new queries one patch may have. Compressed, they take about a second at 400 kbit/s.
	roomForQueries = 128 << 10

	// The window of loads is what the link carries in a round trip and mostQueued, which is then about how long a patch
	// waits behind them. It starts about where TCP's does. On a link with a longer round trip it has two of those, so that
	// it still doubles with each until the link is full.
	mostQueued              = 500 * time.Millisecond
	leastWindow, mostWindow = 32 << 10, 16 << 20
	framesInWindow          = 8
)

// sortedRows is a copy of some rows, in the order in which every node sends them ahead.
type sortedRows struct {
	rows   protocol.Items
	region []byte // their memory, if it lies outside the heap
}

// sortRows puts many rows outside the heap, where each would also let the collector keep as much garbage.
func sortRows(rows protocol.Items) sortedRows {
	if len(rows) > roomForQueries {
		if region, err := mapped.Zeroes(len(rows)); err == nil {
			mapped.AdviseHuge(region, false)
			return sortedRows{rows.AppendSorted(region[:0]), region}
		}
	}
	return sortedRows{rows: rows.AppendSorted(make(protocol.Items, 0, len(rows)))}
}

func (s sortedRows) free() {
	if s.region != nil {
		mapped.Free(s.region)
	}
}

// waitingLoad is a load with the rows that have yet to be sent.
type waitingLoad struct {
	*patch.Load
	sortedRows
	retained  int                 // the length of all its rows, whose memory is freed only with the last
	withdrawn map[uint64]struct{} // by a secret hash: rows that may still be among those, but are not to be sent
}

// withoutWithdrawn moves the others of some of the load's rows together.
func (l *waitingLoad) withoutWithdrawn(rows protocol.Items) protocol.Items {
	if len(l.withdrawn) == 0 {
		return rows
	}
	kept := rows[:0]
	for item := range rows.Each() {
		if _, gone := l.withdrawn[maphash.Bytes(loadedSeed, item)]; !gone {
			kept = append(kept, item...)
		}
	}
	return kept
}

// dropLoads lets go of the loads that have ended. The caller owns the lock.
func (c *courier) dropLoads(hasEnded func(waitingLoad) bool) {
	c.loads = slices.DeleteFunc(c.loads, func(l waitingLoad) bool {
		ended := hasEnded(l)
		if ended {
			l.free()
		}
		return ended
	})
}

// window bounds the bytes of loads that the client has not answered. TCP's would not do: what lies in the buffers of the
// kernel and of each proxy cannot be passed, and those buffer minutes of a slow link. It has no clock.
type window struct {
	size      int // 0 while no load is under way
	flying    []flight
	bytes     int // of those
	answered  int // bytes, in all
	leastTrip time.Duration
}

// flight is a frame of rows that has not been answered.
type flight struct {
	number   uint64 // among the socket's frames of rows, from 1
	bytes    int
	sentAt   time.Duration
	answered int // as in the window when it was sent
}

func (w *window) limit() int { return max(w.size, leastWindow) }

func (w *window) send(number uint64, bytes int, now time.Duration) {
	w.flying, w.bytes = append(w.flying, flight{number, bytes, now, w.answered}), w.bytes+bytes
}

// answer takes how many frames of rows the client has got, and reports whether that is news.
func (w *window) answer(frames uint64, now time.Duration) (news bool) {
	for ; len(w.flying) > 0 && w.flying[0].number <= frames; w.flying, news = w.flying[1:], true {
		f := w.flying[0]
		w.bytes, w.answered = w.bytes-f.bytes, w.answered+f.bytes
		trip := max(now-f.sentAt, time.Microsecond)
		w.leastTrip = min(cmp.Or(w.leastTrip, trip), trip)
		carried := float64(w.answered-f.answered) * (w.leastTrip + max(mostQueued, w.leastTrip)).Seconds() / trip.Seconds()
		w.size = int(min(carried, float64(w.limit()+2*f.bytes), mostWindow))
	}
	return news
}

// Room implements patch.Loader.
func (c *courier) Room() int { return roomForQueries }

// Keep implements patch.Loader.
func (c *courier) Keep(keep bool) { c.keep.Store(keep) }

// Load implements patch.Loader.
func (c *courier) Load(l *patch.Load, rows protocol.Items) {
	rows, _ = rows.Sliced()
	sorted := sortRows(rows)
	c.mu.Lock()
	defer c.mu.Unlock()
	lacking := append(sorted.rows[:0], c.list.without(sorted.rows, func(int) {})...)
	sorted.rows = c.reuse(lacking, c.socket.SendLoad)
	c.loads = append(c.loads, waitingLoad{Load: l, sortedRows: sorted, retained: len(rows)})
	c.sendLoads(false)
}

// Withdraw implements patch.Loader. It goes through the load only once the notes have grown large beside that.
func (c *courier) Withdraw(load *patch.Load, rows protocol.Items) {
	rows, _ = rows.Sliced()
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.loads, func(l waitingLoad) bool { return l.Load == load })
	if i < 0 {
		return
	}
	l := &c.loads[i]
	if l.withdrawn == nil {
		l.withdrawn = map[uint64]struct{}{}
	}
	for item := range rows.Each() {
		l.withdrawn[maphash.Bytes(loadedSeed, item)] = struct{}{}
	}
	if 8*placeBytes*len(l.withdrawn) > len(l.rows) {
		l.rows, l.withdrawn = l.withoutWithdrawn(l.rows), nil
	}
}

// got takes the client's count of the frames of rows.
func (c *courier) got(frames uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.window.answer(frames, uptime()) {
		c.sendLoads(true)
	}
}

// close lets go of the loads, and takes no more.
func (c *courier) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed, c.list = true, aheadList{}
	c.sendLoads(false)
}

// sendLoads fills the window: by priority, and then from the load that is nearest to its end. The caller owns the lock.
func (c *courier) sendLoads(afterAnswer bool) {
	c.dropLoads(func(l waitingLoad) bool { return c.closed || l.Cancelled.Load() })
	slices.SortStableFunc(c.loads, func(a, b waitingLoad) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), len(a.rows)-len(b.rows))
	})
	left := c.loadBytes()
	for i := range c.loads {
		for l := &c.loads[i]; len(l.rows) > 0 && c.patched && c.window.bytes < c.window.limit(); {
			n := rowsLength(l.rows, min(c.list.sentBytes/rowsShare, c.window.limit()/framesInWindow))
			rows := c.list.without(l.withoutWithdrawn(l.rows[:n]), func(int) {}) // an earlier load may have had some
			if l.rows, left = l.rows[n:], left-n; len(rows) > 0 {
				c.list.remember(rows)
				c.sendRows(rows, left, true, c.socket.SendLoad)
				c.window.send(c.frames, len(rows), uptime())
			}
		}
	}
	c.dropLoads(func(l waitingLoad) bool {
		if len(l.rows) == 0 {
			l.Sent()
		}
		return len(l.rows) == 0
	})
	if len(c.loads) == 0 && len(c.window.flying) == 0 {
		c.loads, c.window = nil, window{} // the link may be another by the next load
	}
	c.socket.RetainForLoads(c.retainedBytes(), afterAnswer)
}

// retainedBytes is the memory that a client keeps in use by leaving its loads unanswered. Without a load the list is not counted:
// a patch is then due that empties it, and the charge could throttle that patch.
func (c *courier) retainedBytes() (sum int) {
	if len(c.loads) == 0 {
		return 0
	}
	for _, l := range c.loads {
		sum += l.retained
	}
	return sum + c.list.describedBytes + placeBytes*len(c.list.loaded)
}

func (c *courier) loadBytes() (sum int) {
	for _, l := range c.loads {
		sum += len(l.rows)
	}
	return sum
}
