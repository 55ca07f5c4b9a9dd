package group

import (
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Group is one client group on one socket.
type Group struct {
	// What every change and every patch touches comes first, within hotLines.
	replica  replica
	clock    clock
	position protocol.Position
	arriving *arriving // until the first patch
	news     news
	socket   Socket
	era      *era
	frozen   *frozen
	blocked  int // reasons for which it is held at its version: subscriptions that the client counts on, or mustMove
	ended    bool

	closed  []*subscription // in their grace period, the oldest first
	waiting int             // subscriptions without their view
	queries map[uint32]*subscription
	dormant map[uint32]Query // refused until a later schema
	client  string
	user    *user
	claims  query.Values
	record  func(*Record)
	drops   *Drops
	serial  uint64 // as in an Arrival

	schema, announced string // as in an Arrival
	told              *face  // at its last patch from this hub
	mustMove          bool   // it is held until it has moved on
	hurried           bool
	scouting          bool

	waitEnds    time.Duration // if it is held and its user is in debt
	recordsPaid time.Duration // when it will have earned all the records that it has had
}

const hotLines = int(unsafe.Offsetof(Group{}.ended))/mapped.Line + 1

// arriving is what only the first patch needs.
type arriving struct {
	held    resume.Held
	settled uint64
	loaded  func()
	moved   bool // it comes from another hub; to the client this patch is then one like any other
}

// news is what the next patch has to say besides rows.
type news struct {
	states []protocol.QueryState
	ledger row.Row
	claims bool
	schema bool // it may be another than at the last patch
}
