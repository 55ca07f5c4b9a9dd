// Package watch tells a node within a second and a half that another has fallen silent, and meanwhile that it is slow.
//
// Each node sends each other one a pulse five times a second, over a connection of its own to that node's peer port
// (pulse.go). The log is not involved, since its servers may be on the very machine that has died.
//
// A node counts as silent only if the watcher can rule out its own fault:
//
//   - Time in which the watcher stood still is not counted.
//   - A pulse names the nodes that its sender hears, so a broken link between two nodes silences neither.
//   - A watcher that hears no other machine, and has no news from Postgres either, is itself cut off.
//
// A client whose socket is silent cannot tell a dead node or path from a slow node, and only the first two are worth
// leaving. So its race waits while its node is slow: that node says that it is late, or its pulse is.
//
// Any goroutine may use a Watcher or a Peer.
package watch

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// Times are in pulses, of which a heartbeat's interval has fifteen.
const (
	pulsesInBeat = 15
	// A pulse is overdue after overduePulses, and a node that has missed one is stalled. It is silent after
	// silentPulses, which a standstill of a second stays short of.
	overduePulses, stalledPulses, silentPulses = 1.25, 2.5, 7.5
	// One that only others hear counts as slow until gracePulses after its last pulse. After that, the link to it is to
	// blame.
	gracePulses = 10
	// One that was stalled and is back has catchUpPulses to reach its clients.
	catchUpPulses = 5
	// forgetPulses is ten minutes. A node that comes back later reports itself again.
	forgetPulses = 3000
)

// Status is what a node says of itself in each pulse.
type Status struct {
	Room  bool `json:"room,omitempty"`  // it takes further spare sockets
	Crowd bool `json:"crowd,omitempty"` // many clients are waiting for it
	Late  bool `json:"late,omitempty"`  // it has not kept its promise of heartbeats lately
}

// Config is what a Watcher is made of. Its functions must be quick, and not call the Watcher.
type Config struct {
	Self   string        // the id of this run of the node
	Beat   time.Duration // the interval of clients' heartbeats
	Client *http.Client  // without a timeout
	Status func() Status
	Fresh  func() bool // this node has just had news from Postgres
	// Silenced is called each time that a node falls silent.
	Silenced func(*Peer)
}

// Peer is one run of another node.
type Peer struct {
	ID string

	alive, silent atomic.Bool // neither, while the watcher cannot tell
	lostUs        atomic.Bool // it says that it no longer hears of the watcher's own node

	// The Watcher's lock guards these. Times are on its clock.
	near       bool // it is on the watcher's machine
	status     Status
	heard      time.Duration // its own last pulse; 0 if there has been none
	known      time.Duration // when it is last known to have run, by that or by another node's word
	caughtUp   time.Duration // when it will have made up for its last stall
	slow       chan struct{} // nil unless it is; closed when it no longer is
	conn       net.Conn      // that brought its last pulse
	failure    error         // of the last dial, until one has been answered
	reached    bool
	since      time.Duration // when it became known
	stopListen context.CancelFunc
}

// Alive reports whether the node has been heard of lately. The receiver may be nil.
func (p *Peer) Alive() bool { return p != nil && p.alive.Load() }

// Watches reports whether the node would raise an alarm if this one fell silent now. It raises no second one while it
// takes this one for silent already, as when only its own path here has broken. The receiver may be nil.
func (p *Peer) Watches() bool { return p.Alive() && !p.lostUs.Load() }

// Silent reports whether the node has not been heard of lately, through no fault of the watcher's. The receiver may be
// nil.
func (p *Peer) Silent() bool { return p != nil && p.silent.Load() }

// Watcher is one node's view of the others.
type Watcher struct {
	cfg     Config
	gap     time.Duration // between pulses
	ctx     context.Context
	alone   atomic.Bool
	streams atomic.Int32 // of pulses that it sends
	pulse   atomic.Pointer[[]byte]

	mu    sync.Mutex
	clock time.Duration // stands still while the process does
	peers map[string]*Peer
}

// New returns a Watcher that works until the context ends.
func New(ctx context.Context, cfg Config) *Watcher {
	w := &Watcher{cfg: cfg, gap: cfg.Beat / pulsesInBeat, ctx: ctx, clock: cfg.Beat, peers: map[string]*Peer{}}
	w.pulse.Store(new([]byte("{}\n")))
	go w.run()
	return w
}

// ID returns that of the watcher's own node.
func (w *Watcher) ID() string { return w.cfg.Self }

func (w *Watcher) pulses(n float64) time.Duration { return time.Duration(n * float64(w.gap)) }

// Know starts watching a node, given the URL of its peer port and whether it is on this machine.
func (w *Watcher) Know(id, url string, near bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if id != w.cfg.Self && url != "" && w.peers[id] == nil {
		ctx, stop := context.WithCancel(w.ctx)
		p := &Peer{ID: id, near: near, known: w.clock, since: w.clock, stopListen: stop}
		w.peers[id] = p
		go w.listen(ctx, p, url)
	}
}

// Peer returns nil for a node that is not known. The receiver may be nil.
func (w *Watcher) Peer(id string) *Peer {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.peers[id]
}

// Outlives reports whether this node can watch another, and would be spared by what is likeliest to end that one. A node
// on the same machine will do only if there is no other machine.
func (w *Watcher) Outlives(p *Peer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return p.Alive() && (!p.near || w.countAlive(isFar) == 0)
}

// HasRoom reports whether a node that outlives this one takes spare sockets, and at most a quarter of all have a crowd.
// Among many busy nodes, one or another nearly always has.
func (w *Watcher) HasRoom() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	anyFar := w.countAlive(isFar) > 0
	return w.countAlive(func(p *Peer) bool { return p.status.Room && p.Watches() && p.near != anyFar }) > 0 &&
		4*w.countAlive(func(p *Peer) bool { return p.status.Crowd }) <= w.countAlive(func(*Peer) bool { return true })
}

// Alone reports whether all other nodes are silent, if there are any.
func (w *Watcher) Alone() bool { return w.alone.Load() }

func isFar(p *Peer) bool { return !p.near }

func (w *Watcher) countAlive(test func(*Peer) bool) (n int) {
	for _, p := range w.peers {
		if p.Alive() && test(p) {
			n++
		}
	}
	return n
}

// AwaitSlow is for a client that would leave a node. It waits while that node is slow, and so lets its heartbeats win.
// It returns at once for a node that is well, silent or nil.
func (w *Watcher) AwaitSlow(ctx context.Context, p *Peer) {
	if p == nil {
		return
	}
	w.mu.Lock()
	slow := p.slow
	w.mu.Unlock()
	if slow != nil {
		select {
		case <-slow:
		case <-ctx.Done():
		}
	}
}

func (w *Watcher) run() {
	for last := time.Now(); clock.Sleep(w.ctx, w.gap/4); {
		passed := time.Since(last)
		last = last.Add(passed)
		for _, p := range w.judge(passed, w.cfg.Fresh()) {
			w.cfg.Silenced(p)
		}
		w.say()
	}
}

// judge advances the clock, and returns the nodes that have just fallen silent.
func (w *Watcher) judge(passed time.Duration, fresh bool) (silenced []*Peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clock += min(passed, w.gap)
	hasFar, hearsFar, hearsAny := false, false, false
	for _, p := range w.peers {
		if p.Alive() && !w.hears(p) && p.waits() {
			p.heard, p.known = w.clock, w.clock
		}
		hasFar, hearsFar, hearsAny = hasFar || !p.near, hearsFar || !p.near && w.hears(p), hearsAny || w.hears(p)
	}
	trusted := fresh || hearsFar || hearsAny && !hasFar
	alone := true
	for id, p := range w.peers {
		quiet := w.clock - p.known
		if quiet > w.pulses(forgetPulses) {
			p.stopListen()
			delete(w.peers, id)
		}
		if p.heard > 0 && w.judgeOne(p, quiet, trusted) {
			silenced = append(silenced, p)
		}
		alone = alone && p.Silent()
	}
	w.alone.Store(alone)
	return silenced
}

func (w *Watcher) judgeOne(p *Peer, quiet time.Duration, trusted bool) (silenced bool) {
	alive, unheard := quiet < w.pulses(silentPulses), w.clock-p.heard
	if p.alive.Store(alive); alive {
		p.silent.Store(false)
	}
	silenced = !alive && trusted && !p.silent.Swap(true)
	if !w.hears(p) {
		p.caughtUp = w.clock + w.pulses(catchUpPulses)
	}
	lags := p.status.Late || unheard > w.pulses(overduePulses) || w.clock < p.caughtUp
	switch slow := lags && !p.Silent() && unheard < w.pulses(gracePulses); {
	case slow && p.slow == nil:
		p.slow = make(chan struct{})
	case !slow && p.slow != nil:
		close(p.slow)
		p.slow = nil
	}
	return silenced
}

func (w *Watcher) hears(p *Peer) bool {
	return p.heard > 0 && w.clock-p.heard < w.pulses(stalledPulses)
}

// take notes a node's pulse.
func (w *Watcher) take(from *Peer, said pulse, conn net.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	from.status, from.heard, from.known, from.conn = said.Status, w.clock, w.clock, conn
	from.lostUs.Store(slices.Contains(said.Lost, w.cfg.Self))
	for _, id := range said.Hears {
		if p := w.peers[id]; p != nil {
			p.known = max(p.known, w.clock-w.pulses(stalledPulses+1)) // the oldest that this word can be
		}
	}
}

// say makes the pulse that all streams send next.
func (w *Watcher) say() {
	said := pulse{Status: w.cfg.Status()}
	w.mu.Lock()
	for id, p := range w.peers {
		if w.hears(p) {
			said.Hears = append(said.Hears, id)
		} else if p.heard > 0 && !p.Alive() {
			said.Lost = append(said.Lost, id)
		}
	}
	w.mu.Unlock()
	slices.Sort(said.Hears) // so that listeners can tell that nothing has changed
	slices.Sort(said.Lost)
	text, _ := json.Marshal(said) // cannot fail
	w.pulse.Store(new(append(text, '\n')))
}
