package write

import (
	"context"
	"time"
)

const outageLook = 200 * time.Millisecond

// outwaitOutage keeps a batch while no connection to Postgres can be had. Each write would otherwise fail, and be tried again
// by itself, which is the dearest way. The oldest asks Postgres for all, and then they go on in the order in which they came.
// It leaves out mutators, since their backend may still reach Postgres.
func (q *Queue) outwaitOutage(ctx context.Context, b *batch) {
	w, first, outage := q.writer, b.writes[0], q.writer.pool.outage.Load()
	if first.write.Mutator != "" || outage == nil {
		return
	}
	waiting := &wait{began: time.Now(), name: describer(b.ticket, first)}
	defer register(w.pool.watchdog, w.pool.watchdog.waiting, waiting)()
	w.noteRetry(waiting, *outage)
	if w.backlog.acquire(ctx) != nil {
		return
	}
	defer w.backlog.release()
	for pause := firstRetry; ctx.Err() == nil && w.pool.outage.Load() != nil; pause = min(2*pause, outageLook) {
		if r := w.pool.run(ctx, attempt{statements: []statement{{sql: "SELECT 1"}}}); r.err != nil {
			w.noteRetry(waiting, r.err)
			time.Sleep(pause)
		}
	}
}
