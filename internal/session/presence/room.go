package presence

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/protocol"
)

// room is what one node knows of one room. It lasts while a seat here may enter it, or a member from here lingers.
type room struct {
	rooms     *Rooms
	name      string
	members   map[string]*member // on all nodes, by id
	seats     int                // inside, or waiting for space
	listeners map[*Visitor]*listener
	peers     peers
	opened    time.Time

	step       uint64
	changed    map[string]struct{} // the ids of those who have come, changed or left since that step
	marked     bool
	quietUntil time.Time
}

// member has one source at a time: that of the highest Seq. So a client that moves replaces what its former node says.
type member struct {
	protocol.Member
	Seq   uint64 `json:"seq"`
	Since int64  `json:"since"` // when it entered, in Unix milliseconds; it only decides who leaves a room that is too full

	from   string    // another node, or "" for this one
	seat   *seat     // on this node; nil while it lingers
	leaves time.Time // if it lingers
}

// listener is a socket that has seats inside the room.
type listener struct {
	seats   int
	current bool   // it has been sent every step since it was last sent the whole room
	awaited string // the ids of the members that it shows from another node, until it is sent the whole room
}

// isEarlyFor reports whether a client shows a member whose node may not yet have answered this one. The whole room would
// tell it that this member has left.
func (r *room) isEarlyFor(l *listener, now time.Time) bool {
	for id := range strings.FieldsSeq(l.awaited) {
		if r.members[id] == nil {
			return now.Sub(r.opened) < linger
		}
	}
	return false
}

func (rs *Rooms) open(name string) *room {
	r := rs.byName[name]
	if r == nil {
		r = &room{
			rooms: rs, name: name, members: map[string]*member{}, listeners: map[*Visitor]*listener{},
			changed: map[string]struct{}{}, opened: time.Now(),
		}
		rs.byName[name] = r
		r.peers.join(r)
	}
	return r
}

func (r *room) mark() {
	if !r.marked {
		r.marked, r.rooms.marked = true, append(r.rooms.marked, r)
		r.rooms.wakeUp()
	}
}

// put reports false if the member is known from a later socket.
func (r *room) put(m member) bool {
	if old := r.members[m.ID]; old != nil && (old.from != m.from || old.seat != m.seat) {
		if old.Seq >= m.Seq {
			return false
		}
		if old.seat != nil {
			old.seat.end(errLapsed)
		}
		r.remove(old)
	}
	r.members[m.ID] = &m
	r.note(&m)
	return true
}

func (r *room) remove(m *member) {
	delete(r.members, m.ID)
	r.note(m)
}

func (r *room) note(m *member) {
	if r.changed[m.ID] = struct{}{}; m.from == "" {
		r.peers.changed[m.ID] = struct{}{}
	}
	r.mark()
}

var (
	errRoomFull = protocol.Errorf(protocol.RoomFull, "a room may have %d members", protocol.MaxMembers)
	errOwnFull  = protocol.Errorf(protocol.RoomFull, "one user may be in a room %d times", protocol.MaxOwnMembers)
)

// lacksSpace returns why a member cannot be added, or nil.
func (r *room) lacksSpace(m protocol.Member) *protocol.Error {
	if r.members[m.ID] != nil {
		return nil
	} else if len(r.members) >= protocol.MaxMembers {
		return errRoomFull
	}
	own := 0
	for _, other := range r.members {
		if other.User == m.User {
			own++
		}
	}
	if own >= protocol.MaxOwnMembers {
		return errOwnFull
	}
	return nil
}

// shed is for a room that several nodes have filled at once. Each takes out its own among those who came last.
func (r *room) shed() {
	if len(r.members) <= protocol.MaxOwnMembers {
		return
	}
	byAge := func(a, b *member) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID)) }
	all, own := 0, map[string]int{}
	for _, m := range slices.SortedFunc(maps.Values(r.members), byAge) {
		switch {
		case all < protocol.MaxMembers && own[m.User] < protocol.MaxOwnMembers:
			all, own[m.User] = all+1, own[m.User]+1
		case m.seat != nil && all < protocol.MaxMembers:
			m.seat.keepOut(errOwnFull)
		case m.seat != nil:
			m.seat.keepOut(errRoomFull)
		}
	}
}

// tell sends all that has changed, and returns the price of that.
func (r *room) tell(now time.Time) (cost time.Duration) {
	var changes []byte
	if len(r.changed) > 0 {
		r.step++
		changes = r.news(maps.Keys(r.changed), false)
		clear(r.changed)
	}
	whole := sync.OnceValue(func() []byte { return r.news(maps.Keys(r.members), true) })
	for v, l := range r.listeners {
		text := changes
		switch {
		case l.current && changes == nil:
			continue
		case v.lags(), r.isEarlyFor(l, now):
			l.current = false
			continue
		case !l.current:
			text, l.current, l.awaited = whole(), true, ""
		}
		v.sendNews(text, now)
		cost += price(text)
	}
	r.marked = false
	return cost + r.peers.tell(now)
}

func price(text []byte) time.Duration {
	return sched.FramePrice + time.Duration(len(text))*sched.KiBPrice/1024
}

func (r *room) news(ids iter.Seq[string], all bool) []byte {
	news := protocol.RoomNews{Room: r.name, Step: r.step, All: all}
	for id := range ids {
		if m := r.members[id]; m != nil {
			news.Members = append(news.Members, m.Member)
		} else {
			news.Left = append(news.Left, id)
		}
	}
	return encode(struct {
		Type string `json:"type"`
		protocol.RoomNews
	}{"room", news})
}

// encode leaves the states as they came. Escaped for HTML, they could be six times their limit.
func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // the states came out of JSON
	return bytes.TrimSpace(text.Bytes())
}

func (r *room) sweep(now time.Time) {
	lingering := false
	for _, m := range r.members {
		if m.from != "" || m.seat != nil {
			continue
		} else if now.Before(m.leaves) {
			lingering = true
		} else {
			r.remove(m)
		}
	}
	if r.peers.sweep(now); r.seats == 0 && !lingering && !r.marked {
		delete(r.rooms.byName, r.name)
		r.peers.leave()
	}
}
