// Package protocol is what a client and a node say to each other, as protocol/README.md specifies it.
// It holds formats only: no sockets and no state, so any goroutine may use it.
package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Version is the protocol version that this package speaks.
const Version = 1

// Limits that a node enforces on a client.
const (
	MaxMessageBytes  = 1 << 20
	MaxWriteBytes    = 2<<20 + 64<<10 // so that 1 MiB of bytes fits, in hexadecimal
	MaxHelloBytes    = 16 << 20       // also for Have
	MaxPendingWrites = 256
	// MaxUnanswered is how many queries that are not complete a client can have on a socket, and be sure of an answer to each.
	MaxUnanswered = 3000
	// MaxBases is how many Write.Bases a write may have, not counting those of a line that it names twice.
	MaxBases = 256
	// MaxHeldRuns is how many of a hello's HeldRuns a node looks up.
	MaxHeldRuns = 256
	// MaxFormer is how many of a hello's former ids a node looks up.
	MaxFormer = 16
)

// TrialQuery is the one with which a client finds out whether its network passes WebSockets. The node sends one frame.
const TrialQuery = "trial"

// DialTime is how long a client waits for the answer to a dial, which may have to wait its turn in a crowd.
const DialTime = 12 * time.Second

// Position says where a replica stands.
type Position struct {
	Epoch   string `json:"epoch"`
	History string `json:"history,omitempty"` // from the welcome of the socket that brought the last patch
	Version uint64 `json:"version"`
	Step    uint64 `json:"step"`
}

// Message is one JSON text frame.
type Message interface{ messageType() string }

// Hello is a client's first message.
type Hello struct {
	Protocol int      `json:"protocol"`
	Token    string   `json:"token"`
	Queries  []Query  `json:"queries,omitempty"`
	Client   string   `json:"client,omitempty"`
	Schema   string   `json:"schema,omitempty"`
	Position Position `json:"position,omitzero"`
	Line     string   `json:"line,omitempty"` // of the last patch
	Held     *Held    `json:"held,omitempty"`
	Content  Content  `json:"content,omitempty"` // in place of Held; with neither, the replica is reset
	Settled  uint64   `json:"settled,omitempty"`
	Former   []string `json:"former,omitempty"`    // ids that it has given up, and whose inserts it relies on; newest first
	HeldRuns []string `json:"held_runs,omitempty"` // of the origins of its held writes
	Movable  bool     `json:"movable,omitempty"`   // it knows other nodes, and none has just sent it here
	Places   bool     `json:"places,omitempty"`    // it takes a Place
	Placed   bool     `json:"placed,omitempty"`    // it has had one, and has dialed by it
	Deflate  bool     `json:"deflate,omitempty"`   // it can read compressed patches
	Subset   bool     `json:"subset,omitempty"`    // of a large schema, it needs only the tables of its queries
	Tables   []string `json:"tables,omitempty"`    // and these
	Edits    bool     `json:"edits,omitempty"`     // it can read a patch's edits
	Once     bool     `json:"once,omitempty"`      // it reads its answers and leaves, so it needs no record
	Holds    bool     `json:"holds,omitempty"`     // it keeps a write that is settled as WriteHeld; if not, it may only read
	Parts    bool     `json:"parts,omitempty"`     // it takes long frames in parts, and rows ahead of their patch
	Spare    bool     `json:"spare,omitempty"`     // it answers an Invite
	Ahead    Content  `json:"ahead,omitempty"`     // the bundles that came ahead on earlier sockets, and whose patch did not
}

// Prepare asks a node to open the views of a client that another node still serves. The node answers Prepared, and the
// client then sends an ordinary Hello on the same socket. Held and Content are not used.
type Prepare Hello

// Held tells a node which keys a resuming replica has, relative to the group's record.
type Held struct {
	Digest uint32 `json:"digest"`
	Gained Items  `json:"gained,omitempty"`
	Lost   Items  `json:"lost,omitempty"`
	// Rows is the digest of the replica's rows. A client that gives it can answer a Verify by keys.
	Rows *uint32 `json:"rows,omitempty"`
}

// Query is one opening of a query.
type Query struct {
	ID     uint32                     `json:"id"`
	Query  json.RawMessage            `json:"query"`
	Params map[string]json.RawMessage `json:"params,omitempty"`
	// Priority orders the queries that are too large to be answered at once. The highest comes first.
	Priority int32 `json:"priority,omitempty"`
	// MayLoad, in a hello, lets the first patch leave the query Loading, and so without rows.
	MayLoad bool `json:"may_load,omitempty"`
}

// Have answers NeedContent.
type Have struct {
	Content Content `json:"content"`
}

// Open starts syncing queries.
type Open struct {
	Queries []Query `json:"queries"`
}

// Close starts the grace period of queries.
type Close struct {
	IDs []uint32 `json:"ids"`
}

// Write is one transaction: row operations, a named mutator, or a barrier.
type Write struct {
	ID      uint64          `json:"id"`
	Settled uint64          `json:"settled,omitempty"`
	Ops     []Op            `json:"ops,omitempty"`
	Mutator string          `json:"mutator,omitempty"`
	Args    json.RawMessage `json:"args,omitempty"`
	// Hints say, for each table, what the device knows of the fields in Args. A node passes them on to the backend.
	Hints map[string]Hint `json:"hints,omitempty"`
	// Guessed lists, as GuessedRows, what the mutator has shown under temporary ids. A node passes it on to the backend.
	Guessed json.RawMessage `json:"guessed,omitempty"`
	// Bigints says that a long integer in Args is meant digit for digit. A JavaScript client's is a double that it has printed.
	Bigints bool `json:"bigints,omitempty"`
	// Barrier allows a write with no operations. The patch that settles it has every commit made before it was sent.
	Barrier bool `json:"barrier,omitempty"`
	// Origin identifies a write that is stored on the device, and so may come from a backup under another id. It is
	// "RUN.NUMBER": a random name for the run of the app that made it, and a number that rises in that run.
	Origin string `json:"origin,omitempty"`
	// Run is the RUN of the write's origin, whether or not that is sent. See Ledger.Runs.
	Run string `json:"run,omitempty"`
	// As names the write for Op.After, in the form of an origin. All its tries have the same, under any client id.
	As string `json:"as,omitempty"`
	// Follows has the other runs on whose writes the conditions of a write without As were made.
	Follows []string `json:"follows,omitempty"`
	// Basis names the rows that the device had when the write was made.
	Basis string `json:"basis,omitempty"`
	// Bases are those of the patches that brought the real ids in the write. Postgres must have these too.
	Bases []string `json:"bases,omitempty"`
	// Retry says that the write with this Origin was held, and that the app wants it run on today's rows.
	Retry bool `json:"retry,omitempty"`
	// Key is "NAME.BODY", two hashes of 32 hexadecimal digits. Of a user's writes with one NAME, only the first is run.
	// Later ones get its outcome if they have the same BODY, and are otherwise rejected as KeyReused.
	Key string `json:"key,omitempty"`
	// Hold is why the client wants the write settled as WriteHeld, without being run.
	Hold string `json:"hold,omitempty"`
	// Block is the first of the write's temporary ids, if Postgres is to remember their real ones. Tables are those in
	// which its mutator can make ids.
	Block  int64    `json:"block,omitempty"`
	Tables []string `json:"tables,omitempty"`
	// Unresolved is run in place of Ops, if Postgres remembers the real ids that it needs. Lacks adds to its Uses.
	Unresolved *Unresolved `json:"unresolved,omitempty"`
	Lacks      []int64     `json:"lacks,omitempty"`
}

// Hint lets a backend save a whole row from a mutator's arguments, although the row has fields that it does not know.
type Hint struct {
	// Related names the fields that hold related rows.
	Related []string `json:"related,omitempty"`
	// Unchanged names the fields that occur only in whole rows, with the values that the device showed for those rows.
	Unchanged []string `json:"unchanged,omitempty"`
	// Columns has Postgres's names for fields that the app calls otherwise.
	Columns map[string]string `json:"columns,omitempty"`
}

// Op is a row operation. Exactly one of its first five fields names a table.
type Op struct {
	Insert string `json:"insert,omitempty"`
	Update string `json:"update,omitempty"`
	Upsert string `json:"upsert,omitempty"`
	Delete string `json:"delete,omitempty"`
	// Expect makes it a condition of the whole write: the row with Row's key must have Row's other values. It is a verb, and no
	// field of an update, so that a node or a stored queue which does not know it cannot run the update without it.
	Expect string                     `json:"expect,omitempty"`
	Row    map[string]json.RawMessage `json:"row"`
	// After has the names of the writes to a condition's row that were shown as pending, but for those that one of them names.
	After []string `json:"after,omitempty"`
	// Confirmed has the values that lay beneath those writes, for the short columns of Row.
	Confirmed map[string]json.RawMessage `json:"confirmed,omitempty"`
	// Serial names a key column of an insert that Postgres is to fill in. Its value in Row is a temporary id.
	Serial string `json:"serial,omitempty"`
	// Keep names the columns whose JSON may have been respelled since it was read, so a stored value that it stands for stays.
	Keep []string `json:"keep,omitempty"`
	// Same names the columns whose values are those that the client had synced. One that the user may not write is left out.
	Same []string `json:"same,omitempty"`
	// Types has, by column, the type for which its value was made. An entry also holds for the write's later operations on the table.
	Types map[string]string `json:"types,omitempty"`
	// Seen is like Types, from a client that knows only which type the column had. The value may be for that type or the present one.
	Seen map[string]string `json:"seen,omitempty"`
}

// Token replaces the token of a live socket.
type Token struct {
	Token string `json:"token"`
	// Extend asks only that the claims in force last as long as this token, if it has the same. No patch answers it.
	Extend bool `json:"extend,omitempty"`
}

// Welcome is a node's first message.
type Welcome struct {
	Client   string          `json:"client"`
	Epoch    string          `json:"epoch"`
	History  string          `json:"history"`
	Rewound  bool            `json:"rewound,omitempty"` // Postgres has lost the hello's version, so Epoch is a new name
	Line     string          `json:"line,omitempty"`    // for Write.Basis
	SchemaID string          `json:"schema_id"`
	Schema   json.RawMessage `json:"schema,omitempty"`
	BeatMS   int64           `json:"beat_ms"` // the longest that the socket is ever silent
	GraceMS  int64           `json:"grace_ms"`
	// QuickBeatMS is the longest silence after any frame but an idle Beat, and after a message of the client's.
	QuickBeatMS int64 `json:"quick_beat_ms,omitempty"`
	// Node names this run of the node to others, if they watch it.
	Node string `json:"node,omitempty"`
	// TimeMS is the node's time, in milliseconds since 1970. Only clients that name their runs by the time use it.
	TimeMS int64 `json:"time_ms,omitempty"`
	// Former has the ledger's last write under each of the hello's former ids. It leaves out an id that the ledger lacks.
	Former map[string]uint64 `json:"former,omitempty"`
	// Tried answers the hello's HeldRuns, unless Postgres could not be asked.
	Tried Tried `json:"tried,omitempty"`
	// Presence says that the node takes Enter, Here and Leave.
	Presence bool `json:"presence,omitempty"`
	// Parts says that the node takes a message in parts, and answers each with Got.
	Parts bool `json:"parts,omitempty"`
}

// Allows reports whether the socket's next patch may take a replica from a position to that patch's version, and keep
// the rows that it keeps. If not, the error says why.
func (w *Welcome) Allows(at Position, p *Patch) error {
	switch {
	case p.FromVersion != at.Version || p.FromStep != at.Step:
		return fmt.Errorf("it starts from version %d step %d, and the replica is at version %d step %d",
			p.FromVersion, p.FromStep, at.Version, at.Step)
	case w.Epoch == at.Epoch && p.Version < at.Version && !(p.First && w.Rewound):
		return fmt.Errorf("it goes back from version %d to %d", at.Version, p.Version)
	case !p.Reset && !p.ByContent && (w.Epoch != at.Epoch || w.History != at.History):
		return errors.New("it keeps rows of another history")
	case p.ByContent && (!p.First || p.Reset):
		return errors.New("it is by content, but is a reset or is not the first")
	}
	return nil
}

// After returns the position to which a patch of this socket leads.
func (w *Welcome) After(p *Patch) Position {
	return Position{Epoch: w.Epoch, History: w.History, Version: p.Version, Step: p.FromStep + 1}
}

// Schema takes the place of the welcome's, from the next patch on.
type Schema struct {
	ID     string          `json:"schema_id"`
	Schema json.RawMessage `json:"schema"`
}

// NeedContent asks a resuming client for the Content of its replica, because its Held is of no use.
type NeedContent struct{}

// Verify comes before a first patch that keeps rows of which the node cannot be sure. The node holds that patch back until
// the client has answered Verified. A client that finds a row mistaken connects again, and gives its content in full.
type Verify struct {
	Kept Bitmap `json:"kept"`          // as in the patch
	Sum  []byte `json:"sum,omitempty"` // the exclusive or of the fingerprints of the rows that the node means, big-endian
	// Digest is that of those rows, in place of Sum, if the client gave Held. Kept is then in the order of tables and keys.
	Digest *uint32 `json:"digest,omitempty"`
}

// Verified answers Verify.
type Verified struct{}

// Stored says that the group's record is durable up to a step.
type Stored struct {
	Step uint64 `json:"step"`
}

// Beat shows that a node is alive, and how stale it is.
type Beat struct {
	BehindMS int64 `json:"behind_ms"`
	Idle     bool  `json:"idle,omitempty"` // the next frame may take Welcome.BeatMS, unless the client sends something
	// RestMS is for a client whose spare watches the node, or that has no other node to go to. Until it sends something or has another Beat, the socket may be
	// silent for so long after any frame.
	RestMS int64 `json:"rest_ms,omitempty"`
}

// Got tells the other side that its frames are arriving, however slowly.
type Got struct {
	Parts uint64 `json:"parts,omitempty"` // that this socket has brought
	Rows  uint64 `json:"rows,omitempty"`  // likewise, its frames of rows
	// Settled is as in Write, for a client that has sent all its writes.
	Settled uint64 `json:"settled,omitempty"`
}

// Ask counts as a part, and so has a node answer with Got once it has read the messages before.
type Ask struct{}

// Large announces a long frame to a client that takes no parts.
type Large struct {
	Bytes int `json:"bytes"`
}

// Move asks a client to go to another node. This node goes on serving it meanwhile.
type Move struct {
	Try   string `json:"try,omitempty"`   // as in Error
	Spare bool   `json:"spare,omitempty"` // the node of a spare that watches will do as well
}

// Prepared answers Prepare: the views are open, so a Hello will be answered at once.
type Prepared struct{}

// Unknown is a message of a type that this version does not have.
type Unknown struct{ Type string }

// Readiness is the body of GET /ready.
type Readiness struct {
	Ready    bool   `json:"ready"`
	Epoch    string `json:"epoch"`
	Version  uint64 `json:"version"`
	BehindMS int64  `json:"behind_ms"`
	Clients  int    `json:"clients"`
	Reason   string `json:"reason,omitempty"` // why it is not ready
}

func (*Hello) messageType() string       { return "hello" }
func (*Have) messageType() string        { return "have" }
func (*Open) messageType() string        { return "open" }
func (*Close) messageType() string       { return "close" }
func (*Write) messageType() string       { return "write" }
func (*Token) messageType() string       { return "token" }
func (*Welcome) messageType() string     { return "welcome" }
func (*Schema) messageType() string      { return "schema" }
func (*NeedContent) messageType() string { return "need_content" }
func (*Verify) messageType() string      { return "verify" }
func (*Verified) messageType() string    { return "verified" }
func (*Stored) messageType() string      { return "stored" }
func (*Beat) messageType() string        { return "beat" }
func (*Error) messageType() string       { return "error" }
func (*Prepare) messageType() string     { return "prepare" }
func (*Prepared) messageType() string    { return "prepared" }
func (*Move) messageType() string        { return "move" }
func (*Whole) messageType() string       { return "whole" }
func (*Compare) messageType() string     { return "compare" }
func (*Compared) messageType() string    { return "compared" }
func (*Ask) messageType() string         { return "ask" }
func (*Got) messageType() string         { return "got" }
func (*Large) messageType() string       { return "large" }
func (u *Unknown) messageType() string   { return u.Type }

func newMessage(name string) Message {
	switch name {
	case "hello":
		return new(Hello)
	case "have":
		return new(Have)
	case "open":
		return new(Open)
	case "close":
		return new(Close)
	case "write":
		return new(Write)
	case "token":
		return new(Token)
	case "welcome":
		return new(Welcome)
	case "schema":
		return new(Schema)
	case "line":
		return new(Line)
	case "need_content":
		return new(NeedContent)
	case "verify":
		return new(Verify)
	case "verified":
		return new(Verified)
	case "stored":
		return new(Stored)
	case "beat":
		return new(Beat)
	case "prepare":
		return new(Prepare)
	case "prepared":
		return new(Prepared)
	case "move":
		return new(Move)
	case "place":
		return new(Place)
	case "whole":
		return new(Whole)
	case "compare":
		return new(Compare)
	case "compared":
		return new(Compared)
	case "ask":
		return new(Ask)
	case "got":
		return new(Got)
	case "large":
		return new(Large)
	case "error":
		return new(Error)
	}
	return newSpareMessage(name)
}

// Marshal returns the text frame for m. It fails only if a json.RawMessage in m is not JSON.
func Marshal(m Message) ([]byte, error) {
	var text bytes.Buffer
	e := json.NewEncoder(&text)
	// Escapes could make a write six times as long. A query keeps them, since its totals are named by the text that json.Marshal gives.
	e.SetEscapeHTML(m.messageType() != new(Write).messageType())
	if err := e.Encode(m); err != nil {
		return nil, err
	}
	body := bytes.TrimSuffix(text.Bytes(), []byte("\n"))
	frame := make([]byte, 0, len(body)+24)
	frame = append(append(append(frame, `{"type":"`...), m.messageType()...), '"')
	if len(body) > len("{}") {
		frame = append(frame, ',')
	}
	return append(frame, body[1:]...), nil
}

// Unmarshal reads a text frame. The result shares no memory with it.
func Unmarshal(frame []byte) (Message, error) {
	name, err := typeOf(frame)
	if err != nil {
		return nil, fmt.Errorf("a message must be a JSON object with a type: %w", err)
	}
	m := newMessage(name)
	if m == nil {
		return &Unknown{Type: name}, nil
	}
	if err := Decode(frame, m); err != nil {
		return nil, fmt.Errorf("%s message: %w", name, err)
	}
	return m, nil
}

// Decode reads JSON as leniently as encoding/json, but in one pass. Hellos are most of what a node reads when it takes
// over another's clients.
func Decode(text []byte, into any) error { return jsonv2.Unmarshal(text, into, lenient) }

// Count decodes a list into its length, and keeps nothing of it. A field that a message gives twice counts twice, as
// decoding both would take the memory of both.
type Count int

// UnmarshalJSONFrom adds the length of a list of objects.
func (c *Count) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	var list []struct{}
	err := jsonv2.UnmarshalDecode(from, &list)
	*c += Count(len(list))
	return err
}

var lenient = jsonv2.JoinOptions(
	jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsonv2.MatchCaseInsensitiveNames(true))

// typeOf spares a pass over the frame when the type comes first, as our clients send it.
func typeOf(frame []byte) (string, error) {
	if rest, ok := bytes.CutPrefix(frame, []byte(`{"type":"`)); ok {
		if name, _, ok := bytes.Cut(rest, []byte(`"`)); ok && !bytes.ContainsRune(name, '\\') {
			return string(name), nil
		}
	}
	var head struct {
		Type string `json:"type"`
	}
	err := Decode(frame, &head)
	return head.Type, err
}
