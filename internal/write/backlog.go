package write

import (
	"context"
	"time"
)

const outageLook = 200 * time.Millisecond

// awaitsPostgres reports whether a write needs a connection, and the latest attempt got none. A mutator's backend may still
// reach Postgres.
func (w *Writer) awaitsPostgres(p pending) bool {
	return p.write.Mutator == "" && w.pool.outage.Load() != nil
}

// outwaitOutage returns when Postgres can be reached, or the context ends. Each write would otherwise fail, and be tried again
// by itself, which is the dearest way. The first that came asks for all, and then they go on in order.
func (w *Writer) outwaitOutage(ctx context.Context, waiting *wait) {
	if outage := w.pool.outage.Load(); outage != nil {
		w.noteRetry(waiting, *outage)
	}
	if w.backlog.acquire(ctx) != nil {
		return
	}
	defer w.backlog.release()
	for pause := firstRetry; ctx.Err() == nil && w.pool.outage.Load() != nil; pause = min(2*pause, outageLook) {
		w.sharing.forget()
		time.Sleep(pause)
		if r := w.pool.run(ctx, attempt{statements: []statement{{sql: "SELECT 1"}}}); r.err != nil {
			w.noteRetry(waiting, r.err)
		}
	}
}

// togetherOnceReached is Writer.together, for as often as that finds an outage. It also returns the history in which it began.
func (q *Queue) togetherOnceReached(ctx context.Context, b *batch) (saved int, history uint64) {
	w, first := q.writer, b.writes[0]
	waiting := &wait{began: sinceOf(ctx), name: describer(b.ticket, first)}
	defer register(w.pool.watchdog, w.pool.watchdog.waiting, waiting)()
	for {
		if w.awaitsPostgres(first) {
			w.outwaitOutage(ctx, waiting)
		}
		history = w.pool.history()
		if saved = w.together(ctx, b, &q.stride); saved > 0 || ctx.Err() != nil || !w.awaitsPostgres(first) {
			return saved, history
		}
	}
}
