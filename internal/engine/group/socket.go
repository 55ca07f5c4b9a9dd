package group

import "github.com/levada-sync/levada/protocol"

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

// Record is the durable account of a group at one position. It has no row contents or row versions, because a
// replica at a version holds each row as of that version.
type Record struct {
	Client   string
	Position protocol.Position
	Queries  []RecordedQuery
	Keys     protocol.Items
	Counts   []uint32 // for each of Keys, how many times the group's views hold it
}

// RecordedQuery names one of a group's queries.
type RecordedQuery struct {
	ID   uint32
	Hash uint64 // of its canonical form
}
