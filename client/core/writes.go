package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// MaxPendingWrites bounds the writes that wait for a node. Beyond it, Write returns ErrTooManyWrites.
const MaxPendingWrites = 10_000

// Errors of writes.
var (
	ErrTooManyWrites = errors.New("too many writes are pending; wait for some to be settled")
	// ErrUnknown is the outcome of a write that may or may not have been applied, and will not be sent again.
	ErrUnknown = errors.New("the write may or may not have been applied")
	// ErrSkipped wraps ErrUnknown. The write has committed, but the values of one of its inserts may not be stored.
	ErrSkipped = fmt.Errorf("%w: a trigger skipped an insert beside a row that the user may not read", ErrUnknown)
	// ErrNoUser refuses a write that would be stored without its user, and so could later be sent as anybody's.
	ErrNoUser = errors.New("a client with Storage cannot write until it knows its user: set Options.User, or wait for a token")
	// ErrSignedOut rejects the writes of a client that has no user.
	ErrSignedOut = protocol.Errorf(protocol.Forbidden, "a signed-out client cannot write")
)

// Mutator guesses what a named mutator will do. It runs again after every patch, so it must have no other effect.
// If it fails or panics, the write is not shown, but is still sent.
type Mutator func(tx *Guess, args json.RawMessage) error

// Outcome settles a write.
type Outcome struct {
	Ref    uint64 // as Write returned it
	Client string
	ID     uint64 // in that client's ledger; 0 for ErrSignedOut
	Err    error  // nil if saved, a *protocol.Error if rejected, or one that wraps ErrUnknown

	IDs   map[int64]int64 // those that Postgres made, by the temporary ids that stood for them
	Value json.RawMessage // that the mutator returned on the backend
}

// writes are numbered by their place: pending[i] has the id settled+1+i.
type writes struct {
	driver   *driver
	held     *heldRows // on which the pending writes are shown
	mutators map[string]Mutator
	seen     seenTypes

	pending  []pendingWrite
	settled  uint64
	lastRef  uint64
	sentEver int  // so many of pending may have reached a node
	restored int  // so many of pending came from storage, which may be a backup from before they were sent
	unshown  bool // a patch has taken their guesses off the replica
	sentHere int  // so many were sent on the present socket

	marked       int    // so many are saved as sent, though they may not be; see gather.go
	acknowledged uint64 // settled, as it was last saved
	unresolved   bool   // some may use temporary ids that have since been settled

	lastID  int64             // the last temporary id that a guess was given
	madeIDs []madeID          // of settled writes, oldest first
	realIDs map[string]madeID // the same, by the temporary id

	forgotten spans // of the ids that no longer fit in madeIDs

	// lost has, by table, the ids of this client's inserts that a restore has lost. It is kept for as long as the
	// replica has the rows from before that restore.
	lost map[string][]int64

	line string // of the replica's last patch
}

// pendingWrite is known to the app by its Ref, which unlike its id survives a change of group.
type pendingWrite struct {
	Ref     uint64          `json:"ref"`
	Ops     []protocol.Op   `json:"ops,omitempty"`
	Mutator string          `json:"mutator,omitempty"`
	Args    json.RawMessage `json:"args,omitempty"`
	Barrier bool            `json:"barrier,omitempty"`

	Basis    string             `json:"basis,omitempty"`
	Original *protocol.Original `json:"original,omitempty"` // nil unless real ids may come into it

	// Temporary has the ids that stand for those that Postgres will make in this write: by table, in the order of the inserts.
	Temporary map[string][]string `json:"temporary,omitempty"`
	// Guessed is as in protocol.Write. A mutator's temporary ids beyond those rows stand for none.
	Guessed json.RawMessage `json:"guessed,omitempty"`
	// places has, by table, which guessed row each insert of the last run was, or -1. It is nil while the order is the first run's.
	places map[string][]int
	// Doomed says that it uses the id of a row that was not saved, or was lost. It is not shown, and a barrier uses up its id.
	Doomed bool `json:"doomed,omitempty"`
	// Recalled says that it was doomed after it may have been sent under the present id, so it may be saved all the same.
	Recalled bool `json:"recalled,omitempty"`
	// Needs has the last write whose real id has taken the place of a temporary one in it, by madeID.Former.
	Needs map[string]uint64 `json:"needs,omitempty"`
	// Resolved is what a state that was saved without Needs has in its place. See inferNeeds.
	Resolved bool `json:"resolved,omitempty"`

	// Doubt is as in protocol.Write.
	Doubt string `json:"doubt,omitempty"`
	// Origin lets Postgres know a stored write again, if this state or a copy of it sends the write under another id.
	Origin string `json:"origin,omitempty"`
	// Traced says that it is never sent without its Origin, as an earlier release's write may have been.
	Traced bool `json:"traced,omitempty"`

	shownAt time.Time // stands in for now() in a default, from one replay to the next
}

// Write shows row operations at once, and sends them as one transaction.
func (c *Core) Write(ops []protocol.Op) (ref uint64, err error) {
	defer func() {
		if err != nil {
			c.Refuse(ops)
		}
	}()
	if len(ops) == 0 {
		return 0, errors.New("write: it has no operations")
	}
	w := pendingWrite{Ops: c.writes.seen.label(ops)}
	if err := w.introduceOps(); err != nil {
		return 0, fmt.Errorf("write: %w", err)
	}
	return c.add(w)
}

var sixteenDigits = regexp.MustCompile(`\d{16}`)

// Barrier sends a write that changes nothing. When it is settled, the replica has every commit made before this call.
func (c *Core) Barrier() (ref uint64, err error) { return c.add(pendingWrite{Barrier: true}) }

// Mutate sends a named mutator, and shows the guess of the Mutator with that name if there is one.
func (c *Core) Mutate(name string, args json.RawMessage) (ref uint64, err error) {
	if name == "" {
		return 0, errors.New("write: the mutator has no name")
	}
	return c.add(pendingWrite{Mutator: name, Args: args})
}

func (c *Core) add(w pendingWrite) (uint64, error) {
	if len(c.writes.pending) >= MaxPendingWrites {
		return 0, ErrTooManyWrites
	}
	if c.stopped != nil && c.stopped.Code == protocol.WrongUser { // it would join the other user's writes
		return 0, c.stopped
	}
	if c.config.Stored && (c.token.user == "" || !c.token.vouched) && !w.Barrier {
		return 0, ErrNoUser
	}
	size, err := measure(w)
	if err == nil && size+c.writes.growth(&w) > maxBodyBytes {
		err = protocol.Errorf(protocol.TooLarge, "with its real ids it may be over the limit of %d bytes", maxBodyBytes)
	}
	if err != nil {
		return 0, fmt.Errorf("write: %w", err)
	}
	c.writes.showAll()
	c.writes.lastRef++
	w.Ref = c.writes.lastRef
	if c.config.Stored {
		w.Origin, w.Traced = fmt.Sprintf("%s.%d", c.run, w.Ref), true
	}
	c.writes.noteBasis(&w, c.position)
	c.writes.retry(&w)
	c.writes.resolve(&w)
	c.writes.doomIfRowLost(&w)
	c.writes.pending, c.driver.out.Save = append(c.writes.pending, w), true
	c.writes.show(&c.writes.pending[len(c.writes.pending)-1])
	return w.Ref, nil
}

func (ws *writes) show(w *pendingWrite) {
	if ws.held.replica == nil || w.Doomed {
		return
	}
	if w.shownAt.IsZero() {
		w.shownAt = ws.driver.now
	}
	if mutator := ws.mutators[w.Mutator]; mutator != nil {
		ws.guess(w, mutator)
		return
	}
	_ = ws.held.replica.Try(ws.held.claims, func(tx *replica.Tx) error { // a failed guess settles nothing; only the ledger does
		tx.Now = w.shownAt
		types := protocol.ValueTypes{}
		for _, op := range w.Ops {
			if err := tx.Apply(types.Next(op)); err != nil {
				return err
			}
		}
		return nil
	})
}

// showAll replays the pending writes once for all the patches that have come since it last did.
func (ws *writes) showAll() {
	if ws.unshown {
		ws.replay()
	}
}

func (ws *writes) replay() {
	ws.passOnIDs()
	ws.unshown = false
	if ws.held.replica != nil {
		ws.held.replica.Rewind()
	}
	for i := range ws.pending {
		ws.show(&ws.pending[i])
	}
}

// fixGuessed comes before a write may be sent. The backend will not hear of rows that a later run shows.
func (ws *writes) fixGuessed(w *pendingWrite) {
	if w.Guessed == nil && ws.mutators[w.Mutator] != nil {
		w.Guessed = noRows
	}
}

// send is told whether the client goes on without saving its state.
func (ws *writes) send(unsaved bool) {
	window := ws.marked
	if !unsaved {
		window = min(len(ws.pending), protocol.MaxPendingWrites)
	}
	for ; ws.sentHere < window && !ws.waits(ws.sentHere); ws.sentHere++ {
		if ws.unresolved {
			ws.resolveAt(ws.sentHere)
		}
		ws.fixGuessed(&ws.pending[ws.sentHere])
		w := ws.pending[ws.sentHere]
		if w.Recalled { // an operation on no table is rejected, so the ledger tells it from the write itself
			w = pendingWrite{Ops: []protocol.Op{{}}, Origin: w.Origin}
		} else if w.Doomed {
			w = pendingWrite{Barrier: true, Origin: w.Origin}
		}
		message := &protocol.Write{
			ID: ws.settled + 1 + uint64(ws.sentHere), Settled: ws.acknowledged, Origin: w.Origin, Run: ws.pending[ws.sentHere].run(),
			Basis: w.Basis, Original: ws.originalToSend(w), Doubt: w.Doubt,
			Ops: w.Ops, Mutator: w.Mutator, Args: w.Args, Guessed: w.Guessed, Bigints: sixteenDigits.Match(w.Args), Barrier: w.Barrier,
		}
		message.AddFiller()
		ws.driver.send(message)
	}
	if ws.sentHere > ws.sentEver {
		ws.sentEver, ws.driver.out.Save = ws.sentHere, !unsaved
	}
}

func (ws *writes) noteBasis(w *pendingWrite, at protocol.Position) {
	if w.Basis = protocol.Basis(ws.line, at); w.Basis != "" && ws.growth(w) > 0 {
		w.Original = &protocol.Original{Ops: cloneOps(w.Ops), Args: w.Args}
	}
}

// originalToSend returns nil for a write that was made in the present line, or that has no room for its original.
func (ws *writes) originalToSend(w pendingWrite) *protocol.Original {
	if line, _, _ := protocol.SplitBasis(w.Basis); w.Original == nil || line == "" || line == ws.line {
		return nil
	}
	if _, err := measure(pendingWrite{Ops: w.Ops, Mutator: w.Mutator, Args: w.Args, Original: w.Original}); err != nil {
		return nil
	}
	return w.Original
}

// finish removes the first n pending writes, and reports their outcomes: those in the ledger, or without one, unknown.
func (ws *writes) finish(client string, n int, ledger *protocol.Ledger, unknown error) {
	for i := range n {
		if ws.unresolved {
			ws.resolveAt(i)
		}
		w := ws.pending[i]
		ws.settled++
		outcome := Outcome{Ref: w.Ref, Client: client, ID: ws.settled, Err: unknown}
		var result protocol.Result
		var rejection *protocol.Error
		if ledger != nil {
			result, rejection = ledger.Outcome(ws.settled)
		}
		switch {
		case rejection != nil && (rejection.Code == protocol.Restored || rejection.Code == protocol.ClientExpired),
			rejection != nil && rejection.Code == protocol.BadWrite && w.Doubt != "": // the node may not have read the doubt
			outcome.Err = fmt.Errorf("%w: %s", ErrUnknown, rejection)
		case w.Doomed && w.Doubt != "":
			outcome.Err = fmt.Errorf("%w: %s", ErrUnknown, ErrMissingID.Error())
		case w.Doomed && (rejection != nil || !w.Recalled):
			outcome.Err = ErrMissingID
		case rejection != nil:
			outcome.Err = rejection
		case result.Skipped:
			outcome.Err = ErrSkipped
		}
		outcome.IDs, outcome.Value = ws.learn(&w, result), result.Value
		ws.unresolved = ws.unresolved || len(w.Temporary) > 0
		ws.driver.out.Settled = append(ws.driver.out.Settled, outcome)
	}
	clear(ws.pending[:n])
	ws.pending, ws.marked = ws.pending[n:], max(ws.marked-n, 0)
	ws.sentEver, ws.sentHere, ws.restored = max(ws.sentEver-n, 0), max(ws.sentHere-n, 0), max(ws.restored-n, 0)
}

// rejectOwnerless rejects the writes that were made before the app first said who its user is, when there is none.
// They have never been sent, so they use up no ids.
func (ws *writes) rejectOwnerless(client string) {
	if ws.sentEver > 0 || len(ws.pending) == 0 {
		return
	}
	for _, w := range ws.pending {
		ws.learn(&w, protocol.Result{})
		ws.driver.out.Settled = append(ws.driver.out.Settled, Outcome{Ref: w.Ref, Client: client, Err: ErrSignedOut})
	}
	ws.pending, ws.restored, ws.driver.out.Save = nil, 0, true
	ws.replay()
}

// newGroup gives up the client's id. The writes that are known not to be applied go to the next one.
func (c *Core) newGroup(reason *protocol.Error) {
	ws := &c.writes
	if reason.Code == protocol.ClientExpired {
		if reason.ResendFrom > ws.settled {
			ws.sentEver = int(min(uint64(ws.sentEver), reason.ResendFrom-ws.settled-1))
		}
		if reason.Doubt != nil {
			ws.doubt(*reason.Doubt)
		}
		c.writes.finish(c.client, ws.sentEver, nil, fmt.Errorf("%w: %s", ErrUnknown, reason))
	}
	ws.passOnIDs()
	ws.noteLostRows(reason.LostFrom)
	ws.keepRealIDs(func(former string, write uint64) bool {
		// Without LostFrom the ledger vouches for nothing. With it, the next welcome speaks for the former ids.
		return reason.LostFrom > 0 && (former != "" || write < reason.LostFrom)
	})
	c.renumber()
}

// doubt marks the sent writes that the ledger lacks, and takes them out of sentEver. A write has room for only one doubt.
func (ws *writes) doubt(d protocol.Doubt) {
	for ; ws.sentEver > 0 && ws.settled+uint64(ws.sentEver) >= d.From && ws.pending[ws.sentEver-1].Doubt == ""; ws.sentEver-- {
		ws.pending[ws.sentEver-1].Doubt = d.Name
	}
}

// renumber gives up the client's id, and leaves all the pending writes to the next.
func (c *Core) renumber() {
	ws := &c.writes
	ws.passOnIDs()
	ws.giveUp(c.client)
	for i := range ws.pending {
		ws.pending[i].Recalled = false
		c.writes.doomIfRowLost(&ws.pending[i])
	}
	c.writes.replay()
	ws.settled, ws.sentEver, ws.marked = 0, 0, 0
	c.client, c.held.tracker.recorded, c.driver.out.Save = "", false, true
}
