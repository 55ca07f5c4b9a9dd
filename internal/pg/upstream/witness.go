package upstream

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// witnessGap bounds how often levada.reached is written while rows keep coming.
const witnessGap = 20 * time.Millisecond

// sampleGap is how far the record of an unsynced table may lag behind what is delivered.
const sampleGap = time.Second

// A survey looks for new columns with ids. It takes about one part in surveyShare of the time, unless longestSurveyGap ends the wait.
const (
	surveyShare      = 50
	longestSurveyGap = 10 * time.Second
)

// witnessAllSQL follows the making of a slot, since copies will have rows that no tailer has delivered.
const witnessAllSQL = "select levada.witness(null, true), levada.doubt_record_of_keys()"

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

// witness has the ids and keys that a Tail has delivered and has yet to record. See sql/76-cuts.sql.
type witness struct {
	mu      sync.Mutex
	pending map[string]map[string]span // by table and column
	keys    newKeys
	sample  bool // the unsynced tables are due too
	grew    chan struct{}
	sampled time.Time // only take uses it

	streamed   atomic.Pointer[streamedColumns]
	unread     chan []computedColumn // takes a survey only while none is being read
	nextSurvey time.Time             // only recordIDs uses it
}

// open comes before the stream is read, or the keys that it begins with would be missed.
func (w *witness) open(ctx context.Context, conn *pgx.Conn, records bool) (err error) {
	w.pending, w.keys = map[string]map[string]span{}, newKeys{}
	w.grew, w.unread = make(chan struct{}, 1), make(chan []computedColumn)
	var columns []computedColumn
	if records {
		columns, err = listComputed(ctx, conn, knownKeysSQL)
	}
	w.follow(columns)
	return err
}

func (w *witness) follow(columns []computedColumn) {
	streamed := streamedColumns{}
	for _, c := range columns {
		if c.Streamed {
			streamed[c.Table] = append(streamed[c.Table], c)
		}
	}
	w.streamed.Store(&streamed)
}

func (w *witness) streamedOf(t *row.Table) []computedColumn { return (*w.streamed.Load())[t.Name] }

// take empties ids and keys. It follows each delivery, so nothing is sampled while a standby that is awaited is away.
func (w *witness) take(ids newIDs, keys newKeys) {
	due := time.Since(w.sampled) >= sampleGap
	if len(ids) == 0 && len(keys) == 0 && !due {
		return
	}
	defer clear(ids)
	w.mu.Lock()
	defer w.mu.Unlock()
	if due {
		w.sample, w.sampled = true, time.Now()
	}
	w.keys.take(keys)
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
		if err == nil {
			err = w.sampleUnsynced(ctx, g.watcher)
		}
		if g.watching.Unlock(); err != nil {
			return err
		}
	}
}

// record needs guard.watching. Keys that it fails to write stay pending, so that the slot is not confirmed past them.
func (w *witness) record(ctx context.Context, conn *pgx.Conn) error {
	w.mu.Lock()
	ids, keys := w.pending, w.keys
	w.pending, w.keys = map[string]map[string]span{}, newKeys{}
	if w.mu.Unlock(); len(ids) == 0 && len(keys) == 0 {
		return nil
	}
	_, err := conn.Exec(ctx, `select levada.witness($1, false), levada.sample(array(select jsonb_object_keys($1))),
		(select count(levada.witness_keys(key::int, value)) from jsonb_each($2))`, ids, keys)
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		keys.take(w.keys)
		w.keys = keys
	}
	return err
}

func (w *witness) sampleUnsynced(ctx context.Context, conn *pgx.Conn) error {
	w.mu.Lock()
	due := w.sample
	w.sample = false
	if w.mu.Unlock(); !due {
		return nil
	}
	if _, err := conn.Exec(ctx, "select levada.sample(null)"); err != nil || time.Now().Before(w.nextSurvey) {
		return err
	}
	began := time.Now()
	if _, err := conn.Exec(ctx, "select levada.witness('{}', true)"); err != nil {
		return err
	}
	columns, err := listComputed(ctx, conn, surveyKeysSQL)
	if err != nil {
		return err
	}
	w.nextSurvey = began.Add(min(surveyShare*time.Since(began), longestSurveyGap))
	w.follow(columns) // first, so that a read finds whatever the stream's reader has passed over
	if slices.ContainsFunc(columns, func(c computedColumn) bool { return c.Unread != nil }) {
		select {
		case w.unread <- columns:
		default:
		}
	}
	return nil
}
