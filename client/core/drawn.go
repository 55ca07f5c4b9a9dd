package core

import (
	"strconv"
	"sync"
)

// TemporaryIDs is the one source of a program's temporary ids, so that its new rows sort in the order in which they
// were made. It knows those that it has given, so that none is taken for an ordinary number. Any goroutine may use it.
type TemporaryIDs struct {
	mu    sync.Mutex
	last  int64
	given spans
}

// NewTemporaryIDs starts at a place that a random number chooses.
func NewTemporaryIDs(random uint64) *TemporaryIDs {
	return &TemporaryIDs{last: FirstTemporaryID(random)}
}

// Draw returns a new id.
func (t *TemporaryIDs) Draw() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.given); n == 0 || t.given[n-1][1] != t.last {
		t.given = append(t.given, span{t.last + 1})
	}
	t.last++
	t.given[len(t.given)-1][1] = t.last
	return t.last
}

func (t *TemporaryIDs) hasGiven(id []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.given.has(id)
}

// followPending has new rows sort after those that an earlier run has left pending. The gap is random, since that run
// may have drawn ids which are in no write.
func (t *TemporaryIDs) followPending(pending []pendingWrite, random uint64) {
	const leastGap = 1 << 30
	var first int64
	for _, w := range pending {
		for id := range w.temporaryIDs() {
			n, _ := strconv.ParseInt(id, 10, 64) // introduce was given a number
			first = max(first, n+leastGap+int64(random%leastGap))
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if first <= leastTemporaryID+temporaryIDs*3/4 {
		t.last = max(t.last, first)
	}
}

// noteUnmade remembers the temporary ids in a new write that no insert has left to Postgres, such as that of a row
// which only a mutator's guess shows. No real id can take their place, so a write that sends one is rejected, in any
// later run too.
func (ws *writes) noteUnmade(w *pendingWrite) {
	w.rewrite(func(id []byte) []byte {
		if ws.ids.hasGiven(id) && !w.makes(id) && !ws.hasGiven(id) {
			ws.remember(madeID{Temporary: string(id)})
		}
		return id
	})
}
