package observe

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/measure"
)

// followClock sets the clock by Postgres's, and keeps it so while ctx lasts, also across a restart of Postgres.
func (o *observer) followClock(ctx context.Context) error {
	const firstReadings = 10
	var conn *pgx.Conn
	read := func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, o.Plan.Upstream); err != nil {
				return err
			}
		}
		var now time.Time
		asked := time.Now()
		if err = conn.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&now); err == nil {
			o.clock.Adjust(asked, time.Now(), measure.Time(now.UnixMicro()), 0)
		}
		return err
	}
	for range firstReadings {
		if err := read(); err != nil {
			return err
		}
	}
	go func() {
		for measure.Sleep(ctx, time.Second) {
			_ = read() // the clock runs on by itself
		}
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}()
	return nil
}
