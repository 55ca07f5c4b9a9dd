package load

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

const (
	// A user that leaves is owed what was committed this long before.
	overdue = 5 * time.Second
	// The share of the delivered commits, by audience, that counts as the smallest.
	smallestShare = 0.1
	// A row that enters this long after its last change may have been let in by a later commit.
	doubtfulAge = 100 * time.Millisecond
)

// timeline joins the patches that users applied with the commits in the lab's slot. Each patch waits here until the
// slot has reached its version, so the users never do. The wait is bounded by the observer, which ends a run whose
// slot has failed.
type timeline struct {
	attack     attackAccounts
	actions    actions
	tally      *measure.Tally
	violations violations
	calls      chan func()

	mu       sync.Mutex
	arriving []delivery

	waiting []delivery
	commits []commit
	large   []int32 // in commits
	touches []touch
	layouts []part.Layout
	tables  map[string][]part.Table // in order
	cells   []part.Content          // of the touches
	latest  map[part.RowID]int32    // in touches
	owed    []int32                 // scratch, in commits
	doubted []int32                 // likewise
	certain []int32                 // those of owed that changed a row that the client held
	entered []entry                 // scratch: the rows for which the others are owed or doubted
}

// entry is a row that is new to a client, with the commit that last changed it.
type entry struct {
	commit int32
	row    part.RowID
}

type commit struct {
	version uint64
	time    measure.Time
	hot     bool
	action  action // that led to it, if that was taken in this process
	clients int32
	lastMS  float32 // of the deliveries that are not in doubt

	large       bool    // it is hot, changes many rows, or migrates a table
	doubtedMS   float32 // like lastMS, of the deliveries whose doubts are RuleOnly
	bystanderMS float32 // like lastMS, of the patches that no large commit had a part in
}

type touch struct {
	commit  int32
	before  int32 // the row's previous touch, or -1
	cells   int   // where they start, or -1 if there are none
	layout  int32
	op      part.Op // the commit's last on the row
	created bool
}

// delivery is one applied patch.
type delivery struct {
	from, to    uint64
	at          measure.Time
	arrived     measure.Time // when the client was due to start
	wait        measure.Wait
	changes     []change
	onlyCommits bool // nothing but commits can have caused it
	reloaded    bool // a migration had it send a table again
	continues   bool // it follows another patch on the same socket, under the same schema
	client      string
	node        string // its address
	seat        int32
	sub         []byte // of its user
	claims      json.RawMessage
	queries     []protocol.Query // that the client had open or in their grace period
}

func newTimeline(tally *measure.Tally) *timeline {
	return &timeline{tally: tally, calls: make(chan func()), latest: map[part.RowID]int32{},
		tables: map[string][]part.Table{}}
}

func (t *timeline) deliver(d delivery) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arriving = append(t.arriving, d)
}

func (t *timeline) run(ctx context.Context, batches <-chan []part.Commit) {
	for {
		select {
		case batch := <-batches:
			t.add(batch)
			t.join(false)
		case call := <-t.calls:
			for len(batches) > 0 {
				t.add(<-batches)
			}
			call()
		case <-ctx.Done():
			return
		}
	}
}

// call runs f on the timeline's goroutine, and waits for it.
func (t *timeline) call(ctx context.Context, f func()) {
	done := make(chan struct{})
	select {
	case t.calls <- func() { f(); close(done) }:
		<-done
	case <-ctx.Done():
	}
}

func (t *timeline) add(batch []part.Commit) {
	for _, c := range batch {
		index := int32(len(t.commits))
		large := c.Hot || len(c.Touches) >= largeCommitRows || len(c.Tables) > 0 && index > 0
		t.commits = append(t.commits, commit{version: c.Version, time: c.Time, hot: c.Hot, large: large,
			action: t.actions.end(c.Claims)})
		if large {
			t.large = append(t.large, index)
		}
		t.layouts = append(t.layouts, c.Layouts...)
		for _, table := range c.Tables {
			t.tables[table.Name] = append(t.tables[table.Name], table)
		}
		for _, touched := range c.Touches {
			next := touch{commit: index, before: t.last(touched.Row), cells: -1, layout: touched.Layout, op: touched.Op}
			if touched.Cells != nil {
				next.cells, t.cells = len(t.cells), append(t.cells, touched.Cells...)
			}
			if i := next.before; i >= 0 && t.touches[i].commit == index && t.touches[i].op != part.Migrate {
				next.before, next.created = t.touches[i].before, t.touches[i].created
				t.touches[i] = next
				continue
			}
			next.created, t.latest[touched.Row] = touched.Op == part.Insert, int32(len(t.touches))
			t.touches = append(t.touches, next)
		}
	}
}

// last returns a row's latest touch, or -1.
func (t *timeline) last(row part.RowID) int32 {
	if i, known := t.latest[row]; known {
		return i
	}
	return -1
}

func (t *timeline) reached(version uint64) bool {
	return len(t.commits) > 0 && t.commits[len(t.commits)-1].version >= version
}

// join samples the patches whose commits are known, or all of them.
func (t *timeline) join(all bool) {
	t.mu.Lock()
	t.waiting = append(t.waiting, t.arriving...)
	clear(t.arriving)
	t.arriving = t.arriving[:0]
	t.mu.Unlock()
	t.waiting = slices.DeleteFunc(t.waiting, func(d delivery) bool {
		ready := all || t.reached(d.to)
		if ready {
			t.sample(d)
		}
		return ready
	})
}

// sample takes one sample for each commit that the patch delivered.
//
// A commit that changed a row that the client held, or created one that it now gets, was owed to it. An older row that
// enters may have been let in by its own last change, or by a later commit, such as the deletion of the row above it.
// Its last change counts if the patch was owed by then, or if no later commit shows what else let it in. The changes
// that this leaves out are kept as StrictCommit, so the report shows what the choice is worth. Where the choice
// makes a long wait, the checker asks SQL whether the row was in sight.
func (t *timeline) sample(d delivery) {
	t.auditReplaced(d)
	t.owed, t.doubted, t.certain, t.entered = t.owed[:0], t.doubted[:0], t.certain[:0], t.entered[:0]
	unexplained := 0
	for _, c := range d.changes {
		explained := len(t.owed) + len(t.doubted)
		if t.collect(c, d.from, d.to); len(t.owed)+len(t.doubted) == explained {
			unexplained++
		}
	}
	last := sort.Search(len(t.commits), func(i int) bool { return t.commits[i].version > d.to }) - 1
	if unexplained >= accessChangeRows && d.onlyCommits && d.wait == measure.Commit {
		t.suspectHotCommits(d)
	}
	if len(t.owed) == 0 && len(t.doubted) > 0 {
		t.owed = append(t.owed, slices.Max(t.doubted))
	} else if len(t.owed) == 0 {
		// Only a row that the client never sees, such as one that a rule reads, has changed.
		if !d.onlyCommits || last < 0 || t.commits[last].version <= d.from {
			return
		}
		t.owed = append(t.owed, int32(last))
	}
	first := slices.Min(t.owed)
	t.explainLate(d, first)
	all := append(t.owed, t.doubted...)
	slices.Sort(all)
	bystander := t.isBystander(d, all, unexplained)
	for _, index := range slices.Compact(all) {
		c, wait := &t.commits[index], d.wait
		switch {
		case index < first && wait != measure.Commit:
			continue
		case index < first:
			wait = measure.StrictCommit
		case wait != measure.OddCommit:
			c.clients++
			if c.hot && wait == measure.Commit {
				wait = measure.HotCommit
			}
		}
		if (wait == measure.Commit || wait == measure.HotCommit) && c.time.Add(doubtfulAge) < t.commits[last].time &&
			!slices.Contains(t.certain, index) {
			t.doubt(measure.Doubt{
				Commit: c.version, Patch: d.to, From: c.time, Until: d.at, Claims: d.claims, Queries: d.queries,
				Seat: d.seat, Hot: c.hot, Rows: t.rowsThatEntered(index),
			})
			continue
		}
		t.tally.Waited(wait, c.time, d.at)
		if wait == measure.HotCommit {
			t.tally.HotDelivered(measure.HotAt{Version: c.version, Node: d.node}, d.at.MS(c.time))
		}
		if wait == measure.Commit || wait == measure.HotCommit {
			t.attack.waited(t.tally, d.sub, c.time, d.at)
		}
		if wait != measure.StrictCommit && wait != measure.OddCommit {
			c.delivered(d.at)
			t.tally.NoteStall(d.seat, c.time, d.at)
			if c.action.due != 0 && c.action.seat != d.seat {
				t.tally.Waited(measure.Action, c.action.due, d.at)
			}
		}
		if wait == measure.Commit && bystander {
			c.bystanderMS = max(c.bystanderMS, float32(d.at.MS(c.time)))
		}
	}
}

func (t *timeline) rowsThatEntered(commit int32) (rows []uint64) {
	for _, e := range t.entered {
		if e.commit == commit {
			rows = append(rows, uint64(e.row))
		}
	}
	return rows
}

// suspectHotCommits has the checker find out whether a hot commit in the patch's span changed the client's access. The
// patch has no row of such a commit, so its wait would otherwise count only from some later one.
func (t *timeline) suspectHotCommits(d delivery) {
	for _, index := range t.largeIn(d) {
		if c := t.commits[index]; c.hot && !slices.Contains(t.owed, index) && !slices.Contains(t.doubted, index) {
			t.doubt(measure.Doubt{
				Commit: c.version, Patch: d.to, From: c.time, Until: d.at, Claims: d.claims, Queries: d.queries,
				Seat: d.seat, Hot: true, Access: true,
			})
		}
	}
}

// largeIn returns the large commits in a patch's span.
func (t *timeline) largeIn(d delivery) []int32 {
	after := func(version uint64) int {
		return sort.Search(len(t.large), func(i int) bool { return t.commits[t.large[i]].version > version })
	}
	return t.large[after(d.from):after(d.to)]
}

func (c *commit) delivered(at measure.Time) { c.lastMS = max(c.lastMS, float32(at.MS(c.time))) }

func (t *timeline) doubt(d measure.Doubt) {
	if counted, ok := t.tally.Doubt(d); ok && !counted.Access {
		i := sort.Search(len(t.commits), func(i int) bool { return t.commits[i].version >= counted.Commit })
		if c := &t.commits[i]; counted.RuleOnly {
			c.doubtedMS = max(c.doubtedMS, float32(counted.Until.MS(c.time)))
		} else {
			c.delivered(counted.Until)
		}
	}
}

// explainLate tells a late change of a row that the client held from a row that was merely new to it: that may have
// been created long ago, and only now have come into view.
func (t *timeline) explainLate(d delivery, first int32) {
	if d.wait != measure.Commit || d.at.MS(t.commits[first].time) < float64(overdue.Milliseconds()) {
		return
	}
	if t.commits[first].time < d.arrived && d.at.MS(d.arrived) < float64(overdue.Milliseconds()) {
		t.tally.Event("a client that had just arrived was first given a version over %v old", overdue)
		return
	}
	cause := "a row that entered was last changed"
	for _, c := range d.changes {
		for i, undone := t.last(c.row), false; i >= 0 && t.touches[i].commit >= first; i = t.touches[i].before {
			if t.touches[i].commit > first && c.columns != nil && t.content(i, c.columns) == (content{sum: c.was}) {
				undone = true
			} else if t.touches[i].commit == first && undone {
				cause = "a held row, later changed back, was changed"
			} else if t.touches[i].commit == first && c.columns != nil {
				cause = "a row that the client held was changed"
			} else if t.touches[i].commit == first && t.touches[i].created {
				cause = "a row that entered was created"
			}
		}
	}
	t.tally.Event("%s over %v before its patch", cause, overdue)
}

// collect finds the commits in a span that touched a row. One that left its values as they were owes nothing.
func (t *timeline) collect(c change, from, to uint64) {
	inSpan := func(i int32) bool { return i >= 0 && t.commits[t.touches[i].commit].version > from }
	for i := t.last(c.row); inSpan(i); i = t.touches[i].before {
		touched := t.touches[i]
		if t.commits[touched.commit].version > to || touched.op == part.Migrate {
			continue
		}
		if c.columns == nil {
			if t.entered = append(t.entered, entry{touched.commit, c.row}); touched.created {
				t.owed = append(t.owed, touched.commit)
			} else {
				t.doubted = append(t.doubted, touched.commit)
			}
			return
		}
		was := content{sum: c.was}
		if inSpan(touched.before) {
			was = t.content(touched.before, c.columns)
		}
		if t.content(i, c.columns) != was || was.unknown {
			t.owed, t.certain = append(t.owed, touched.commit), append(t.certain, touched.commit)
		}
	}
}

// close samples what is left, and sums up the commits of the measured seconds by their audiences.
func (t *timeline) close(ctx context.Context, schedule part.Schedule) {
	t.call(ctx, func() {
		t.join(true)
		summary := measure.NewTally()
		var delivered []commit
		for _, c := range t.commits {
			if second := c.time.Second(); c.clients == 0 || second < schedule.From || second >= schedule.To {
				continue
			}
			delivered = append(delivered, c)
			if c.hot {
				summary.Hot[c.version] = measure.Reach{Time: c.time, Clients: int(c.clients), LastMS: float64(c.lastMS)}
			}
		}
		t.sumUpBystanders(summary, schedule)
		slices.SortFunc(delivered, func(a, b commit) int { return cmp.Compare(a.clients, b.clients) })
		for _, c := range delivered {
			if c.clients > delivered[int(smallestShare*float64(len(delivered)))].clients {
				break
			}
			if last := c.time + measure.Time(c.lastMS*1000); !t.tally.DoubtSmallest(c.version, last) {
				summary.Waited(measure.Smallest, c.time, last)
			}
		}
		t.tally.Merge(summary)
	})
}
