package part

import (
	"bufio"
	"encoding/gob"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

// Kind is what a part does.
type Kind string

// The kinds of part. A run needs its clients and writers to the end; monitors may come and go.
const (
	Clients Kind = "clients"
	Writers Kind = "writers"
	Monitor Kind = "monitor"
	Marker  Kind = "marker" // only tells of a fault
)

// Order is a message from the observer. They come in the order of these fields, with Pong and Commits at any time.
type Order struct {
	Pong       *Pong
	Commits    []Commit
	Assignment *Assignment
	Schedule   *Schedule
	Storm      measure.Time // until when half of the clients are to be replaced as soon as they have loaded
	Stop       bool         // no fault needs the load any longer
	Finish     bool         // every commit of the run has been sent
}

// News is a message to the observer. They come in the order of these fields, with Ping and Status at any time.
type News struct {
	Join    Kind
	Ping    bool
	Status  *Status
	Loaded  bool // all the part's clients are there
	Quiet   bool // it will cause no more commits
	History *File
	Tally   *measure.Tally // the last message of a part that has done its work
	Failure string         // the last message of one that has not
	Fault   *Fault
}

// Pong is the observer's clock.
type Pong struct {
	Now   measure.Time
	Doubt time.Duration
}

// Assignment gives a part its share of the plan.
type Assignment struct {
	Plan      *Plan
	Index, Of int // among the parts of its kind
}

// Share returns the part's stretch of n things, counted from 0.
func (a *Assignment) Share(n int) (from, to int) { return n * a.Index / a.Of, n * (a.Index + 1) / a.Of }

// Schedule says when writes begin, and which seconds are measured. The load stops at the start of To,
// unless a fault that has taken longer than planned still needs it.
type Schedule struct{ Start, From, To measure.Second }

// Status is sent every second.
type Status struct {
	Usage      []measure.Usage
	Machine    []measure.MachineUsage // of a monitor
	ClockDoubt time.Duration
	Live       int            // clients that have a socket and its first patch
	Healthy    map[string]int // those of them that have no scenario, by the address that they dialed
	Leaning    map[string]int // those of the healthy that are sure to resume by a record, likewise
	Misses     int64
	LastMiss   string             // and why, if there was one since the last Status
	Recent     *measure.Histogram // commit to client, of the deliveries since the last status
}

// File is a part of a full client's history.
type File struct {
	Name string
	Data []byte
}

// Fault is an injury to the cluster, from its start until it was undone.
type Fault struct {
	Name     string
	From, To measure.Time
	Current  measure.Time // when the nodes were current again, if that is known
	// Nodes are those whose clients it can have hit: each an address that clients dial, or the host of some. None
	// stands for all.
	Nodes []string

	Migration    bool // it is a migration, and harms no process
	CopiesAfresh bool // a node must copy the database anew, so versions no longer tell what a client holds
}

// Hits reports whether the fault can have cost a client its connection to an address.
func (f Fault) Hits(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return len(f.Nodes) == 0 || slices.Contains(f.Nodes, addr) || slices.Contains(f.Nodes, host)
}

// Commit is one commit as the lab's slot saw it.
type Commit struct {
	Version uint64
	Time    measure.Time
	Hot     bool
	Layouts []Layout // that no earlier commit had; they are numbered from 0 through the whole run
	Touches []Touch
	Claims  []Claim
	Tables  []Table // that it migrated; the first commit also has all as they were at the start
}

// Claim says that a commit settled a group's writes up to an id.
type Claim struct {
	Group string
	Last  uint64
}

// Table is one of the app's, from a version on.
type Table struct {
	Name    string
	Version uint64
	Synced  map[string]uint64 // for each column that is, the version at which a migration last altered it, or 0
}

// Layout is a table's columns at some time.
type Layout struct {
	Columns []string
	Synced  []string // those of them that a client must have in the end
}

// Touch is what a commit did to one row.
type Touch struct {
	Row    RowID
	Op     Op
	Layout int32
	Cells  []Content // by the layout's columns; nil after a delete, or if the slot left out a value
}

// Op is a kind of Touch.
type Op byte

// The kinds.
const (
	Insert  Op = 'I'
	Update  Op = 'U'
	Delete  Op = 'D'
	Migrate Op = 'M' // the row is as a migration of its table left it, changed or not
)

// RowID stands for a table and a key.
type RowID uint64

// TableID returns what RowID needs of a table.
func TableID(name string) uint64 { return xxhash.Sum64String(name) }

// NewRowID takes a key as the protocol encodes it.
func NewRowID(table uint64, key []byte) RowID { return RowID(table ^ xxhash.Sum64(key)) }

// Content stands for some of a row's values. It is the sum of the contents of their cells, so a client's row can be
// compared with Postgres's whichever columns its schema has, and in whatever order.
type Content uint32

// ColumnID returns what CellContent needs of a column.
func ColumnID(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// CellContent takes one cell as the protocol encodes it, with its length.
func CellContent(column uint32, cell []byte) Content { return Content(protocol.Hash(column, cell)) }

const sendPatience = time.Minute

// Conn carries Orders one way and News the other. One goroutine may receive.
type Conn struct {
	conn    net.Conn
	decoder *gob.Decoder

	mu      sync.Mutex
	buffer  *bufio.Writer
	encoder *gob.Encoder
}

// NewConn takes over a connection.
func NewConn(conn net.Conn) *Conn {
	buffer := bufio.NewWriter(conn)
	return &Conn{conn: conn, decoder: gob.NewDecoder(conn), buffer: buffer, encoder: gob.NewEncoder(buffer)}
}

// Send closes the connection if it fails, so the failure is also seen by whoever receives.
func (c *Conn) Send(message any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := errors.Join(c.conn.SetWriteDeadline(time.Now().Add(sendPatience)), c.encoder.Encode(message),
		c.buffer.Flush())
	if err != nil {
		c.Close()
	}
	return err
}

// Receive reads the next message into a zero Order or News.
func (c *Conn) Receive(message any) error { return c.decoder.Decode(message) }

// Close ends the connection.
func (c *Conn) Close() { _ = c.conn.Close() }

// String returns the other end's address.
func (c *Conn) String() string { return c.conn.RemoteAddr().String() }
