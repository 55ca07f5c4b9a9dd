package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/protocol"
)

// Config is what a Server is made of.
type Config struct {
	Engine   Engine
	Verifier *auth.Verifier
	Secret   func() []byte           // the installation's, which signs client ids; nil until the node knows it
	Records  *record.Store           // without one, every resuming client is resumed by content
	Writes   func(Writer) WriteQueue // called at a socket's first write
	Beat     time.Duration           // the longest that a socket hears nothing; 3 s by default
	Grace    time.Duration           // the engine's
	TLS      *tls.Config             // optional
	Rooms    *presence.Rooms         // without them, no presence is offered
	Placer   *place.Placer           // without one, no client is told a place
	Limits   Limits
	Log      *slog.Logger

	MostUnsent    int64 // bytes of patches that may wait for all sockets together; 0 is no bound
	NoCompression bool  // of patches, whatever a client can read

	// History returns that of the Engine's copy.
	History func() follow.History
	// ConfirmEpoch fails unless Postgres says that this is its current epoch. No commit so far is past walEnd.
	ConfirmEpoch func(ctx context.Context, id string) (walEnd uint64, err error)
	// ConfirmPrimary also fails if a standby may have been promoted. If it is nil, ConfirmEpoch stands in.
	ConfirmPrimary func(ctx context.Context, id string) (walEnd uint64, err error)

	// IssueTime, if set, dates new client ids in place of the clock.
	IssueTime func(context.Context) time.Time
	// Admit, if set, may turn away a client that brings an id, given when that was issued.
	Admit func(ctx context.Context, client string, issued time.Time) *protocol.Error
	// AdmitEvery, if set, is how often Admit is asked again about each client that stays connected.
	AdmitEvery time.Duration
	// Retire, if set, is called before a client is told that the ledger is behind the write that it has seen settled.
	// It returns what to tell the client.
	Retire func(ctx context.Context, w Writer, settled uint64) *protocol.Error
	// JudgeSession, if set, returns what to tell a client for which the Engine has found no session.
	JudgeSession func(ctx context.Context, w Writer, claims query.Values) *protocol.Error
	// LastWrites returns the id of the last write that the Engine's copy has of each client, or nil if there is no copy.
	LastWrites func(clients []string) map[string]uint64
	// Tried, if set, answers a hello's HeldRuns.
	Tried func(ctx context.Context, user string, runs []string) protocol.Tried
	// Expiry, if set, returns what to tell a client whose id Secret has not signed, in place of the plain answer. It is given
	// the check of that id against a secret.
	Expiry func(ctx context.Context, plain protocol.Error, user string, signedBy func([]byte) bool) *protocol.Error
	// EarlierSecret, if set, returns install.Identity.EarlierSecret.
	EarlierSecret func() []byte
	// SampleParts, if set, looks at some rows of the Engine's copy, since only rows have the type of a part of a jsonb value.
	SampleParts func(*permit.Rules) query.PartSample
	// Alone says that there can be no other node. Its clients get no quick heartbeats, as they have nowhere to go.
	Alone bool
	// Node, if set, names this run of the node to the others, with whose peer ports Peers speaks. They then watch each other, and
	// clients keep spares, unless NoSpares is set.
	Node     string
	Peers    *http.Client
	NoSpares bool
	// Silenced, if set, is told the name of each of those that falls silent. It must not block.
	Silenced func(node string)
	// HasPeers, if set, reports whether another node could take this one's clients.
	HasPeers func() bool
	// Outage, if set, reports that all nodes lost their copies together. One that has none keeps returning clients waiting.
	Outage func() bool
	// LockedOut, if set, reports that Postgres refuses the node's login. That fails its probes, but turns no client away.
	LockedOut func() bool

	patience patience
	portable bool // read and write as on systems other than Linux
}

// Writer is the client of one socket, as its writes need to know it.
type Writer struct {
	Client string
	User   string
	Issued time.Time          // when the client id was
	Schema func() *row.Schema // the node's latest; nil while it has none
	// Fail closes the socket. Any goroutine may call it at any time, and it never blocks.
	Fail func(*protocol.Error)
}

// WriteQueue runs one socket's writes in order. One goroutine at a time calls it.
type WriteQueue interface {
	// Submit takes a write, with the token that the socket had when it came. The queue keeps to its own bound.
	Submit(w *protocol.Write, who auth.Identity)
	// Acknowledge takes what a client says, with no write, in the place of Write.Settled.
	Acknowledge(settled uint64)
	// Close is called once, when the socket has closed.
	Close()
}

// Limits are those that an operator may set. Zero stands for the default.
type Limits struct {
	// FramesPerSecond is the most writes that the node's pace may rise to. By default it is 8,000 for each core, and
	// does not count frames to loopback addresses, which cross no network.
	FramesPerSecond int `json:"frames_per_second,omitempty"`
	// Connections bounds the open files that go to clients. By default it is all but a tenth of the process's limit.
	Connections int `json:"connections,omitempty"`
	// SocketsPerUser falls to an eighth on a node that is nearly full. A user may join as often in two minutes.
	SocketsPerUser int `json:"sockets_per_user,omitempty"`
	// SignedOutSockets bounds the sockets of all signed-out clients together. By default it is half of Connections.
	SignedOutSockets int `json:"signed_out_sockets,omitempty"`
	// Proxies is how many proxies stand between clients and the node, each adding an address to X-Forwarded-For.
	Proxies int `json:"proxies,omitempty"`
	// Loading is how many arriving clients may have views opened at once, and Waiting how many may wait for that.
	Loading int `json:"loading,omitempty"`
	Waiting int `json:"waiting,omitempty"`

	// WritesPerSecond is shared by the users who write more than their own 5 a second. Their sockets are read more slowly.
	WritesPerSecond int `json:"writes_per_second,omitempty"`
	// RunsPerMinute is how many new runs of the app may send one user's queued writes, after a burst. The ledger enforces it.
	RunsPerMinute int `json:"runs_per_minute,omitempty"`
}

func (l Limits) withDefaults() Limits {
	files := openFileLimit()
	return Limits{
		FramesPerSecond:  cmp.Or(l.FramesPerSecond, 8000*max(3, runtime.NumCPU())),
		Connections:      min(cmp.Or(l.Connections, files), files-max(files/10, min(files/2, 1024))),
		SocketsPerUser:   cmp.Or(l.SocketsPerUser, 256),
		SignedOutSockets: l.SignedOutSockets, Proxies: l.Proxies,
		Loading:         cmp.Or(l.Loading, 96),
		Waiting:         cmp.Or(l.Waiting, 16384),
		WritesPerSecond: cmp.Or(l.WritesPerSecond, 20_000),
	}
}

// patience is how long the gateway waits for each thing.
type patience struct {
	signature       time.Duration // for a turn to compute a TLS handshake, which is a part of what comes before the upgrade
	hello           time.Duration // from the upgrade to the end of the hello; as long again for what comes before the upgrade
	unauthenticated time.Duration // before a connection without a token may be closed to make room
	message         time.Duration // from a message's first byte to its last, and for the answer to need_content
	version         time.Duration // for the node to reach a client's version
	epoch           time.Duration // for Postgres to confirm the epoch
	queue           time.Duration // for a copy, and in a line that stands still
	readAheadGap    time.Duration // between looks at the input of a client that waits for admission
	turn            time.Duration // for a load, after which an idle engine is given another client
	write           time.Duration // for a client to take writeChunk bytes
	linger          time.Duration // for a client to read the last message and hang up
	drain           time.Duration // over which a draining node sends its clients away, at most, if others keep up
}

var defaultPatience = patience{
	hello: 10 * time.Second, unauthenticated: time.Second, message: 30 * time.Second, version: 3 * time.Second,
	epoch: 5 * time.Second, queue: 45 * time.Second, turn: 500 * time.Millisecond, write: 20 * time.Second,
	linger: 2 * time.Second, drain: 20 * time.Second, readAheadGap: time.Second,
	signature: 8 * time.Second,
}

const (
	maxHeaderBytes = 32 << 10                                                                      // of an HTTP request
	maxQueries     = 10_000                                                                        // in one message
	maxOps         = protocol.MaxWriteBytes / protocol.Count(len(`{"insert":"t","row":{"i":0}},`)) // no more real ones fit in a write
	opsPerWrite    = 16                                                                            // that count as one more write against the rate
	// Messages up to smallMessageBytes are always read. The larger ones of all unauthenticated connections may
	// take largeMessageBytes, and those of all clients as much again; beyond that, their senders are told `overloaded`.
	smallMessageBytes = 32 << 10
	largeMessageBytes = 128 << 20
	// A user whose large messages take more than modestUserBytes must leave half of that memory to the others.
	modestUserBytes = protocol.MaxMessageBytes
	mostUserBytes   = protocol.MaxHelloBytes + modestUserBytes
	// maxEarlyMessages is how many may come between need_content and its answer.
	maxEarlyMessages = 4 * protocol.MaxPendingWrites
)
