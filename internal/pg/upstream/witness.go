package upstream

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// witnessGap bounds how often levada.reached is written while rows keep coming.
const witnessGap = 20 * time.Millisecond

// sampleGap is how far the record of an unsynced table may lag behind what is delivered.
const sampleGap = time.Second

// witnessAllSQL follows the making of a slot, since copies will have rows that no tailer has delivered.
const witnessAllSQL = "select levada.witness(null, true)"

// span is the lowest and the highest of a column's ids.
type span struct {
	column    int
	Low, High int64
}

// newIDs has the tables that have got rows or been emptied, with a span for each column that a sequence may fill.
type newIDs map[*row.Table][]span

// note takes nil for a table that was emptied.
func (n newIDs) note(t *row.Table, r row.Row) {
	spans, known := n[t]
	if !known && t.ID != row.LedgerTable {
		for i, c := range t.Columns {
			if (c.Type.Kind == row.Int || c.Type.Kind == row.Numeric) && (c.Serial || c.Numbered || slices.Contains(t.Key, i)) {
				spans = append(spans, span{i, math.MaxInt64, math.MinInt64})
			}
		}
		n[t] = spans
	}
	for i := 0; i < len(spans) && r != nil; i++ {
		s := &spans[i]
		if id, ok := t.Columns[s.column].Type.Number(r.Cell(s.column)); ok {
			s.Low, s.High = min(s.Low, id), max(s.High, id)
		}
	}
}

// mayBringID reports whether an operation can put a new value of a sequence into its table.
func mayBringID(t *row.Table, op *row.Op) bool {
	if op.Kind != row.Update {
		return op.Kind == row.Insert
	}
	for i := range t.Columns {
		if c := &t.Columns[i]; (c.Serial || c.Numbered) && !slices.Contains(t.Key, i) {
			return true
		}
	}
	return op.Key != nil
}

// witness has the ids that a Tail has delivered and has yet to record in levada.reached. See sql/76-cuts.sql.
type witness struct {
	mu      sync.Mutex
	pending map[string]map[string]span // by table and column
	sample  bool                       // the unsynced tables are due too
	grew    chan struct{}
	sampled time.Time // only take uses it
}

// take empties ids. It follows each delivery, so nothing is sampled while a standby that is awaited is away.
func (w *witness) take(ids newIDs) {
	due := time.Since(w.sampled) >= sampleGap
	if len(ids) == 0 && !due {
		return
	}
	defer clear(ids)
	w.mu.Lock()
	defer w.mu.Unlock()
	if due {
		w.sample, w.sampled = true, time.Now()
	}
	for t, spans := range ids {
		if w.pending[t.Name] == nil {
			w.pending[t.Name] = map[string]span{}
		}
		for _, s := range spans {
			name := t.Columns[s.column].Name
			if was, had := w.pending[t.Name][name]; had {
				s.Low, s.High = min(s.Low, was.Low), max(s.High, was.High)
			}
			if s.Low <= s.High {
				w.pending[t.Name][name] = s
			}
		}
	}
	select {
	case w.grew <- struct{}{}:
	default:
	}
}

// recordIDs writes what is pending. No delivery waits for that: an id that a backup has no record of is only doubted.
func (g *guard) recordIDs(ctx context.Context) error {
	for w := &g.witness; ; time.Sleep(witnessGap) {
		select {
		case <-w.grew:
		case <-ctx.Done():
			return ctx.Err()
		}
		g.watching.Lock()
		err := w.record(ctx, g.watcher)
		if g.watching.Unlock(); err != nil {
			return err
		}
	}
}

func (w *witness) record(ctx context.Context, conn *pgx.Conn) error {
	w.mu.Lock()
	ids, sample := w.pending, w.sample
	w.pending, w.sample = map[string]map[string]span{}, false
	if w.mu.Unlock(); len(ids) == 0 && !sample {
		return nil
	}
	_, err := conn.Exec(ctx, "select levada.witness($1, $2)", ids, sample)
	return err
}
