package core

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/protocol"
)

// A seat's states are at least stateGap apart, and further if they are long, so that they never hold up a write.
const stateGap, gapPerStateByte = 25 * time.Millisecond, 125 * time.Microsecond

// Presence is what a seat knows of its room. It is never changed.
type Presence struct {
	Inside bool
	Others []protocol.Member // in the order in which they were first seen; none unless it is Inside
	Reason *protocol.Error   // why a node keeps it outside; it enters by itself once that has passed
}

// Seat is the client's place in one room, on whichever socket it has.
type Seat struct {
	Presence *Presence

	enter        protocol.Enter
	entered      bool // the present socket has been sent its Enter
	unsent       bool // its state
	quietUntil   time.Time
	room, member string // while the node has it inside
}

// rooms keeps the client's seats through its changes of socket.
type rooms struct {
	driver *driver
	seats  []*Seat
}

// Enter takes a seat in the room of a row.
func (c *Core) Enter(table string, key map[string]json.RawMessage, state json.RawMessage) (*Seat, error) {
	id := fmt.Sprintf("%016x", c.config.Rand.Uint64())
	s := &Seat{Presence: new(Presence), enter: protocol.Enter{ID: id, Table: table, Key: key}}
	if err := s.Set(state); err != nil {
		return nil, err
	}
	c.rooms.seats = append(c.rooms.seats, s)
	return s, nil
}

// Set replaces the seat's state, and any that has not been sent yet.
func (s *Seat) Set(state json.RawMessage) error {
	if refusal := protocol.CheckState(state); refusal != nil {
		return refusal
	}
	s.enter.State, s.unsent = state, true
	return nil
}

// Leave gives up a seat.
func (c *Core) Leave(s *Seat) {
	if c.rooms.seats = slices.DeleteFunc(c.rooms.seats, func(other *Seat) bool { return other == s }); s.entered && c.driver.live() {
		c.driver.send(&protocol.Leave{ID: s.enter.ID})
	}
	s.entered = false
	s.stepOut(nil)
}

func (s *Seat) stepOut(why *protocol.Error) {
	if s.room = ""; s.Presence.Inside || s.Presence.Reason != why {
		s.Presence = &Presence{Reason: why}
	}
}

var errNoPresence = protocol.Errorf(protocol.Unavailable, "this node is of a release without presence")

// send leaves the members as they were during a hand-over.
func (r *rooms) send(welcome *protocol.Welcome) {
	for _, s := range r.seats {
		switch {
		case !r.driver.link.Online():
			s.stepOut(nil)
		case !r.driver.live():
		case !welcome.Presence:
			s.stepOut(errNoPresence)
		case s.entered && !s.unsent, s.quietUntil.After(r.driver.now):
		default:
			if s.enter.Seq++; s.entered {
				r.driver.send(&protocol.Here{ID: s.enter.ID, Seq: s.enter.Seq, State: s.enter.State})
			} else {
				r.driver.send(s.entry())
			}
			s.entered, s.unsent = true, false
			s.quietUntil = r.driver.now.Add(max(stateGap, time.Duration(len(s.enter.State))*gapPerStateByte))
		}
	}
}

func (s *Seat) entry() *protocol.Enter {
	var others []string
	for _, m := range s.Presence.Others {
		others = append(others, m.ID)
	}
	enter := s.enter
	enter.Others = strings.Join(others, " ")
	return &enter
}

// next returns when a seat next has something to send, or zero.
func (r *rooms) next(welcome *protocol.Welcome) (next time.Time) {
	for _, s := range r.seats {
		if r.driver.live() && welcome.Presence && (s.unsent || !s.entered) {
			next = link.Earliest(next, s.quietUntil)
		}
	}
	return next
}

func (r *rooms) receive(message protocol.Message) {
	for _, s := range r.seats {
		switch m := message.(type) {
		case *protocol.Welcome:
			s.entered, s.room = false, ""
		case *protocol.RollCall:
			if s.entered {
				r.driver.send(&protocol.Here{ID: s.enter.ID, Call: m.Call})
			}
		case *protocol.Entered:
			if m.ID == s.enter.ID {
				s.room, s.member = m.Room, m.Member
			}
		case *protocol.Outside:
			if m.ID == s.enter.ID && m.Code == protocol.Lapsed {
				s.entered = false
				s.stepOut(s.Presence.Reason)
			} else if m.ID == s.enter.ID {
				s.stepOut(&protocol.Error{Code: m.Code, Message: m.Message})
			}
		case *protocol.RoomNews:
			if m.Room == s.room && (m.All || s.Presence.Inside) {
				s.hear(m)
			}
		}
	}
}

func (s *Seat) hear(news *protocol.RoomNews) {
	fresh := make(map[string]protocol.Member, len(news.Members))
	for _, m := range news.Members {
		fresh[m.ID] = m
	}
	var others []protocol.Member
	for _, m := range s.Presence.Others {
		if latest, changed := fresh[m.ID]; changed {
			others = append(others, latest)
			delete(fresh, m.ID)
		} else if !news.All && !slices.Contains(news.Left, m.ID) {
			others = append(others, m)
		}
	}
	for _, m := range news.Members {
		if _, isNew := fresh[m.ID]; isNew && m.ID != s.member {
			others = append(others, m)
		}
	}
	s.Presence = &Presence{Inside: true, Others: others}
}
