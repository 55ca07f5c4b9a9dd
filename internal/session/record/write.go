package record

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/engine/patch"
)

const (
	writeGap = 100 * time.Millisecond // for which records gather, to share a statement and a commit
	retryGap = 500 * time.Millisecond
)

// Rows are locked in the order of their clients, so two nodes' batches cannot deadlock. An equal fence and step pass,
// so that a batch whose answer was lost is reported as stored when it is written again. The values come as one string,
// as the driver makes five times their size in garbage from an array of them.
const writeSQL = `
INSERT INTO levada.record AS old (client, fence, step, value)
SELECT client, fence, step, substr($6::bytea, start + 1, size)
FROM unnest($1::text[], $2::bigint[], $3::bigint[], $4::int[], $5::int[]) new (client, fence, step, start, size) ORDER BY 1
ON CONFLICT (client) DO UPDATE
SET fence = excluded.fence, step = excluded.step, value = excluded.value, touched = now()
WHERE (old.fence, old.step) <= (excluded.fence, excluded.step)
RETURNING client`

// Put queues a record, which must not change afterwards, and never blocks. Once the record is durable it calls stored,
// which must not block. It does not call it for a record that was replaced in the queue, dropped or fenced off.
func (s *Store) Put(r *patch.Record, fence Fence, stored func()) {
	if s.full.Load() || !s.queue.add(&entry{record: r, fence: fence, stored: stored}) {
		s.dropped.Add(1)
	}
}

func (s *Store) writeBehind(ctx context.Context) {
	defer close(s.flushed)
	for gap := writeGap; ; {
		if gap == writeGap {
			select {
			case <-s.queue.filled:
			case <-s.closing:
			}
		}
		select {
		case <-time.After(gap):
		case <-s.closing:
			s.flush(ctx)
			return
		}
		gap = writeGap
		if !s.flush(ctx) {
			gap = retryGap
		}
	}
}

// flush writes as many records as are queued now, and reports whether it could.
func (s *Store) flush(ctx context.Context) bool {
	for left := s.queue.length(); left > 0; {
		batch := s.queue.front()
		if s.write(ctx, batch) != nil {
			return false
		}
		s.queue.remove(batch)
		left -= len(batch)
	}
	return true
}

func (s *Store) write(ctx context.Context, batch []*entry) error {
	n := len(batch)
	clients, fences, steps := make([]string, n), make([]int64, n), make([]int64, n)
	starts, sizes := make([]int32, n), make([]int32, n)
	s.values = s.values[:0]
	index := make(map[string]int, n)
	for i, e := range batch {
		clients[i], fences[i], steps[i] = e.record.Client, int64(e.fence), int64(e.record.Position.Step)
		starts[i], index[e.record.Client] = int32(len(s.values)), i
		s.values = appendRecord(s.values, e.record)
		sizes[i] = int32(len(s.values)) - starts[i]
	}
	var accepted []string
	err := s.attempt(ctx, "write", &s.writing, func(ctx context.Context, conn *pgx.Conn) error {
		rows, err := conn.Query(ctx, writeSQL, clients, fences, steps, starts, sizes, s.values)
		if err == nil {
			accepted, err = pgx.CollectRows(rows, pgx.RowTo[string])
		}
		return err
	})
	if err != nil {
		return err
	}
	s.written.Add(int64(len(accepted)))
	s.fenced.Add(int64(n - len(accepted)))
	for _, client := range accepted {
		s.writtenBytes.Add(int64(sizes[index[client]]))
		batch[index[client]].stored()
	}
	return nil
}
