package oracle

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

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
	number int
	dir    string
	store  *store.Store
	budget view.Budget
	opener *view.Opener
	schema *row.Schema // of its latest tick
	hub    *group.Hub

	loaded   uint64            // the version of its first copy, which all rows of that copy claim
	log      []row.Transaction // yet to be applied
	openings []*view.Opening   // begun, and not yet run
}

const plenty = 1 << 24

func (w *world) addNode(number int, dir string) {
	n := &simNode{world: w, number: number, budget: view.Budget{
		Rows: cmp.Or(w.Knobs.Rows, plenty), TickWork: cmp.Or(w.Knobs.TickWork, plenty),
		Bytes: cmp.Or(w.Knobs.Bytes, plenty), OpenReads: cmp.Or(w.Knobs.OpenReads, plenty), Strain: w.Knobs.Strain,
	}}
	if number < len(w.Knobs.Spare) {
		n.budget.Spare = w.Knobs.Spare[number]
	}
	var err error
	n.dir, err = os.MkdirTemp(dir, "node")
	must(err)
	n.store, err = store.OpenVolatile(n.dir)
	must(err)
	w.nodes = append(w.nodes, n)
	n.start(w.latest())
}

// start loads a copy of one version, and has the later ones still to apply.
func (n *simNode) start(from *version) {
	origin := store.Origin{Database: epoch, Epoch: row.Epoch{ID: epoch, Schema: from.engine.Clone()}}
	loader, err := n.store.Load(origin, from.number)
	must(err)
	sink := loader.Sink()
	for _, t := range n.Tables {
		for _, r := range from.db[t.Name] {
			if l := from.layouts[t.Name]; !l.hidden {
				must(sink.Add(origin.Epoch.Schema.Table(t.Name), l.widen(n.engine.Table(t.Name), r.cells, n.born[r])))
			}
		}
	}
	for client, ledger := range from.ledger {
		must(sink.Add(origin.Epoch.Schema.Tables[row.LedgerTable], ledgerRow(client, ledger)))
	}
	must(sink.Close())
	must(loader.Commit(context.Background()))

	n.schema, n.opener = origin.Epoch.Schema, view.NewOpener(n.budget)
	n.begin(from.number)
	n.loaded, n.log, n.openings = from.number, nil, nil
	for _, v := range n.versions[from.commits+1:] {
		n.queue(v)
	}
}

// crash loses the node's frames and makes no records. Its clients come back to any node.
func (n *simNode) crash(from *version) {
	n.stop()
	lost := slices.DeleteFunc(slices.Clone(n.sockets), func(s *socket) bool { return s.node != n })
	n.start(from)
	for _, s := range lost {
		s.group = nil
		if !s.cut {
			s.client.reconnect(n.nodes[n.rand.IntN(len(n.nodes))])
		}
		s.end()
	}
	n.counts["crashes"]++
}

func (n *simNode) stop() {
	n.hub.Shutdown(protocol.Errorf(protocol.Draining, "the node is gone"))
	for _, o := range n.openings {
		o.Abandon()
	}
}

// close stops the hub only if it is sound: after a failure it may be half way through anything.
func (n *simNode) close(sound bool) {
	if sound {
		n.stop()
	}
	_ = n.store.Close() // which complains of snapshots that a failure left open
	_ = os.RemoveAll(n.dir)
}

// queue adds a commit to the node's log, perhaps in pieces, and perhaps without the values that stay the same.
func (n *simNode) queue(v *version) {
	piece := row.Transaction{Version: v.number}
	split, toast := n.rand.IntN(6) == 0, n.noisy()
	for _, op := range n.engineOps(v, toast) {
		piece.Ops = append(piece.Ops, op)
		if split && n.noisy() {
			piece.More = true
			n.log, piece = append(n.log, piece), row.Transaction{Version: v.number}
			n.counts["pieces"]++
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

func (n *simNode) flush() {
	n.hub.Flush(n.now)
	n.counts["sizes, summed over flushes"] += n.hub.Size()
}

// tick applies up to so many transactions or pieces at once.
func (n *simNode) tick(most int) bool {
	count := min(most*(1+n.Knobs.Tick), n.available())
	if count == 0 {
		return false
	}
	next, rest := store.Cut(n.log[:count])
	tick, err := n.store.Apply(next)
	must(err)
	n.log = slices.Concat(rest, n.log[count:])
	n.world.log("node %d: tick to %d, more %v", n.number, tick.Version, tick.More)
	n.advance(tick)
	n.counts["ticks"]++
	if count > 3 {
		n.counts["ticks of over three commits or pieces"]++
	}
	if len(n.openings) > 0 {
		n.counts["ticks during an opening"]++
	}
	return true
}

func (n *simNode) beginOpening() bool {
	if n.stalled != nil && n.stalled.Shut {
		return false
	}
	for w := group.Quick; w < group.Workers; w++ {
		if o := n.hub.NextOpening(w); o != nil {
			n.world.log("node %d: begins an opening", n.number)
			n.openings = append(n.openings, o)
			return true
		}
	}
	return false
}

// finishOpenings runs up to so many openings, drawn from all that have begun.
func (n *simNode) finishOpenings(most int) bool {
	var done []*view.Opening
	for range min(most, len(n.openings)) {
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
	root := plan.Roots[0]
	features := map[string]bool{
		"views that are gates": root.Hidden, "gates that gather": root.Hidden && root.Limit > 1,
		"views with weak hashes": n.budget.Hashes > 0, "views that are not shared": n.Knobs.Unshared,
		"views that are costly": o.Thorough, "views of over 40 rows": len(n.latest().db[root.Table.Name]) > 40,
	}
	root.Walk(func(op *query.Operator) {
		features["views with an anchor"] = features["views with an anchor"] || op.Anchor != nil
		features["views with several paths"] = features["views with several paths"] || len(op.Paths) > 1
		features["common views"] = features["common views"] || op.Mentions != nil
		features["common views with a guard"] = features["common views with a guard"] ||
			op.Guard != nil && op.Mentions != nil
		features["views with a guard"] = features["views with a guard"] || op.Guard != nil
		features["views that rank"] = features["views that rank"] || op.Ranking != nil
		features["views with a private join"] = features["views with a private join"] || op.GuardedOn != nil
		features["common views that are blind"] = features["common views that are blind"] || op.Blind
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
	hub, views := n.hub, n.hub.Views()
	rows, bytes := views.Rows.Len()
	left := fmt.Sprint(views.Stats.Views, views.Stats.Unrouted, hub.Stats.Queries, hub.Stats.Opening, rows, bytes)
	if left != "0 0 0 0 0 0" {
		fail("leak", "idle node %d has views, unrouted views, queries, openings, rows and bytes: %s", n.number, left)
	}
	n.counts["groups that a migration held"] += int(hub.Stats.MadeToMove)
	n.counts["patches to frozen groups"] += int(hub.Stats.FrozenPatches)
	n.counts["rows read to open"] += int(views.Stats.OpenReads)
	n.counts["work of ticks"] += int(views.Stats.TickWork)
	n.counts["updates of views"] += int(views.Stats.Updates)
	n.counts["reopenings"] += int(hub.Stats.Reopenings)
	n.counts["views in crowds"] += int(views.Stats.Crowded)
	n.counts["seats taken"] += int(hub.Stats.SeatsTaken)
	n.counts["seats left"] += int(hub.Stats.SeatsLeft)
	n.counts["seats regained"] += int(hub.Stats.SeatsRegained)
}
