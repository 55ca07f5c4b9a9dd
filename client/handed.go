package client

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/client/replica"
)

// The replica moves on while the app looks at a result. So a write's conditions and its basis go by what the app was handed.

// The rows of closed queries stay in the replica and go on changing, so the app's last results of those are kept too.
const mostClosedResults, mostClosedRows = 256, 50_000

// handed is a result that the app has been given.
type handed struct {
	core.Answer
	number uint64 // of its snapshot
	basis  string // likewise
}

func (c *Client) hand(s *Snapshot) *Snapshot {
	for had := c.handed.Load(); !c.options.Relays && (had == nil || had.number < s.number); had = c.handed.Load() {
		c.handed.CompareAndSwap(had, s)
	}
	return s
}

func (q *Query) resultIn(s *Snapshot) Result {
	if !q.client.options.Relays {
		q.Handed(s)
	}
	return s.Results[q.id]
}

// Handed says that the app has been given the query's result in a snapshot. See Options.Relays.
func (q *Query) Handed(s *Snapshot) {
	if had := q.client.lastRead.Load(); had == nil || had.number < s.number {
		advance(&q.client.lastRead, &handed{number: s.number, basis: s.Basis})
	}
	q.catchUp(s)
	q.missed.Store(false)
}

// Missed is Handed for a snapshot that you no longer have. Until the next Handed, a condition on a row that the app was never
// known to have fails with ErrNotSeen, since the client's own copy may be ahead of the app's.
func (q *Query) Missed() { q.missed.Store(true) }

func (q *Query) catchUp(s *Snapshot) {
	result, open := s.Results[q.id]
	if had := q.handed.Load(); open && (had == nil || had.number < s.number) {
		advance(&q.handed, &handed{core.Answer{Rows: result.Rows, Pending: s.Shown}, s.number, s.Basis})
	}
}

func advance(latest *atomic.Pointer[handed], to *handed) {
	for had := latest.Load(); had == nil || had.number < to.number; had = latest.Load() {
		latest.CompareAndSwap(had, to)
	}
}

// lastHanded returns nil if the app has none of the query's rows.
func (q *Query) lastHanded() *handed {
	if s := q.client.handed.Load(); s != nil {
		q.Handed(s)
	}
	had, now := q.handed.Load(), q.client.snapshot.Load()
	if had == nil || len(had.Rows) == 0 {
		return nil
	}
	if rows := now.Results[q.id].Rows; len(rows) == len(had.Rows) && &rows[0] == &had.Rows[0] {
		q.catchUp(now) // there has been nothing to tell since
	}
	return q.handed.Load()
}

// staleBasis returns the basis of the app's latest result, if it has rows of an open query that have changed since.
// Any later result ends that, so that one query which nobody reads cannot have every write held after a restore.
func (c *Client) staleBasis() string {
	now, last := c.snapshot.Load(), c.lastRead.Load()
	if whole := c.handed.Load(); whole != nil && (last == nil || last.number < whole.number) {
		last = &handed{number: whole.number, basis: whole.Basis}
	}
	if last == nil {
		return ""
	} else if last.basis == now.Basis { // the core may be ahead of that too, while it gathers patches
		return last.basis
	}
	for _, q := range c.queries {
		if had := q.lastHanded(); had != nil && had.number < now.number {
			return last.basis
		}
	}
	return ""
}

func (c *Client) keepClosed(q *Query) {
	last := q.lastHanded()
	if last == nil {
		return
	}
	c.closed = append(c.closed, last)
	rows := 0
	for i, result := range slices.Backward(c.closed) {
		if rows += len(result.Rows); i < len(c.closed)-1 && (rows > mostClosedRows || len(c.closed)-i > mostClosedResults) {
			for _, dropped := range c.closed[:i+1] {
				replica.ItemsOf(dropped.Rows, c.forgotten.add)
			}
			c.closed = slices.Delete(c.closed, 0, i+1)
			return
		}
	}
}

// forgotten has the rows of the closed results that are no longer kept. Past its bound, any row may be one.
type forgotten map[uint64]struct{}

const mostForgotten = 1 << 20

var itemSeed = maphash.MakeSeed()

func (f *forgotten) add(item replica.Item) {
	if *f == nil {
		*f = forgotten{}
	}
	if len(*f) < mostForgotten {
		(*f)[maphash.Comparable(itemSeed, item)] = struct{}{}
	}
}

func (f forgotten) has(item replica.Item) bool {
	_, has := f[maphash.Comparable(itemSeed, item)]
	return has || len(f) == mostForgotten
}

// mayHaveOlder reports whether the app may have been handed a row in a result that the client lacks.
func (c *Client) mayHaveOlder(rows []replica.Item) bool {
	for _, q := range c.queries {
		if q.missed.Load() {
			return true
		}
	}
	return slices.ContainsFunc(rows, c.forgotten.has)
}

// formerBasis returns the basis of a seen row that the app may have from before Postgres's history changed.
func (c *Client) formerBasis(o Op, answers []core.Answer) string {
	if o.seen == nil || len(c.former) == 0 {
		return ""
	}
	if _, _, isCurrent := c.core.Handed(o.op, answers[:min(c.handedSinceFormer(), len(answers))], o.seen.Equals); isCurrent {
		return ""
	}
	for _, result := range c.former {
		if _, _, had := c.core.Handed(o.op, []core.Answer{result.Answer}, func(Row) bool { return true }); had {
			return result.basis
		}
	}
	return ""
}

// handedSinceFormer returns how many of the app's results are later than those.
func (c *Client) handedSinceFormer() int {
	return len(slices.DeleteFunc(c.allHanded(), func(result *handed) bool { return result.number <= c.former[0].number }))
}

// allHanded returns what the app has been handed, the latest first.
func (c *Client) allHanded() []*handed {
	all := slices.Clone(c.closed)
	for _, q := range c.queries {
		if last := q.lastHanded(); last != nil {
			all = append(all, last)
		}
	}
	slices.SortFunc(all, func(a, b *handed) int { return cmp.Compare(b.number, a.number) })
	return all
}

func (c *Client) answers() []core.Answer {
	all := c.allHanded()
	answers := make([]core.Answer, len(all))
	for i, result := range all {
		answers[i] = result.Answer
	}
	return answers
}
