package groups

import (
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// lagSurvey tells each client how far behind it is itself. The node's own measure (sched.Queue.Behind) is a mean, and leaves
// out the waits of users who are in debt, so that attackers cannot raise it.
type lagSurvey struct {
	at      time.Duration // of its last look
	place   int           // in the hub's list of groups
	lagging int           // groups whose lag was last published as more than 0
}

// Each group is looked at once in a surveyRound, a few at a time. A shorter wait than that is not reported.
const surveyRound, surveyEvery = time.Second, 50 * time.Millisecond

// poll looks at the groups whose turn has come. It returns when it has to be called again, or else a later time.
func (s *lagSurvey) poll(h *Hub, later time.Duration) time.Duration {
	if passed := h.now() - s.at; passed >= surveyEvery {
		s.at = h.now()
		// A look costs most on a node that is behind, whose own measure then has most of each client's lag.
		round := surveyRound + 4*h.queue.Behind()
		for range min(len(h.all), 1+len(h.all)*int(min(passed, round))/int(round)) {
			s.place = (s.place + 1) % len(h.all)
			s.fetchAhead(h.all)
			if g := h.all[s.place]; g.state == live && g.lag != nil {
				s.publish(g, g.patcher.waited())
			}
		}
	}
	if s.lagging > 0 {
		return min(later, s.at+surveyEvery)
	}
	return later
}

// fetchAhead overlaps the cache misses of the next looks, which are nearly all of their cost.
func (s *lagSurvey) fetchAhead(all []*Group) {
	const ahead, groupLines = 8, 6
	mapped.Prefetch(all[(s.place+2*ahead)%len(all)], groupLines)
	mapped.PrefetchSlice(all[(s.place+ahead)%len(all)].patcher.slots.ids)
}

// publish leaves out how far behind the node is, since the gateway adds that for every client.
func (s *lagSurvey) publish(g *Group, waited time.Duration) {
	var lag time.Duration
	if waited >= surveyRound {
		lag = max(waited-g.hub.queue.Behind(), 0)
	}
	if g.lag != nil && (g.lags || lag > 0) {
		g.lag.Store(int64(lag))
		s.lagging, g.lags = s.lagging+int(bit(lag > 0)-bit(g.lags)), lag > 0
	}
}

// waited returns for how long the node has had news that may be for the client, and has not sent it.
func (p *patcher) waited() time.Duration {
	t, registry, since := &p.timer, p.hub.registry, p.hub.now()
	if t.due != 0 {
		since = min(since, t.due)
	}
	if t.due != 0 && t.owedSince != 0 { // its views may have caught up since the last look
		since = min(since, t.owedSince)
	}
	for _, i := range p.slots.behind(registry, make([]int, 0, 32)) {
		if v := registry.View(p.slots.ids[i]); v != nil {
			since = min(since, v.BehindSince())
		}
	}
	if t.owedSince = 0; since < p.hub.now() {
		t.owedSince = since
	}
	return p.hub.now() - since
}
