package observe

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/measure"
)

// timekeeper keeps the observer's clock by Postgres's.
type timekeeper struct {
	url   string
	tally *measure.Tally

	mu     sync.Mutex
	conn   *pgx.Conn
	steady measure.Steady
}

// followClock sets the clock by Postgres's, and keeps it so while ctx lasts, also across a restart of Postgres.
func (o *observer) followClock(ctx context.Context) (*timekeeper, error) {
	const firstReadings = 10
	k := &timekeeper{url: o.Plan.Upstream, tally: o.seen.Tally, steady: measure.Steady{Clock: o.clock}}
	for range firstReadings {
		if err := k.read(ctx); err != nil {
			return nil, err
		}
	}
	go func() {
		for measure.Sleep(ctx, time.Second) {
			_ = k.read(ctx) // the clock runs on by itself
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.conn != nil {
			_ = k.conn.Close(ctx)
		}
	}()
	return k, nil
}

// read takes the connection for itself, so that no commit waits for the lock while Postgres is asked.
func (k *timekeeper) read(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	k.mu.Lock()
	conn := k.conn
	k.conn = nil
	k.mu.Unlock()
	if conn == nil {
		if conn, err = pgx.Connect(ctx, k.url); err != nil {
			return err
		}
	}
	var now time.Time
	asked := time.Now()
	if err := conn.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&now); err != nil {
		_ = conn.Close(ctx)
		return err
	}
	answered := time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if step := k.steady.Adjust(asked, answered, measure.Time(now.UnixMicro())); step != 0 {
		k.tally.Event("Postgres's clock was stepped by %v", step.Round(100*time.Millisecond))
	}
	if k.conn != nil {
		return conn.Close(ctx)
	}
	k.conn = conn
	return nil
}

// convert returns a commit's timestamp by the observer's clock.
func (k *timekeeper) convert(ctx context.Context, stamp time.Time) time.Time {
	try := func() (measure.Time, bool) {
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.steady.Convert(measure.Time(stamp.UnixMicro()), time.Now())
	}
	t, fits := try()
	if !fits && k.read(ctx) == nil {
		t, _ = try()
	}
	return t.Wall()
}
