package protocol

// The query parameters with which a client dials /sync while it still has another socket. Each has the Welcome.Node of that
// socket as its value, if there is one.
const (
	// SpareQuery is for a socket that is to take the other's place. A node that could not serve the client refuses the
	// upgrade, so that the client keeps the socket that it has.
	SpareQuery = "spare"
	// WatchQuery is for a socket that stays idle until it is needed. Its first message is a Token.
	WatchQuery = "watch"
)

// Invite asks a client to dial a spare that watches this node, in place of any that it has. The client answers Watched.
type Invite struct{}

// Watching answers the token on such a spare.
type Watching struct {
	Node   string `json:"node"`    // the one that watches
	BeatMS int64  `json:"beat_ms"` // the longest that the spare is ever silent
}

// Watched tells a client's own node which other node watches it for this client.
type Watched struct {
	By string `json:"by,omitempty"` // empty if none does
}

// Alarm says on a spare that the node which it watches has fallen silent.
type Alarm struct{}

// Ping asks for a sign of life. The client's own node answers with a Beat, and that of its spare with Ready.
type Ping struct{}

// Ready says that the spare's node would serve the client, and that the client's own has had its time to answer.
type Ready struct{}

func (*Invite) messageType() string   { return "invite" }
func (*Watching) messageType() string { return "watching" }
func (*Watched) messageType() string  { return "watched" }
func (*Alarm) messageType() string    { return "alarm" }
func (*Ping) messageType() string     { return "ping" }
func (*Ready) messageType() string    { return "ready" }

func newSpareMessage(name string) Message {
	switch name {
	case "invite":
		return new(Invite)
	case "watching":
		return new(Watching)
	case "watched":
		return new(Watched)
	case "alarm":
		return new(Alarm)
	case "ping":
		return new(Ping)
	case "ready":
		return new(Ready)
	}
	return newPresenceMessage(name)
}
