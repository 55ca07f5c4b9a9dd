// Package load makes a run's traffic, and measures what its clients get.
//
// A load process has a crowd of users. Each user navigates and writes through a device: a thin one, which speaks the
// protocol and keeps only keys and hashes, or a full Go client, whose history goes to the checker. Every user is
// measured. A user's lock guards it and its thin device; the timeline belongs to its own goroutine.
package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/lab/part"
)

const (
	loadingForNode   = 32 // users that a node is asked to load at once, before the clock starts
	loggedViolations = 20
	restSeconds      = 60               // how long a client's line of clients.sql is out of use after it has left
	patience         = 60 * time.Second // for what should take a second; after it, that is a miss
	lingering        = 2 * time.Second  // after the last delivery of a commit, for rows that only the checker knows to expect
)

// crowd is the users of one load process.
type crowd struct {
	ctx       context.Context
	share     *part.Assignment
	plan      *part.Plan
	workload  *workload.Workload
	queries   map[string]json.RawMessage // the workload's, as a client sends them
	paneNames []string
	clock     *measure.Clock
	tally     *measure.Tally
	timeline  *timeline
	dialer    *network.Dialer
	histories string // a folder
	schemas   sync.Map
	snapshots snapshots

	seats   []atomic.Pointer[user]
	roles   []role            // by seat
	resting []workload.Client // belongs to the ramp, and is then guarded by seating
	serial  uint64            // likewise
	seating sync.Mutex
	leaving sync.WaitGroup

	stopped    atomic.Bool // no more navigation
	live       atomic.Int64
	violations violations
	patches    atomic.Int64
	delivered  atomic.Int64 // counts the patches that only commits can have caused
	lastMiss   atomic.Value // a string
	healthy    sync.Map     // for each node's address, an *atomic.Int64 of the live users that have no scenario
}

// Clients is the work of a load process. Its sockets come from the source address, if that is not nil. The command, if
// there is one, starts a program that runs guests.
func Clients(
	ctx context.Context, link *part.Link, share *part.Assignment, source net.IP, guestCommand string,
) (*measure.Tally, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &crowd{
		ctx: ctx, share: share, plan: share.Plan, clock: link.Clock, tally: measure.NewTally(),
		dialer: network.NewDialer(source, share.Plan.Authority),
	}
	c.dialer.Spares = c.plan.Spares
	var err error
	if c.histories, err = os.MkdirTemp("", "levada-histories-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(c.histories)
	c.timeline = newTimeline(c.tally)
	go c.timeline.run(ctx, link.Commits)
	go link.Report(ctx, part.Self(measure.Clients, share.Index), c.status)
	go c.watchSelf(ctx)
	if err := errors.Join(c.list(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	if err := c.ramp(ctx); err != nil {
		return nil, err
	}
	driller := c.drillBeforeLoad(ctx)
	guests, err := c.inviteGuests(ctx, guestCommand)
	if err != nil {
		return nil, err
	}
	link.Tell(part.News{Loaded: true})
	schedule, err := part.Await(ctx, link.Schedule)
	if err != nil {
		return nil, err
	}
	var acting sync.WaitGroup
	loading := link.Load(ctx, schedule)
	acting.Go(func() { guests.act(loading) })
	acting.Go(func() { driller.drillUnderLoad(loading) })
	acting.Go(func() { c.storm(loading, &link.StormEnds) })
	c.act(loading)
	acting.Wait()
	c.await(ctx, (*user).isQuiet)
	link.Tell(part.News{Quiet: true})
	if _, err := part.Await(ctx, link.Finish); err != nil {
		return nil, err
	}
	c.finish(ctx, schedule)
	if err := guests.leave(); err != nil {
		return nil, err
	}
	return c.tally.Snapshot(), errors.Join(c.saveSnapshots(), sendHistories(link, c.histories), context.Cause(ctx))
}

// list fetches the crowd's clients, and further ones to replace those that leave, so that a newcomer does not find its
// own views still warm.
func (c *crowd) list(ctx context.Context) (err error) {
	if c.workload, err = c.plan.Workload(); err != nil {
		return err
	}
	c.queries = map[string]json.RawMessage{}
	for name, text := range c.workload.Queries {
		if c.queries[name] = text; !c.plan.NoAssertions {
			c.queries[name] = query.WithAssertions(text)
		}
	}
	if err := c.workload.Check(ctx, c.plan.Upstream); err != nil {
		return err
	}
	c.paneNames = c.workload.PaneNames()
	from, to := c.share.Share(c.plan.Clients)
	c.seats = make([]atomic.Pointer[user], to-from)
	c.dialer.Spread(len(c.seats), c.plan.Nodes)
	c.roles = c.cast()
	if c.resting, err = c.workload.ListClients(ctx, c.plan.Upstream, c.plan.Data, from+1, to); err != nil {
		return err
	}
	if err := c.checkWritable(); err != nil {
		return err
	}
	rest := min(restSeconds, c.plan.Seconds+c.plan.WarmupSeconds)
	from, to = c.share.Share(int(math.Ceil(min(1, c.plan.Churn*float64(rest)) * float64(c.plan.Clients))))
	spares, err := c.workload.ListClients(ctx, c.plan.Upstream, c.plan.Data, c.plan.Clients+from+1, c.plan.Clients+to)
	if err != nil {
		c.tally.Event("clients.sql has no clients beyond the run's, so each that left came back as a new group")
		spares = nil
	}
	c.resting = append(c.resting, spares...)
	return nil
}

// goClientAsserts reports whether the Go client would change a query's text to ask for an assertion.
func (c *crowd) goClientAsserts(name string) bool {
	return !bytes.Equal(query.WithAssertions(c.queries[name]), c.queries[name])
}

// ramp seats the users, no faster than the nodes load them.
func (c *crowd) ramp(ctx context.Context) error {
	places := make(chan struct{}, max(4, loadingForNode*len(c.plan.Nodes)/c.share.Of))
	take := func() error {
		select {
		case places <- struct{}{}:
			return nil
		case <-time.After(patience):
			return fmt.Errorf("no client has finished loading for %v; so far: %v", patience, c.tally.Snapshot().Events)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for seat := range c.seats {
		if err := take(); err != nil {
			return err
		}
		if err := c.seat(seat, c.clock.Now(), measure.RampLoad, func() { <-places }); err != nil {
			return err
		}
	}
	for range cap(places) {
		if err := take(); err != nil {
			return err
		}
	}
	return nil
}

// seat puts a new user in a seat. It calls loaded when all the user's first queries are answered.
func (c *crowd) seat(seat int, due measure.Time, wait measure.Wait, loaded func()) error {
	c.serial++
	firstSeat, _ := c.share.Share(c.plan.Clients)
	u := &user{
		crowd: c, who: c.resting[0], name: fmt.Sprintf("client-%d-%d", c.share.Index, c.serial),
		seat: int32(firstSeat + seat), random: c.random(c.serial),
		arrival: arrival{due: due, wait: wait, loaded: loaded},
	}
	c.resting = c.resting[1:]
	u.scenario = c.roles[seat].scenario
	if err := u.start(c.roles[seat].full); err != nil {
		return err
	}
	c.seats[seat].Store(u)
	return nil
}

func (c *crowd) random(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(c.plan.Draws, uint64(c.share.Index+1)<<40|stream))
}

func (c *crowd) users() (users []*user) {
	for seat := range c.seats {
		users = append(users, c.seats[seat].Load())
	}
	return users
}

// await returns when each user has been seen done, or patience has run out.
func (c *crowd) await(ctx context.Context, done func(*user) bool) {
	deadline := time.Now().Add(patience)
	for _, u := range c.users() {
		for !done(u) && time.Now().Before(deadline) && measure.Sleep(ctx, 20*time.Millisecond) {
		}
	}
}

// finish gives every user the time to converge, and counts what it then still lacks.
func (c *crowd) finish(ctx context.Context, schedule part.Schedule) {
	deadline := time.Now().Add(patience)
	for seen := int64(-1); seen != c.delivered.Load() && time.Now().Before(deadline) && ctx.Err() == nil; {
		seen = c.delivered.Load()
		measure.Sleep(ctx, lingering)
	}
	deadline = time.Now().Add(patience)
	c.await(ctx, func(u *user) bool { return u.isQuiet() && c.timeline.isCurrent(ctx, u) })
	for _, u := range c.users() {
		c.leaving.Go(func() {
			// Nodes that even out their load may be handing this one over just now.
			for !u.endLive() && time.Now().Before(deadline) && measure.Sleep(ctx, 20*time.Millisecond) {
			}
			u.leave(true)
		})
	}
	c.leaving.Wait()
	c.timeline.close(ctx, schedule)
}

func (c *crowd) countLive(u *user, change int64) {
	c.live.Add(change)
	if u.scenario == nil {
		count, _ := c.healthy.LoadOrStore(u.addr, new(atomic.Int64))
		count.(*atomic.Int64).Add(change)
	}
}

// leaning counts, by address, the healthy clients that would name their records if they lost their sockets now.
func (c *crowd) leaning() map[string]int {
	counts := map[string]int{}
	for _, u := range c.users() {
		if u == nil || u.scenario != nil {
			continue
		}
		u.mu.Lock()
		if t, ok := u.device.(*thin); ok && u.live && t.leansOnRecord() && u.replica.hasRecord() {
			counts[u.addr]++
		}
		u.mu.Unlock()
	}
	return counts
}

func (c *crowd) status(status *part.Status) {
	if c.plan.LeanOnRecords && c.live.Load() > 0 { // before that, there may be no seats yet
		status.Leaning = c.leaning()
	}
	status.Healthy = map[string]int{}
	for addr, count := range c.healthy.Range {
		status.Healthy[addr.(string)] = int(count.(*atomic.Int64).Load())
	}
	status.Live = int(c.live.Load())
	status.LastMiss, _ = c.lastMiss.Swap("").(string)
	status.Recent = c.tally.TakeRecent()
	for miss := range measure.Misses {
		status.Misses += c.tally.Total(func(measure.Second) bool { return true }, miss)
	}
}

// miss counts one, and says why.
func (c *crowd) miss(kind measure.Count, at measure.Time, why any) {
	c.tally.Add(kind, at, 1)
	text := fmt.Sprintf("%s: %v", kind, why)
	c.tally.Event("%s", text)
	c.lastMiss.Store(text)
}

func (c *crowd) violation(u *user, promise verdict.Promise, what string, detail any) {
	c.violations.add(c.tally, promise, what, "client", u.name, "claims", string(u.who.Claims), "detail", detail)
}

// violations counts each in a tally, and logs the first few with their details.
type violations struct{ count atomic.Int64 }

func (v *violations) add(tally *measure.Tally, promise verdict.Promise, what string, details ...any) {
	text := fmt.Sprintf("promise %d (%s)", int(promise), what)
	if v.count.Add(1) <= loggedViolations {
		slog.Error(text, details...)
	}
	tally.Violation("%s", text)
}
