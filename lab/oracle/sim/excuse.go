package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/protocol"
)

// A node may end a query that would otherwise be served, but only when one of its limits is reached. So whenever a hub
// ends a query, the simulation notes which limits were reached at that moment. When the client later hears of an early
// drop or of a refusal, that must be among them.

// excuse is the limits that were reached when a query ended.
type excuse struct {
	nodeFull bool // its views and queries held more memory than it may use, in all or for this query's user
	userFull bool // the user's queries and the rows that they need could not all fit in that user's budget
	waited   bool // it had the query, and work that it had not finished, for as long as a query may wait
}

// subscribed is a query that a node has read from a socket.
type subscribed struct {
	protocol.Query
	opening  *Opening
	since    time.Duration
	answered bool
	excuse   excuse
}

func (s *socket) subscribe(queries []protocol.Query) {
	for _, q := range queries {
		s.queries[q.ID] = &subscribed{Query: q, opening: s.witness.Openings[q.ID], since: s.now}
	}
}

// holding is what a hub held for one socket at some moment.
type holding struct {
	*socket
	ids      []uint32
	rowBytes int // as the hub last counted them
}

// noteExcuses is called before the hub acts, and the function that it returns afterwards.
func (n *simNode) noteExcuses() (after func()) {
	k := &n.Knobs
	if k.NodeBytes+k.UserBytes+k.WaitMS == 0 {
		return func() {}
	}
	nodeFull, userBytes := k.NodeBytes > 0 && n.hub.Memory() > k.NodeBytes, map[string]int{}
	overOwnMemory := map[string]bool{} // which excuses the end of no other user's query
	var before []holding
	for _, s := range n.sockets {
		if s.node == n && s.group != nil {
			ids, rowBytes := s.group.Usage()
			report, _ := n.hub.User(s.user)
			before, userBytes[s.user] = append(before, holding{s, ids, rowBytes}), report.Bytes
			overOwnMemory[s.user] = k.NodeBytes > 0 && k.UserBytes > 0 && report.Memory > max(4*k.UserBytes, k.NodeBytes/8)
		}
	}
	return func() {
		for _, h := range before {
			left, _ := h.group.Usage()
			for _, id := range h.ids {
				if q := h.queries[id]; !slices.Contains(left, id) {
					q.excuse = excuse{
						nodeFull: nodeFull || overOwnMemory[h.user],
						userFull: k.UserBytes > 0 && userBytes[h.user]+mostGrowth(h.user, before) > k.UserBytes,
						waited:   k.WaitMS > 0 && n.now-max(q.since, n.idleAt) >= time.Duration(k.WaitMS)*time.Millisecond,
					}
				}
			}
		}
	}
}

// noteIdle follows each passing of time.
func (n *simNode) noteIdle() {
	if n.hub.Queue().Waiting()+len(n.taken)+len(n.sliced) == 0 && n.staged == noTick {
		n.idleAt = n.now
	}
}

// mostGrowth returns the most that one step of a hub can add to what it counts against a user's budget. In that step, a
// group either compiles the queries that are not yet answered, or counts its rows again for a patch.
func mostGrowth(user string, all []holding) (most int) {
	for _, h := range all {
		if h.user != user {
			continue
		}
		weight, rowBytes := 0, 0
		for _, id := range h.ids {
			q := h.queries[id]
			// A query that waits for a migration stays open, and so counts against the budget too.
			request, err := h.node.hub.Compiler().Request(q.Query.Query, q.Params)
			if !q.answered && (err == nil || errors.Is(err, row.ErrMigrating)) {
				weight += request.Weight()
			}
			rowBytes += h.mostBytes(q.opening)
		}
		most = max(most, weight, rowBytes-h.rowBytes)
	}
	return most
}

// mostBytes returns the most that a query's rows count for, by the reference, at any version that the socket's next patch
// can lead to.
func (s *socket) mostBytes(o *Opening) (most int) {
	const rowOverhead, extraColumn, aggregateRow, zoneRow = 64, 16, 128, 4096
	for _, v := range s.Versions {
		if v.number < s.sentVersion {
			continue
		}
		bytes := 0
		for _, r := range s.needed(v, []*Opening{o}, s.who) {
			if bytes += rowOverhead + len(r.Cells); s.migrates {
				bytes += extraColumn
			}
		}
		bytes += aggregateRow*len(s.expect(v, o, s.who).needs.Assertions) + zoneRow*len(s.expect(v, o, s.who).ZonesOf(o.Query))
		if reference.HasAggregate(o.Query) { // the reference has no such rows, but there is at most one for each row, or for none
			for _, records := range v.db {
				bytes += aggregateRow * (1 + len(records))
			}
		}
		most = max(most, bytes)
	}
	return most
}

// checkEnding fails if a query was dropped early or refused, and no limit had been reached that would justify it.
func (c *simClient) checkEnding(state protocol.QueryState) {
	closedAt, closed := c.closedAt[state.ID]
	why := c.socket.queries[state.ID].excuse
	switch {
	case state.State == protocol.Complete, state.State == protocol.Loading && c.Knobs.Room > 0:
	case state.State == protocol.Dropped && !closed:
		cases.Fail("grace", "client %d: query %d was dropped while it was open", c.number, state.ID)
	case state.State == protocol.Dropped && (c.now >= closedAt+cases.Grace || c.synced[state.ID] == nil):
		// A query that was never answered has no grace period.
	case state.State == protocol.Dropped && (why.nodeFull || why.userFull):
		c.Counts["grace periods cut short"]++
	case state.State == protocol.Dropped:
		cases.Fail("grace", "client %d: query %d was dropped early, although there was room for it", c.number, state.ID)
	case state.Code == protocol.Migrating && c.migrates:
		c.Counts["queries that wait for a migration"]++
	case state.Code == protocol.Overloaded && why.nodeFull:
		c.Counts["queries refused by a full node"]++
	case state.Code == protocol.Overloaded && why.waited:
		c.Counts["queries refused at their deadline"]++
	case state.Code == protocol.OverBudget && why.userFull:
		c.Counts["queries refused for their user's budget"]++
	case state.Code != protocol.OverBudget || c.Knobs.Rows+c.Knobs.Bytes == 0:
		cases.Fail("refused: "+string(state.Code), "%s: %s", c.Openings[state.ID].text, state.Message)
	}
}
