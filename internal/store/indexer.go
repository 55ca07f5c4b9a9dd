package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/localindex"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// indexer makes an engine's local indexes match what the node wants. Each pass has three steps:
//
//  1. Choose: go down the wanted list, and take every index that fits in what is left of the budget.
//  2. Adopt: put the chosen indexes in the layout. New memtables keep them from then on, and so does every new run.
//  3. Backfill: give each older run its side files, one by one.
//
// An index can be used once every layer of its table has it. Any goroutine may call the methods. Passes take turns.
type indexer struct {
	engine  *engine
	request *atomic.Pointer[indexRequest]
	ctx     context.Context // ends when the engine stops
	woken   chan struct{}
	latest  atomic.Pointer[indexReport]

	mu       sync.Mutex // held for a whole pass
	numbered localindex.Numbers
	costs    map[uint64]*indexCost
}

// indexCost is what is remembered of a wanted index from pass to pass.
type indexCost struct {
	// ratio is its size over that of its table's runs: measured once it has been built, and until then estimated. An
	// index that proves too large is thus not built a second time. It is 0 while the table has no run.
	ratio     float64
	buildTime time.Duration
}

// indexReport is the progress towards a request. It never changes.
type indexReport struct {
	request  *indexRequest
	schema   *row.Schema
	statuses []IndexStatus
	outdated chan struct{} // closed when there is a later report
}

const (
	// A new index must fit in this part of the budget, so that one near the limit is not built and dropped by turns.
	admitWithin  = 0.9
	mostBuilders = 8
)

var errReplan = errors.New("the wanted indexes or the schema changed during a pass")

func newIndexer(ctx context.Context, e *engine, wanted *atomic.Pointer[indexRequest], known []localIndex) *indexer {
	n := &indexer{engine: e, request: wanted, ctx: ctx, woken: make(chan struct{}, 1), numbered: known}
	n.latest.Store(&indexReport{outdated: make(chan struct{})})
	return n
}

// update has a pass made after the request or the schema has changed: at once if the store is to be deterministic.
func (n *indexer) update() {
	if n.engine.deterministic {
		n.reconcile(true)
	} else {
		n.wake()
	}
}

func (n *indexer) wake() {
	select {
	case n.woken <- struct{}{}:
	default:
	}
}

// loop also makes a pass now and then, since tables grow and shrink, and a disk that was full may have room again.
func (n *indexer) loop() {
	for {
		select {
		case <-n.ctx.Done():
			n.mu.Lock() // a pass that Want is making must end before the engine is closed
			defer n.mu.Unlock()
			return
		case <-n.woken:
		case <-time.After(diskRetry):
		}
		n.reconcile(true)
	}
}

// reconcile makes a pass. Unless it may build, it only opens the side files that are already on the disk.
func (n *indexer) reconcile(build bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.ctx.Err() == nil && n.engine.failed() == nil && n.request.Load().specs != nil {
		err := n.pass(build)
		if errors.Is(err, errReplan) {
			continue
		}
		if err != nil && n.ctx.Err() == nil {
			n.engine.fail(err)
		}
		break
	}
	n.publish(*n.latest.Load()) // whoever waits looks again, and sees if the engine has failed
}

// pass returns an error only if the engine cannot go on, or errReplan.
func (n *indexer) pass(build bool) error {
	report := indexReport{request: n.request.Load()}
	chosen, err := n.choose(&report)
	if err == nil {
		err = n.engine.adoptLocals(report.schema, chosen)
	}
	if err != nil {
		return err
	}
	n.publish(report)
	for i, local := range chosen {
		if report.statuses[i].State != IndexBuilding {
			continue
		}
		started := time.Now()
		status, err := report.statuses[i], n.backfill(local, report.request, build)
		switch {
		case errors.Is(err, errNoSide):
			continue
		case errors.Is(err, errReplan), errors.Is(err, ErrDamaged), n.ctx.Err() != nil:
			return err
		case err != nil:
			status.State, status.Err = IndexFailed, fmt.Errorf("build an index of %s: %w", status.Spec, err)
			slog.Warn("an index cannot be built, so some queries will be slow; make room on the copy's disk",
				"dir", n.engine.folder.Path, "err", status.Err)
		default:
			cost := n.costs[local.ID]
			cost.buildTime = cmp.Or(cost.buildTime, time.Since(started))
			status.State, status.BuildTime, status.Bytes = IndexReady, cost.buildTime, n.localBytes(local)
			n.wake() // its true size may be over the budget
		}
		report.statuses = slices.Clone(report.statuses)
		report.statuses[i] = status
		n.publish(report)
	}
	n.removeUnwantedSides()
	return nil
}

// choose fills in a report, and returns for each spec the index to keep for it, which is the zero value if there is none.
func (n *indexer) choose(report *indexReport) ([]localIndex, error) {
	s := n.engine.snapshot()
	defer s.Release()
	l := s.layout
	report.schema, report.statuses = l.schema, report.request.pending()
	var copySize, used int64
	for i := range l.tables {
		copySize += l.tables[i].runBytes()
	}
	budget := report.request.share * float64(max(copySize, n.engine.leastIndexBudget))
	chosen, costs := make([]localIndex, len(report.statuses)), map[uint64]*indexCost{}
	for i, spec := range report.request.specs {
		status := &report.statuses[i]
		local, ok := localindex.Define(spec, l.schema)
		if !ok {
			status.State = IndexInvalid
			continue
		}
		t, limit := &l.tables[local.Index.Table.ID], budget
		if j := slices.IndexFunc(t.locals, local.Same); j >= 0 {
			local = t.locals[j]
		} else if !spec.Trigram && slices.ContainsFunc(t.usable, local.Index.Same) {
			status.State = IndexProvided
			continue
		} else {
			limit *= admitWithin
		}
		if j := slices.IndexFunc(chosen, func(l localIndex) bool { return l.ID == local.ID }); j >= 0 {
			chosen[i], *status = chosen[j], report.statuses[j] // the same index is wanted twice
			status.Spec = spec
			continue
		}
		cost := cmp.Or(n.costs[local.ID], new(indexCost))
		if err := cost.update(t, local); err != nil {
			return nil, err
		}
		costs[local.ID], status.Bytes = cost, int64(cost.ratio*float64(t.runBytes())+0.5)
		if float64(used+status.Bytes) >= limit {
			status.State, cost.buildTime = IndexOverBudget, 0
			continue
		}
		if t.ready(local) {
			status.State, status.BuildTime = IndexReady, cost.buildTime
		}
		if !local.Numbered() {
			local = n.numbered.Give(local)
		}
		chosen[i], used = local, used+status.Bytes
	}
	n.costs = costs
	return chosen, nil
}

func (c *indexCost) update(t *layers, local localIndex) error {
	switch {
	case len(t.runs) == 0:
	case t.ready(local):
		c.ratio = float64(t.sideBytes(local)) / float64(t.runBytes())
	case c.ratio == 0:
		largest := t.runs[len(t.runs)-1]
		size, err := largest.EstimateSide(local.Local)
		c.ratio = float64(size) / float64(largest.Seal.Size)
		return err
	}
	return nil
}

// backfill returns once every layer of an index's table has the index.
func (n *indexer) backfill(local localIndex, wanted *indexRequest, build bool) error {
	e := n.engine
	pace := func() error { runtime.Gosched(); return n.ctx.Err() }
	for n.request.Load() == wanted {
		r, err := e.awaitLacking(local)
		if r == nil {
			return err
		}
		side, err := e.openSide(r, local)
		if errors.Is(err, errNoSide) && build {
			cores.Rush()
			side, err = e.buildSide(r, local, min(max(cores.Most()-1, 1), mostBuilders), pace) // one core is left for ticks
		}
		err = e.finishSide(r, local, side, err)
		if r.release(); err != nil {
			return err
		}
	}
	return errReplan
}

func (n *indexer) publish(report indexReport) {
	report.outdated = make(chan struct{})
	close(n.latest.Swap(&report).outdated)
}

// report returns the latest report. If that is about an earlier request, it says that every index is building.
func (n *indexer) report() indexReport {
	report := *n.latest.Load()
	if wanted := n.request.Load(); report.request != wanted {
		report.statuses = wanted.pending()
	}
	return report
}

func (n *indexer) await(ctx context.Context) error {
	for {
		report, building := n.report(), false
		var failure error
		for _, status := range report.statuses {
			building, failure = building || status.State == IndexBuilding, cmp.Or(failure, status.Err)
		}
		s := n.engine.snapshot()
		if s == nil {
			return errClosed
		}
		wanted := n.request.Load()
		current := wanted.specs == nil || report.request == wanted && report.schema == s.layout.schema
		s.Release()
		if err := n.engine.failed(); err != nil || current && !building {
			return cmp.Or(err, failure)
		}
		select {
		case <-report.outdated:
		case <-n.ctx.Done():
			return errClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// adoptLocals makes some indexes of a schema the layout's local ones. A memtable cannot gain or lose an index, so this
// starts a flush, which opens new memtables.
func (e *engine) adoptLocals(schema *row.Schema, chosen []localIndex) error {
	byTable := make([][]localIndex, len(schema.Tables))
	for _, local := range chosen {
		if local.Index != nil && !slices.Contains(byTable[local.Index.Table.ID], local) {
			byTable[local.Index.Table.ID] = append(byTable[local.Index.Table.ID], local)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; e.failed() == nil; e.changed.Wait() {
		l := e.current.layout
		if l.schema != schema {
			return errReplan
		}
		if slices.EqualFunc(l.tables, byTable, func(t layers, locals []localIndex) bool { return sameSet(t.locals, locals) }) {
			return nil
		}
		if e.flusher.underWay == nil {
			l = l.clone()
			for id, locals := range byTable {
				l.tables[id].locals = locals
			}
			return e.flusher.startInto(l, 0)
		}
	}
	return e.failed()
}

func sameSet(a, b []localIndex) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(l localIndex) bool { return !slices.Contains(b, l) })
}

// awaitLacking returns a run that lacks a local index, for the caller to release. It returns nil when all layers have
// the index, for which it may have to wait until a memtable from before the index has been flushed.
func (e *engine) awaitLacking(local localIndex) (*runFile, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; e.failed() == nil; e.changed.Wait() {
		l := e.current.layout
		if !l.schema.Has(local.Index.Table) || !slices.Contains(l.tables[local.Index.Table.ID].locals, local) {
			return nil, errReplan
		}
		t := &l.tables[local.Index.Table.ID]
		for _, r := range slices.Backward(t.runs) {
			if r.side(local.ID) == nil {
				r.retain()
				return r, nil
			}
		}
		if t.ready(local) {
			return nil, nil
		}
	}
	return nil, e.failed()
}

// finishSide brings a run's new side file into use, or passes on the error of making it. If a merge has replaced the
// run meanwhile then neither matters: the run's files may even have been deleted under the builder.
func (e *engine) finishSide(r *runFile, local localIndex, side *run.Side, err error) error {
	e.mu.Lock()
	replaced := e.current.layout.having(r.Run) == nil
	if err == nil {
		r.attach(side)
		e.publish(e.current.layout.clone(), e.current.tick)
	}
	e.mu.Unlock()
	if replaced {
		_ = os.Remove(r.id.SidePath(e.folder.Path, local.ID)) // a stray file goes when the store is next opened
		return nil
	}
	return err
}

// localBytes returns the size of an index's side files.
func (n *indexer) localBytes(local localIndex) (size int64) {
	s := n.engine.snapshot()
	defer s.Release()
	for i := range s.layout.tables {
		size += s.layout.tables[i].sideBytes(local)
	}
	return size
}

// removeUnwantedSides deletes the files that the layout's runs have for other indexes than its own, which may be from
// an earlier process. It spares the files of other runs: a merge may be writing those.
func (n *indexer) removeUnwantedSides() {
	s := n.engine.snapshot()
	defer s.Release()
	locals := map[folder.RunID][]localIndex{}
	for _, t := range s.layout.tables {
		for _, r := range t.runs {
			locals[r.id] = t.locals
		}
	}
	n.engine.folder.RemoveSides(func(id folder.RunID, index uint64) bool {
		wanted, known := locals[id]
		return known && !slices.ContainsFunc(wanted, func(l localIndex) bool { return l.ID == index })
	})
}
