package record

import (
	"context"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/engine/patch"
)

const (
	// readPatience is short because the other way, asking the client for its keys, takes one round trip. That way costs the
	// node far more, so an answer that comes later is still used if the client has had to wait for its turn meanwhile.
	readPatience    = 500 * time.Millisecond
	maxWaitingReads = 8192 // beyond which a read finds nothing
	maxReadBatch    = 256
)

const readSQL = `SELECT client, fence, value FROM levada.record WHERE client = ANY($1)`

type read struct {
	client string
	most   int              // bytes of the value
	answer chan storedValue // has room for it
}

type storedValue struct {
	fence   Fence
	value   []byte // nil if there is none
	tooLong bool   // to be kept
}

// Fetched is a client's record before it has been decoded.
type Fetched struct {
	store  *Store
	client string
	queued *entry
	stored storedValue
	answer <-chan storedValue // may still bring that
}

// Fetch waits briefly for a client's record. If that is longer than most bytes, it is fetched again when it is needed.
func (s *Store) Fetch(ctx context.Context, client string, most int) *Fetched {
	f := &Fetched{store: s, client: client, queued: s.queue.find(client)}
	if f.queued == nil {
		f.await(ctx, &read{client: client, most: most, answer: make(chan storedValue, 1)})
	}
	return f
}

// Record returns the record, which the caller must not change, or nil if it could not be had quickly.
// The fence is set whenever a stored value was seen.
func (f *Fetched) Record(ctx context.Context) (*patch.Record, Fence) {
	s := f.store
	select {
	case f.stored = <-f.answer:
	default:
	}
	if f.stored.tooLong {
		f = s.Fetch(ctx, f.client, math.MaxInt)
	}
	if f.queued != nil {
		s.found.Add(1)
		return f.queued.record, f.queued.fence
	}
	if f.stored.value == nil {
		s.missing.Add(1)
		return nil, 0
	}
	r, err := Decode(f.client, f.stored.value)
	if err != nil {
		s.damaged.Add(1)
		return nil, f.stored.fence
	}
	s.found.Add(1)
	return r, f.stored.fence
}

func (f *Fetched) await(ctx context.Context, r *read) {
	s := f.store
	defer func(began time.Time) { s.fetching.Add(time.Since(began)) }(time.Now())
	select {
	case s.reads <- r:
		f.answer = r.answer
	default:
		return
	}
	// Nobody waits for a database that is failing. The read is still made, and so finds out when it works again.
	if s.failing.Load() {
		return
	}
	select {
	case f.stored = <-r.answer:
	case <-time.After(readPatience):
	case <-ctx.Done():
	}
}

// keepConnected keeps the readers' connection open. Reads are rare until a node dies, and connecting to a busy database can
// take all of readPatience.
func (s *Store) keepConnected(ctx context.Context) {
	for gap := time.Duration(0); pause(ctx, gap); gap = collectGap {
		ctx, cancel := context.WithTimeout(ctx, statementTimeout)
		_ = s.lend(ctx, "read", ping) // the collector tells of a database that fails
		cancel()
	}
}

// answerReads makes one statement of all the reads that came during the one before.
func (s *Store) answerReads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.reads:
			batch := []*read{first}
			for len(batch) < maxReadBatch && len(s.reads) > 0 {
				batch = append(batch, <-s.reads)
			}
			s.answer(ctx, batch)
		}
	}
}

func (s *Store) answer(ctx context.Context, batch []*read) {
	clients := make([]string, len(batch))
	for i, r := range batch {
		clients[i] = r.client
	}
	values := make(map[string]storedValue, len(batch))
	_ = s.attempt(ctx, "read", &s.reading, func(ctx context.Context, conn *pgx.Conn) error { // or they are missing
		rows, err := conn.Query(ctx, readSQL, clients)
		if err != nil {
			return err
		}
		var client string
		var stored storedValue
		_, err = pgx.ForEachRow(rows, []any{&client, &stored.fence, &stored.value}, func() error {
			values[client] = stored
			return nil
		})
		return err
	})
	for _, r := range batch {
		stored := values[r.client]
		if len(stored.value) > r.most {
			stored = storedValue{tooLong: true}
		}
		r.answer <- stored
	}
}
