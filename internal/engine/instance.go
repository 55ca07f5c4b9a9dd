package engine

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/protocol"
)

// instance is the engine for one unbroken sequence of ticks, with its hub and its workers.
type instance struct {
	config  Config
	env     ivm.Env
	limits  groups.Limits
	started time.Time
	running sync.WaitGroup // the workers, and those who have borrowed a snapshot

	// What State reads without the lock.
	schema     atomic.Pointer[gateway.State] // the part that only a migration changes
	version    atomic.Uint64
	late       atomic.Int64 // sched.Queue.Late
	behind     atomic.Int64 // sched.Queue.Behind
	opening    atomic.Int64 // tasks that wait to open queries
	ticked     atomic.Int64 // when the last tick was taken, or the next was let in
	tickWaits  atomic.Bool  // for the end of a round
	tickWaited atomic.Int64 // how long the last tick did
	worked     atomic.Int64 // when a worker last finished a batch
	tickGap    atomic.Int64 // as the pacer wants it after the last tick
	stopped    atomic.Bool  // set under the lock

	mu        spinLock
	hub       *groups.Hub
	work      sync.Cond
	roundOver sync.Cond
	awake     int // workers that are not waiting for work, or have been told to stop waiting
	unsure    int // those of them whose batch may take a whole slice
	alarm     *time.Timer
	alarmAt   time.Duration
	busy      time.Duration // all the time that workers have been awake
	ticks     int64
	patches   pace.Rate
	settling  pace.Rate // of the patches that settle a write

	abandoned bool // a panic has stopped it
}

var (
	errStopped  = protocol.Errorf(protocol.Unavailable, "the node is replacing its copy, or stopping")
	errNewEpoch = protocol.Errorf(protocol.NewEpoch, "a new epoch has begun, so the node is replacing its copy")
)

func startInstance(config Config, x *indexes, epoch row.Epoch, first store.Tick) *instance {
	views := config.Budget.views(&x.advisor)
	in := &instance{config: config, env: views.Env, limits: config.Budget.limits(), started: time.Now(), awake: config.Workers}
	in.work.L, in.roundOver.L = &in.mu, &in.mu
	in.hub = groups.New(groups.Config{
		Epoch: epoch, Compiler: compilers(config), Views: views, Limits: in.limits,
		Grace: config.Grace, Recover: config.recovers, Cores: config.Workers, Clock: in.now,
	}, first)
	in.publishSchema(epoch.ID)
	in.version.Store(first.Version)
	in.alarm = time.AfterFunc(time.Hour, func() { in.do(func(*groups.Hub) { in.alarmAt = 0 }) })
	for range config.Workers {
		in.running.Go(in.runWorker)
	}
	return in
}

func (in *instance) now() time.Duration { return time.Since(in.started) }

// compilers returns the function that makes the compiler of each schema in turn. That is called under the lock, so it reads
// none of the rules or declarations.
func compilers(config Config) func(*row.Schema) *compile.Compiler {
	var compiler *compile.Compiler
	var declared *declare.Set
	return func(schema *row.Schema) *compile.Compiler {
		compiler, declared = compile.CompilerOf(schema, compiler), declare.Of(schema, declared)
		compiler.Policy, compiler.Zones = declared.Policy(!config.DeclaredOnly, config.KeptUsage, config.Log), config.Zones
		return compiler
	}
}

func (in *instance) publishSchema(epoch string) {
	state := &gateway.State{Ready: true, Epoch: row.Epoch{ID: epoch, Schema: in.hub.Compiler().Schema()}}
	state.Public = in.hub.Public()
	in.schema.Store(state)
}

// do calls f under the lock, and then has the workers take up what it has queued. It reports false if the instance had stopped.
func (in *instance) do(f func(*groups.Hub)) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stopped.Load() {
		return false
	}
	in.guard(func() {
		in.hub.SetTime(in.now())
		f(in.hub)
		in.poll()
		in.dispatch()
	})
	return true
}

// poll queues what time has made due, sets the alarm for the rest, and stops the instance if the copy is damaged.
func (in *instance) poll() {
	// Alarms that are close together share a wake-up.
	const leastSleep = 4 * time.Millisecond
	if err := in.hub.Err(); err != nil && !in.stopped.Load() {
		in.stop(errStopped)
		in.reportDamage(err)
	}
	if in.stopped.Load() {
		return
	}
	now := in.hub.Queue().Now
	if next := max(in.hub.Poll(), now+leastSleep); in.alarmAt == 0 || next < in.alarmAt {
		in.alarmAt = next
		in.alarm.Reset(next - now)
	}
	if in.tickWaits.Load() && in.hub.WantsTick() {
		in.roundOver.Signal()
	}
}

const (
	// batchTime is about how much work a worker takes at once, so that tiny tasks share the cost of the lock.
	batchTime = 100 * time.Microsecond
	// wakeTime is the least backlog for which one more worker is woken. Waking a core costs about as much as a few tasks do.
	wakeTime = 300 * time.Microsecond
	// rushTime is the backlog from which the process needs all its cores at once.
	rushTime = 20 * time.Millisecond
)

// dispatch wakes as many workers as the waiting tasks call for.
func (in *instance) dispatch() {
	queue := in.hub.Queue()
	backlog := queue.Backlog()
	in.late.Store(int64(queue.Late()))
	in.behind.Store(int64(queue.Behind()))
	in.opening.Store(int64(queue.Waiting(sched.Opening, sched.Arriving)))
	if backlog == 0 && !in.env.Rows.HasGarbage() {
		return
	}
	// While ticks are far apart, a round gains nothing by ending in a small part of that time.
	perWorker := wakeTime + max(time.Duration(in.tickGap.Load())-pace.Beat, 0)/4
	for wanted := min(in.unsure+1+int(backlog/perWorker), in.config.Workers); in.awake < wanted; in.awake++ {
		in.work.Signal()
	}
	if backlog > rushTime || in.hub.Views().IsMatching() {
		cores.Burst()
	}
}

func (in *instance) runWorker() {
	var batch []*sched.Fiber
	in.mu.Lock()
	defer in.mu.Unlock()
	for since := in.now(); !in.stopped.Load(); {
		batch = batch[:0]
		in.guard(func() {
			in.hub.SetTime(in.now())
			in.poll()
			if in.takeBatch(&batch); len(batch) == 0 {
				in.poll() // a task that had nothing to run may have set an alarm
			}
		})
		if len(batch) == 0 && in.stopped.Load() {
			return
		}
		if len(batch) == 0 && in.hub.Queue().Idle() && !in.env.Rows.CanSweep() { // whoever ends a turn looks again
			if in.dispatch(); !in.stopped.Load() {
				in.busy, in.awake = in.busy+in.now()-since, in.awake-1
				in.work.Wait()
				since = in.now()
			}
			continue
		}
		unsure := len(batch) > 0 && batch[len(batch)-1].Class() != sched.Upkeep
		in.unsure += count(unsure)
		in.dispatch()
		turn := in.env.Rows.Begin()
		in.mu.Unlock()
		batch = slices.DeleteFunc(batch, in.stepsAside)
		turn.End()
		crash := in.sweep()
		if now := in.now(); now-since > workerTurn(time.Duration(in.late.Load())) {
			runtime.Gosched() // the follower and the sockets share the cores with the workers
			in.mu.Lock()
			in.busy, since = in.busy+now-since, in.now()
		} else {
			in.mu.Lock()
		}
		if crash != nil {
			in.abandon(crash)
		}
		in.unsure -= count(unsure)
		in.hub.SetTime(in.now())
		in.worked.Store(int64(in.hub.Queue().Now))
		for i, fiber := range batch {
			in.guard(func() { in.hub.End(fiber) })
			batch[i] = nil
		}
	}
}

// sweep returns the panic by which a double release shows, or nil.
func (in *instance) sweep() *sched.Panic {
	if !in.env.Rows.CanSweep() {
		return nil
	}
	return in.attempt(func() { in.env.Rows.Sweep() })
}

// stepsAside runs a slice, and reports whether that has to wait for the disk. It then goes on in a goroutine of its own, so
// the miss delays no other task.
func (in *instance) stepsAside(fiber *sched.Fiber) bool {
	if fiber.TrySlice() {
		return false
	}
	in.running.Go(func() {
		fiber.Slice()
		in.mu.Lock()
		defer in.mu.Unlock()
		in.guard(func() {
			in.hub.SetTime(in.now())
			in.hub.End(fiber)
			in.poll()
			in.dispatch()
		})
	})
	return true
}

// workerTurn returns how long a worker keeps its core before it lets the other goroutines run. Go gives each of those one
// turn before the worker has its next. So with hundreds of connections being made, or while the collector has a third of the
// cores, short turns would leave the workers a twentieth of the time. They are longer only while tasks are overdue, which
// users in debt cannot bring about.
func workerTurn(late time.Duration) time.Duration {
	const longest = 8 * time.Millisecond // Go would end it after 10
	return min(max(late/4, sched.SliceTime), longest)
}

func count(set bool) int {
	if set {
		return 1
	}
	return 0
}

// takeBatch takes the most urgent tasks. One that may take long ends the batch, so that no other waits behind it.
func (in *instance) takeBatch(batch *[]*sched.Fiber) {
	for work := time.Duration(0); work < batchTime && !in.stopped.Load(); {
		fiber := in.hub.Next()
		if fiber == nil {
			break
		}
		*batch, work = append(*batch, fiber), work+fiber.Expected()
		if class := fiber.Class(); !class.KeepsUp() {
			break
		}
	}
}

// awaitRound returns when the hub wants its next tick, or the instance has stopped.
func (in *instance) awaitRound() {
	in.mu.Lock()
	defer in.mu.Unlock()
	began := in.now()
	if !in.stopped.Load() && !in.hub.WantsTick() { // the workers may be in their last slices, and not have polled since
		in.guard(func() { in.hub.SetTime(began); in.poll(); in.dispatch() })
	}
	for !in.stopped.Load() && !in.hub.WantsTick() {
		in.tickWaits.Store(true)
		in.roundOver.Wait()
	}
	in.ticked.Store(int64(in.now()))
	in.tickWaited.Store(int64(in.now() - began))
	in.tickWaits.Store(false)
}

// roundTime returns how long ticks now wait for their rounds. The queue's own lateness starts from nothing in each.
func (in *instance) roundTime() time.Duration {
	since, last := in.now()-time.Duration(in.ticked.Load()), time.Duration(in.tickWaited.Load())
	if in.tickWaits.Load() {
		return max(since, last)
	}
	return max(last-since, 0)
}

func (in *instance) tick(t store.Tick) {
	load := in.config.Load()
	// A logical subscriber's commits have the times of their origin, which the follower's clock allows for.
	load.Covered = min(max(t.Time.Sub(t.Oldest), 0), in.config.Behind())
	if !in.do(func(h *groups.Hub) {
		patches, settling := in.patches.Note(h.Queue().Now, h.Stats.Patches), in.settling.Note(h.Queue().Now, h.Stats.Settling)
		gap := load.TickGap(settling / max(patches, 1))
		h.Pacer = pace.New(in.config.Delay, load, patches).Following(h.Pacer, h.Queue().Now, gap)
		in.tickGap.Store(int64(gap))
		h.Stage(t)
	}) {
		t.Snapshot.Release()
		return
	}
	for done := false; !done && !in.stopped.Load(); {
		crash := in.attempt(in.hub.Views().Match)
		in.do(func(h *groups.Hub) {
			if crash != nil {
				panic(crash)
			} else if done = h.Publish(); done {
				in.published(h)
			}
		})
	}
}

func (in *instance) published(h *groups.Hub) {
	if epoch := in.schema.Load().Epoch; epoch.Schema != h.Compiler().Schema() {
		in.publishSchema(epoch.ID)
		in.config.Log.Info("the schema has changed, or an index is built",
			"schema", h.Compiler().Schema().Number, "version", h.Version())
	}
	in.version.Store(h.Version())
	in.ticked.Store(int64(in.now()))
	in.ticks++
}

// stop sends every client away, and has the workers end. The caller owns the lock.
func (in *instance) stop(reason *protocol.Error) {
	in.stopped.Store(true)
	in.alarm.Stop()
	in.hub.Shutdown(reason)
	in.work.Broadcast()
	in.roundOver.Broadcast()
}

// end returns when every snapshot has been released.
func (in *instance) end(reason *protocol.Error) {
	in.do(func(*groups.Hub) { in.stop(reason) })
	in.running.Wait()
	in.guard(in.hub.Close)
	in.env.Rows.Close()
}
