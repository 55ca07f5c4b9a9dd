package group

import (
	"slices"

	"github.com/levada-sync/levada/internal/view"
)

// Views wait to be opened in two lanes, so that connected clients come before arriving ones. Those that turn out to be
// costly, or whose user has read too much, are parked with that user for a worker apart, which serves whoever owes
// least. So a user's costly queries delay only its own.
type lane uint8

const (
	connectedLane lane = iota
	arrivingLane
	laneCount
)

const (
	sponsors   = 8 // the latest uses of a view, among whose users one is chosen to answer for it
	sweepEvery = 1024
)

func (h *Hub) enqueue(sh *shared, l lane) {
	h.lanes[l] = append(h.lanes[l], sh)
	h.Stats.Opening++
}

// sponsor returns the user that a view is opened for.
func (h *Hub) sponsor(sh *shared) (least *user) {
	for _, u := range sh.uses[max(0, len(sh.uses)-sponsors):] {
		if other := u.by.group.user; least == nil || other.owesReads(h.now) < least.owesReads(h.now) {
			least = other
		}
	}
	return least
}

// park also ends the turn of an arriving group, since the others in line are not waiting for the same worker.
func (h *Hub) park(sh *shared) {
	u := h.sponsor(sh)
	if len(u.parked) == 0 {
		h.debtors = append(h.debtors, u)
	} else if len(u.parked)%sweepEvery == 0 {
		u.parked = slices.DeleteFunc(u.parked, func(sh *shared) bool { return !sh.parked })
	}
	u.parked, sh.parked = append(u.parked, sh), true
	h.Stats.Opening++
	h.Stats.Parked++
	for _, use := range sh.uses {
		if a := use.by.group.arriving; a != nil {
			a.loaded()
			a.loaded = func() {}
		}
	}
}

// unpark leaves the view in its user's list, where it is passed over.
func (h *Hub) unpark(sh *shared) {
	if sh.parked {
		sh.parked = false
		h.Stats.Opening--
		h.Stats.Parked--
	}
}

// NextOpening begins to open the next view, among the costly ones or the others. It returns nil if there is none.
// The opening must be run and given to Opened.
func (h *Hub) NextOpening(costly bool) *view.Opening {
	next := h.nextInLane
	if costly {
		next = h.nextParked
	}
	sh := next()
	if sh == nil {
		return nil
	}
	h.Stats.Opening++
	o := h.views.Begin(sh.form)
	o.Owner, o.Thorough = sh, costly
	return o
}

func (h *Hub) nextInLane() *shared {
	for l := range laneCount {
		for len(h.lanes[l]) > 0 {
			sh := h.lanes[l][0]
			h.lanes[l][0], h.lanes[l] = nil, h.lanes[l][1:]
			switch h.Stats.Opening--; {
			case len(sh.uses) == 0:
			case sh.costly || h.sponsor(sh).owesReads(h.now) > readBurst:
				h.park(sh)
			default:
				return sh
			}
		}
	}
	return nil
}

func (h *Hub) nextParked() *shared {
	for len(h.debtors) > 0 {
		u := slices.MinFunc(h.debtors, func(a, b *user) int { return a.owesReads(h.now) - b.owesReads(h.now) })
		if h.Resting && u.owesReads(h.now) > readBurst {
			return nil
		}
		var found *shared
		for found == nil && len(u.parked) > 0 {
			if u.parked[0].parked {
				found = u.parked[0]
			}
			u.parked[0], u.parked = nil, u.parked[1:]
		}
		// Among those who owe the same, it goes to the back.
		if h.debtors = slices.DeleteFunc(h.debtors, func(other *user) bool { return other == u }); len(u.parked) > 0 {
			h.debtors = append(h.debtors, u)
		}
		if found != nil {
			h.unpark(found)
			return found
		}
	}
	return nil
}
