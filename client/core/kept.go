package core

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/levada-sync/levada/protocol"
)

// A held or rejected write moves from the queue to the list of kept writes in the step that settles it. So the saved
// state has it in one of the two, before the ledger may forget its outcome.

// MaxRejectedWrites is how many of the latest rejected writes are kept: a whole queue. A held write is never dropped.
const MaxRejectedWrites = MaxPendingWrites

// Errors of kept writes.
var (
	// ErrHeld is wrapped by the outcome of a held write, as are ErrUnknown and a *protocol.Error with the code WriteHeld.
	ErrHeld = errors.New("the write is held")
	// ErrNotKept is for a write that has left the list.
	ErrNotKept = errors.New("the write has been retried, discarded or dropped")
)

// Why the client itself has a write held.
const (
	holdForID     = "it uses the temporary id of a held write"
	holdForLostID = "it uses the id of a row that the database has lost"
	holdForExpiry = "it was sent under a client id that has expired, so it may be saved already"
	holdToAsk     = "it was held before the client's storage was restored"
)

// KeptWrite is a held or rejected write. Nothing in it may be changed.
type KeptWrite struct {
	Ref     uint64 // of the write
	Ops     []protocol.Op
	Mutator string
	Args    json.RawMessage

	Reason *protocol.Error
	Held   bool // Postgres lacks something that the write was made on; otherwise the write was rejected
	// MaybeSaved says that an earlier try may have been applied, so a retry could apply the write twice.
	MaybeSaved bool
}

type keptWrite struct {
	Write  pendingWrite    `json:"write"`
	Reason *protocol.Error `json:"reason"`
}

func (k *keptWrite) held() bool { return k.Reason.Code == protocol.WriteHeld }

// maybeSaved takes the replica's line. Within a generation, Postgres knows by its origin whether a write was applied.
func (k *keptWrite) maybeSaved(line string) bool {
	return k.Write.Unsure || k.held() && protocol.GenerationOf(k.Write.Basis) != protocol.GenerationOf(line)
}

// heldError is the outcome of a held write.
type heldError struct{ reason *protocol.Error }

func (e heldError) Error() string   { return e.reason.Error() }
func (e heldError) Unwrap() []error { return []error{e.reason, ErrHeld, ErrUnknown} }

// failure returns the outcome of a write that is held or rejected for a reason.
func failure(reason *protocol.Error) error {
	if reason.Code == protocol.WriteHeld {
		return heldError{reason}
	}
	return reason
}

// place is the same for all tries of a write, so that a later edit is still retried after an earlier one that failed again.
func (k *keptWrite) place() uint64 { return cmp.Or(k.Write.FirstRef, k.Write.Ref) }

// keptList is in the order in which its writes were first made.
type keptList struct {
	writes  []keptWrite
	held    int             // so many of those are held
	heldIDs map[string]bool // the temporary ids of their inserts
	revised bool            // some may have changed since the last Delta
	changed bool            // since the caller was last told
}

func (l *keptList) add(k keptWrite) {
	at := sort.Search(len(l.writes), func(i int) bool { return l.writes[i].place() > k.place() })
	l.writes, l.changed = slices.Insert(l.writes, at, k), true
	if !k.held() {
		if len(l.writes)-l.held > MaxRejectedWrites {
			l.remove(slices.IndexFunc(l.writes, func(k keptWrite) bool { return !k.held() }))
		}
		return
	}
	if l.held++; l.heldIDs == nil {
		l.heldIDs = map[string]bool{}
	}
	for id := range k.Write.temporaryIDs() {
		l.heldIDs[id] = true
	}
}

func (l *keptList) remove(place int) {
	if k := &l.writes[place]; k.held() {
		l.held--
		for id := range k.Write.temporaryIDs() {
			delete(l.heldIDs, id)
		}
	}
	l.writes, l.changed = slices.Delete(l.writes, place, place+1), true
}

func (l *keptList) find(ref uint64) (place int, err error) {
	if place = slices.IndexFunc(l.writes, func(k keptWrite) bool { return k.Write.Ref == ref }); place < 0 {
		return 0, ErrNotKept
	}
	return place, nil
}

// heldRuns returns the runs about which a hello asks.
func (l *keptList) heldRuns() (runs []string) {
	for _, k := range l.writes {
		run, _, _ := strings.Cut(k.Write.Origin, ".")
		if k.held() && run != "" && !k.Write.Unsure && len(runs) < protocol.MaxHeldRuns && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	return runs
}

// hearOfTries marks the held writes of which Postgres has settled another try.
func (ws *writes) hearOfTries(tried protocol.Tried) {
	for i := range ws.kept.writes {
		if k := &ws.kept.writes[i]; k.held() && !k.Write.Unsure && tried.Has(k.Write.Origin) {
			k.Write.Unsure, ws.kept.changed, ws.kept.revised, ws.driver.out.Save = true, true, true, true
		}
	}
}

// Kept returns the held and rejected writes, oldest first. Effects.Kept says when they change.
func (c *Core) Kept() []KeptWrite {
	list := make([]KeptWrite, len(c.writes.kept.writes))
	for i, k := range c.writes.kept.writes {
		list[i] = KeptWrite{
			Ref: k.Write.Ref, Ops: k.Write.Ops, Mutator: k.Write.Mutator, Args: k.Write.Args,
			Reason: k.Reason, Held: k.held(), MaybeSaved: k.maybeSaved(c.writes.line),
		}
	}
	return list
}

// Retry takes a write off the list, and queues it as made on today's rows, but for the real ids that it was given. A held write keeps its origin, so that Postgres
// runs only one retry, however many copies of the saved state there are.
func (c *Core) Retry(ref uint64) (newRef uint64, err error) { return c.retry(ref, false) }

// RetryAnyway is Retry without the write's conditions.
func (c *Core) RetryAnyway(ref uint64) (newRef uint64, err error) { return c.retry(ref, true) }

func (c *Core) retry(ref uint64, anyway bool) (newRef uint64, err error) {
	ws := &c.writes
	place, err := ws.kept.find(ref)
	if err != nil {
		return 0, err
	}
	k := ws.kept.writes[place]
	w := pendingWrite{
		Ops: cloneOps(slices.Concat(k.Write.Ops, k.Write.RetryOps)), Mutator: k.Write.Mutator, Args: k.Write.Args, Guessed: k.Write.Guessed,
		Temporary: k.Write.Temporary, Bases: slices.Clone(k.Write.Bases), Inserts: slices.Clone(k.Write.Inserts),
		FirstRef: k.place(), Unsure: k.maybeSaved(ws.line), Shows: cloneOps(k.Write.Shows),
	}
	// A write that no longer needs those beneath it cannot stand for them.
	if w.As = k.Write.name(); anyway && slices.ContainsFunc(w.Ops, func(op protocol.Op) bool { return len(op.After) > 0 }) {
		w.As = ws.nextName()
	}
	w.Ops = slices.DeleteFunc(w.Ops, func(op protocol.Op) bool { return anyway && op.Expect != "" })
	if k.held() && k.Write.Origin != "" {
		w.Origin, w.Retry = k.Write.Origin, true
	}
	if !k.held() && ws.full() {
		return 0, ErrTooManyWrites
	}
	if err := c.admit(&w); err != nil {
		return 0, err
	}
	if w.As != k.Write.name() { // or a copy of what it saves would wait for its first try
		ws.log.marks.forget(k.Write.name())
	}
	ws.passOnIDs()
	ws.kept.remove(place)
	return c.queue(w), nil
}

// Discard takes a write off the list for good.
func (c *Core) Discard(ref uint64) error {
	place, err := c.writes.kept.find(ref)
	if err != nil {
		return err
	}
	c.writes.passOnIDs()
	c.writes.kept.remove(place)
	c.driver.out.Save = true
	return nil
}
