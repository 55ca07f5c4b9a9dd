package engine

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/hub"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/protocol"
)

// run is one unbroken run of ticks, with its hub and its workers.
type run struct {
	config  Config
	env     ivm.Env
	limits  hub.Limits
	started time.Time
	running sync.WaitGroup // the workers, and those who have borrowed a snapshot

	// What State reads without the lock.
	schema     atomic.Pointer[gateway.State] // the part that only a migration changes
	version    atomic.Uint64
	late       atomic.Int64 // sched.Queue.Late
	behind     atomic.Int64 // sched.Queue.Behind
	opening    atomic.Int64 // tasks that wait to open queries
	strained   atomic.Int64 // when a tick last found tasks overdue
	ticked     atomic.Int64 // when the last tick was taken, or the next was let in
	tickWaits  atomic.Bool  // for the end of a round
	tickWaited atomic.Int64 // how long the last tick did
	worked     atomic.Int64 // when a worker last finished a batch
	stopped    atomic.Bool  // set under the lock

	mu        spinLock
	hub       *hub.Hub
	work      sync.Cond
	roundOver sync.Cond
	awake     int // workers that are not waiting for work, or have been told to stop waiting
	unsure    int // those of them whose batch may take a whole slice
	alarm     *time.Timer
	alarmAt   time.Duration
	busy      time.Duration // all the time that workers have been awake
	ticks     int64
	patches   pace.Rate

	abandoned bool // a panic has stopped it
}

var (
	errStopped  = protocol.Errorf(protocol.Unavailable, "the node is replacing its copy, or stopping")
	errNewEpoch = protocol.Errorf(protocol.NewEpoch, "a new epoch has begun, so the node is replacing its copy")
)

func startRun(config Config, x *indexes, epoch row.Epoch, first store.Tick) *run {
	views := config.Budget.views(&x.advisor)
	r := &run{config: config, env: views.Env, limits: config.Budget.limits(), started: time.Now(), awake: config.Workers}
	r.work.L, r.roundOver.L = &r.mu, &r.mu
	r.strained.Store(int64(-time.Hour))
	r.hub = hub.New(hub.Config{
		Epoch: epoch, Compiler: compilers(config), Views: views, Limits: r.limits,
		Grace: config.Grace, Recover: config.recovers,
	}, first)
	r.publishSchema(epoch.ID)
	r.version.Store(first.Version)
	r.alarm = time.AfterFunc(time.Hour, func() { r.do(func(*hub.Hub) { r.alarmAt = 0 }) })
	for range config.Workers {
		r.running.Go(r.runWorker)
	}
	return r
}

func (r *run) now() time.Duration { return time.Since(r.started) }

// compilers returns the function that makes the compiler of each schema in turn. That is called under the lock, so it reads
// none of the rules or declarations.
func compilers(config Config) func(*row.Schema) *query.Compiler {
	var compiler *query.Compiler
	var declared *declare.Set
	return func(schema *row.Schema) *query.Compiler {
		compiler, declared = query.CompilerOf(schema, compiler), declare.Of(schema, declared)
		compiler.Policy = declared.Policy(!config.DeclaredOnly, config.Log)
		return compiler
	}
}

func (r *run) publishSchema(epoch string) {
	state := &gateway.State{Ready: true, Epoch: row.Epoch{ID: epoch, Schema: r.hub.Compiler().Schema()}}
	state.Public = r.hub.Public()
	r.schema.Store(state)
}

// do calls f under the lock, and then has the workers take up what it has queued. It reports false if the run had stopped.
func (r *run) do(f func(*hub.Hub)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped.Load() {
		return false
	}
	r.guard(func() {
		r.hub.SetTime(r.now())
		f(r.hub)
		r.poll()
		r.dispatch()
	})
	return true
}

// poll queues what time has made due, sets the alarm for the rest, and stops the run if the copy is damaged.
func (r *run) poll() {
	// Alarms that are close together share a wake-up.
	const leastSleep = 4 * time.Millisecond
	if err := r.hub.Err(); err != nil && !r.stopped.Load() {
		r.stop(errStopped)
		r.reportDamage(err)
	}
	if r.stopped.Load() {
		return
	}
	now := r.hub.Queue().Now
	if next := max(r.hub.Poll(), now+leastSleep); r.alarmAt == 0 || next < r.alarmAt {
		r.alarmAt = next
		r.alarm.Reset(next - now)
	}
	if r.tickWaits.Load() && r.hub.WantsTick() {
		r.roundOver.Signal()
	} else if r.tickWaits.Load() {
		r.noteStrain(now)
	}
}

const (
	// batchTime is about how much work a worker takes at once, so that tiny tasks share the cost of the lock.
	batchTime = 100 * time.Microsecond
	// wakeTime is the backlog for which one more worker is woken. Waking a core costs about as much as a few tasks do.
	wakeTime = 300 * time.Microsecond
	// rushTime is the backlog from which the process needs all its cores at once.
	rushTime = 10 * time.Millisecond
)

// dispatch wakes as many workers as the waiting tasks call for.
func (r *run) dispatch() {
	queue := r.hub.Queue()
	backlog := queue.Backlog()
	r.late.Store(int64(queue.Late()))
	r.behind.Store(int64(queue.Behind()))
	r.opening.Store(int64(queue.Waiting(sched.Opening, sched.Arriving)))
	if backlog == 0 && !r.env.Rows.HasGarbage() {
		return
	}
	for wanted := min(r.unsure+1+int(backlog/wakeTime), r.config.Workers); r.awake < wanted; r.awake++ {
		r.work.Signal()
	}
	if backlog > rushTime || r.hub.Views().IsMatching() {
		cores.Burst()
	}
}

func (r *run) runWorker() {
	var batch []*sched.Run
	r.mu.Lock()
	defer r.mu.Unlock()
	for since := r.now(); !r.stopped.Load(); {
		batch = batch[:0]
		r.guard(func() {
			r.hub.SetTime(r.now())
			r.poll()
			if r.takeBatch(&batch); len(batch) == 0 {
				r.poll() // a task that had nothing to run may have set an alarm
			}
		})
		if len(batch) == 0 && r.stopped.Load() {
			return
		}
		if len(batch) == 0 && r.hub.Queue().Idle() && !r.env.Rows.CanSweep() { // whoever ends a turn looks again
			if r.dispatch(); !r.stopped.Load() {
				r.busy, r.awake = r.busy+r.now()-since, r.awake-1
				r.work.Wait()
				since = r.now()
			}
			continue
		}
		unsure := len(batch) > 0 && batch[len(batch)-1].Class() != sched.Upkeep
		r.unsure += count(unsure)
		r.dispatch()
		turn := r.env.Rows.Begin()
		r.mu.Unlock()
		batch = slices.DeleteFunc(batch, r.stepsAside)
		turn.End()
		crash := r.sweep()
		if now := r.now(); now-since > workerTurn(time.Duration(r.late.Load())) {
			runtime.Gosched() // the follower and the sockets share the cores with the workers
			r.mu.Lock()
			r.busy, since = r.busy+now-since, r.now()
		} else {
			r.mu.Lock()
		}
		if crash != nil {
			r.abandon(crash)
		}
		r.unsure -= count(unsure)
		r.hub.SetTime(r.now())
		r.worked.Store(int64(r.hub.Queue().Now))
		for i, run := range batch {
			r.guard(func() { r.hub.End(run) })
			batch[i] = nil
		}
	}
}

// sweep returns the panic by which a double release shows, or nil.
func (r *run) sweep() *sched.Panic {
	if !r.env.Rows.CanSweep() {
		return nil
	}
	return r.attempt(func() { r.env.Rows.Sweep() })
}

// stepsAside runs a slice, and reports whether that has to wait for the disk. It then goes on in a goroutine of its own, so
// the miss delays no other task.
func (r *run) stepsAside(run *sched.Run) bool {
	if run.TrySlice() {
		return false
	}
	r.running.Go(func() {
		run.Slice()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.guard(func() {
			r.hub.SetTime(r.now())
			r.hub.End(run)
			r.poll()
			r.dispatch()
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
func (r *run) takeBatch(batch *[]*sched.Run) {
	for work := time.Duration(0); work < batchTime && !r.stopped.Load(); {
		run := r.hub.Next()
		if run == nil {
			break
		}
		*batch, work = append(*batch, run), work+run.Expected()
		if class := run.Class(); !class.KeepsUp() {
			break
		}
	}
}

// strainedWhenLate is how overdue tasks must be to show that the engine is short of cores.
const strainedWhenLate = 20 * time.Millisecond

func (r *run) noteStrain(now time.Duration) {
	if time.Duration(r.late.Load()) > strainedWhenLate {
		r.strained.Store(int64(now))
	}
}

// awaitRound returns when the hub wants its next tick, or the run has stopped.
func (r *run) awaitRound() {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := r.now()
	if !r.stopped.Load() && !r.hub.WantsTick() { // the workers may be in their last slices, and not have polled since
		r.guard(func() { r.hub.SetTime(began); r.poll(); r.dispatch() })
	}
	for !r.stopped.Load() && !r.hub.WantsTick() {
		r.tickWaits.Store(true)
		r.roundOver.Wait()
	}
	r.ticked.Store(int64(r.now()))
	r.tickWaited.Store(int64(r.now() - began))
	r.tickWaits.Store(false)
}

// roundTime returns how long ticks now wait for their rounds. The queue's own lateness starts from nothing in each.
func (r *run) roundTime() time.Duration {
	since, last := r.now()-time.Duration(r.ticked.Load()), time.Duration(r.tickWaited.Load())
	if r.tickWaits.Load() {
		return max(since, last)
	}
	return max(last-since, 0)
}

func (r *run) tick(t store.Tick) {
	r.noteStrain(r.now())
	load := r.config.Load()
	// A logical subscriber's commits have the times of their origin, which the follower's clock allows for.
	load.Covered = min(max(t.Time.Sub(t.Oldest), 0), r.config.Behind())
	if !r.do(func(h *hub.Hub) {
		h.Pacer = pace.New(r.config.Hold, load, r.patches.Note(h.Queue().Now, h.Stats.Patches))
		h.Stage(t)
	}) {
		t.Snapshot.Release()
		return
	}
	for done := false; !done && !r.stopped.Load(); {
		crash := r.attempt(r.hub.Views().Match)
		r.do(func(h *hub.Hub) {
			if crash != nil {
				panic(crash)
			} else if done = h.Publish(); done {
				r.published(h)
			}
		})
	}
}

func (r *run) published(h *hub.Hub) {
	if epoch := r.schema.Load().Epoch; epoch.Schema != h.Compiler().Schema() {
		r.publishSchema(epoch.ID)
		r.config.Log.Info("the schema has changed, or an index is built",
			"schema", h.Compiler().Schema().Number, "version", h.Version())
	}
	r.version.Store(h.Version())
	r.ticked.Store(int64(r.now()))
	r.ticks++
}

// stop sends every client away, and has the workers end. The caller holds the lock.
func (r *run) stop(reason *protocol.Error) {
	r.stopped.Store(true)
	r.alarm.Stop()
	r.hub.Shutdown(reason)
	r.work.Broadcast()
	r.roundOver.Broadcast()
}

// end returns when every snapshot has been released.
func (r *run) end(reason *protocol.Error) {
	r.do(func(*hub.Hub) { r.stop(reason) })
	r.running.Wait()
	r.guard(r.hub.Close)
	r.env.Rows.Close()
}
