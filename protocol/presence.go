package protocol

import "encoding/json"

// Limits of presence.
const (
	MaxStateBytes = 1 << 10 // of a member's state, as JSON; likewise of a room's table and key together
	MaxMembers    = 200     // of one room, on all nodes
	MaxOwnMembers = 16      // of those, for one user
	MaxSeats      = 64      // of one socket
	MaxSeatID     = 64      // bytes
)

// Codes that keep a seat outside its room, besides Forbidden, TooLarge, Migrating, Behind and Unavailable.
const (
	BadRoom  Code = "bad_room"
	RoomFull Code = "room_full"
	Lapsed   Code = "lapsed" // the node does not know the seat, so the client enters again
)

// Enter asks for a seat in the room of one row, or for the members of a room that it is in already.
type Enter struct {
	// ID is drawn at random, and stays the same on every socket. Seq rises with each Enter and each new state.
	ID    string                     `json:"id"`
	Seq   uint64                     `json:"seq"`
	Table string                     `json:"table"`
	Key   map[string]json.RawMessage `json:"key"`
	State json.RawMessage            `json:"state"`
	// Others has the ids of the members that the seat still shows, as after a hand-over, with a space between them.
	Others string `json:"others,omitempty"`
}

// Here keeps a seat. It brings a new state, or answers a RollCall, or both.
type Here struct {
	ID    string          `json:"id"`
	Seq   uint64          `json:"seq,omitempty"`
	State json.RawMessage `json:"state,omitempty"`
	Call  uint64          `json:"call,omitempty"`
}

// Leave gives up a seat.
type Leave struct {
	ID string `json:"id"`
}

// Entered says that a seat is in a room, and by which id the members know it. RoomNews with All follows.
type Entered struct {
	ID     string `json:"id"`
	Room   string `json:"room"`
	Member string `json:"member"`
}

// Outside says why a seat is not in its room.
type Outside struct {
	ID      string `json:"id"`
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// Member is one who is in a room. The node has checked User, and nobody has checked State.
type Member struct {
	ID    string          `json:"id"`
	User  string          `json:"user"`
	State json.RawMessage `json:"state"`
}

// RoomNews is what has changed in a room since the Step before, or with All, everybody in it.
type RoomNews struct {
	Room    string   `json:"room"`
	Step    uint64   `json:"step"`
	All     bool     `json:"all,omitempty"`
	Members []Member `json:"members,omitempty"`
	Left    []string `json:"left,omitempty"`
}

// RollCall asks for a Here from each of a socket's seats.
type RollCall struct {
	Call uint64 `json:"call"`
}

func (*Enter) messageType() string    { return "enter" }
func (*Here) messageType() string     { return "here" }
func (*Leave) messageType() string    { return "leave" }
func (*Entered) messageType() string  { return "entered" }
func (*Outside) messageType() string  { return "outside" }
func (*RoomNews) messageType() string { return "room" }
func (*RollCall) messageType() string { return "roll_call" }

func newPresenceMessage(name string) Message {
	switch name {
	case "enter":
		return new(Enter)
	case "here":
		return new(Here)
	case "leave":
		return new(Leave)
	case "entered":
		return new(Entered)
	case "outside":
		return new(Outside)
	case "room":
		return new(RoomNews)
	case "roll_call":
		return new(RollCall)
	}
	return nil
}

// CheckState returns why some JSON cannot be a member's state, or nil.
func CheckState(state []byte) *Error {
	if len(state) > MaxStateBytes {
		return Errorf(TooLarge, "a state may have %d bytes as JSON, and this has %d", MaxStateBytes, len(state))
	} else if len(state) == 0 || state[0] != '{' {
		return Errorf(BadRoom, "a state must be a JSON object")
	}
	return nil
}
