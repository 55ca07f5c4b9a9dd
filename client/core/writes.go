package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// MaxPendingWrites bounds the writes that wait for a node, together with the held ones. Beyond it, Write returns ErrTooManyWrites.
const MaxPendingWrites = 10_000

// Errors of writes.
var (
	ErrTooManyWrites = errors.New("too many writes are pending or held; wait for some to be settled, or retry or discard the held ones")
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
	Err    error  // nil if saved, a *protocol.Error if rejected, or one that wraps ErrUnknown, as a held write's does

	IDs   map[int64]int64 // those that Postgres made, by the temporary ids that stood for them
	Value json.RawMessage // that the mutator returned on the backend
}

// writes are numbered by their place: pending[i] has the id settled+1+i.
type writes struct {
	driver   *driver
	synced   *syncedRows // on which the pending writes are shown
	mutators map[string]Mutator
	seen     seenTypes
	launch   string // of the app, which names the origins of its writes

	pending   []pendingWrite
	settled   uint64
	lastRef   uint64
	sentEver  int  // so many of pending may have reached a node
	restored  int  // so many of pending came from storage, which may be a backup from before they were sent
	unrevised int  // so many are as in the last Delta, if they were in it
	unshown   bool // a patch has taken their guesses off the replica
	sentHere  int  // so many were sent on the present socket

	early early
	room  ledgerRoom

	marked       int    // so many are saved as sent, though they may not be; see gather.go
	acknowledged uint64 // settled, as it was last saved
	unresolved   bool   // some may use temporary ids that have since been settled

	ids     *TemporaryIDs
	madeIDs []madeID          // of settled writes, oldest first
	realIDs map[string]madeID // the same, by the temporary id

	forgotten spans     // of the ids that no longer fit in madeIDs
	former    ledgerIDs // the ledger's last write, under the client ids of which it has lost some

	kept   keptList
	log    editLog
	handed string // as MadeOn was last told

	// Of the replica's last patch.
	line string
	at   protocol.Position
}

// pendingWrite is known to the app by its Ref, which unlike its id survives a change of group.
type pendingWrite struct {
	Ref     uint64          `json:"ref"`
	Ops     []protocol.Op   `json:"ops,omitempty"`
	Mutator string          `json:"mutator,omitempty"`
	Args    json.RawMessage `json:"args,omitempty"`
	Barrier bool            `json:"barrier,omitempty"`
	// Shows is a mutator's guess, from an app that gives no Mutator. It is never sent.
	Shows []protocol.Op `json:"shows,omitempty"`

	// These are as in protocol.Write. A write with a Hold is not shown.
	Basis string   `json:"basis,omitempty"`
	Bases []string `json:"bases,omitempty"`
	Retry bool     `json:"retry,omitempty"`
	Hold  string   `json:"hold,omitempty"`
	// Handed is the basis of rows that the app still had, though the replica had moved on. A retry is not made on those.
	Handed string `json:"handed,omitempty"`
	// Inserts are the writes that made the real ids which it has been given.
	Inserts ledgerIDs `json:"inserts,omitempty"`
	// Unsure says that an earlier try may have been applied without Postgres knowing.
	Unsure bool `json:"unsure,omitempty"`
	// FirstRef is the Ref of its first try, if it is a retry.
	FirstRef uint64 `json:"first_ref,omitempty"`

	// Temporary has the ids that stand for those that Postgres will make in this write: by table, in the order of the inserts.
	Temporary map[string][]string `json:"temporary,omitempty"`
	// Guessed is as in protocol.Write. A mutator's temporary ids beyond those rows stand for none.
	Guessed json.RawMessage `json:"guessed,omitempty"`
	// Doomed says that it uses the id of a row that was not saved. It is not shown, and a barrier uses up its id.
	Doomed bool `json:"doomed,omitempty"`
	// Recalled says that it was doomed after it may have been sent under the present id, so it may be saved all the same.
	Recalled bool `json:"recalled,omitempty"`

	// Origin lets Postgres know a stored write again, if this state or a copy of it sends the write under another id.
	Origin string `json:"origin,omitempty"`
	// As is as in protocol.Write.
	As string `json:"as,omitempty"`
	// Only a write that an earlier release stored has these: see nameless.go.
	Follows  []string      `json:"follows,omitempty"`
	RetryOps []protocol.Op `json:"retry_ops,omitempty"`
	// Run is the run of the app that queued it, unless that is Origin's.
	Run string `json:"run,omitempty"`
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
	w := pendingWrite{Ops: c.writes.seen.label(c.writes.writtenBack(ops))}
	if err := w.introduceOps(); err != nil {
		return 0, fmt.Errorf("write: %w", err)
	}
	return c.add(w)
}

// allOps yields the operations that the write sends, or else those that it only shows.
func (w *pendingWrite) allOps(yield func(protocol.Op) bool) {
	ops := w.Ops
	if w.Mutator != "" {
		ops = w.Shows
	}
	slices.Values(ops)(yield)
}

var sixteenDigits = regexp.MustCompile(`\d{16}`)

// Barrier sends a write that changes nothing. When it is settled, the replica has every commit made before this call.
func (c *Core) Barrier() (ref uint64, err error) { return c.add(pendingWrite{Barrier: true}) }

// Mutate sends a named mutator, and shows the guess of the Mutator with that name if there is one.
// Otherwise it shows the operations, if there are any.
func (c *Core) Mutate(name string, args json.RawMessage, shows ...protocol.Op) (ref uint64, err error) {
	if name == "" {
		return 0, errors.New("write: the mutator has no name")
	} else if slices.ContainsFunc(shows, func(op protocol.Op) bool { return op.Serial != "" }) {
		return 0, errors.New("write: a mutator's guess cannot leave an id to Postgres")
	} else if _, err := measure(shows, maxWriteBytes); err != nil {
		return 0, fmt.Errorf("write: its guess: %w", err)
	}
	return c.add(pendingWrite{Mutator: name, Args: args, Shows: c.writes.writtenBack(shows)})
}

func (c *Core) add(w pendingWrite) (uint64, error) {
	if c.writes.full() {
		return 0, ErrTooManyWrites
	}
	if err := c.admit(&w); err != nil {
		return 0, err
	}
	if w.As = c.writes.nextName(); !w.Barrier && !covers(c.writes.basis(), c.writes.handed) {
		w.Handed = c.writes.handed
	}
	return c.queue(w), nil
}

func (ws *writes) full() bool { return len(ws.pending)+ws.kept.held >= MaxPendingWrites }

// unsaved reports whether the client has writes that only their own user may send.
func (ws *writes) unsaved() bool { return len(ws.pending)+ws.kept.held > 0 }

// HasUnsaved reports whether a pending or held write would change anything, which a barrier does not.
func (c *Core) HasUnsaved() bool {
	return c.writes.kept.held > 0 || slices.ContainsFunc(c.writes.pending, func(w pendingWrite) bool { return !w.Barrier })
}

// admit returns why a write cannot be queued.
func (c *Core) admit(w *pendingWrite) error {
	if c.stopped != nil && c.stopped.Code == protocol.WrongUser { // it would join the other user's writes
		return c.stopped
	}
	if c.config.Stored && (c.token.user == "" || !c.token.vouched) && !w.Barrier {
		return ErrNoUser
	}
	size, err := measure(pendingWrite{Ops: protocol.Guarded(w.Ops), Mutator: w.Mutator, Args: w.Args, Guessed: w.Guessed}, maxWriteBytes)
	if err == nil && size+c.writes.growth(w) > maxWriteBytes {
		err = protocol.Errorf(protocol.TooLarge, "with its real ids it may be over the limit of %d bytes", maxWriteBytes)
	}
	if err != nil {
		return fmt.Errorf("write: %w", err)
	}
	return nil
}

// queue gives a barrier no basis and no origin: it changes nothing, so it may run on any rows, and any number of times.
func (c *Core) queue(w pendingWrite) (ref uint64) {
	ws := &c.writes
	ws.showAll()
	ws.lastRef++
	if w.Ref = ws.lastRef; !w.Barrier {
		w.Basis = ws.basis()
	}
	if w.Traced = c.config.Stored; w.Traced && (w.Barrier || w.Retry) {
		w.Run = ws.launch
	} else if w.Traced {
		w.Origin = fmt.Sprintf("%s.%d", ws.launch, w.Ref)
	}
	ws.revive(&w)
	ws.noteUnmade(&w)
	ws.resolve(&w)
	ws.pending, c.driver.out.Save = append(ws.pending, w), true
	ws.show(ws.revise(len(ws.pending) - 1))
	return w.Ref
}

// basis names the replica's rows. It is empty before the first patch.
func (ws *writes) basis() string { return protocol.Basis(ws.line, ws.at) }

// moveTo notes a patch. The first becomes the basis of the writes that this run has made before it. Those of an earlier
// run stay without one, since a copy of the saved state may have sent them long ago.
func (ws *writes) moveTo(line string, at protocol.Position) {
	isFirst := ws.line == "" && ws.at.History == ""
	if line != ws.line && protocol.GenerationOf(line) != protocol.GenerationOf(ws.line) {
		ws.kept.changed = true // in MaybeSaved
	}
	ws.line, ws.at = line, at
	for i := ws.restored; isFirst && i < len(ws.pending); i++ {
		if w := ws.revise(i); !w.Barrier {
			w.Basis = protocol.Basis(line, at)
		}
	}
}

func (ws *writes) show(w *pendingWrite) {
	if ws.synced.replica == nil || w.Doomed || w.Hold != "" || ws.usesLostID(w) {
		return
	}
	if w.shownAt.IsZero() {
		w.shownAt = ws.driver.now
	}
	if mutator := ws.mutators[w.Mutator]; mutator != nil {
		ws.guess(w, mutator)
		return
	}
	_ = ws.synced.replica.Try(ws.synced.claims, func(tx *replica.Tx) error { // a failed guess settles nothing; only the ledger does
		tx.Now = w.shownAt
		types := protocol.ValueTypes{}
		for op := range w.allOps {
			if err := tx.Apply(types.Next(op)); err != nil {
				return err
			}
		}
		ws.log.note(w, tx.Edits)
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
	if ws.synced.replica != nil {
		ws.synced.replica.Rewind()
	}
	for i := range ws.pending {
		ws.show(ws.revise(i))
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
		ws.fixGuessed(ws.revise(ws.sentHere))
		message := ws.message(&ws.pending[ws.sentHere])
		message.ID, message.Settled = ws.settled+1+uint64(ws.sentHere), ws.acknowledged
		ws.driver.send(message)
		ws.room.told = ws.acknowledged
	}
	ws.makeRoom()
	if ws.sentHere > ws.sentEver {
		ws.sentEver, ws.driver.out.Save = ws.sentHere, !unsaved
	}
}

func (ws *writes) message(w *pendingWrite) *protocol.Write {
	m := &protocol.Write{Origin: w.Origin, Run: w.launch(), Basis: w.Basis, Retry: w.Retry, Hold: w.Hold}
	m.Bases = slices.DeleteFunc(append(slices.Clone(w.Bases), w.Handed), func(basis string) bool {
		return basis == "" || covers(w.Basis, basis)
	})
	if len(m.Bases) == 0 {
		m.Bases = nil
	}
	switch {
	case w.Hold != "":
	case w.Recalled: // an operation on no table is rejected, so the ledger tells it from the write itself
		m.Ops = []protocol.Op{{}}
	case w.Barrier:
		m.Barrier, m.As = true, w.As // which leaves no gap among the names that Postgres notes
	case w.Doomed:
		m.Barrier = true
	case ws.usesLostID(w):
		m.Hold = holdForLostID
	default:
		m.Ops, m.Mutator, m.Args, m.Guessed, m.Bigints = w.Ops, w.Mutator, w.Args, w.Guessed, sixteenDigits.Match(w.Args)
		m.Ops, m.As, m.Follows = protocol.Guarded(m.Ops), w.As, w.Follows
	}
	return m
}

// verdict reads the ledger's entry for a write. It returns why the write is held or rejected, or else why its fate is unknown.
func (w *pendingWrite) verdict(rejection *protocol.Error) (reason *protocol.Error, unknown error) {
	switch {
	case rejection != nil && rejection.Code == protocol.WriteHeld:
		return rejection, nil
	case rejection != nil && (rejection.Code == protocol.Restored || rejection.Code == protocol.ClientExpired):
		if !w.Retry && !w.Unsure {
			return nil, fmt.Errorf("%w: %s", ErrUnknown, rejection)
		}
		w.Unsure = true
		return &protocol.Error{Code: protocol.WriteHeld, Message: "Postgres has settled another try of this write, or may have"}, nil
	case w.Doomed && (rejection != nil || !w.Recalled):
		return ErrMissingID, nil
	}
	return rejection, nil
}

// finish removes the first n pending writes, and reports their outcomes: those in the ledger, or without one, unknown.
func (ws *writes) finish(client string, n int, ledger *protocol.Ledger, unknown error) {
	var again []pendingWrite
	for i := range n {
		if ws.unresolved {
			ws.resolveAt(i)
		}
		w := ws.pending[i]
		ws.settled++
		ws.unresolved = ws.unresolved || len(w.Temporary) > 0
		outcome := Outcome{Ref: w.Ref, Client: client, ID: ws.settled, Err: unknown}
		var result protocol.Result
		var entry, reason *protocol.Error
		if ledger != nil {
			result, entry = ledger.Outcome(ws.settled)
			reason, outcome.Err = w.verdict(entry)
		}
		outcome.IDs, outcome.Value = ws.learn(client, &w, result), result.Value
		if w.mayStillBeHeld(entry) {
			w.Hold, w.Run, w.Recalled = holdToAsk, ws.launch, false
			again = append(again, w)
			continue
		}
		if reason != nil {
			outcome.Err = failure(reason)
		} else if result.Skipped {
			outcome.Err = ErrSkipped
		}
		ws.log.settle(w.Ref, outcome.Err == nil)
		if reason != nil && !w.Barrier {
			ws.kept.add(keptWrite{w, reason})
		}
		ws.driver.out.Settled = append(ws.driver.out.Settled, outcome)
		ws.room.note(outcome)
	}
	clear(ws.pending[:n])
	ws.unrevised = max(ws.unrevised-n, 0) // which leaves out those that are queued again
	ws.pending, ws.marked = append(ws.pending[n:], again...), max(ws.marked-n, 0)
	ws.sentEver, ws.sentHere, ws.restored = max(ws.sentEver-n, 0), max(ws.sentHere-n, 0), max(ws.restored-n, 0)
}

// rejectOwnerless rejects the writes that were made before the app first said who its user is, when there is none.
// They have never been sent, so they use up no ids.
func (ws *writes) rejectOwnerless(client string) {
	if ws.sentEver > 0 || len(ws.pending) == 0 {
		return
	}
	for _, w := range ws.pending {
		ws.learn(client, &w, protocol.Result{})
		ws.driver.out.Settled = append(ws.driver.out.Settled, Outcome{Ref: w.Ref, Client: client, Err: ErrSignedOut})
	}
	ws.pending, ws.restored, ws.driver.out.Save = nil, 0, true
	ws.replay()
}

// newGroup gives up the client's id, for a reason. No write is applied under that id any more, but after an expiry some
// may have been. Postgres knows those again by their origins, or by a basis that names another installation. The others need a person.
func (c *Core) newGroup(reason *protocol.Error) {
	ws := &c.writes
	ws.hearOfLoss(c.client, reason.LostFrom)
	ws.passOnIDs()
	for i := 0; reason.Code == protocol.ClientExpired && i < ws.sentEver; i++ {
		if w := ws.revise(i); (!w.Traced || w.Basis == "") && !w.Barrier && (!w.Doomed || w.Recalled) {
			w.Hold, w.Unsure = holdForExpiry, true
		}
	}
	c.renumber()
}

// renumber gives up the client's id, and leaves all the pending writes to the next.
func (c *Core) renumber() {
	ws := &c.writes
	ws.replay()
	for i := range ws.pending {
		ws.revise(i).Recalled = false
	}
	ws.settled, ws.sentEver, ws.marked = 0, 0, 0
	c.client, c.synced.tracker.recorded, c.driver.out.Save = "", false, true
}
