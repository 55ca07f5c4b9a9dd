package groups

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/query/compile"
)

// commonUse is a subscription's reference to the common views (query/common.go) that decide which views it has.
//
// Invariant: if the subscription's first part is a common view, that is the last of the watches. It did not mention the
// user's tokens at the revision, and the group is sent nothing from before that.
type commonUse struct {
	// The first common view is watched too when it has led to another, so that the user goes back to the view that more share.
	watches  [2]views.Watch
	revision uint32 // of the watches, when the parts were chosen
	// The two choices, only while the subscription is watching.
	own    []compile.Form
	others *compile.Common
	// moves limits how often it may choose again, since each time views may be hydrated anew.
	moves sched.Bucket
}

const moveEvery, moveBurst = 10 * time.Second, 6

func (c *commonUse) last() *views.Watch {
	if c.watches[1].View != nil {
		return &c.watches[1]
	}
	return &c.watches[0]
}

// views calls f for each view that is watched. The nil commonUse has none.
func (c *commonUse) views(f func(*views.View)) {
	for i := 0; c != nil && i < len(c.watches); i++ {
		if v := c.watches[i].View; v != nil {
			f(v)
		}
	}
}

func (c *commonUse) err() (err error) {
	c.views(func(v *views.View) {
		if err == nil {
			err = v.Err()
		}
	})
	return err
}

func (c *commonUse) revisions() (sum uint32) {
	for i := range c.watches {
		if c.watches[i].View != nil {
			sum += c.watches[i].Revision()
		}
	}
	return sum
}

func (c *commonUse) outdated() bool { return c.revisions() != c.revision }

func (c *commonUse) release(registry *views.Registry) {
	if c != nil {
		registry.Release(&c.watches[0].Use)
		registry.Release(&c.watches[1].Use)
	}
}

// setChoices gives the subscription the views that follow from its gates' facts at some revisions.
func (s *subscription) setChoices(views compile.Views, revisions uint32) {
	g, old := s.group, s.common
	s.revisions, s.common = revisions, nil
	if views.Common != nil {
		next := &commonUse{own: views.Own}
		if old != nil {
			next.moves = old.moves
		}
		if next.moves.Take(g.hub.now(), moveEvery, moveBurst*moveEvery) && s.watch(next, 0, views.Common) {
			s.common = next
		}
	}
	if old.release(g.hub.registry); s.common == nil {
		s.setParts(views.Own)
	} else {
		s.become(watching)
	}
}

// watch fills one of the watches with some common views, or else with those to try otherwise. It reports false if none is
// worth trying.
func (s *subscription) watch(c *commonUse, place int, others *compile.Common) bool {
	for ; others != nil; others = others.Otherwise {
		if s.group.hub.registry.Watch(&c.watches[place], others, s.group, s.bindingClass()) {
			c.others = others
			return true
		}
	}
	return false
}

// chooseCommon gives a subscription whose common view is ready either that, or views of its own. It reports false if it has
// instead gone on to watch another.
func (s *subscription) chooseCommon() (chosen bool) {
	g, c, registry := s.group, s.common, s.group.hub.registry
	next, since := registry.Judge(c.last(), c.others)
	switch {
	case next == c.others:
		s.setParts(next.Parts)
		g.hub.Stats.Joined++
		g.patcher.since = max(g.patcher.since, since) // an earlier result may have mentioned the user
	case next == nil:
		s.setParts(c.own)
	default:
		if registry.Release(&c.watches[1].Use); s.watch(c, 1, next) {
			g.hub.Stats.LaterRounds++
			return false
		}
		s.setParts(c.own)
	}
	// Keeping a view current that only this user watches would cost as much as the user's own views do.
	switch last := c.last(); {
	case last.Shared():
	case next != c.others:
		s.unwatch()
	case last != &c.watches[0] && !c.watches[0].Shared():
		registry.Release(&c.watches[0].Use)
	}
	c.own, c.others, c.revision = nil, nil, c.revisions()
	return true
}

func (s *subscription) unwatch() {
	s.common.release(s.group.hub.registry)
	s.common = nil
}

// watchesWhatItShares is the part of commonUse's invariant that can be checked at any time.
func (s *subscription) watchesWhatItShares() bool {
	shared := s.parts[0].View
	return s.state != hydrating && s.state != ready || shared == nil || !shared.IsCommon() ||
		s.common != nil && s.common.last().View == shared
}
