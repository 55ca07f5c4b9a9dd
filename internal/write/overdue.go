package write

import (
	"context"
	"fmt"
)

// An attempt that passes its deadline is cancelled, but Postgres ignores a cancel that comes between two statements. The
// process would then run all that it has been sent, and hold its client's lock meanwhile. So the watchdog ends it.

func (d *watchdog) noteOverdue(f *flight) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overdue = append(d.overdue, f)
}

// endOverdueSQL spares a later process that has the same id.
const endOverdueSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE pid = $1 AND application_name = current_setting('application_name') AND backend_start < clock_timestamp() - $2::interval`

func (d *watchdog) endOverdue(ctx context.Context) {
	d.mu.Lock()
	overdue := d.overdue
	d.overdue = nil
	d.mu.Unlock()
	for _, f := range overdue {
		if d.conn != nil && f.conn.history == d.history {
			since := fmt.Appendf(nil, "%d ms", (f.age() - d.pool.timeout).Milliseconds())
			_, _ = d.query(ctx, endOverdueSQL, []byte(f.pid), since) // probe reports a Postgres that does not answer
		}
	}
}
