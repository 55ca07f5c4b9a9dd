package store

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// IndexSpec asks for a local index: one that the node builds in its own copy, and that Postgres knows nothing of.
//
// The table may be that of any schema of the epoch. The spec follows the table and its columns through migrations.
type IndexSpec struct {
	Table *row.Table
	// Order is the index's columns. The columns of the primary key are added at its end, as for every index.
	Order []row.Sort
	// Only makes the index partial, as in row.Index.
	Only []row.Restriction
	// Trigram asks for an index that serves Reader.Search. Order must then be one column of text, JSON or an
	// array, and Only empty.
	Trigram bool
	// Words, together with Trigram, asks for an index that serves Reader.SearchWords instead. Order is then columns of text.
	Words bool
}

// String describes the index for people, for example "issue (team_id, updated_at desc) where state".
func (s IndexSpec) String() string {
	var order, only []string
	for _, sort := range s.Order {
		if order = append(order, s.Table.Columns[sort.Column].Name+sort.Path.String()); sort.Desc {
			order[len(order)-1] += " desc"
		}
		if sort.NullsLow {
			order[len(order)-1] += map[bool]string{false: " nulls first", true: " nulls last"}[sort.Desc]
		}
	}
	for _, r := range s.Only {
		only = append(only, s.Table.Columns[r.Column].Name)
	}
	text := s.Table.Name + " (" + strings.Join(order, ", ") + ")"
	switch {
	case s.Words:
		return text + " by words"
	case s.Trigram && len(s.Order) > 0 && s.Table.Type(s.Order[0].Column).HasTokens():
		return text + " by contents"
	case s.Trigram:
		return text + " by trigrams"
	case only != nil:
		return text + " where " + strings.Join(only, " and ")
	}
	return text
}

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
	if local, ok := defineLocal(status.Spec, l.schema); ok {
		t := &l.tables[local.Index.Table.ID]
		if i := slices.IndexFunc(t.locals, local.same); i >= 0 && t.ready(t.locals[i]) {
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

// localIndex is a local index as one revision of its table has it.
type localIndex struct {
	run.Local
	// revisions maps a *row.Table to the *row.Index for that revision. All revisions of the index share the map, so that
	// a reader of an earlier schema keeps getting the same pointer.
	revisions *sync.Map
}

func searchable(t *row.Type) bool { return t.Kind == row.Text || t.HasTokens() }

// defineLocal returns the index that a spec asks of a schema, without a number, or false if the spec is invalid there.
func defineLocal(spec IndexSpec, schema *row.Schema) (localIndex, bool) {
	t := schema.Heir(spec.Table)
	if t == nil || t.Hidden {
		return localIndex{}, false
	}
	x := moveIndex(&row.Index{Table: spec.Table, Order: spec.Order, Only: spec.Only, Number: unnumbered}, t)
	unordered := func(s row.Sort) bool { return t.Type(s.Column).Ordered() == (s.Path != "") }
	switch {
	case x == nil:
		return localIndex{}, false
	case !spec.Trigram && (slices.ContainsFunc(x.Order, unordered) ||
		slices.ContainsFunc(x.Only, func(r row.Restriction) bool { return !t.Type(r.Column).Ordered() })):
		return localIndex{}, false
	case !spec.Trigram:
		x.Order = t.TotalOrder(x.Order)
	case len(x.Order) == 0 || len(x.Order) > 1 && !spec.Words || len(x.Only) > 0 || !searchable(t.Type(x.Order[0].Column)):
		return localIndex{}, false
	}
	local := run.Local{Index: x, Trigram: spec.Trigram, Words: spec.Words}
	local.ID = localID(local)
	return localIndex{local, new(sync.Map)}, true
}

// moveIndex returns an index of the same columns in another revision of the table, or nil if one of them is not there.
func moveIndex(x *row.Index, to *row.Table) *row.Index {
	moved := &row.Index{Table: to, Order: slices.Clone(x.Order), Only: slices.Clone(x.Only), Number: x.Number}
	move := func(place *int) bool {
		was := &x.Table.Columns[*place]
		*place = slices.IndexFunc(to.Columns, func(c row.Column) bool { return c.ID == was.ID && c.Type.Kind == was.Type.Kind })
		return *place >= 0
	}
	for i := range moved.Order {
		if !move(&moved.Order[i].Column) {
			return nil
		}
	}
	for i := range moved.Only {
		if !move(&moved.Only[i].Column) {
			return nil
		}
	}
	return moved
}

// localID hashes everything that the bytes of a side file depend on, apart from its run.
func localID(l run.Local) uint64 {
	const formatVersion = 6
	x, hash := l.Index, xxhash.New()
	describe := func(values ...any) { _ = json.NewEncoder(hash).Encode(values) } // none of these can fail
	describe(formatVersion, l.Trigram, l.Words, x.Table.Name, x.Table.Birth)
	describeUse := func(place int, use any) {
		c := &x.Table.Columns[place]
		describe(c.ID, c.Type, c.Missing, use)
	}
	for _, s := range x.Order {
		describeUse(s.Column, [...]any{s.Desc, s.NullsLow, s.Path})
	}
	for _, r := range x.Only {
		describeUse(r.Column, r.Ranges)
	}
	return hash.Sum64()
}

// firstLocalNumber is above the number of any index that a table has of its own.
const firstLocalNumber = 1 << 16

// unnumbered is the number of a local index that has not been chosen yet. Only a primary index has 0.
const unnumbered = -1

// in returns the index as another revision of its table has it. It reports false if the entries would not be the same
// there, because a column is gone or the labels of an enum have another order.
func (l localIndex) in(t *row.Table) (localIndex, bool) {
	if l.Index.Table == t {
		return l, true
	}
	known, ok := l.revisions.Load(t)
	if !ok {
		moved := moveIndex(l.Index, t)
		if moved == nil || !moved.Same(l.Index) {
			return l, false
		}
		known, _ = l.revisions.LoadOrStore(t, moved)
	}
	l.Index = known.(*row.Index)
	return l, true
}

func (l localIndex) same(other localIndex) bool {
	return l.Trigram == other.Trigram && l.Words == other.Words && l.Index.Same(other.Index)
}

// carryLocals moves the local indexes to the tables of a layout's new schema, and drops those that cannot follow.
func (l *layout) carryLocals() {
	for id, t := range l.schema.Tables {
		var kept []localIndex
		for _, local := range l.tables[id].locals {
			if local, ok := local.in(t); ok {
				kept = append(kept, local)
			}
		}
		l.tables[id].locals = kept
	}
}
