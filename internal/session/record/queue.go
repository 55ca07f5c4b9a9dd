package record

import (
	"sync"

	"github.com/levada-sync/levada/internal/engine/patch"
)

const (
	// maxQueuedBytes bounds the records that wait to be written. Beyond it a record is dropped, and its group keeps
	// the one before.
	maxQueuedBytes = 128 << 20
	maxBatchBytes  = 2 << 20
)

// entry is one record on its way to the table. It never changes.
type entry struct {
	record *patch.Record
	fence  Fence
	stored func()
}

func (e *entry) size() int {
	return 200 + len(e.record.Keys) + 4*len(e.record.Counts) + 16*len(e.record.Queries)
}

// queue has the latest record of each client until it is written, so a client that returns at once finds it here.
type queue struct {
	filled chan struct{} // signalled by each add

	mu       sync.Mutex
	byClient map[string]*entry
	order    []string // the keys of byClient, longest waiting first
	bytes    int
}

// add reports false if there was no room.
func (q *queue) add(e *entry) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	client, growth := e.record.Client, e.size()
	old := q.byClient[client]
	if old != nil {
		if old.fence > e.fence {
			return true
		}
		growth -= old.size()
	}
	if q.bytes+growth > maxQueuedBytes {
		return false
	}
	if old == nil {
		q.order = append(q.order, client)
	}
	q.byClient[client] = e
	q.bytes += growth
	select {
	case q.filled <- struct{}{}:
	default:
	}
	return true
}

// front returns the next batch, which stays in the queue.
func (q *queue) front() []*entry {
	q.mu.Lock()
	defer q.mu.Unlock()
	var batch []*entry
	for bytes := 0; len(batch) < len(q.order) && bytes < maxBatchBytes; {
		e := q.byClient[q.order[len(batch)]]
		batch, bytes = append(batch, e), bytes+e.size()
	}
	return batch
}

// remove takes out the batch that front returned last. A client whose record was replaced since goes to the back.
func (q *queue) remove(batch []*entry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.order = q.order[len(batch):]
	for _, e := range batch {
		if client := e.record.Client; q.byClient[client] == e {
			delete(q.byClient, client)
			q.bytes -= e.size()
		} else {
			q.order = append(q.order, client)
		}
	}
}

func (q *queue) find(client string) *entry {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.byClient[client]
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.order)
}
