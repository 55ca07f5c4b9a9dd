package write

import "context"

// An attempt that passes its deadline is cancelled, but Postgres ignores a cancel that comes between two statements. The
// process would then run all that it has been sent, and keep its client's lock meanwhile. So the watchdog ends it.

func (d *watchdog) noteOverdue(f *flight) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overdue = append(d.overdue, f)
}

func (d *watchdog) endOverdue(ctx context.Context) {
	d.mu.Lock()
	overdue := d.overdue
	d.overdue = nil
	d.mu.Unlock()
	for _, f := range overdue {
		if d.conn != nil && f.conn.history == d.conn.history {
			d.endProcess(ctx, f, f.age()-d.pool.timeout)
		}
	}
}
