package oracle

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// simNode is a real store and a real hub, with the goroutines between them replaced by the world's choices.
type simNode struct {
	*world
	number   int
	dir      string
	store    *store.Store
	compiler *query.Compiler
	budget   view.Budget
	opener   *view.Opener
	hub      *group.Hub

	log      []row.Transaction // yet to be applied
	openings []*view.Opening   // begun, and not yet run
}

func (w *world) addNode(number int, dir string) {
	const plenty = 1 << 24
	n := &simNode{world: w, number: number, budget: view.Budget{
		Rows: cmp.Or(w.Knobs.Rows, plenty), Bytes: plenty, OpenReads: plenty, TickWork: cmp.Or(w.Knobs.TickWork, plenty),
	}}
	if number < len(w.Knobs.Spare) {
		n.budget.Spare = w.Knobs.Spare[number]
	}
	rules, err := query.ParseRules(w.engine, w.rulesJSON())
	must(err)
	n.compiler, n.opener = query.NewCompiler(w.engine, rules), view.NewOpener(n.budget)
	n.dir, err = os.MkdirTemp(dir, "node")
	must(err)
	n.store, err = store.OpenVolatile(n.dir)
	must(err)
	w.nodes = append(w.nodes, n)
	origin := store.Origin{Database: epoch, Epoch: row.Epoch{ID: epoch, Schema: w.engine}}
	loader, err := n.store.Load(origin, 1)
	must(err)
	must(loader.Commit(context.Background()))
	n.hub = group.NewHub(group.Config{
		Epoch: origin.Epoch, Compiler: n.compiler,
		Budget: group.Budget{View: n.budget, Queries: plenty, UserRows: plenty, NodeRows: plenty},
		Grace:  grace, Beat: 3 * time.Second, Gap: time.Duration(w.Knobs.GapMS) * time.Millisecond,
	}, store.Tick{Version: 1, Snapshot: n.store.Snapshot()})
}

// close shuts the hub down only if it is sound: after a failure it may be half way through anything.
func (n *simNode) close(sound bool) {
	if sound {
		n.hub.Shutdown(protocol.Errorf(protocol.Draining, "the case is over"))
	}
	_ = n.store.Close() // which complains of snapshots that a failure left open
	_ = os.RemoveAll(n.dir)
}

func (n *simNode) flush() { n.hub.Flush(n.now, 0) }

// tick applies up to so many transactions or pieces at once.
func (n *simNode) tick(most int) bool {
	count := min(most, len(n.log))
	if count == 0 {
		return false
	}
	tick, err := n.store.Apply(n.log[:count])
	must(err)
	n.log = n.log[count:]
	n.world.log("node %d: tick to %d, more %v", n.number, tick.Version, tick.More)
	must(n.hub.Advance(tick))
	n.counts["ticks"]++
	if len(n.openings) > 0 {
		n.counts["ticks during an opening"]++
	}
	return true
}

func (n *simNode) beginOpening() bool {
	o := n.hub.NextOpening(false)
	if o == nil {
		o = n.hub.NextOpening(true)
	}
	if o != nil {
		n.world.log("node %d: begins an opening", n.number)
		n.openings = append(n.openings, o)
	}
	return o != nil
}

// finishOpenings runs up to so many openings, drawn from all that have begun.
func (n *simNode) finishOpenings(most int) bool {
	var done []*view.Opening
	for len(done) < most && len(n.openings) > 0 {
		i := n.rand.IntN(len(n.openings))
		done = append(done, n.openings[i])
		n.runOpening(n.openings[i])
		n.openings = slices.Delete(n.openings, i, i+1)
	}
	if done != nil {
		must(n.hub.Opened(done))
	}
	return done != nil
}

// runOpening mostly forces one of the plan's roots. On tables this small, the opener would always take the first.
func (n *simNode) runOpening(o *view.Opening) {
	plan, opener := o.Plan(), n.opener
	if roots := plan.Roots; n.Knobs.Root > 0 {
		i := (n.Knobs.Root + n.number) % len(roots)
		plan.Roots, opener = roots[i:i+1], view.NewOpener(n.budget)
		defer func() { plan.Roots = roots }()
	}
	opener.Open(o)
	n.world.log("node %d: runs an opening: %v", n.number, o.Err)
	n.counts["views"]++
	features := map[string]bool{"views that are gates": plan.Roots[0].Hidden}
	plan.Roots[0].Walk(func(op *query.Operator) {
		features["views with an anchor"] = features["views with an anchor"] || op.Anchor != nil
		features["views with several paths"] = features["views with several paths"] || len(op.Paths) > 1
		for _, p := range op.Paths {
			features["views with a driver"] = features["views with a driver"] || p.Driver != nil
			features["views with a partial index"] = features["views with a partial index"] || p.Index.Only != nil
			features["views with a reverse scan"] = features["views with a reverse scan"] || p.Reverse
		}
	})
	for name, has := range features {
		if has {
			n.counts[name]++
		}
	}
}

func (n *simNode) checkEmpty() {
	views := n.hub.Views()
	rows, bytes := views.Rows.Len()
	left := fmt.Sprint(views.Stats.Views, views.Stats.Unrouted, n.hub.Stats.Queries, n.hub.Stats.Opening, rows, bytes)
	if left != "0 0 0 0 0 0" {
		fail("leak", "with no query open, node %d has these views, unrouted views, queries, openings, rows and bytes: %s",
			n.number, left)
	}
	n.counts["reopenings"] += int(n.hub.Stats.Reopenings)
}
