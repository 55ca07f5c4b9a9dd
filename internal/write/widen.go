package write

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// A connection adds to the rate of writes only while the others wait: for a lock, a commit or the network. Further ones that
// compute take Postgres's cores from each other, and from the process that sends the slot, and each must first be warmed.
// No node can tell that by its own rate, which rises with its share. So the watchdog counts in Postgres how many processes
// are computing for the writes of all nodes, and sets by that how many attempts this node runs at once.
const (
	leastWidth = 2                      // that may compute for a node in any case
	widenGap   = 20 * time.Millisecond  // between two steps
	fullGap    = 200 * time.Millisecond // between two looks while attempts wait, and no more may run
	longFlight = time.Second            // after which an attempt is the exception, and must not keep the others waiting
)

// computingSQL returns how many of some processes compute, how many of all nodes' do, and how many should. Postgres does not
// tell its cores, but max_worker_processes is commonly set by them, and is 8 by default.
const computingSQL = `SELECT count(*) FILTER (WHERE pid = ANY($1::int[])) || ' ' || count(*) || ' ' ||
	greatest(12, current_setting('max_worker_processes')::int * 3 / 2)
FROM pg_stat_get_activity(NULL)
WHERE state = 'active' AND wait_event IS NULL AND application_name = current_setting('application_name') AND pid <> pg_backend_pid()`

// census is what one look has found.
type census struct {
	own, all, room int // as computingSQL returns them
	opening        int // attempts that have their turn and no connection yet
	waiting        int // for their turn
}

// nextWidth returns how many attempts should run at once, after so many have.
func (c census) nextWidth(width int) int {
	switch {
	case c.own > leastWidth && c.all > c.room:
		return width - (min(c.own-leastWidth, c.all-c.room)+1)/2
	case c.waiting > 0 && c.own+c.opening < leastWidth, c.waiting > 0 && c.opening == 0 && c.all < c.room:
		return width + 1
	}
	return width
}

// adjustWidth returns when to call it again.
func (d *watchdog) adjustWidth(ctx context.Context) time.Duration {
	p := d.pool
	if !p.sized.Load() {
		return 5 * widenGap
	}
	width, taken, waiting := p.all.counts()
	width = min(width, max(taken+p.idleCount(), leastWidth)) // new connections are earned one by one
	next := width
	if d.conn != nil && (waiting > 0 || taken > leastWidth) {
		flights := olderThan(d, d.inFlight, 0)
		var pids []string
		for _, f := range flights {
			if f.age() < longFlight {
				pids = append(pids, f.pid)
			}
		}
		c := census{opening: int(p.opening.Load()), waiting: waiting}
		if rows, err := d.query(ctx, computingSQL, []byte("{"+strings.Join(pids, ",")+"}")); err == nil { // or probe tells of it
			_, _ = fmt.Sscan(string(rows[0][0]), &c.own, &c.all, &c.room) // Postgres printed it
			next = c.nextWidth(width)
		}
	}
	next = min(max(next, leastWidth), p.size)
	p.all.setLimit(next)
	if d.sawLine = waiting > 0; next > width {
		return widenGap
	} else if d.sawLine && next < p.size {
		return fullGap
	}
	return probeGap
}

// lineForms is signalled when an attempt has to wait for its turn, unless the watchdog knows of that.
func (d *watchdog) lineForms() <-chan struct{} {
	if d.sawLine || !d.pool.sized.Load() {
		return nil
	}
	return d.pool.all.formed
}
