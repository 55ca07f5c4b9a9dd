package write

import (
	"context"
	"time"
)

const (
	backlogWindow = mostSharers
	backlogAlone  = 4                      // as many as there are groups, since each needs a connection that is new, and so slow
	usualLag      = 200 * time.Millisecond // up to which a backlog does not slow down
	longestLap    = time.Second            // so that a backlog is saved while the log is down too
	outageLook    = 200 * time.Millisecond
)

// backlog keeps the writes that come while no connection to Postgres can be had, and afterwards lets them go on the more slowly,
// the later commits come back through the log. Each would otherwise fail, and be tried again by itself, which is the dearest way. And
// all nodes would do so at once, and starve the one process that sends the slot. Any goroutine may use it.
type backlog struct {
	pool    *pool
	behind  func() time.Duration // as in Config
	window  semaphore            // has the batches that have gone on, each for as much longer as the node lags
	alone   semaphore            // those of them that are under way, and cannot share a transaction
	looking semaphore            // lets one of those at a time ask Postgres
}

func newBacklog(pool *pool, behind func() time.Duration) backlog {
	if behind == nil {
		behind = func() time.Duration { return 0 }
	}
	return backlog{
		pool: pool, behind: behind, window: make(semaphore, backlogWindow), alone: make(semaphore, backlogAlone), looking: make(semaphore, 1),
	}
}

// outwait returns when it is a batch's turn, or the context ends. Leave follows the batch's first attempt.
func (b *backlog) outwait(ctx context.Context, shares bool, failed func(error)) (leave func()) {
	if b.window.acquire(ctx) != nil {
		return func() {}
	}
	if b.looking.acquire(ctx) == nil {
		for pause := firstRetry; ctx.Err() == nil && b.stillOut(ctx, failed); pause = min(2*pause, outageLook) {
			time.Sleep(pause)
		}
		b.looking.release()
	}
	alone := !shares && b.alone.acquire(ctx) == nil
	return func() {
		if alone {
			b.alone.release()
		}
		time.AfterFunc(min(b.behind()-usualLag, longestLap), b.window.release)
	}
}

func (b *backlog) stillOut(ctx context.Context, failed func(error)) bool {
	if b.pool.outage.Load() == nil {
		return false
	}
	r := b.pool.run(ctx, attempt{statements: []statement{{sql: "SELECT 1"}}})
	if r.err != nil {
		failed(r.err)
	}
	return r.err != nil
}

// outwaitOutage leaves out mutators, since their backend may still reach Postgres.
func (q *Queue) outwaitOutage(ctx context.Context, b *batch) (leave func()) {
	w, first, outage := q.writer, b.writes[0], q.writer.pool.outage.Load()
	if first.write.Mutator != "" || outage == nil {
		return func() {}
	}
	waiting := &wait{began: time.Now(), name: describer(b.ticket, first)}
	defer register(w.pool.watchdog, w.pool.watchdog.waiting, waiting)()
	w.noteRetry(waiting, *outage)
	return w.backlog.outwait(ctx, b.mayShare(), func(err error) { w.noteRetry(waiting, err) })
}
