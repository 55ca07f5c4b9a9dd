package load

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/protocol"
)

// device is how a user reaches the nodes. It calls the user's patched, settled and lost with the user's lock held.
// The user holds that lock for all of these but stop.
type device interface {
	start()
	open(queries []json.RawMessage, params workload.Values) (ids []uint32)
	close(ids []uint32)
	write(ops []protocol.Op, kind *workload.ClientWrite) error
	refreshToken()
	addr() string // of its latest socket
	end() bool    // reports whether it has a node; if so, what befalls it from now on does not count
	stop(stayed bool)
}

// user is one client of the workload: what it does, and what it waits for.
type user struct {
	crowd    *crowd
	name     string
	who      workload.Client
	claims   workload.Values
	scenario *scenario // nil for a healthy user
	seat     int32     // among those of the whole run
	uplink   network.Uplink

	mu      sync.Mutex
	random  *rand.Rand
	device  device
	panes   map[string]*pane
	replica replica
	terms   []term
	arrival arrival
	opening map[uint32]opening
	queries []protocol.Query // of its panes, until they are dropped; the timeline shares it, so it is only appended to
	writing []writing        // oldest first
	outage  *measure.Outage
	live    bool   // its socket has had the first patch
	addr    string // of that socket
	retired bool

	subscriptions subscriptions
	snapshotsDue  int  // one is taken after each of so many coming patches
	checkedAtEnd  bool // it was drawn for a spot check when it ends

	lastSaved bool    // its latest settled write
	losses    *losses // while a drill watches it

	endedLive bool // it had a node when the run came to stop it
}

type pane struct {
	*workload.Pane
	names   []string // of the queries that this user opens
	entries []json.RawMessage
	params  workload.Values
	ids     []uint32
	timer   *time.Timer
}

type arrival struct {
	due            measure.Time
	wait           measure.Wait
	loaded         func() // nil once it has been called
	bytes, upBytes int64
}

// opening is a query that has no answer yet.
type opening struct {
	due    measure.Time
	closed measure.Time                // if the user has closed it meanwhile
	answer func(s protocol.QueryState) // if a scenario opened it
}

type writing struct {
	due  measure.Time
	kind *workload.ClientWrite
}

func (u *user) start(full bool) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	_ = json.Unmarshal(u.who.Claims, &u.claims) // the workload has checked them
	u.uplink.Dialer, u.panes, u.opening = u.crowd.dialer, map[string]*pane{}, map[uint32]opening{}
	u.subscriptions, u.checkedAtEnd = subscriptions{}, u.random.Float64() < u.crowd.endChance()
	if !full {
		u.device = newThin(u)
	} else if u.device, err = newFull(u); err != nil {
		return err
	}
	for _, name := range u.crowd.paneNames {
		if entries := u.who.Panes[name]; entries != nil {
			p := &pane{Pane: u.crowd.workload.Panes[name], entries: entries}
			if p.names = p.Queries; full && u.crowd.plan.NoAssertions {
				p.names = slices.DeleteFunc(slices.Clone(p.names), u.crowd.goClientAsserts)
			}
			u.panes[name] = p
			u.openPane(p, u.arrival.due)
		}
	}
	u.device.start()
	return nil
}

// token may be called without the lock.
func (u *user) token() string {
	life := 24 * time.Hour
	if u.scenario != nil && u.scenario.tokenLife > 0 && !u.crowd.stopped.Load() {
		life = u.scenario.tokenLife
	}
	claims := jwt.MapClaims{}
	for name, value := range u.claims {
		claims[name] = value
	}
	claims["exp"] = u.crowd.clock.Now().Add(life).Second()
	token, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(u.crowd.plan.Secret))
	return token // the claims came from JSON, and any bytes are a key
}

func (u *user) openPane(p *pane, due measure.Time) {
	p.params = nil
	_ = json.Unmarshal(p.entries[u.random.IntN(len(p.entries))], &p.params) // the workload has checked it
	queries := make([]json.RawMessage, len(p.names))
	for i, name := range p.names {
		queries[i] = u.crowd.queries[name]
	}
	p.ids = u.open(queries, p.params)
	for i, id := range p.ids {
		u.opening[id] = opening{due: due}
		u.queries = append(u.queries, protocol.Query{ID: id, Query: queries[i], Params: p.params})
	}
	u.crowd.tally.Add(measure.Opens, due, int64(len(p.ids)))
}

func (u *user) open(queries []json.RawMessage, params workload.Values) []uint32 {
	ids := u.device.open(queries, params)
	if _, isThin := u.device.(*thin); !isThin { // a spot check needs each query as the node has it
		queries = slices.Clone(queries)
		for i, text := range queries {
			queries[i] = query.WithAssertions(text)
		}
	}
	u.subscriptions.opened(ids, queries, params)
	return ids
}

// navigateAfter plans a pane's next draw. It comes whether or not the last was answered.
func (u *user) navigateAfter(p *pane, last measure.Time) {
	due := last.Add(time.Duration(min(u.random.ExpFloat64()*p.EveryS, 1e6) * float64(time.Second)))
	p.timer = time.AfterFunc(u.crowd.clock.Until(due), func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.retired || u.crowd.stopped.Load() {
			return
		}
		u.close(p.ids)
		u.openPane(p, due)
		u.navigateAfter(p, due)
	})
}

func (u *user) close(ids []uint32) {
	for _, id := range ids {
		if o, waiting := u.opening[id]; waiting {
			o.closed = u.crowd.clock.Now()
			u.opening[id] = o
		}
	}
	u.device.close(ids)
}

// write reports whether the user is one that can make this kind of write.
func (u *user) write(kind *workload.ClientWrite, due measure.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	p := u.panes[kind.Pane]
	if u.retired || u.arrival.loaded != nil || p == nil && kind.Pane != "" {
		return false
	}
	// A thin device knows nothing of temporary ids.
	if _, isFull := u.device.(*full); kind.Follows != "" || kind.InChain() && !isFull {
		return false
	}
	var params workload.Values
	if p != nil {
		params = p.params
	}
	for kind, ops := range kind.Chain(u.random, time.UnixMicro(int64(u.crowd.clock.Now())), params, u.claims) {
		if t, ok := u.device.(*thin); ok && u.scenario == nil {
			u.crowd.timeline.actions.begin(t.client, action{write: t.nextWrite(), due: due, seat: u.seat})
		}
		if err := u.device.write(ops, kind); err != nil {
			u.crowd.miss(measure.NeverSettled, due, err)
		} else {
			u.writing = append(u.writing, writing{due, kind})
		}
	}
	return true
}

func (u *user) isQuiet() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.waitsForNothing()
}

func (u *user) waitsForNothing() bool {
	for _, o := range u.opening {
		if o.closed == 0 {
			return false
		}
	}
	return u.live && len(u.writing) == 0
}

// retire reports whether the user was quiet, and so will now stay quiet.
func (u *user) retire() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.retired = u.waitsForNothing() && len(u.opening) == 0
	return u.retired
}

func (u *user) endLive() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.endedLive = u.live && u.device.end()
	if u.endedLive && u.checkedAtEnd {
		u.snapshot(true)
	}
	return u.endedLive
}

// leave ends the user, and counts all that it never got. If it stayed, the writes have stopped.
func (u *user) leave(stayed bool) {
	u.mu.Lock()
	u.retired = true
	for _, p := range u.panes {
		if p.timer != nil {
			p.timer.Stop()
		}
	}
	u.mu.Unlock()
	u.device.stop(stayed)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.countUnanswered()
	if !stayed && u.checkedAtEnd {
		u.snapshot(false)
	}
	if u.live {
		u.crowd.countLive(u, -1)
	}
	// A user is only replaced while it is connected. If its node died just after, that is a dropped connection, but no
	// outage that could have ended: it never tried to come back.
	if u.outage != nil && u.scenario == nil && stayed {
		u.crowd.tally.Outage(*u.outage)
	}
	if stayed && !u.live && !u.endedLive {
		u.crowd.violation(u, verdict.Converges, "a client was still without a node after the faults had ended", nil)
	} else {
		u.crowd.timeline.audit(u, stayed)
	}
	u.replica.forget()
}

func (u *user) countUnanswered() {
	if u.arrival.loaded != nil {
		u.crowd.miss(measure.NeverLoaded, u.arrival.due, "by the end")
		return
	}
	for _, o := range u.opening {
		if o.closed != 0 {
			u.waited(measure.Open, o.due, o.closed)
			continue
		}
		u.crowd.miss(measure.NeverOpened, o.due, "by the end")
		u.crowd.violation(u, verdict.Converges, "a query was never answered", nil)
	}
	for _, w := range u.writing {
		u.crowd.miss(measure.NeverSettled, w.due, "by the end")
		u.crowd.violation(u, verdict.Converges, "a write was never settled", w.kind.Name)
	}
}

func (u *user) waited(wait measure.Wait, from, until measure.Time) {
	if u.scenario == nil {
		u.crowd.tally.Waited(wait, from, until)
		u.crowd.tally.NoteStall(u.seat, from, until)
		u.crowd.timeline.attack.waited(u.crowd.tally, u.claims["sub"], from, until)
	}
}

func (u *user) queryName(id uint32) string {
	for _, p := range u.panes {
		if i := slices.Index(p.ids, id); i >= 0 {
			return p.names[i]
		}
	}
	return "a closed query"
}
