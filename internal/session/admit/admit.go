// Package admit decides when an arriving client gets the node's files, link and cores.
//
// An arrival needs the cores three times: for its TLS handshake, to decode its hello, and to load. One Controller gives a
// turn for each. No turn is kept while the node waits for the client. It keeps to these rules:
//
//   - Enough turns are out to keep the cores busy, and no more. Connected clients then never queue behind many, and a load
//     ends while its rows are still in the processor's caches (journal/2901-few-loads-at-once.md).
//   - Work is turned away only where that is free. Dials wait at the door while the line to load is long (door.go),
//     and whoever has had a handshake keeps its place for as long as the line moves.
//   - There are fewer turns as connected clients are served late, whatever has taken the cores or the link. Some
//     are always left.
//
// The package knows nothing of messages or of the engine's work. Any goroutine may call anything here.
package admit

import (
	"container/list"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/took"
	"github.com/levada-sync/levada/protocol"
)

const (
	// Arrivals have all their turns while connected clients are served less than calm late, and the fewest from strained.
	calm, strained = 30 * time.Millisecond, 130 * time.Millisecond
	// leastShare of the turns to load is left even then, so that the few who come at ordinary times need not wait.
	leastShare = 8
	// Any further turn is given only while fewer than openingsPerCore views wait to be opened, as when loads wait for the disk.
	openingsPerCore = 4
	// Handshakes that are throttled begin trickleGap apart on each core, and so take about a twentieth of it. On a node that
	// is only late they get a fifth, since a flood may be what makes it late, and honest dials wait among the flood's.
	trickleGap, lateGap = 10 * time.Millisecond, 2500 * time.Microsecond
	// Those shares are right only for a fast core and a cheap key. So if the node gets later still, the one gap grows to the other.
	farBehind = 500 * time.Millisecond
	// reviewGap is how often those who are throttled by the node's load look at that again.
	reviewGap = lateGap

	// crowd is far more waiting clients than there are at ordinary times.
	crowd = 64
	// The last of a crowd have loaded when fewLoading are left, or at the latest after lastLoads.
	fewLoading, lastLoads = 8, time.Second

	// LeastRetry is the soonest that a client which was turned away comes back.
	LeastRetry = 250 * time.Millisecond
	mostRetry  = 15 * time.Second
)

// Overloaded returns a refusal after which the client waits so long.
func Overloaded(retry time.Duration, format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Overloaded, format, args...)
	err.RetryMS = retry.Milliseconds()
	return err
}

// Node is how the connected clients are doing.
type Node struct {
	Late    time.Duration // the longest that their work now waits: for a core, for the engine or for the link
	Lacks   float64       // how many of its cores it has not had lately although work waited for them
	Opening int           // views that are waiting to be opened
}

// Config is what a Controller is made of.
type Config struct {
	Cores            int
	Loading, Waiting int // the most clients that may do each

	Handshake time.Duration // how long a handshake may wait for its turn
	MostWait  time.Duration // how long a client may wait in a line that stands still
	Turn      time.Duration // after which a load's turn goes to the next client, if the engine has little to open

	Node func() Node // must be quick, and not call the Controller
}

// The stages of an arrival, in the order in which they are given turns.
type stage uint8

const (
	load stage = iota
	hello
	handshake
	door
	stages
)

// Controller gives arrivals their turns.
//
// Invariant: whoever waits is throttled by a turn that is out, or else the review is set.
type Controller struct {
	cfg    Config
	shaken atomic.Uint32 // counts the handshakes that have had company in the queue

	lines   [stages]took.Histogram // the waits for turns
	loading took.Histogram         // the turns to load

	mu      sync.Mutex
	out     [stages]int          // turns
	waiters [hello + 1]list.List // of *waiter, oldest first
	// again has those who wait to load and whose user has just asked for another turn (place.go).
	again             list.List
	handshakes, dials strangers
	byNetwork         map[netip.Addr]int // of both
	shookAt           time.Time          // when the last handshake fell due
	review            *time.Timer
	reviewing         bool

	joining   int            // turns to load whose clients the engine does not have yet
	dialed    [hello + 1]int // of those who wait to load, and to be decoded, the ones that came by the door
	movedAt   time.Time      // when a turn to load was last given
	crowdedAt time.Time      // when HasCrowd last found one waiting
	entered   int            // the Places that have not joined
	behindOwn int            // those of them that wait only for other sockets of their own user
	loadTime  time.Duration  // a running mean of how long a turn to load lasts
}

type waiter struct {
	stage    stage
	dialed   bool // it counts in the Controller's
	since    time.Time
	network  netip.Addr // of a stranger
	conn     *Conn      // of a dial, which has no goroutine to be answered
	list     *list.List // nil once it has been answered
	place    *list.Element
	answered chan struct{}
	hasTurn  bool
}

// New returns a Controller for which nobody waits.
func New(cfg Config) *Controller { return &Controller{cfg: cfg, byNetwork: map[netip.Addr]int{}} }

// quickTurns is how many handshakes, and how many hellos, are computed at once. Go shares its cores equally among the
// goroutines that can run, so thousands at once would keep ticks and heartbeats waiting for seconds.
func (c *Controller) quickTurns(node Node) int { return max(int(c.cores(node)+0.5)/2, 1) }

// cores returns how many the node really gets. Other processes, a container's quota or the host may take the rest.
func (c *Controller) cores(node Node) float64 { return max(float64(c.cfg.Cores)-node.Lacks, 1) }

// loadTurns returns how many clients may load at once.
func (c *Controller) loadTurns(node Node) int {
	spare := min(max(strained-node.Late, 0), strained-calm)
	return max(int(time.Duration(c.cfg.Loading)*spare/(strained-calm)), c.leastTurns())
}

func (c *Controller) leastTurns() int { return max(c.cfg.Loading/leastShare, 1) }

// wantsLoad reports whether one more load would keep a core busy.
func (c *Controller) wantsLoad(node Node) bool {
	isShort := c.joining < c.quickTurns(node) && node.Opening < openingsPerCore*c.cfg.Cores
	return isShort || c.out[load] < max(c.leastTurns(), c.cfg.Cores+1)
}

// dispatch gives out the turns that are free. The caller owns the lock.
func (c *Controller) dispatch() {
	if c.waiters[hello].Len()+c.loads()+c.handshakes.len() == 0 {
		return
	}
	node, now := c.cfg.Node(), time.Now()
	for c.out[hello] < c.quickTurns(node) && c.waiters[hello].Len() > 0 {
		c.answer(first(&c.waiters[hello]), true)
	}
	mayLoad := func(turns int) bool { return c.out[load] < turns && c.loads() > 0 }
	mayShake := func() bool { return c.out[handshake] < c.quickTurns(node) && c.handshakes.len() > 0 }
	for turns := c.loadTurns(node); mayLoad(turns) && c.wantsLoad(node); c.joining++ {
		c.answer(c.nextLoad(), true)
		c.movedAt = now
	}
	for gap := time.Duration(float64(handshakeGap(node)) / c.cores(node)); mayShake() && now.Sub(c.shookAt) >= gap; {
		// On several cores, several fall due between two reviews.
		c.shookAt = now.Add(-min(now.Sub(c.shookAt)-gap, reviewGap-1))
		c.answer(c.handshakes.next(now), true)
	}
	if (mayLoad(c.cfg.Loading) || mayShake()) && !c.reviewing {
		c.setReview()
	}
}

// handshakeGap returns how far apart handshakes are to begin on each core.
func handshakeGap(node Node) time.Duration {
	switch {
	case node.Late >= farBehind:
		return trickleGap
	case node.Late >= strained:
		return lateGap + (trickleGap-lateGap)*(node.Late-strained)/(farBehind-strained)
	}
	return 0
}

func (c *Controller) setReview() {
	if c.reviewing = true; c.review != nil {
		c.review.Reset(reviewGap)
		return
	}
	c.review = time.AfterFunc(reviewGap, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.reviewing = false
		c.dispatch()
	})
}

func first(l *list.List) *waiter { return l.Front().Value.(*waiter) }

// await takes the lock from its caller, and queues a waiter at one end of a list. It reports whether that had a turn
// before its deadline, and before gone was closed. For a load, the deadline moves on with the line.
func (c *Controller) await(w *waiter, in *list.List, atFront bool, deadline time.Time, gone <-chan struct{}) bool {
	w.since, w.list, w.answered = time.Now(), in, make(chan struct{})
	if w.place = in.PushBack(w); atFront {
		in.MoveToFront(w.place)
	}
	if w.dialed {
		c.dialed[w.stage]++
	}
	for c.dispatch(); w.list != nil; {
		timedOut := c.sleep(w.answered, deadline, gone)
		if deadline = c.movedAt.Add(c.cfg.MostWait); !timedOut || w.stage != load || !time.Now().Before(deadline) {
			c.answer(w, false)
		}
	}
	c.mu.Unlock()
	return w.hasTurn
}

// sleep lets go of the lock until one of three things has happened. It takes no context, since deriving one from a socket's
// would leave 250 bytes with that socket for life.
func (c *Controller) sleep(woken <-chan struct{}, deadline time.Time, gone <-chan struct{}) (timedOut bool) {
	c.mu.Unlock()
	defer c.mu.Lock()
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-woken:
	case <-gone:
	case <-timer.C:
		return true
	}
	return false
}

// answer takes a waiter off its list. Only its first answer counts. The caller owns the lock.
func (c *Controller) answer(w *waiter, hasTurn bool) {
	if w.list == nil {
		return
	}
	c.unlist(w)
	if w.hasTurn = hasTurn; hasTurn {
		c.out[w.stage]++
		c.lines[w.stage].Add(time.Since(w.since))
	}
	close(w.answered)
}

func (c *Controller) unlist(w *waiter) {
	if w.list.Remove(w.place); w.dialed {
		c.dialed[w.stage]--
	}
	if w.list = nil; w.stage >= handshake {
		if c.byNetwork[w.network]--; c.byNetwork[w.network] == 0 {
			delete(c.byNetwork, w.network)
		}
	}
}

func (c *Controller) end(s stage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out[s]--
	c.dispatch()
}

// Decode calls f in a turn to decode a hello. It reports false if none came in time, or before gone was closed. It
// takes dialed as Enter does.
func (c *Controller) Decode(gone <-chan struct{}, dialed bool, f func()) bool {
	c.mu.Lock()
	if !c.await(&waiter{stage: hello, dialed: dialed}, &c.waiters[hello], false, time.Now().Add(c.cfg.MostWait), gone) {
		return false
	}
	defer c.end(hello)
	f()
	return true
}

// Counts is how many arrivals are at each stage.
type Counts struct {
	Dials, Handshakes int // that wait for a turn
	Waiting, Loading  int
}

// Counts returns the present ones.
func (c *Controller) Counts() Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Counts{Dials: c.dials.len(), Handshakes: c.handshakes.len(), Waiting: c.entered, Loading: c.out[load]}
}

// Report adds to a node's counters how long arrivals have waited for each turn, and have taken to load.
func (c *Controller) Report(stats map[string]int64) {
	for s, name := range [...]string{load: "load", hello: "hello", handshake: "handshake", door: "door"} {
		c.lines[s].Report(stats, "line_"+name)
	}
	c.loading.Report(stats, "loading")
}

// competing returns how many arrivals wait for the node. A few users with many sockets cannot make that look like a crowd.
func (c *Controller) competing() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entered - c.behindOwn + c.handshakes.len() + c.dials.len()
}

// HasCrowd reports whether far more arrivals wait than do at ordinary times.
//
// A crowd lasts until the last of it have loaded. All that was put off begins at its end, and would hold those up.
func (c *Controller) HasCrowd() bool {
	waiting := c.competing()
	c.mu.Lock()
	defer c.mu.Unlock()
	if waiting > crowd {
		c.crowdedAt = time.Now()
		return true
	}
	return c.out[load] > fewLoading && time.Since(c.crowdedAt) < lastLoads
}

// IsLong reports whether a further client would have to wait behind a long line. Strangers do not count.
func (c *Controller) IsLong() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.loads() > LongLine/2
}

// FirstWait returns how long the first client in the queue has waited to load. Neither strangers nor users who keep asking count.
func (c *Controller) FirstWait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiters[load].Len() == 0 {
		return 0
	}
	return time.Since(first(&c.waiters[load]).since)
}
