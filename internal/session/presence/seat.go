package presence

import (
	"cmp"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// seat is a client's wish to be in one room. It waits outside for as long as it is refused, and enters when that ends.
//
// Invariant: only a seat that is inside is a member, or makes its socket hear anything of the room.
type seat struct {
	visitor *Visitor
	id      string
	member  member
	others  string // as in protocol.Enter, until the seat has its first answer
	heard   time.Time
	release chan func() // gets that of its gate, once

	room    *room // while its gate is true
	inside  bool
	refusal *protocol.Error // that the client was last told, unless it is inside
	refused time.Time       // when it was
	doubted time.Time       // since when its gate is being worked out again
}

// verdict is the answer of a gate, as in Gates.
type verdict struct {
	room    string
	refusal *protocol.Error
}

var (
	errStale = protocol.Errorf(protocol.Behind, "the node has no news from Postgres, so it cannot tell who may be in a room")
	errDoubt = protocol.Errorf(protocol.Unavailable, "the node is checking again who may be in this room")
)

func (s *seat) judge(v verdict, now time.Time) {
	switch {
	case s.visitor.seats[s.id] != s:
	case v.refusal != nil:
		s.keepOut(v.refusal)
		s.aimAt(nil)
	case v.room != "":
		s.aimAt(s.visitor.rooms.open(digest(v.room)))
		s.tryToEnter(now)
	case s.room != nil && s.doubted.IsZero():
		s.doubted = now
	}
}

func (s *seat) aimAt(r *room) {
	if s.doubted = (time.Time{}); s.room == r {
		return
	}
	if s.stepOut(); s.room != nil {
		s.room.seats--
	}
	if s.room = r; r != nil {
		r.seats++
	}
}

func (s *seat) tryToEnter(now time.Time) {
	r, v := s.room, s.visitor
	if v.rooms.stale {
		s.keepOut(errStale)
		return
	} else if s.inside || !s.doubted.IsZero() {
		return
	} else if full := r.lacksSpace(s.member.Member); full != nil {
		s.keepOut(full)
		return
	}
	if s.member.Since = now.UnixMilli(); r.members[s.member.ID] != nil {
		s.member.Since = r.members[s.member.ID].Since
	}
	if !r.put(s.member) {
		s.end(errLapsed)
		return
	}
	if r.listeners[v] == nil {
		r.listeners[v] = new(listener)
	}
	l := r.listeners[v]
	l.seats, l.awaited = l.seats+1, cmp.Or(s.others, l.awaited)
	s.inside, s.refusal, s.others = true, nil, ""
	s.repeatAnswer()
}

// repeatAnswer tells the client where the seat stands, if that is known yet.
func (s *seat) repeatAnswer() {
	if s.inside {
		s.visitor.sendMessage(&protocol.Entered{ID: s.id, Room: s.room.name, Member: s.member.ID})
		s.room.listeners[s.visitor].current = false
		s.room.mark()
	} else if s.refusal != nil {
		s.visitor.refuse(s.id, s.refusal)
	}
}

// set takes a new state, or ends the seat and reports false.
func (s *seat) set(seq uint64, state []byte) bool {
	if refusal := protocol.CheckState(state); refusal != nil {
		s.end(refusal)
		return false
	}
	if s.member.Seq, s.member.State, s.heard = seq, state, time.Now(); s.inside {
		s.room.put(s.member)
	}
	return true
}

func (s *seat) stepOut() {
	if !s.inside {
		return
	}
	r, v := s.room, s.visitor
	if m := r.members[s.member.ID]; m.seat == s {
		r.remove(m)
	}
	if r.listeners[v].seats--; r.listeners[v].seats == 0 {
		delete(r.listeners, v)
	}
	s.inside = false
}

func (s *seat) keepOut(why *protocol.Error) {
	if s.stepOut(); s.refusal == nil || *s.refusal != *why {
		s.refusal, s.refused, s.others = why, time.Now(), ""
		s.repeatAnswer()
	}
}

// end forgets the seat, and tells the client if there is a reason.
func (s *seat) end(why *protocol.Error) {
	v := s.visitor
	if s.aimAt(nil); why != nil {
		v.refuse(s.id, why)
	}
	if delete(v.seats, s.id); len(v.seats) == 0 {
		delete(v.rooms.visitors, v)
	}
	v.rooms.seats--
	go func() { (<-s.release)() }() // which waits for the engine
}

func (s *seat) sweep(now time.Time) {
	switch {
	case now.Sub(s.heard) >= lease:
		s.end(errLapsed)
	case s.refusal != nil && s.refusal.Code == protocol.Unavailable && now.Sub(s.refused) >= lease:
		s.end(errLapsed) // its gate may have failed for good, and entering again makes another
	case !s.doubted.IsZero() && now.Sub(s.doubted) >= longestDoubt:
		s.judge(verdict{refusal: errDoubt}, now)
	case s.room != nil:
		s.tryToEnter(now)
	}
}
