package sim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/protocol"
)

// simNode is a real store and a real hub, with the goroutines between them replaced by the world's choices.
type simNode struct {
	*world
	number int
	dir    string
	store  *store.Store
	rows   *rows.Table
	hub    *groups.Hub

	advisor access.Advisor // it asks for indexes only in a greedy case, since no table is large enough

	loaded uint64            // the version of its first copy, which all rows of that copy claim
	log    []row.Transaction // yet to be applied
	staged tickStep
	inside bool           // the last tick ended inside a commit
	breaks bool           // and that will be undone
	taken  []*sched.Fiber // that a worker has taken, and not yet run
	sliced []*sched.Fiber // whose slice has run, and that the hub has yet to hear of
	idleAt time.Duration  // when time last passed while it had no task

	starved map[*sched.Fiber]time.Duration // of those that are taken: until when they stand still
}

const plenty = 1 << 24

func (w *world) addNode(number int, dir string) {
	n := &simNode{world: w, number: number, starved: map[*sched.Fiber]time.Duration{}}
	var err error
	n.dir, err = os.MkdirTemp(dir, "node")
	cases.Must(err)
	n.store, err = store.OpenVolatile(n.dir)
	cases.Must(err)
	w.nodes = append(w.nodes, n)
	n.start(w.Latest())
}

// start loads a copy of one version, and has the later ones still to apply.
func (n *simNode) start(from *Version) {
	origin := store.Origin{Database: cases.Epoch, Epoch: row.Epoch{ID: cases.Epoch, Schema: from.engine.Clone()}}
	loader, err := n.store.Load(origin, from.number)
	cases.Must(err)
	sink := loader.Sink()
	for _, t := range n.Tables {
		for _, r := range from.db[t.Name] {
			if l := from.layouts[t.Name]; !l.hidden {
				cases.Must(sink.Add(origin.Epoch.Schema.Table(t.Name), l.widen(n.Engine.Table(t.Name), r.Cells, n.born[r])))
			}
		}
	}
	for client, ledger := range from.ledger {
		cases.Must(sink.Add(origin.Epoch.Schema.Tables[row.LedgerTable], ledgerRow(client, ledger)))
	}
	cases.Must(sink.Close())
	cases.Must(loader.Commit(context.Background()))

	n.begin(origin.Epoch, from.number)
	n.loaded, n.log = from.number, nil
	for _, v := range n.Versions[from.Commits+1:] {
		n.queue(v)
	}
}

// crash loses the node's frames and makes no records. Its clients come back to any node.
func (n *simNode) crash(from *Version) {
	lost := slices.DeleteFunc(slices.Clone(n.sockets), func(s *socket) bool { return s.node != n })
	n.count()
	n.stop()
	n.start(from)
	for _, s := range lost {
		s.group = nil
		if !s.cut {
			s.client.reconnect(n.nodes[n.rand.IntN(len(n.nodes))])
		}
		s.end()
	}
	n.Counts["crashes"]++
}

func (n *simNode) stop() {
	n.hub.Shutdown(protocol.Errorf(protocol.Draining, "the node is gone"))
	stalled := n.stalled
	clear(n.starved)
	for n.stalled = nil; n.runSlice() || n.endSlice(); {
	}
	n.stalled = stalled
	n.hub.Close()
	n.staged, n.inside, n.breaks = noTick, false, false
	n.rows.Close()
}

// close stops the hub only if it is sound: after a failure it may be half way through anything.
func (n *simNode) close(sound bool) {
	if sound {
		n.stop()
	} else {
		n.rows.Close()
	}
	_ = n.store.Close() // which complains of snapshots that a failure left open
	_ = os.RemoveAll(n.dir)
}

// queue adds a commit to the node's log, perhaps in pieces, and perhaps without the values that stay the same.
func (n *simNode) queue(v *Version) {
	piece := row.Transaction{Version: v.number}
	split, toast := n.rand.IntN(6) == 0, n.noisy()
	for _, op := range n.engineOps(v, toast) {
		piece.Ops = append(piece.Ops, op)
		if split && n.noisy() {
			piece.More = true
			n.log, piece = append(n.log, piece), row.Transaction{Version: v.number}
			n.Counts["pieces"]++
		}
	}
	if n.stalled != nil && n.stalled.Partway {
		piece.More = true
		n.log, piece = append(n.log, piece), row.Transaction{Version: v.number}
	}
	if v.settles != nil {
		piece.Ops = append(piece.Ops, *v.settles)
	}
	n.log = append(n.log, piece)
}

func (n *simNode) poll() {
	defer n.noteExcuses()()
	n.hub.SetTime(n.now)
	n.hub.Poll()
	cases.Must(n.hub.Err())
}

// tick applies up to so many transactions or pieces at once.
func (n *simNode) tick(most int) bool {
	if n.staged != noTick {
		n.goOnWithTick()
		return true
	}
	count := min(most*(1+n.Knobs.Tick), n.available())
	if count == 0 && !n.breaks {
		return false
	}
	if n.Knobs.Tuning.Greedy {
		n.store.Want(n.advisor.Wanted(n.now, n.adopted()))
	}
	tick, err := n.apply(count)
	cases.Must(err)
	n.inside = tick.More
	n.world.log("node %d: tick to %d, more %v", n.number, tick.Version, tick.More)
	n.hub.Stage(tick)
	for n.staged = toMatch; n.Knobs.Large == 0 && n.staged != noTick; {
		n.goOnWithTick()
	}
	if n.Counts["ticks"]++; n.Knobs.Flush > 0 && n.Counts["ticks"]%n.Knobs.Flush == 0 && !tick.More {
		cases.Must(n.store.Sync())
		n.Counts["flushes"]++
	}
	if count > 3 {
		n.Counts["ticks of over three commits or pieces"]++
	}
	if len(n.taken)+len(n.sliced) > 0 {
		n.Counts["ticks during a task"]++
	}
	return true
}

// apply makes the tick of so many transactions or pieces. It may instead begin their first commit, and undo that next time.
func (n *simNode) apply(count int) (store.Tick, error) {
	switch {
	case n.breaks:
		n.breaks = false
		n.Counts["commits that are undone"]++
		return n.store.Undo()
	case n.Knobs.Breaks > 0 && !n.inside && n.stalled == nil && store.CanUndo(n.log[0]) && n.rand.IntN(n.Knobs.Breaks) == 0:
		cases.Must(n.store.Savepoint())
		piece := n.log[0]
		piece.Ops, piece.More, n.breaks = piece.Ops[:n.rand.IntN(len(piece.Ops)+1)], true, true
		next, _ := store.Cut([]row.Transaction{piece})
		return n.store.Apply(next)
	}
	next, rest := store.Cut(n.log[:count])
	tick, err := n.store.Apply(next)
	n.log = slices.Concat(tick.Rest, rest, n.log[count:])
	return tick, err
}

// stepSize is what an event counts for against endless work. Knobs.Large cuts the matching of a tick into far smaller steps.
func (n *simNode) stepSize() float64 {
	const usualLarge = 1024
	if n.Knobs.Large > 0 && n.hub.Views().IsMatching() {
		return float64(n.Knobs.Large) / usualLarge
	}
	return 1
}

// tickStep is what a node does next with the tick that it has staged.
type tickStep uint8

const (
	noTick tickStep = iota
	toMatch
	toPublish
)

func (n *simNode) goOnWithTick() {
	if n.staged == toMatch {
		n.hub.Views().Match()
		n.staged = toPublish
	} else if n.staged = toMatch; n.hub.Publish() {
		n.staged = noTick
	}
	cases.Must(n.hub.Err())
}

// A worker takes a task, runs a slice of it, and tells the hub. Anything may happen between those three.

func (n *simNode) takeTask() bool {
	defer n.noteExcuses()()
	waiting := n.hub.Queue().Waiting()
	if fiber := n.hub.Next(); fiber != nil {
		n.world.log("node %d: takes a task of a %T, of the class %v", n.number, fiber.Job(), fiber.Class())
		n.taken = append(n.taken, fiber)
		n.starve(fiber)
		n.Counts["slices of the class "+fiber.Class().String()]++
	}
	return waiting > 0
}

// runnable reports whether a slice may run. In a stall, hydrations may stand still, and repairs too.
func (n *simNode) runnable(fiber *sched.Fiber) bool {
	if n.starves && n.now < n.starved[fiber] {
		return false
	}
	_, ofView := fiber.Job().(*views.View)
	return n.stalled == nil || !n.stalled.Shut || !ofView || fiber.Class() == sched.Upkeep && !n.stalled.Rough
}

func (n *simNode) runSlice() bool {
	first := n.rand.IntN(max(len(n.taken), 1))
	for i := range n.taken {
		if fiber := n.taken[(first+i)%len(n.taken)]; n.runnable(fiber) {
			n.taken = slices.DeleteFunc(n.taken, func(f *sched.Fiber) bool { return f == fiber })
			delete(n.starved, fiber)
			if _, ofView := fiber.Job().(*views.View); ofView && n.staged == toPublish {
				n.Counts["slices of views between the matching and the publishing of a tick"]++
			}
			fiber.Slice()
			n.rows.Sweep()
			n.sliced = append(n.sliced, fiber)
			return true
		}
	}
	return false
}

func (n *simNode) endSlice() bool {
	if len(n.sliced) == 0 {
		return false
	}
	i := n.rand.IntN(len(n.sliced))
	fiber := n.sliced[i]
	n.sliced = slices.Delete(n.sliced, i, i+1)
	defer n.noteExcuses()()
	n.hub.End(fiber)
	return true
}

func (n *simNode) checkEmpty() {
	groups, views := n.hub.Stats, n.hub.Views().Stats
	left := fmt.Sprint(views.Views, views.Polled, views.Hydrating, views.Rows, groups.Queries, groups.Waiting, n.hub.Memory())
	if left != "0 0 0 0 0 0 0" {
		cases.Fail("leak", "idle node %d has views, polled and hydrating ones, rows, queries, waiting ones and bytes: %s", n.number, left)
	}
}

// count adds what the node's hub has done to the run's counts.
func (n *simNode) count() {
	groups, views := n.hub.Stats, n.hub.Views().Stats
	for name, count := range map[string]int64{
		"rehearsals": groups.Rehearsals, "groups that a migration held": groups.UnrehearsedMoves,
		"queries that join a common view": groups.Joined, "queries that go on to another common view": groups.LaterRounds,
		"patches in place": groups.PatchesInPlace, "rehydrations": views.Rehydrations, "repairs": views.Repairs,
		"views that skip ticks": views.Merges, "views that are hydrated in place of a repair": views.Skips,
		"views that lose their ticks":                   views.Restarts,
		"patches with the news from before a migration": groups.LastNews,
		"vain repairs": views.VainRepairs, "work of hydrations": views.HydrationWork, "work of repairs": views.RepairWork,
	} {
		n.Counts[name] += int(count)
	}
	for _, cost := range n.hub.Views().Costs() {
		kind := [...]string{"shared parts", "personal parts", "common views", "gates that find a row", "gates that gather"}[cost.Form.Kind]
		root := cost.Form.Generic()[0]
		ofRelation := slices.ContainsFunc(root.Related, func(r query.Related) bool { return r.Query.Is(query.Subtotals) })
		if ofRelation || root.Is(query.Subtotals) {
			n.Counts["repairs of subtotals"] += int(cost.Repairs)
		}
		for name, has := range map[string]bool{
			"subtotals of a query": root.Is(query.Subtotals), "subtotals of a relation": ofRelation && !root.Unsent,
			"subtotals for lists of users' own": root.Unsent,
			"views":                             true, kind: true, "views with weak hashes": n.Knobs.Hashes > 0,
			"views that are not shared": n.Knobs.Unshared, "views that are polled": n.Knobs.Polled,
		} {
			if has {
				n.Counts[name] += int(cost.Hydrations)
			}
		}
	}
}

// notePath counts the kinds of access path that the views take.
func (n *simNode) notePath(source *access.Source, path access.Path) {
	if len(n.Latest().db[source.Table.Name]) > 40 {
		n.Counts["lookups in over 40 rows"]++
	}
	if len(path.Legs) > 1 {
		n.Counts["lookups by a union"]++
	}
	for _, leg := range path.Legs {
		for name, has := range map[string]bool{
			"lookups with a driver": leg.Driver != nil, "lookups that sort": leg.Sorts,
			"lookups by words":                           leg.Search != nil && leg.Search.Op == query.Search,
			"lookups by the contents of arrays and JSON": leg.Search != nil && leg.Search.Op == query.Nested,
			"lookups in an index of a part of JSON":      leg.Index != nil && slices.ContainsFunc(leg.Index.Order, hasPath),
			"lookups in a partial index":                 leg.Index != nil && leg.Index.Only != nil,
			"lookups that scan backwards":                leg.Index != nil && !leg.Sorts && isBackwards(leg, source.Order),
		} {
			if has {
				n.Counts[name]++
			}
		}
	}
}

func hasPath(s row.Sort) bool { return s.Path != "" }

// isBackwards reports whether an order begins with the opposite of what an index has after a leg's equalities.
func isBackwards(leg access.Leg, order []row.Sort) bool {
	rest := leg.Index.Order[min(len(leg.Prefix), len(leg.Index.Order)):]
	return len(rest) > 0 && len(order) > 0 && rest[0].Column == order[0].Column && rest[0].Desc != order[0].Desc
}
