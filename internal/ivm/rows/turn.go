package rows

import "sync/atomic"

// Turn is a short stretch of one goroutine's work, such as one stay under the engine's lock. Nothing that was retained at any moment
// of a turn is freed before that turn has ended, whoever releases it.
type Turn struct{ open *atomic.Int32 }

// turns counts the open turns by the epoch in which they began. This is epoch-based reclamation.
//
// Invariant: every open turn began in the present epoch, or in the one before.
type turns struct {
	epoch atomic.Uint64
	open  [2]atomic.Int32
}

// Begin opens a turn. Turns may be nested.
func (t *Table) Begin() Turn {
	for ts := &t.garbage.turns; ; {
		epoch := ts.epoch.Load()
		turn := Turn{&ts.open[epoch%2]}
		if turn.open.Add(1); ts.epoch.Load() == epoch {
			return turn
		}
		turn.End()
	}
}

// End is called once.
func (t Turn) End() { t.open.Add(-1) }

// advance begins the next epoch, unless a turn of the one before is open. One goroutine at a time may call it.
func (ts *turns) advance() bool {
	next := ts.epoch.Load() + 1
	if ts.open[next%2].Load() != 0 {
		return false
	}
	ts.epoch.Store(next)
	return true
}
