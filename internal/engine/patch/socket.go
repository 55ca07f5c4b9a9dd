package patch

import (
	"sync/atomic"

	"github.com/levada-sync/levada/protocol"
)

// Socket is a group's way to its client. Any of the engine's goroutines may call it, and no method may block.
// After the socket has closed, every call is ignored.
type Socket interface {
	// Busy reports that earlier frames have not left yet. The group then merges its changes into a later patch.
	Busy() bool
	// SendPatch queues a binary frame, which is valid only during the call. One of a burst may be passed by later
	// patches to other clients.
	SendPatch(frame []byte, burst bool)
	// Send queues a text frame. A *protocol.Error is the last: the socket closes after it.
	Send(m protocol.Message)
}

// Loader sends the rows of large queries beside a group's patches, and leaves them out of the patch that puts them.
type Loader interface {
	// Room is how many bytes of new queries one patch may have. It must not block.
	Room() int
	// Keep says whether the client is to keep those rows beyond the next patch.
	Keep(bool)
	// Load takes rows, which are valid only during the call.
	Load(l *Load, rows protocol.Items)
	// Withdraw takes rows that a load is not to send any more, likewise. The load need not have them.
	Withdraw(l *Load, rows protocol.Items)
}

// Load is the rows of one query.
type Load struct {
	Priority  int32
	Cancelled atomic.Bool // no more of them are to be sent
	Sent      func()      // is called once the last has been queued; it does not block
}

// Record is the durable account of a group at one position. It has no row contents or row versions, because a
// replica at a version has each row as of that version.
type Record struct {
	Client   string
	Position protocol.Position
	Queries  []RecordedQuery
	Keys     protocol.Items
	Counts   []uint32 // for each of Keys, how many times the group's views have it
}

// RecordedQuery names one of a group's queries.
type RecordedQuery struct {
	ID   uint32
	Hash uint64 // of its canonical form
}
