// Package observe conducts a run against a cluster that is already up. It gathers the parts, reads the lab's slot, sets
// the schedule, and collects what everyone measured. It starts no process, and the parts may be on any machine.
//
// Run starts its own goroutines. One lock guards all that they gather.
package observe

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

const (
	idleTime     = time.Second // in which monitors can join
	nodePatience = time.Minute // to reach the last commit
	slotPatience = 2 * time.Minute
	partPatience = 5 * time.Minute // for a part to wind down, which it bounds itself unless its machine is gone
)

// Config describes a run.
type Config struct {
	Name     string // of the workload
	Plan     *part.Plan
	Listener net.Listener // where the parts join; Run closes it
	Loaders  int
	Writers  int
	Dir      string // for what the checker needs

	Admins     []string // of the nodes, for their counters and profiles
	ProfileDir string   // if set, gets each node's profiles of the measured seconds
	EngineRole string   // as which Levada logs in to Postgres

	// Processes lists those on this machine that no monitor reports. It may be nil.
	Processes func() []measure.Process
	// Injure, if set, is called when the measured seconds begin. The run does not end before it has returned.
	Injure func(ctx context.Context, load Load) ([]part.Fault, []check.Hindrance, error)
}

// Load is what a fault can know and ask of the load. Any goroutine may use it.
type Load struct {
	Clock *measure.Clock
	// Healthy returns how many healthy clients were served at an address, as of a second ago at most.
	Healthy func(addr string) int
	// Leaning returns how many of those were sure to resume by a record.
	Leaning func(addr string) int
	// Storm has half of the clients replaced as soon as they have loaded, until some time.
	Storm func(until measure.Time)
	// Release lets the load stop once the measured seconds are over. Until then, or until Injure returns, it goes on.
	Release func()
}

// Observation is all that was measured.
type Observation struct {
	Name       string // of the workload
	Plan       *part.Plan
	Loaders    int
	Arrival    measure.Time // when the first client was let in
	Schedule   part.Schedule
	Tally      *measure.Tally
	Usage      []measure.Usage
	Machines   []measure.MachineUsage
	Faults     []part.Fault
	Hindrances []check.Hindrance
	ByteOrder  map[string][]string // as in check.Config
	ClockDoubt time.Duration
	Stats      []NodeStats
	IdleHeap   int64  // live bytes in all nodes, before the first client
	Reads      *Reads // nil if Postgres could not tell
}

// observer is the state of one Run.
type observer struct {
	Config
	workload *workload.Workload
	layouts  *layouts // belongs to the capture's goroutine
	clock    *measure.Clock
	fail     context.CancelCauseFunc
	fenced   chan uint64

	mu       sync.Mutex
	seen     Observation
	members  []*member
	unsent   []part.Commit
	lastMiss string // not yet shown
}

// Run returns an error if the run could not be finished. Whether it was right is for Check and the report to say.
func Run(ctx context.Context, config Config) (*Observation, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	o := &observer{
		Config: config, clock: measure.NewClock(), fail: fail, fenced: make(chan uint64, 1),
		seen: Observation{Name: config.Name, Plan: config.Plan, Loaders: config.Loaders, Tally: measure.NewTally()},
	}
	defer o.Listener.Close()
	if err := o.prepare(ctx); err != nil {
		return nil, err
	}
	keeper, err := o.followClock(ctx)
	if err != nil {
		return nil, err
	}
	capturing, err := capture.Start(ctx, capture.Config{
		Upstream: o.Plan.Upstream, Standby: o.Plan.Standby, Dir: filepath.Join(o.Dir, captureDir),
		OnStart:  func(tables []capture.Table) { o.layouts.take(0, tables) },
		OnCommit: o.committed, Convert: func(stamp time.Time) time.Time { return keeper.convert(ctx, stamp) },
	})
	if err != nil {
		return nil, err
	}
	go o.accept(ctx)
	var watching sync.WaitGroup // it calls Processes, which may last no longer than Run
	watching.Go(func() { o.watch(ctx) })
	defer func() { fail(nil); watching.Wait() }()
	o.watchNodes(ctx)
	err = o.conduct(ctx)
	finishing, cancel := context.WithTimeout(ctx, slotPatience)
	defer cancel()
	if finishErr := capturing.Finish(finishing); err == nil {
		err = finishErr
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	seen := o.seen
	seen.Tally = seen.Tally.Snapshot()
	return &seen, errors.Join(err, seen.save(o.Dir))
}

func (o *observer) prepare(ctx context.Context) (err error) {
	if o.workload, err = o.Plan.Workload(); err != nil {
		return err
	}
	if err := o.workload.Check(ctx, o.Plan.Upstream); err != nil {
		return err
	}
	o.layouts, o.seen.ByteOrder = newLayouts(o.workload.Config("")), o.workload.ByteOrder()
	histories := filepath.Join(o.Dir, historiesDir)
	return errors.Join(os.RemoveAll(histories), os.MkdirAll(histories, 0o755),
		os.WriteFile(filepath.Join(o.Dir, rulesFile), o.workload.RulesJSON(), 0o644))
}

func (o *observer) conduct(ctx context.Context) error {
	measure.Sleep(ctx, idleTime)
	if err := o.awaitAll(ctx, func(*member) bool { return true }); err != nil {
		return err
	}
	endReads, idleHeap := o.watchReads(ctx), o.idleHeap(ctx)
	o.gather(func(seen *Observation) { seen.IdleHeap = idleHeap })
	feed := o.assign(ctx)
	defer feed.stop()
	if err := o.awaitAll(ctx, func(m *member) bool { return m.loaded }); err != nil {
		return err
	}
	if err := o.measure(ctx, o.schedule()); err != nil {
		return err
	}
	slog.Info("the load has stopped; waiting for every client to converge")
	ctx, cancel := context.WithTimeoutCause(ctx, partPatience, errors.New("a part of the run never finished"))
	defer cancel()
	if err := o.awaitAll(ctx, func(m *member) bool { return m.quiet }); err != nil {
		return err
	}
	last, err := o.fence(ctx)
	if err != nil {
		return err
	}
	o.awaitNodes(ctx, last)
	feed.flush()
	o.tell(part.Clients, part.Order{Finish: true})
	if err := o.awaitAll(ctx, func(m *member) bool { return m.done }); err != nil {
		return err
	}
	reads := endReads()
	o.gather(func(seen *Observation) { seen.Reads = reads })
	return nil
}

func (o *observer) gather(update func(seen *Observation)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	update(&o.seen)
}

func (o *observer) assign(ctx context.Context) *feed {
	o.gather(func(seen *Observation) { seen.Arrival = o.clock.Now() })
	for _, kind := range []part.Kind{part.Clients, part.Writers} {
		members := o.membersOf(kind)
		for i, m := range members {
			_ = m.Send(part.Order{Assignment: &part.Assignment{Plan: o.Plan, Index: i, Of: len(members)}}) // see tell
		}
	}
	return o.startFeed(ctx)
}

func (o *observer) schedule() part.Schedule {
	start := o.clock.Now().Add(1200 * time.Millisecond).Second()
	from := start + measure.Second(o.Plan.WarmupSeconds)
	schedule := part.Schedule{Start: start, From: from, To: from + measure.Second(o.Plan.Seconds)}
	o.gather(func(seen *Observation) { seen.Schedule = schedule })
	o.tell(part.Clients, part.Order{Schedule: &schedule})
	o.tell(part.Writers, part.Order{Schedule: &schedule})
	slog.Info("all clients are loaded", "warm_up_s", o.Plan.WarmupSeconds, "seconds", o.Plan.Seconds,
		"measuring_from", time.Unix(int64(from), 0).Format(time.TimeOnly))
	return schedule
}

// measure returns when the measured seconds, the profiles and the faults are over.
func (o *observer) measure(ctx context.Context, schedule part.Schedule) error {
	measure.Sleep(ctx, o.clock.Until(schedule.From.Start()))
	var profiles sync.WaitGroup
	defer profiles.Wait()
	for i, admin := range o.Admins {
		if o.ProfileDir != "" {
			profiles.Go(func() { o.profile(ctx, admin, fmt.Sprint("node", i)) })
		}
	}
	release := sync.OnceFunc(func() {
		o.tell(part.Clients, part.Order{Stop: true})
		o.tell(part.Writers, part.Order{Stop: true})
	})
	if o.Injure != nil && ctx.Err() == nil {
		storm := func(until measure.Time) { o.tell(part.Clients, part.Order{Storm: until}) }
		load := Load{Clock: o.clock, Healthy: o.healthy, Leaning: o.leaning, Storm: storm, Release: release}
		faults, hindrances, err := o.Injure(ctx, load)
		if err != nil {
			o.fail(fmt.Errorf("the fault went wrong: %w", err))
		}
		o.gather(func(seen *Observation) {
			seen.Faults = slices.Concat(seen.Faults, faults)
			seen.Hindrances = slices.Concat(seen.Hindrances, hindrances)
		})
	}
	release()
	measure.Sleep(ctx, o.clock.Until(schedule.To.Start()))
	return context.Cause(ctx)
}
