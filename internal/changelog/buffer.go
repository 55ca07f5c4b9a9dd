package changelog

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// The bounds of a tailer's memory, if it has ample. Past maxUnstored it stops reading the slot until the stream takes batches again.
const (
	maxUnstored = 128 << 20
	maxRecent   = 32 << 20
	recentAge   = 30 * time.Second
)

// position is how far a reader, or the stream, has come. It can lie within a large commit.
type position struct {
	version uint64 // it has every commit up to here,
	tenure  uint64 // and from this tenure
	parts   uint32 // so many parts of the next
}

func positionAfter(b *batch) position {
	if b.more {
		return position{b.last, b.tenure, b.part + 1}
	}
	return position{version: b.last}
}

var errEvicted = errors.New("the tailer no longer holds what follows")

// sendBuffer holds the batches of one tenure that are recent or not yet stored. The publisher adds to it; the broadcaster,
// the storer and readers' fetches read from it. Invariant: its batches are consecutive, and none is evicted before the
// stream has it. Any goroutine may use it.
type sendBuffer struct {
	grew, unsent, shrank chan struct{} // each has one waiter

	mu      sync.Mutex
	batches []keptBatch
	total   int64 // bytes ever added
	stored  int64 // how many of those the stream has
}

type keptBatch struct {
	batch
	added time.Time
	end   int64 // the buffer's total just after this batch was added
}

func newSendBuffer() *sendBuffer {
	return &sendBuffer{grew: make(chan struct{}, 1), unsent: make(chan struct{}, 1), shrank: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (w *sendBuffer) add(b batch, now time.Time) {
	w.mu.Lock()
	w.total += int64(len(b.encoded))
	w.batches = append(w.batches, keptBatch{b, now, w.total})
	for first := &w.batches[0]; first.end <= w.stored; first = &w.batches[0] {
		if w.stored-first.end < int64(mapped.Fit(maxRecent)) && now.Sub(first.added) < recentAge {
			break
		}
		*first, w.batches = keptBatch{}, w.batches[1:]
	}
	w.mu.Unlock()
	signal(w.grew)
	signal(w.unsent)
}

// waitForRoom returns when the stream is near enough for more to be added.
func (w *sendBuffer) waitForRoom(ctx context.Context) error {
	for {
		w.mu.Lock()
		full := w.total-w.stored > int64(mapped.Fit(maxUnstored))
		w.mu.Unlock()
		if !full {
			return nil
		}
		select {
		case <-w.shrank:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// markStored notes that the stream has come to p, which may be short of where it once was.
func (w *sendBuffer) markStored(p position) {
	w.mu.Lock()
	if i, err := w.find(p); err == nil {
		w.stored = w.total
		if i < len(w.batches) {
			w.stored = w.batches[i].end - int64(len(w.batches[i].encoded))
		}
	}
	w.mu.Unlock()
	signal(w.shrank)
}

// following returns one message of the batches that continue from p, if there are any yet, and where it ends.
func (w *sendBuffer) following(p position) (message []byte, end position, err error) {
	bundle, _, end, err := w.bundle(p, 0)
	return slices.Concat(bundle...), end, err
}

// bundle returns the batches for such a message, stopping at a version unless that is 0.
func (w *sendBuffer) bundle(p position, through uint64) (bundle [][]byte, size int, end position, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, err := w.find(p)
	for ; err == nil && i < len(w.batches); i++ {
		b := &w.batches[i]
		if len(bundle) > 0 && (size+len(b.encoded) > maxBundle || !b.whole() || through != 0 && b.after >= through) {
			break
		}
		bundle, size, end = append(bundle, b.encoded), size+len(b.encoded), positionAfter(&b.batch)
		if !b.whole() {
			break
		}
	}
	return bundle, size, end, err
}

// next returns the first batch that ends after a version.
func (w *sendBuffer) next(version uint64) (_ keptBatch, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := w.search(version); i < len(w.batches) {
		return w.batches[i], true
	}
	return keptBatch{}, false
}

// nextPart returns the batch that continues from p, if that is a part.
func (w *sendBuffer) nextPart(p position) (_ keptBatch, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i, err := w.find(p); err == nil && i < len(w.batches) && !w.batches[i].whole() {
		return w.batches[i], true
	}
	return keptBatch{}, false
}

// last returns the latest whole version, or 0 before the first batch.
func (w *sendBuffer) last() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.batches) == 0 {
		return 0
	}
	return w.batches[len(w.batches)-1].last
}

func (w *sendBuffer) search(version uint64) int {
	return sort.Search(len(w.batches), func(i int) bool { return w.batches[i].last > version })
}

// find returns the index of the batch that continues from p, or the number of batches if that is yet to come.
func (w *sendBuffer) find(p position) (int, error) {
	n, i := len(w.batches), w.search(p.version)
	if i == n {
		// Whether a commit that has not ended lies past p shows only in the version before it.
		if n == 0 || !w.batches[n-1].more || w.batches[n-1].after < p.version {
			return n, nil
		}
		i--
	}
	b := &w.batches[i]
	i -= int(b.part)
	if b.tenure == p.tenure {
		i += int(p.parts)
	}
	if i < 0 || b.after > p.version {
		return 0, errEvicted
	}
	return min(i, n), nil
}

// oldest returns the version before the first commit that the buffer holds from its start.
func (w *sendBuffer) oldest() (version uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.batches {
		if w.batches[i].part == 0 {
			return w.batches[i].after, true
		}
	}
	return 0, false
}
