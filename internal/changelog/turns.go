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
	recentRate = 64 << 20 // from the tailer's memory
	storedRate = 32 << 20 // from the stream
	storedTurn = maxTake  // of the stream, before a reader asks again

	turnBurst = 20 * time.Millisecond // of either rate, and so about the most that is ahead of a live batch
	mostWait  = 2 * time.Second

	waitHeader      = "Levada-Wait"      // before the reader's next question
	refusedHeader   = "Levada-Refused"   // it is not the reader's turn
	forgottenHeader = "Levada-Forgotten" // it is the reader's turn at the stream
)

// question is what a reader asks a tailer.
type question struct {
	from    place
	through uint64 // the reader has what follows this version; 0 if it has nothing
	begun   bool   // its last question was not refused
}

type encodedQuestion struct {
	Version, Run, Through uint64
	Parts                 uint32
	Begun                 bool
}

func (q question) encode() []byte {
	e := encodedQuestion{q.from.version, q.from.run, q.through, q.from.parts, q.begun}
	encoded, _ := binary.Append(nil, binary.BigEndian, e)
	return encoded
}

func parseQuestion(encoded []byte) (question, error) {
	var e encodedQuestion
	_, err := binary.Decode(encoded, binary.BigEndian, &e)
	return question{place{e.Version, e.Run, e.Parts}, e.Through, e.Begun}, err
}

// turns shares a rate among readers. Those who have begun finish first: with equal shares, enough readers would each
// get less than the log grows by, and none would ever catch up. Any goroutine may use it.
type turns struct {
	rate float64

	mu    sync.Mutex
	paid  time.Time // when all that was granted will have been fetched
	queue time.Time // when the last who was refused is to come back
}

// take says whether the reader may have so many bytes now, and how long it must then wait.
func (t *turns) take(bytes int, begun bool, now time.Time) (granted bool, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	price := time.Duration(float64(bytes) / t.rate * float64(time.Second))
	if begun || t.paid.Sub(now) <= turnBurst {
		t.paid = later(t.paid, now).Add(price)
		return true, max(0, t.paid.Sub(now)-turnBurst)
	}
	back := later(t.queue, t.paid).Add(price)
	if back.Sub(now) > mostWait {
		return false, mostWait/2 + rand.N(mostWait/2)
	}
	t.queue = back
	return false, back.Sub(now)
}

// answer gives a reader what follows its place, or a turn at the stream, or a time at which to ask again.
func (p *publisher) answer(request *nats.Msg) {
	q, err := parseQuestion(request.Data)
	if err != nil {
		return
	}
	bundle, size, _, forgotten := p.window.bundle(q.from, q.through)
	turns := &p.recent
	if forgotten != nil {
		turns, size = &p.stored, storedTurn
	}
	granted, wait := turns.take(size, q.begun, time.Now())
	reply := &nats.Msg{Header: nats.Header{waitHeader: {wait.String()}}}
	switch {
	case !granted:
		reply.Header.Set(refusedHeader, "true")
	case forgotten != nil:
		reply.Header.Set(forgottenHeader, "true")
	default:
		reply.Data = slices.Concat(bundle...)
	}
	_ = request.RespondMsg(reply) // the reader asks again
}
