package changelog

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
)

// What all readers together may fetch in a second. One that lacks a little never waits behind those that lack much.
const (
	recentRate  = 64 << 20 // from the tailer's memory
	storedRate  = 32 << 20 // from the stream
	streamGrant = maxTake  // bytes that a reader may read of the stream before it asks again

	fetchBurst = 20 * time.Millisecond // of either rate, and so about the most that is ahead of a live batch
	mostWait   = 2 * time.Second

	waitHeader    = "Levada-Wait"      // before the reader's next request
	refusedHeader = "Levada-Refused"   // the reader is over the limit
	evictedHeader = "Levada-Forgotten" // the batches have left the tailer's memory, and the reader may read the stream
)

// fetchRequest asks a tailer for the batches that a reader lacks.
type fetchRequest struct {
	from    position
	through uint64 // the reader has what follows this version; 0 if it has nothing
	begun   bool   // the reader's last request was granted
}

type encodedFetchRequest struct {
	Version, Tenure, Through uint64
	Parts                    uint32
	Begun                    bool
}

func (q fetchRequest) encode() []byte {
	e := encodedFetchRequest{q.from.version, q.from.tenure, q.through, q.from.parts, q.begun}
	encoded, _ := binary.Append(nil, binary.BigEndian, e)
	return encoded
}

func parseFetchRequest(encoded []byte) (fetchRequest, error) {
	var e encodedFetchRequest
	_, err := binary.Decode(encoded, binary.BigEndian, &e)
	return fetchRequest{position{e.Version, e.Tenure, e.Parts}, e.Through, e.Begun}, err
}

// fetchLimiter shares a rate of bytes among the readers that are filling gaps. Readers that have begun finish first.
// With equal shares, enough readers would each get less than the log grows by, and none would ever catch up. Any
// goroutine may use it.
type fetchLimiter struct {
	rate float64

	mu    sync.Mutex
	paid  time.Time // when all that was granted will have been fetched
	queue time.Time // when the last reader that was refused is to come back
}

// take says whether the reader may have so many bytes now, and how long it must then wait.
func (t *fetchLimiter) take(bytes int, begun bool, now time.Time) (granted bool, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	cost := time.Duration(float64(bytes) / t.rate * float64(time.Second))
	if begun || t.paid.Sub(now) <= fetchBurst {
		t.paid = later(t.paid, now).Add(cost)
		return true, max(0, t.paid.Sub(now)-fetchBurst)
	}
	back := later(t.queue, t.paid).Add(cost)
	if back.Sub(now) > mostWait {
		return false, mostWait/2 + rand.N(mostWait/2)
	}
	t.queue = back
	return false, back.Sub(now)
}

// answer gives a reader the batches that follow its position, or leave to read the stream, or a time at which to ask
// again.
func (p *publisher) answer(request *nats.Msg) {
	q, err := parseFetchRequest(request.Data)
	if err != nil {
		return
	}
	bundle, size, _, evicted := p.buffer.bundle(q.from, q.through)
	fetchLimiter := &p.recent
	if evicted != nil {
		fetchLimiter, size = &p.stored, streamGrant
	}
	granted, wait := fetchLimiter.take(size, q.begun, time.Now())
	reply := &nats.Msg{Header: nats.Header{waitHeader: {wait.String()}}}
	switch {
	case !granted:
		reply.Header.Set(refusedHeader, "true")
	case evicted != nil:
		reply.Header.Set(evictedHeader, "true")
	default:
		reply.Data = slices.Concat(bundle...)
	}
	_ = request.RespondMsg(reply) // the reader asks again
}
