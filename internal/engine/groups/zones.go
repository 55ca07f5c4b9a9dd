package groups

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row/zone"
)

// zoneWaits is the subscriptions that are zoning. They take no worker and no task meanwhile, so their groups go on.
type zoneWaits struct {
	all []zoneWait
	due time.Duration // of the next look
	// era counts the calls of ReviewZones, each of which voids the compilations under way that name a zone.
	era int
}

type zoneWait struct {
	*zone.Pending
	waiting []*subscription // some have left that state since
}

func (z *zoneWaits) add(s *subscription, p *zone.Pending) {
	i := slices.IndexFunc(z.all, func(w zoneWait) bool { return w.Pending == p })
	if i < 0 {
		i, z.all = len(z.all), append(z.all, zoneWait{Pending: p})
	}
	z.all[i].waiting, s.bound = append(z.all[i].waiting, s), false
	if s.become(zoning); s.group.state == loading {
		s.group.arrival.endLoading() // other arrivals may have its turn
	}
}

// poll compiles the queries whose zones have been read. It returns a later time, or an earlier one at which it has to
// be called.
func (z *zoneWaits) poll(now, later time.Duration) time.Duration {
	const lookEvery = 4 * time.Millisecond
	if len(z.all) == 0 {
		return later
	} else if now >= z.due {
		z.all, z.due = slices.DeleteFunc(z.all, zoneWait.end), now+lookEvery
	}
	return min(later, z.due)
}

// end reports false if the zone is still being read. If Postgres cannot be reached, a query that has rows keeps them,
// and waits on. Any other is refused, since its client's first patch may be waiting for it.
func (w zoneWait) end() bool {
	done, failed := w.Outcome()
	for i := 0; done && i < len(w.waiting); i++ {
		if s := w.waiting[i]; s.state == zoning && failed && !s.complete {
			s.refuse(w.Pending)
		} else if s.state == zoning {
			s.become(compiling)
		}
	}
	return done
}

// ReviewZones compiles each query that names a time zone again. It keeps its views if the zone's rules are the same.
func (h *Hub) ReviewZones() {
	h.zones.era++
	for _, g := range h.all {
		if g.reviewZones(); g.schema.rehearsal != nil {
			g.schema.rehearsal.reviewZones()
		}
	}
}

func (g *Group) reviewZones() {
	for i := 0; g.namedZone && i < len(g.queries.all); i++ {
		if s := g.queries.all[i]; s.state != dormant && s.request.NamesZone() {
			s.bound = false
			s.become(compiling)
		}
	}
}
