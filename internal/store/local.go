package store

import (
	"context"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/store/localindex"
)

// IndexSpec asks for a local index: one that the node builds in its own copy, and that Postgres knows nothing of.
type IndexSpec = localindex.Spec

type localIndex = localindex.Index

// IndexState says what has become of a wanted index.
type IndexState string

// The states.
const (
	IndexBuilding IndexState = "building"
	IndexReady    IndexState = "ready"
	// IndexProvided means that the table has this index from Postgres, so that there is nothing to build.
	IndexProvided IndexState = "provided"
	// IndexOverBudget means that the more valuable indexes leave no room for it. See Store.LimitIndexes.
	IndexOverBudget IndexState = "over budget"
	// IndexInvalid means that the table or a column is gone, or that a column's type does not suit the index.
	IndexInvalid IndexState = "invalid"
	// IndexFailed means that its files could not be written. The store tries again every minute.
	IndexFailed IndexState = "failed"
)

// IndexStatus is the state and the cost of one wanted index.
type IndexStatus struct {
	Spec  IndexSpec
	State IndexState
	// Bytes is the size of its files, which take as much memory when they are in use. Until the index is ready it is
	// an estimate.
	Bytes int64
	// BuildTime is how long it took to build the index, or to check its files if they were left from before a restart.
	BuildTime time.Duration
	Err       error // why it failed
}

// In returns the status for the readers of a snapshot, to whom an index that was finished later is still building.
func (status IndexStatus) In(of Snapshot) IndexStatus {
	s, ok := of.(*snapshot)
	if !ok || status.State != IndexReady {
		return status
	}
	l := s.layout
	if local, ok := localindex.Define(status.Spec, l.schema); ok {
		t := &l.tables[local.Index.Table.ID]
		if i := slices.IndexFunc(t.locals, local.Same); i >= 0 && t.ready(t.locals[i]) {
			return status
		}
	}
	status.State = IndexBuilding
	return status
}

// Want replaces the set of local indexes that the node wants, which must be given with the most valuable first.
//
// The store drops the local indexes that are not in the set, and builds the missing ones in the background while ticks
// go on. Each then shows in Reader.Indexes, or serves Reader.Search, from the next snapshot on. The set also holds for
// any copy that is loaded or restored later. A store from OpenVolatile builds the indexes before Want returns.
func (s *Store) Want(specs []IndexSpec) {
	s.configureIndexes(func(w *indexRequest) { w.specs = append([]IndexSpec{}, specs...) })
}

// LimitIndexes sets how large the local indexes may be together, as a multiple of the size of the rest of the copy.
// The default is 1. However small the copy is, they may take 64 MB times that multiple, so 0 forbids them altogether.
func (s *Store) LimitIndexes(share float64) {
	s.configureIndexes(func(w *indexRequest) { w.share = share })
}

func (s *Store) configureIndexes(change func(*indexRequest)) {
	s.mu.Lock()
	next := *s.request.Load()
	change(&next)
	s.request.Store(&next)
	e := s.engine
	s.mu.Unlock()
	if e != nil {
		e.indexer.update()
	}
}

// AwaitIndexes waits until no wanted index is still building. It returns the error of one that failed. A snapshot
// that is taken afterwards has all those that are ready.
func (s *Store) AwaitIndexes(ctx context.Context) error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	return e.indexer.await(ctx)
}

// IndexStatus reports on each spec of the latest Want, in the same order.
func (s *Store) IndexStatus() []IndexStatus {
	if e, err := s.whole(); err == nil {
		return slices.Clone(e.indexer.report().statuses)
	}
	return s.request.Load().pending()
}

// indexRequest is what the node has asked for. It never changes: each request makes a new one.
type indexRequest struct {
	specs []IndexSpec // nil until the first Want, before which the side files of an earlier process are left alone
	share float64
}

func (w *indexRequest) pending() []IndexStatus {
	statuses := make([]IndexStatus, len(w.specs))
	for i, spec := range w.specs {
		statuses[i] = IndexStatus{Spec: spec, State: IndexBuilding}
	}
	return statuses
}

// carryLocals moves the local indexes to the tables of a layout's new schema, and drops those that cannot follow.
func (l *layout) carryLocals() {
	for id, t := range l.schema.Tables {
		var kept []localIndex
		for _, local := range l.tables[id].locals {
			if local, ok := local.In(t); ok {
				kept = append(kept, local)
			}
		}
		l.tables[id].locals = kept
	}
}
