package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

// Errors of writes, besides a rejection.
var (
	ErrUnknown       = core.ErrUnknown
	ErrHeld          = core.ErrHeld
	ErrNotKept       = core.ErrNotKept
	ErrSkipped       = core.ErrSkipped
	ErrNoUser        = core.ErrNoUser
	ErrTooManyWrites = core.ErrTooManyWrites
)

// ErrMissingID is the rejection of a write that uses the TemporaryID of a row that was not saved, or whose real id
// is no longer known.
var ErrMissingID = core.ErrMissingID

// Op is a row operation.
type Op struct {
	op  protocol.Op
	err error

	unchanged []string // as given to IfUnchanged
	seen      *seenRow
}

// Insert adds a row. The columns that it leaves out are Absent until Postgres has made their values.
func Insert(table string, row Values) Op { return newOp(protocol.Op{Insert: table}, row) }

// TemporaryID stands for an id that Postgres has yet to make. Use it as you would the real id, in the values or the
// arguments of the same write or of later ones: the client puts the real id in its place. A query is not changed in that way.
type TemporaryID int64

var temporaryIDs = core.NewTemporaryIDs(rand.Uint64())

// NewTemporaryID returns one for the Serial column of a RawOp. Until such an insert is written, a write that uses it is rejected.
func NewTemporaryID() TemporaryID { return TemporaryID(temporaryIDs.Draw()) }

// InsertNew is Insert for a row whose key has a serial or identity column, which it leaves to Postgres. The row is shown
// under the id that InsertNew returns, until Write.ID has the real one. Use the operation in one write only.
func InsertNew(table, column string, row Values) (Op, TemporaryID) {
	id := NewTemporaryID()
	return insertAs(id, table, column, row), id
}

func insertAs(id TemporaryID, table, column string, row Values) Op {
	op := newOp(protocol.Op{Insert: table, Serial: column}, row)
	if op.err != nil {
		op.op.Row = map[string]json.RawMessage{} // Write still needs the id, to refuse the writes that use it
	}
	op.op.Row[column] = strconv.AppendInt(nil, int64(id), 10)
	return op
}

// Update changes the given columns of the row with the given key. It is rejected if there is none.
func Update(table string, row Values) Op { return newOp(protocol.Op{Update: table}, row) }

// Upsert is an Update if the row exists, and otherwise an Insert.
func Upsert(table string, row Values) Op { return newOp(protocol.Op{Upsert: table}, row) }

// Delete removes the row with the given key, if there is one.
func Delete(table string, key Values) Op { return newOp(protocol.Op{Delete: table}, key) }

// RawOp is an operation whose values are already literals.
func RawOp(op protocol.Op) Op { return Op{op: op} }

func newOp(op protocol.Op, row Values) Op {
	var err error
	if op.Row, op.Keep, err = row.written(); err == nil { // so no value has a cycle
		row.label(&op)
	}
	return Op{op: op, err: err}
}

// Write is a write that is shown, and waits for the ledger to settle it.
type Write struct {
	client  *Client
	ref     uint64
	done    chan struct{}
	outcome Outcome // set before done is closed
}

// Write shows the operations at once, and has them run as one transaction, after all earlier writes and at most once.
// When it returns, the write is in Storage. After an error the write is not made, unless the error wraps ErrUnknown:
// then Storage failed but may have the write all the same, and the next Client to load it would send it.
func (c *Client) Write(ops ...Op) (*Write, error) {
	raw := make([]protocol.Op, len(ops))
	var err error
	for i, op := range ops {
		raw[i], err = op.op, cmp.Or(err, op.err)
	}
	if err != nil {
		c.tell(func(time.Time) { c.core.Refuse(raw) })
		return nil, err
	}
	c.awaitUser()
	return c.track(func() (uint64, error) {
		conditions, err := c.conditionsOf(ops)
		if err != nil {
			c.core.Refuse(raw)
			return 0, err
		}
		return c.core.Write(slices.Concat(raw, conditions, c.core.GuardStandIns(raw, sync.OnceValue(c.answers))))
	})
}

// Mutate is Write for a mutator that runs in the app's backend. The arguments are encoded as by json.Marshal, except
// that @levada/server gets a []byte as a Uint8Array, and a big.Int as a bigint. A map's Absent values are left out.
func (c *Client) Mutate(name string, args any) (*Write, error) {
	text, err := encodeArgs(args)
	if err != nil {
		return nil, fmt.Errorf("arguments of %s: %w", name, err)
	}
	return c.RawMutate(name, text)
}

// RawMutate is Mutate for arguments as they travel. If the mutator is not in Options.Mutators, guess is shown until it is settled.
func (c *Client) RawMutate(name string, args json.RawMessage, guess ...protocol.Op) (*Write, error) {
	c.awaitUser()
	return c.track(func() (uint64, error) { return c.core.Mutate(name, args, guess...) })
}

// CatchUp returns once the replica has every commit that was made before the call, such as one of the app's own API.
// It is a write that changes nothing, so it waits for a connection and for the client's earlier writes.
func (c *Client) CatchUp(ctx context.Context) error {
	w, err := c.Barrier()
	if err != nil {
		return err
	}
	return w.Wait(ctx)
}

// Barrier makes the write for which CatchUp waits.
func (c *Client) Barrier() (*Write, error) { return c.track(c.core.Barrier) }

// awaitUser lets a write follow New at once. The time decides only how soon a write without a user is refused.
func (c *Client) awaitUser() {
	if c.options.stores() && c.options.User == "" {
		<-c.firstToken.Done()
	}
}

func (c *Client) track(add func() (uint64, error)) (*Write, error) {
	w := &Write{client: c, done: make(chan struct{})}
	added := false
	err := c.step(func(time.Time) (err error) {
		if c.core.IsSignedOut() {
			return core.ErrSignedOut
		}
		c.core.MadeOn(c.staleBasis())
		if w.ref, err = add(); err == nil {
			c.writes[w.ref], added = w, true
		}
		return err
	})
	if err != nil && added {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (c *Client) settle(outcome Outcome) {
	if settled := c.options.Observer.Settled; settled != nil {
		settled(outcome)
	}
	if w := c.writes[outcome.Ref]; w != nil {
		delete(c.writes, outcome.Ref)
		w.outcome = outcome
		close(w.done)
	}
}

// Ref names the write in its Outcome. It counts from 1, and goes on counting in a Client restored from Storage.
func (w *Write) Ref() uint64 { return w.ref }

// Done is closed when the write is settled, and the results show that.
func (w *Write) Done() <-chan struct{} { return w.done }

// Wait returns nil when the write is saved, and a *protocol.Error when it is rejected. Any other error leaves it open
// whether the write is applied. That includes ErrHeld: see KeptWrite.
func (w *Write) Wait(ctx context.Context) error {
	select {
	case <-w.done:
	case <-ctx.Done():
	case <-w.client.ctx.Done():
	}
	select {
	case <-w.done:
		return w.outcome.Err
	default:
	}
	if ctx.Err() != nil {
		return w.client.whyInVain(ctx)
	}
	return context.Cause(w.client.ctx)
}

// ID waits as Wait does, and returns the id that Postgres made in place of one of the write's temporary ids.
func (w *Write) ID(ctx context.Context, temporary TemporaryID) (int64, error) {
	if err := w.Wait(ctx); err != nil {
		return 0, err
	}
	id, made := w.outcome.IDs[int64(temporary)]
	if !made {
		return 0, fmt.Errorf("the write was saved, but inserted no row with an integer key for the temporary id %d", temporary)
	}
	return id, nil
}

// Value waits as Wait does, and decodes what the mutator returned on the backend. If that was nothing, into is unchanged.
// A bigint is decoded as an integer. If the value has one, each number that goes into an any is a json.Number.
// Bytes are decoded into a []byte; an any gets them as base64, as from json.Unmarshal.
func (w *Write) Value(ctx context.Context, into any) error {
	if err := w.Wait(ctx); err != nil || w.outcome.Value == nil {
		return err
	}
	return decodeValue(w.outcome.Value, into)
}

// Mutator guesses what a named mutator will do, so that it can be shown at once. It runs again after every patch, so it
// must have no other effect, and must not call the Client. If it fails or panics, the write is sent but not shown.
// json.Unmarshal turns args back into what Mutate was given.
type Mutator func(tx Tx, args json.RawMessage) error

// Tx is a Mutator's view of the replica, with earlier pending writes and its own changes on top.
type Tx struct{ tx *core.Guess }

// Apply shows a row operation.
func (t Tx) Apply(op Op) error {
	if op.err != nil {
		return op.err
	}
	return t.tx.Apply(op.op)
}

// InsertNew shows a row whose id Postgres will make. The id that it returns stands for the row that the backend inserts into
// that table with the same label, such as the id of what the row is made from. It fails if the Mutator has used the label.
func (t Tx) InsertNew(table, column string, row Values, label string) (TemporaryID, error) {
	op := insertAs(0, table, column, row)
	if op.err != nil {
		return 0, op.err
	}
	id, err := t.tx.InsertNew(op.op, label)
	return TemporaryID(id), err
}

// Query answers a query from the rows that the replica holds.
func (t Tx) Query(query string, params Values) ([]Row, error) {
	literals, err := params.literals()
	if err != nil {
		return nil, err
	}
	return t.tx.Query([]byte(query), literals)
}

func guesses(mutators map[string]Mutator) map[string]core.Mutator {
	wrapped := make(map[string]core.Mutator, len(mutators))
	for name, guess := range mutators {
		wrapped[name] = func(tx *core.Guess, args json.RawMessage) error { return guess(Tx{tx}, untagged(args)) }
	}
	return wrapped
}
