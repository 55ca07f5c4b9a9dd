package gateway

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

// Engine is the node behind the gateway. Any goroutine may call it.
type Engine interface {
	// State is cheap, and never waits for the engine's goroutine.
	State() State
	// Join starts serving a group. If the group is already served here, its older socket is closed.
	Join(a Arrival) (Group, *protocol.Error)
}

// State is how an Engine is doing.
type State struct {
	// Renewing says that an epoch has just ended. No other node is ready either, so clients may as well wait here.
	Renewing bool

	Ready   bool // it has a copy that has caught up; the fields below are set only then
	Epoch   row.Epoch
	Public  *row.Public // of Epoch.Schema
	Version uint64
	Behind  time.Duration
	Late    time.Duration // how long connected clients' work waits for a turn, whatever the log's lag
	// Stuck says that it has lately had no tick, or has finished none of the tasks that are overdue.
	Stuck   bool
	Opening int // views that are waiting to be opened, but for the costly ones
}

// Arrival is a client whose token and id were checked, and whose version the engine has reached.
type Arrival struct {
	Epoch    string // the one that the client was welcomed to
	Client   string
	User     string
	Claims   query.Values
	Position protocol.Position
	Replica  resume.Replica // what the replica has at Position; nil if it is to be reset
	Churn    int            // how many of its keys its record does not account for
	Settled  uint64
	Queries  []protocol.Query
	// The ids of the replica's schema, and of the welcome's.
	Schema, Announced string
	Edits             bool // as in the hello

	// Succeeds is the Client of the group that has prepared this one's views, if any. That no longer counts against the user.
	Succeeds string

	Socket patch.Socket
	Loader patch.Loader  // nil if every query is to be answered in one patch
	Unsent *atomic.Int64 // the bytes of all the user's patches that wait to be written; nil if this socket sends none
	Lag    *atomic.Int64 // the engine keeps it at the time.Duration by which this client is behind, beyond State.Behind
	Serial uint64        // higher for a socket that was accepted later
	// Record takes a record to store behind the patches, and must not block. It is called when enough has changed.
	Record func(*patch.Record)
	// Loaded is called once: when the first patch has been queued, the group has ended without one, or it waits for
	// something that other arrivals do not. It must not block.
	Loaded func()
	Gone   <-chan struct{} // closed with the socket
}

// Group is a joined group. One goroutine at a time calls it. It compiles queries on that goroutine, and may block
// if the engine has yet to hear much that it asked, or if the user's queries have taken long to compile.
type Group interface {
	Open(queries []protocol.Query)
	Close(ids []uint32, heard time.Time) // from when their grace period counts
	Refresh(claims query.Values)
	presence.Gates
	// Overdue reports whether a closed query's drop has been due for so long, and has not been sent. Any goroutine may
	// call it.
	Overdue(by time.Duration) bool
	// Leave is called once, when the socket has closed for any reason.
	Leave()
}

// schemaFor returns the schema with which to welcome a client, and its id.
func (s *State) schemaFor(hello *protocol.Hello) (text []byte, id string) {
	if !hello.Subset {
		return s.Public.Text(nil)
	}
	return s.Public.Text(s.Public.SubsetFor(hello.Schema, hello.Tables...))
}
