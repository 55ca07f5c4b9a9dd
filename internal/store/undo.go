package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A large commit is applied while it still arrives, so it may break off. Nothing is saved inside a transaction, and therefore the
// way back is to open what was saved before it.

// CanUndo reports whether the receiver of a piece's tick could take it back. It could not if it had moved to another schema, or
// settled a write.
func CanUndo(piece row.Transaction) bool {
	return !slices.ContainsFunc(piece.Ops, func(op row.Op) bool { return op.Kind == row.Migrate || op.Table == row.LedgerTable })
}

// Savepoint makes sure that a Rollback in the next transaction goes back no further than the present version. It waits for
// the disk only if an earlier version is being saved.
func (s *Store) Savepoint() error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	return e.flusher.startSync()
}

// Saving reports whether a flush is under way, for which a Savepoint might wait.
func (s *Store) Saving() bool {
	e, err := s.whole()
	if err != nil {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.flusher.underWay != nil
}

// Rollback drops the pieces of an unfinished transaction, by opening what was last saved. Without a Savepoint that may be
// an earlier version than the one before the transaction: ask Version. Local indexes keep their pointers.
func (s *Store) Rollback() error {
	e, err := s.whole()
	if err != nil {
		return nil // there is nothing to go back to, as State says
	}
	_ = s.Sync() // the less it saves, the further back we go
	origin := s.Origin()
	s.set(origin, nil, nil)
	return s.mount(origin, e.indexer.numbered...)
}

// Undo is Rollback for a copy whose ticks go on. It needs a Savepoint before the transaction, and pieces that CanUndo. It returns
// a whole tick of the version before them, in which the tables that they changed count as truncated.
func (s *Store) Undo() (Tick, error) {
	e, err := s.whole()
	if err != nil {
		return Tick{}, err
	}
	schema := s.Origin().Epoch.Schema
	if err := cmp.Or(s.Rollback(), s.Err()); err != nil {
		return Tick{}, err
	} else if s.Version() != e.version.Load() || s.Origin().Epoch.Schema != schema {
		return Tick{}, errors.New("the copy has gone back further than to before its unfinished transaction")
	}
	return Tick{Version: s.Version(), Time: s.Committed(), Oldest: s.Committed(), Truncated: e.unfinished, Snapshot: s.Snapshot()}, nil
}

// noteUnfinished keeps track of the tables that Undo must name.
func (e *engine) noteUnfinished(tick *Tick) {
	if !tick.More {
		e.unfinished = nil
		return
	}
	note := func(t *row.Table) {
		if !slices.Contains(e.unfinished, t) {
			e.unfinished = append(e.unfinished, t)
		}
	}
	for _, t := range tick.Truncated {
		note(t)
	}
	for i := range tick.Changes {
		if t := tick.Changes[i].Table; i == 0 || t != tick.Changes[i-1].Table {
			note(t)
		}
	}
}
