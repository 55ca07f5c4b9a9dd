package presence

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// window is how many bytes of news may be on their way to a client, and so ahead of a patch on a slow network.
const window = 16 << 10

// maxOthersBytes is enough for the ids of a full room.
const maxOthersBytes = protocol.MaxMembers * 20

// Socket is the way to a client. Neither method blocks.
type Socket interface {
	// Busy reports that earlier frames have not left yet.
	Busy() bool
	// SendAside queues a copy of a text frame, which patches to other clients may pass.
	SendAside(text []byte)
}

// Gates judges who may be in a room, for the user of one socket.
type Gates interface {
	// WatchRoom calls tell whenever the answer changes, until release is called. The answer is the room's one name for all
	// spellings of the key, or else a refusal, or neither while it is being worked out again. Tell does not block.
	WatchRoom(table string, key map[string]json.RawMessage, tell func(room string, refusal *protocol.Error)) (release func())
}

// Visitor is the seats of one socket.
type Visitor struct {
	rooms  *Rooms
	socket Socket
	gates  Gates
	user   string

	seats map[string]*seat // by the client's id for each
	// Bytes of news: those sent, those sent before the last roll call, and those before the last that was answered.
	sent, called, answered uint64
	calledAt               time.Time
}

// Visit returns the Visitor of a socket, which must be closed.
func (rs *Rooms) Visit(user string, socket Socket, gates Gates) *Visitor {
	return &Visitor{rooms: rs, socket: socket, gates: gates, user: user, seats: map[string]*seat{}}
}

var (
	errLapsed    = protocol.Errorf(protocol.Lapsed, "the node no longer has this seat: enter again")
	errManySeats = protocol.Errorf(protocol.TooLarge, "the tabs of one device may be in %d rooms", protocol.MaxSeats)
	errLongKey   = protocol.Errorf(protocol.TooLarge, "a room's table and key may have %d bytes", protocol.MaxStateBytes)
)

// Enter takes a client's message. It may wait for the engine.
func (v *Visitor) Enter(m *protocol.Enter) {
	s := v.addSeat(m)
	if s == nil {
		return
	}
	s.release <- v.gates.WatchRoom(m.Table, m.Key, func(room string, refusal *protocol.Error) {
		v.rooms.putVerdict(s, verdict{room, refusal})
	})
}

// addSeat returns the seat if it is new.
func (v *Visitor) addSeat(m *protocol.Enter) *seat {
	v.rooms.mu.Lock()
	defer v.rooms.mu.Unlock()
	if s := v.seats[m.ID]; s != nil {
		if s.set(m.Seq, m.State) {
			s.repeatAnswer()
		}
		return nil
	}
	refusal, keyBytes := protocol.CheckState(m.State), len(m.Table)
	for column, value := range m.Key {
		keyBytes += len(column) + len(value)
	}
	if keyBytes > protocol.MaxStateBytes {
		refusal = errLongKey
	} else if len(v.seats) >= protocol.MaxSeats {
		refusal = errManySeats
	}
	if refusal != nil {
		v.refuse(m.ID, refusal)
		return nil
	}
	s := &seat{visitor: v, id: m.ID, heard: time.Now(), release: make(chan func(), 1)}
	if len(m.Others) <= maxOthersBytes {
		s.others = m.Others
	}
	// With the user in it, nobody can take the place of another user's member.
	s.member = member{Member: protocol.Member{ID: digest(v.user + digest(m.ID)), User: v.user, State: m.State}, Seq: m.Seq, seat: s}
	if len(v.seats) == 0 {
		v.rooms.visitors[v], v.calledAt = struct{}{}, time.Now()
		v.called, v.answered = v.sent, v.sent // no seat was left to answer
		v.rooms.wakeUp()
	}
	v.seats[m.ID] = s
	v.rooms.seats++
	return s
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:12])
}

// Here takes a client's message.
func (v *Visitor) Here(m *protocol.Here) {
	v.rooms.mu.Lock()
	defer v.rooms.mu.Unlock()
	if m.Call > v.answered {
		v.answered = min(m.Call, v.called)
		v.catchUp()
	}
	if s := v.seats[m.ID]; s == nil {
		v.refuse(m.ID, errLapsed)
	} else if s.heard = time.Now(); m.State != nil {
		s.set(m.Seq, m.State)
	}
}

// Leave takes a client's message.
func (v *Visitor) Leave(m *protocol.Leave) {
	v.rooms.mu.Lock()
	defer v.rooms.mu.Unlock()
	if s := v.seats[m.ID]; s != nil {
		s.end(nil)
	}
}

// Close is called when the socket has closed.
func (v *Visitor) Close() {
	v.rooms.mu.Lock()
	defer v.rooms.mu.Unlock()
	for _, s := range v.seats {
		if s.inside {
			m := s.room.members[s.member.ID]
			m.seat, m.leaves = nil, earlier(time.Now().Add(linger), s.heard.Add(lease))
		}
		s.end(nil)
	}
}

func (v *Visitor) sweep(now time.Time) {
	for _, s := range v.seats {
		s.sweep(now)
	}
	if v.catchUp(); len(v.seats) > 0 && now.Sub(v.calledAt) >= callGap {
		v.callRoll(now)
	}
}

// catchUp has the rooms that the client has missed news of sent whole, if it can take them now.
func (v *Visitor) catchUp() {
	for _, s := range v.seats {
		if s.inside && !s.room.listeners[v].current && !v.lags() {
			s.room.mark()
		}
	}
}

func (v *Visitor) lags() bool { return v.sent-v.answered >= window || v.socket.Busy() }

func (v *Visitor) sendNews(text []byte, now time.Time) {
	v.send(text)
	// If a large room could fill the window by itself, the client would miss the next step, and so be sent it whole for ever.
	if v.sent += uint64(min(len(text), window/2)); v.sent-v.called >= window/2 {
		v.callRoll(now)
	}
}

func (v *Visitor) callRoll(now time.Time) {
	v.called, v.calledAt = v.sent, now
	v.sendMessage(&protocol.RollCall{Call: v.called})
}

func (v *Visitor) refuse(id string, why *protocol.Error) {
	v.rooms.refusals++
	v.sendMessage(&protocol.Outside{ID: id, Code: why.Code, Message: why.Message})
}

func (v *Visitor) sendMessage(m protocol.Message) {
	text, _ := protocol.Marshal(m) // it has no raw JSON
	v.send(text)
}

func (v *Visitor) send(text []byte) {
	v.rooms.frames, v.rooms.bytes = v.rooms.frames+1, v.rooms.bytes+int64(len(text))
	v.socket.SendAside(text)
}
