package write

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// A write whose ledger.Premise fails is held: it uses up its id as a rejection does, and its client keeps it for the app to
// retry or discard. The verdict is Postgres's, at the claim and again at any rejection: see sql/12-held.sql.

// SafeWrites names the writes that the app has declared to have no id which a restore could give to another row.
type SafeWrites struct {
	All   bool
	Names []string // of tables and mutators
}

func (s SafeWrites) covers(write *protocol.Write) bool {
	if s.All {
		return true
	} else if write.Mutator != "" {
		return slices.Contains(s.Names, write.Mutator)
	}
	return len(s.Names) > 0 && !slices.ContainsFunc(write.Ops, func(op protocol.Op) bool {
		return !slices.Contains(s.Names, op.Table())
	})
}

// errCannotHold is not sent. It says that a write would be held, and that its client would take that for a rejection.
var errCannotHold = protocol.Errorf(protocol.WriteHeld, "the client cannot hold a write")

// defaultHeldReview is long, since little but the client's upgrade or another configuration can end such a wait.
const defaultHeldReview = 30 * time.Second

// settleOrWait is settle, but leaves a write pending, with those behind it, for as long as it would be held and cannot be.
func (w *Writer) settleOrWait(ctx context.Context, t ticket, p pending) *protocol.Error {
	refusal := w.settle(ctx, t, p)
	if refusal != errCannotHold {
		return refusal
	}
	w.waitingOlder.Add(1)
	defer w.waitingOlder.Add(-1)
	w.warn.Do(func() {
		w.log.Warn(`a write was made on rows that a restore has lost, and waits since its client cannot hold it: `+
			`release your app with the new client, or see "apply_after_restore"`, "write", describe(t, p))
	})
	for review := cmp.Or(w.config.heldReview, defaultHeldReview); refusal == errCannotHold; refusal = w.settle(ctx, t, p) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(review/2 + rand.N(review)):
		}
	}
	return refusal
}
