// Package sim runs a case through the real store, hub and client core, under simulated time and network, and compares
// every patch with package reference. A run is on one goroutine, and repeats exactly.
package sim

import (
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

type object = map[string]any

// Counts says what runs did, so that a test can tell that they did something.
type Counts map[string]int

// Add takes in the counts of one more run.
func (total Counts) Add(run Counts) {
	total["seeds"]++
	for name, count := range run {
		total[name] += count
	}
}

// Report is a run that broke no promise.
type Report struct {
	Counts Counts
	Digest uint64 // of all that the clients were told and when; equal for two runs of one case
	// Heard has, for each step, what the clients were told during it: without times, and however it was split into patches.
	Heard []string
	Ends  []time.Duration // of the steps

	History *History
}

// world is one run of a case: a database, nodes that follow it, and clients of those.
type world struct {
	*History
	rand    *rand.Rand // of the present step
	now     time.Duration
	nodes   []*simNode
	clients []*simClient
	sockets []*socket
	records recordTable
	events  int
	digest  hash.Hash64
	heard   heard // in the present step
	trace   io.Writer

	migrates bool
	stalled  *cases.Stall
	starves  bool                   // the slices that are starved stand still
	lingers  bool                   // groups stay on their old schemas for as long as they can
	schemas  map[string]*row.Schema // that clients were told, by id
}

// Run runs a case, with its nodes' copies under dir. It tells trace, if not nil, what happens.
func Run(c *cases.Case, dir string, trace io.Writer) (report *Report, failure *cases.Failure) {
	defer threshold.Lower(c.Knobs.Lowered)()
	w := &world{records: recordTable{values: map[string][]byte{}}, digest: fnv.New64a(), trace: trace}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *cases.Failure:
			failure = p
		default:
			failure = &cases.Failure{Kind: fmt.Sprint("panic: ", p), Detail: string(debug.Stack())}
		}
		for _, n := range w.nodes {
			n.close(failure == nil)
		}
	}()
	w.History, w.rand = NewHistory(c), rand.New(rand.NewPCG(0, 0))
	w.schemas, w.lingers = map[string]*row.Schema{}, c.Knobs.Linger
	w.migrates = len(c.Knobs.Extra) > 0 || slices.ContainsFunc(c.Steps, func(s cases.Step) bool { return s.Migration != nil })
	for i := range 1 + c.Knobs.Nodes {
		w.addNode(i, dir)
	}
	for i, claims := range c.Users {
		w.addClient(i, claims)
	}
	var heard []string
	var ends []time.Duration
	for _, step := range c.Steps {
		w.rand = rand.New(rand.NewPCG(uint64(step.Noise), 0))
		w.log("step %s", cases.Encode(step))
		w.do(step)
		switch {
		case step.Noise == 0:
			w.calmUntil(step.Until)
		case step.Pace > 0:
			w.pace(step)
		default:
			w.stir()
		}
		heard, ends = append(heard, w.takeHeard(step)), append(ends, w.now)
	}
	w.calm()
	if w.lingers {
		w.lingers = false
		for _, n := range w.nodes {
			n.hub.KeepOldSchemas(false)
		}
		w.calm()
	}
	w.finish()
	w.Counts["events"] = w.events
	return &Report{Counts: w.Counts, Digest: w.digest.Sum64(), Heard: heard, Ends: ends, History: w.History}, nil
}

func (w *world) log(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8v  %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) do(step cases.Step) {
	c := w.clients[step.Client%len(w.clients)]
	switch step.Do {
	case cases.DoCommit:
		if step.Stall != nil {
			w.stall(step)
		} else {
			w.commit(step, nil)
		}
	case cases.DoWait:
		w.pass(time.Duration(step.N) * time.Millisecond)
	case cases.DoOpen:
		c.openQuery(w.Queries[step.N%len(w.Queries)], step.Values)
	case cases.DoReturn:
		c.socket.cut = true
		for range c.open {
			c.closeQuery(0)
		}
		c.openQuery(w.Queries[step.N%len(w.Queries)], step.Values)
		c.reconnect(c.node)
	case cases.DoClose:
		c.closeQuery(step.N)
	case cases.DoClaims:
		c.setClaims(step.Values)
	case cases.DoReconnect:
		c.reconnect(w.nodes[step.N%len(w.nodes)])
	case cases.DoReload:
		c.reload(w.nodes[step.N%len(w.nodes)])
	case cases.DoCrash:
		w.crashNode(step.N, step.Back)
	case cases.DoWrite, cases.DoReject:
		c.write(step)
	}
}

func (w *world) crashNode(n, back int) {
	w.nodes[n%len(w.nodes)].crash(w.Versions[max(len(w.Versions)-1-back, 0)])
}

// happened counts an event, and makes the crashes that are to follow it.
func (w *world) happened() {
	w.events++
	for _, crash := range w.Knobs.Crashes {
		if crash.After != w.events {
			continue
		}
		w.log("crash %s", cases.Encode(crash))
		w.Counts["crashes within a step"]++
		if crash.Victim%2 == 0 {
			w.crashNode(crash.Victim/2, crash.Back)
		} else {
			w.clients[crash.Victim/2%len(w.clients)].reload(w.nodes[crash.Back%len(w.nodes)])
		}
	}
}

func (w *world) commit(step cases.Step, settles *row.Op) *Version {
	v := w.Add(step.Ops)
	v.settles, v.migration = settles, step.Migration
	if v.migration != nil {
		v.schemaVersion = v.next(v.migration, v.number)
	}
	for _, n := range w.nodes {
		n.queue(v)
	}
	return v
}

func (w *world) noisy() bool { return w.rand.IntN(2) == 0 }

func (w *world) pass(d time.Duration) {
	w.now += d
	for _, n := range w.nodes {
		n.noteIdle()
		n.poll()
	}
	for _, c := range w.clients {
		c.tick()
	}
}

// stir does some of the work that is waiting, in any order, and some harm.
func (w *world) stir() {
	for range w.rand.IntN(1 << w.rand.IntN(9)) {
		n := w.nodes[w.rand.IntN(len(w.nodes))]
		switch draw := w.rand.IntN(100); {
		case draw < 12:
			if !w.Knobs.Lag || n.number != w.Knobs.Nodes || w.rand.IntN(8) == 0 {
				n.tick(1 + w.rand.IntN(3))
			}
		case draw < 22:
			n.takeTask()
		case draw < 30:
			n.runSlice()
		case draw < 36:
			n.endSlice()
		case draw < 40:
			for range w.rand.IntN(20) {
				_ = n.endSlice() || n.runSlice() || n.takeTask()
			}
		case draw < 50:
			w.pass(time.Duration(w.rand.IntN(60)) * time.Millisecond)
		case len(w.sockets) > 0:
			w.stirSocket(w.sockets[w.rand.IntN(len(w.sockets))])
		}
		w.happened()
		if w.noisy() {
			n.takeTask()
			n.runSlice()
			n.endSlice()
			w.happened()
		}
	}
}

func (w *world) stirSocket(s *socket) {
	switch draw := w.rand.IntN(100); {
	case draw < 42:
		s.deliverUp()
	case draw < 86:
		s.deliverDown()
	case draw < 92:
		s.busy = !s.busy
	case draw < 97:
		w.landRecord()
	case draw < 98:
		s.spoilRecord()
	case s.cut:
		s.end()
	default:
		s.client.reconnect(w.nodes[w.rand.IntN(len(w.nodes))])
	}
}

// calm finishes all work. Then every client must be current, though it may have had no patch to say so.
func (w *world) calm() { w.calmUntil(0) }

func (w *world) calmUntil(earliest time.Duration) {
	const step, stillSteps, patience = 30 * time.Millisecond, 3, 1000
	for still, steps := 0, 0; still < stillSteps || w.now < earliest; steps++ {
		if steps == patience {
			cases.Fail("stuck", "the clients never became current")
		}
		away := func(c *simClient) bool { return !c.core.Status().Live }
		unfinished := func(n *simNode) bool { return n.hub.Stats.Waiting > 0 || !w.lingers && n.hub.OnOldSchemas() > 0 }
		still++
		if w.work(w.happened) || slices.ContainsFunc(w.clients, away) || slices.ContainsFunc(w.nodes, unfinished) {
			still = 0
		}
		w.pass(step)
	}
	w.work(func() {})
	for _, c := range w.clients {
		c.checkCurrent(w.Latest())
	}
}

func (w *world) work(happened func()) (worked bool) {
	const endless = 10_000 // of 18,000 cases, two took over 1,000 steps, and none 1,250
	for ; w.landRecord(); happened() {
		worked = true
	}
	for _, s := range slices.Clone(w.sockets) {
		for s.busy = s.busy && w.starves; s.deliverUp() || s.deliverDown(); happened() {
			worked = true
		}
		if s.cut {
			s.end()
		}
	}
	for _, n := range w.nodes {
		n.poll()
		for steps := 0.0; n.tick(1) || n.endSlice() || n.runSlice() || n.takeTask(); steps += n.stepSize() {
			worked = true
			if steps >= endless {
				cases.Fail("stuck", "node %d never runs out of work", n.number)
			}
			happened()
		}
	}
	return worked
}

// finish checks that nothing outlives the queries that needed it.
func (w *world) finish() {
	for _, c := range w.clients {
		for len(c.open) > 0 {
			c.closeQuery(0)
		}
	}
	w.calm()
	w.pass(cases.Grace)
	w.calm()
	for _, c := range w.clients {
		if len(c.synced) > 0 {
			cases.Fail("leak", "client %d still has queries after their grace period", c.number)
		}
	}
	for _, n := range w.nodes {
		n.checkEmpty()
		n.count()
	}
}
