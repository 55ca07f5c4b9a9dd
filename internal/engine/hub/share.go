package hub

import "math"

// Of a client's new queries that do not all fit its user's budget, the largest are refused. Which is ready first depends on
// hidden rows, and must not change that. So a query is answered or refused ahead of others only if their sizes cannot matter.

// mostToAnswer returns the bytes up to which a new query is answered at a tick, for which the group has just passed an audit.
// Such a query would fit even if each query that is not ready were as large, and a larger query is refused before it.
func (a audit) mostToAnswer(tick int64) int {
	g := a.group
	if !g.queries.mayAnswer() || g.usage.estimated || g.usage.waived {
		return math.MaxInt
	}
	_, unknown := g.queries.unanswered(tick)
	if unknown.count == 0 {
		return math.MaxInt
	}
	g.user.recount()
	uncharged := g.usage.counted - g.usage.bytes
	return max(g.user.left(g.hub)+g.user.closedBytes()-uncharged, 0) / unknown.count
}

// unknownQueries are those of a group's new queries whose rows cannot be counted yet.
type unknownQueries struct{ count, weight int }

// unanswered returns the bytes of the rows of the queries that could be answered at a tick, and what is known of the other new ones.
func (t *queryTable) unanswered(tick int64) (ready int, unknown unknownQueries) {
	for _, s := range t.all {
		if s.answerable(tick) {
			ready += s.bytes
		} else if !s.complete && s.state != dormant {
			unknown.count, unknown.weight = unknown.count+1, unknown.weight+int(s.weight)
		}
	}
	return ready, unknown
}

// left returns how many more bytes the user may hold.
func (u *user) left(h *Hub) int { return h.config.Limits.UserBytes - u.bytes }

// closedBytes returns what the user would gain if all its grace periods were cut short.
func (u *user) closedBytes() (bytes int) {
	for _, g := range u.groups {
		for i := 0; i < len(g.queries.closed) && !g.usage.waived; i++ {
			bytes += g.queries.closed[i].bytes + int(g.queries.closed[i].weight)
		}
	}
	return bytes
}
