package write

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// A connection adds to the rate of writes only while Postgres has cores to spare, or the others wait for locks. Otherwise it takes
// time from them, and from the process that sends the slot, and it must first be warmed. No node can tell that by its own
// rate, which rises with its share. So the watchdog counts in Postgres how many processes are computing for the writes of all
// nodes, and sets by that the width: how many attempts this node runs at once.
const (
	leastWidth = 2                      // beside the attempts that are stuck
	widenGap   = 20 * time.Millisecond  // between two steps
	fullGap    = 200 * time.Millisecond // between two looks while attempts wait, and no more may run
	// An attempt is stuck once it has taken so long, and stuckFactor times as long as usual.
	stuckAfter, stuckFactor = time.Second, 8
)

// censusSQL returns how many of some processes wait for a lock, how many compute for any node's writes, and how many should.
// Postgres does not tell its cores, but max_worker_processes is commonly set by them, and is 8 by default.
// Describing a process is dear, and every node asks, so only those that run or wait for a lock are described.
const censusSQL = `WITH busy AS MATERIALIZED (
	SELECT pg_stat_get_backend_pid(id) AS process, waits
	FROM pg_stat_get_backend_idset() id, pg_stat_get_backend_wait_event_type(id) waits WHERE waits IS NULL OR waits = 'Lock')
SELECT concat_ws(' ', count(*) FILTER (WHERE pid = ANY($1::int[]) AND waits = 'Lock'),
	count(*) FILTER (WHERE waits IS NULL), greatest(8, current_setting('max_worker_processes')::int))
FROM busy, pg_stat_get_activity(process)
WHERE state = 'active' AND application_name = current_setting('application_name') AND pid <> pg_backend_pid()`

// census is what one look has found.
type census struct {
	stuck, computing, room int // as censusSQL returns them
	opening                int // attempts that have their turn and no connection yet
	waiting                int // for their turn
}

// nextWidth leaves the width as it is over a wide range, since each change costs a connection.
func (c census) nextWidth(width int) int {
	switch least, hasRoom := leastWidth+c.stuck, 2*c.computing < c.room; {
	case c.waiting > 0 && c.stuck > 0 && hasRoom: // many in line may be for the same lock, and the others wait behind them
		return width + min(c.stuck, c.waiting)
	case c.waiting > 0 && c.opening == 0 && (width < least || hasRoom):
		return width + 1
	case width > least && c.computing > c.room:
		return width - 1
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
		c := d.takeCensus(ctx)
		c.opening, c.waiting = int(p.opening.Load()), waiting
		next = c.nextWidth(width)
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

// takeCensus finds no room if Postgres does not answer, of which probe will tell.
func (d *watchdog) takeCensus(ctx context.Context) (c census) {
	var pids []string
	long, longest := 0, max(stuckAfter, stuckFactor*locked(d, &d.usualTime))
	for _, f := range olderThan(d, d.inFlight, 0) {
		if f.age() > longest {
			long++
		} else {
			pids = append(pids, f.pid)
		}
	}
	if rows, err := d.query(ctx, censusSQL, []byte("{"+strings.Join(pids, ",")+"}")); err == nil {
		_, _ = fmt.Sscan(string(rows[0][0]), &c.stuck, &c.computing, &c.room) // Postgres printed it
	}
	c.stuck += long
	return c
}

func (d *watchdog) noteTime(took time.Duration) {
	const memory = 16
	d.mu.Lock()
	defer d.mu.Unlock()
	d.usualTime += (min(took, stuckAfter) - d.usualTime) / memory
}

// lineForms is signalled when an attempt has to wait for its turn, unless the watchdog knows of that.
func (d *watchdog) lineForms() <-chan struct{} {
	if d.sawLine || !d.pool.sized.Load() {
		return nil
	}
	return d.pool.all.formed
}
