// Package sched decides which work a node does next. It is the one place where users are weighed against each other.
//
// All work for users is a Task in one Queue: compiling a query, hydrating a view, repairing it, and sending a patch. The
// queue only decides the order, so a costly query takes whatever cores are idle and is never refused for its cost alone.
// It throttles tasks for one reason, which is memory: see Queue.MuchMemory.
//
// The order is by due time, as in the virtual clock algorithm for packets. Two things make a task due later:
//
//   - Its Class. A patch is due at once, and an arriving client's query 50 ms later.
//   - Its user's Account. Each user has a 400th of a core as its own. A user who has just had 5 ms of work done has
//     used its share of the next two seconds, so its tasks now come after those that others queue in that time. A user's
//     turns go to its Clients by the same rule.
//
// A user who always has work waiting is backlogged. However many such users there are, they have only a tenth of a core as
// their own, so they run into debt even on a node that has less left over than their shares add up to.
//
// The work of a large change is spread out, and never takes over half of the cores from work that waits (bulk.go). Work is
// counted in prices (price.go), which a Meter corrects where they are far too low.
//
// A task that takes long runs in slices of half a millisecond by its prices, or of one by the clock, and queues again
// between them. Tasks that have lasted for seconds pool some of their turns, so that they end one after another
// (leaders.go). Clients that are loading share their turns with the one that has waited longest in debt (seniority.go).
//
// The package has no clock or lock. Its owner takes one lock around every call but Fiber.Slice, which is how tasks run on
// many cores at once.
package sched

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// Job is something that has work from time to time, such as a view.
type Job interface {
	// Start is called, under the lock, when the job's task has its turn. It returns nil if there is nothing to run.
	Start() Step
}

// Step is one piece of a job's work. It takes what it needs from shared state in Start, and gives back in Finish.
type Step interface {
	// Run does the work without the lock. It must report that work to Spend, and return when that says so.
	Run(f *Fiber)
	// Finish is called once, under the lock. The error is ErrCancelled, a *Panic, or nil.
	Finish(err error)
}

// Task is a job's place in the queue. A job embeds one, so it never runs on two cores at once.
type Task struct {
	Job Job

	payer *Client
	fiber *Fiber // from Start to Finish
	due   time.Duration
	place int32 // in its payer's heap of fresh tasks
	class Class
	state taskState
	// again says that the task was added after it had begun, and so is to be queued in nextClass when it has finished.
	again     bool
	nextClass Class
	// Last says that the task's bulk work is the last step on a change's way, such as a patch. The job keeps it current.
	Last bool
	// Follows says that the task's work was begun by its last step, and so is not to be put off. The job keeps it current.
	Follows bool
	// Flocks says that the job's tasks come by the hundred, in the order of their due times, as patches do.
	Flocks bool
	// Size is about how much work the task will be, for each client that waits for it. The job keeps it current.
	Size Size
	// Worth is for how long a repair keeps its place between slices, since so many clients wait for it. The job keeps it current.
	Worth time.Duration
}

// Size sorts a backlog's tasks. Those of each size are spread out by themselves, from a later start if they are larger. A client that a large
// change barely reaches thus does not wait for the repairs of those that it overwhelms.
type Size uint8

// Each size is several times the one before.
const (
	Small Size = iota
	Medium
	Large
	sizeCount
)

type taskState uint8

const (
	idle taskState = iota
	fresh
	running
	paused
)

// Busy reports whether the task is queued or has begun.
func (t *Task) Busy() bool { return t.state != idle }

// Class returns the class in which the task was last queued.
func (t *Task) Class() Class { return t.class }

// Begun reports whether the task is between its Start and its Finish.
func (t *Task) Begun() bool { return t.state == running || t.state == paused }

// Retainer takes all that a step is given to read, from its Start on. A step that pauses outlasts its rows.Turn, so nothing else
// keeps that. The queue releases it after the step's Finish, however the step has ended. The task must have begun.
func (t *Task) Retainer() *rows.Retainer { return &t.fiber.retainer }

// PriceBy has a meter correct the prices of a step. It is for the step's Start.
func (q *Queue) PriceBy(t *Task, m *Meter) {
	if q.Clock != nil {
		t.fiber.meter, t.fiber.rate = m, m.rate()
	}
}

// SetMemory says how many bytes a paused task retains. One that retains little is never a reason to throttle its user.
func (t *Task) SetMemory(bytes int) { t.fiber.memory = bytes }

// Ran returns for how long the task has had a core since it began, or 0 if it has not begun.
func (t *Task) Ran() time.Duration {
	if !t.Begun() {
		return 0
	}
	return t.fiber.ran
}

// Queue is the tasks of one node. The zero Queue is empty, and is to be closed.
type Queue struct {
	// Now is the present, as any duration that only grows. The owner keeps it current.
	Now time.Duration
	// Clock, if set, times the slices, and ends those that take far longer than their price. Any core calls it. A
	// simulation has none, and so repeats exactly.
	Clock func() time.Duration
	// Cores is how many slices may run at once; 0 means 1.
	Cores int
	// Recover has a step that panics finish with a *Panic. Without it, the panic goes on in the caller of Slice.
	Recover bool
	// Deadline, if set, is about how long the owner lets a task wait before it cancels that.
	Deadline time.Duration
	// MuchMemory, if set, is the memory beyond which a user's large tasks (see Task.SetMemory) have only fewCores at a time.
	// What one user retains, and the garbage that it makes, would otherwise grow with the node's cores.
	MuchMemory int
	// Done counts the work that has been charged, for each Class.
	Done [classCount]time.Duration

	accounts   agenda[*Account] // that have a task waiting and are not throttled, by when their next is due
	classes    [classCount]backlog
	paused     int // tasks
	keepingUp  int // tasks that began in a class that KeepsUp, and have not finished
	backlogged int // accounts, among those that have a task waiting
	leaders    leaders
	seniority  seniority
	bulk       Bucket        // limits the bulk work that goes ahead of other work (bulk.go)
	bulkBegan  time.Duration // when that last began after a rest
	overdue    time.Duration // a running mean, of the tasks that have lately had their turn
	starting   *Fiber        // while its job's Start runs, and for good if that panics
	spare      []*Fiber
}

// backlog is the waiting tasks of one class.
type backlog struct {
	tasks int
	mean  time.Duration // what one slice has cost lately
	sizes [sizeCount]spread
}

// spread is the tasks of one size in a backlog.
type spread struct {
	lastDue time.Duration // of the latest that was spread out
	putOff  time.Duration // the due time of the latest that was put off
	mean    time.Duration // as in the backlog
	took    time.Duration // likewise, but by the clock, of those that were bulk work
}

// expected returns what the next task is taken to cost.
func (s *spread) expected(size Size) time.Duration { return max(s.mean, leastExpected<<(2*size)) }

// Add queues a task whose cause arose at the time since. If it is queued already, it keeps the earlier due time, and the
// account that has less debt. If it has begun, it is queued again when it has finished.
func (q *Queue) Add(t *Task, payer *Client, class Class, since time.Duration) {
	switch {
	case t.Begun():
		if !t.again || class < t.nextClass {
			t.again, t.nextClass = true, class
		}
		q.Transfer(t, payer)
	case t.state == fresh && class >= t.class:
		q.Transfer(t, payer)
	default:
		due := q.dueTime(t, payer, class, since)
		if t.state == fresh {
			due = min(due, t.due)
			q.unlist(t)
		}
		t.payer, t.class, t.due, t.state = payer, class, due, fresh
		q.list(t)
	}
}

func (q *Queue) dueTime(t *Task, payer *Client, class Class, since time.Duration) time.Duration {
	due, b := since+classes[class].delay<<t.Size, &q.classes[class].sizes[t.Size]
	if stretch := classes[class].stretch; stretch > 0 && !payer.Heavy(q.Now) {
		expected := b.expected(t.Size)
		if t.Last && class == Bulk {
			stretch = lastStretch
		}
		if q.classes[class].tasks > 0 {
			due = max(due, min(b.lastDue+stretch*expected, q.Now+MostSpread))
		}
		// A user's tasks keep places in the queue only as far as its credit covers them. Otherwise a few users with many
		// costly queries would fill the queue before any of them is in debt.
		if payer.covers(q.Now, time.Duration(payer.Tasks())*expected) {
			b.lastDue = due
		}
	}
	if class == Opening || class == Arriving { // in the order of opening, which is also that of their turns at the user's budget
		due += time.Duration(payer.Tasks())
	}
	return due
}

// StartBacklog has the tasks that are added to a class from now on spread out from the present, and not behind those that wait
// already. The two backlogs then share the cores.
func (q *Queue) StartBacklog(class Class) {
	for size := range sizeCount {
		q.classes[class].sizes[size].lastDue = 0
	}
}

// Transfer lets another account pay for a task, if that makes it due sooner. So a user never waits for a shared view
// because of what another user has done.
func (q *Queue) Transfer(t *Task, payer *Client) {
	switch {
	case t.state == idle || !payer.owesLess(q.Now, t.payer):
	case t.state == running:
		t.payer = payer
	default:
		q.unlist(t)
		t.payer = payer
		q.list(t)
	}
}

// Foreground says that a client now waits for a task, in some class. If the task is in the class Background, that client takes
// it over, since its present payer's other tasks are in the background too, and its later slices would wait behind those.
func (q *Queue) Foreground(t *Task, payer *Client, class Class) {
	switch {
	case t.class != Background || class == Background:
	case t.state == fresh:
		q.Add(t, payer, class, q.Now)
	case t.state == running:
		t.payer, t.class = payer, Long
	case t.state == paused:
		q.unlist(t)
		t.payer, t.class, t.due = payer, Long, q.Now+classes[Long].delay
		q.list(t)
	}
}

// Cancel takes a task out of the queue. If it has begun, it finishes with ErrCancelled: at once if it is paused, and
// otherwise when its present slice ends.
func (q *Queue) Cancel(t *Task) {
	switch t.again = false; t.state {
	case fresh:
		q.unlist(t)
		t.state = idle
	case paused:
		q.unlist(t)
		t.fiber.cancelled = true
		q.finish(t.fiber)
	case running:
		t.fiber.cancelled = true
	}
}

// Next takes the task that is due first, and returns it ready for one call of Slice and then one of End. It returns nil
// if no task can run, and may if it has only started tasks that had nothing to run: see Idle.
func (q *Queue) Next() *Fiber {
	const mostEmptyStarts = 64 // so that the owner can let go of its lock now and then
	for i := 0; i < mostEmptyStarts && !q.Idle(); i++ {
		t := q.accounts.first.value.nextClient().next()
		isDue := q.HasDue(q.Now)
		if isDue && q.putsOff(t) {
			continue
		}
		senior := q.seniorIn(t)
		if senior != nil {
			t = senior
		} else {
			q.noteWait(t)
		}
		if leader := q.turnOf(t); leader != t {
			t.payer.charge(q.Now, SliceTime, false, q.backlogged)
			q.reorder(t.payer)
			t = leader
		}
		t.payer.charge(q.Now, TaskPrice, false, q.backlogged)
		if q.isLarge(t) {
			t.fiber.continuedFor = t.payer
			t.payer.continued++
		}
		q.unlist(t)
		q.fetchAhead()
		if t.state = running; t.fiber != nil {
			t.fiber.taken, t.fiber.slice, t.fiber.wasDue, t.fiber.senior = q.Now, q.sliceFor(t.fiber), isDue, senior != nil
			return t.fiber
		}
		t.fiber = q.newFiber(t)
		q.starting, t.fiber.wasDue, t.fiber.senior = t.fiber, isDue, senior != nil
		if t.fiber.step, q.starting = t.Job.Start(), nil; t.fiber.step != nil {
			return t.fiber
		}
		f := t.fiber
		q.release(f)
		q.recycle(f)
	}
	return nil
}

// turnOf returns the task that runs in the turn of another, which is mostly that one itself. The large tasks of a user who
// retains much end one after another, whichever clients they are for. In equal turns, all would reach their full size at once.
func (q *Queue) turnOf(t *Task) *Task {
	if !q.isLarge(t) || !q.retainsMuch(t.payer.Account) {
		return q.leaders.turn(t, q.Now, q.Deadline)
	}
	for _, c := range t.payer.clients.heap {
		for _, other := range c.value.paused {
			if q.isLarge(other) && other.fiber.began < t.fiber.began {
				t = other
			}
		}
	}
	return t
}

func (q *Queue) isLarge(t *Task) bool {
	return t.fiber != nil && t.fiber.memory > q.MuchMemory/largeShare
}

func (q *Queue) retainsMuch(a *Account) bool {
	return q.MuchMemory > 0 && cmp.Or(a.Main, a).Memory > q.MuchMemory
}

// sliceFor returns how long a task may run before it pauses.
func (q *Queue) sliceFor(f *Fiber) time.Duration {
	if f.class != Bulk || f.task.payer.Heavy(q.Now) {
		return SliceTime
	}
	return min(SliceTime*time.Duration(1+q.paused/pausedPerSlice), longestSlice)
}

// End charges for a slice, and then finishes the task or queues the rest of it.
func (q *Queue) End(f *Fiber) {
	t, b := f.task, &q.classes[f.task.class]
	if c := f.continuedFor; c != nil {
		f.continuedFor, c.continued = nil, c.continued-1
		q.reorder(c)
	}
	if f.waited {
		f.taken, f.waited = q.Now, false
	} else if f.chargeOverrun(); f.meter != nil {
		f.meter.note(f.priced+TaskPrice, f.took)
		f.rate = f.meter.rate()
	}
	q.chargeBulk(f)
	q.seniority.charge(f)
	f.ran += max(q.Now-f.taken, f.cost) // a simulated clock may not move during a slice
	t.payer.busyWork += f.cost
	q.Charge(t.payer, t.class, f.cost)
	for _, mean := range [...]*time.Duration{&b.mean, &b.sizes[t.Size].mean} {
		*mean += (min(f.cost, SliceTime) + TaskPrice - *mean) / 16
	}
	if f.cost, f.priced = 0, 0; f.finished || f.cancelled {
		q.finish(f)
		return
	}
	t.state, t.class = paused, max(t.class, Long)
	// A repair goes on behind the tasks that are due now, and a query that has been begun is finished before later ones are. Both
	// last only for as long as the user's share allows.
	switch {
	case f.class.KeepsUp() && f.ran < t.Worth:
	case f.class.KeepsUp():
		t.due = q.Now
	case f.class != Opening && f.class != Arriving || t.payer.Debt(q.Now) > 0:
		t.due = q.Now + classes[t.class].delay
	}
	q.list(t)
}

// Charge bills a client and its user for work. Steps need not call it for what they have reported to Spend.
func (q *Queue) Charge(c *Client, class Class, cost time.Duration) {
	q.Done[class] += cost
	c.charge(q.Now, cost, q.accounts.count > 1 || q.accounts.count == 1 && c.Account.place == 0, q.backlogged)
	q.reorder(c)
}

func (q *Queue) finish(f *Fiber) {
	if !f.finished {
		f.abandoned = true
		f.Slice() // which only unwinds
	}
	if f.cancelled && f.err == nil {
		f.err = ErrCancelled
	}
	q.release(f)
	defer q.recycle(f)
	f.step.Finish(f.err)
}

// release makes a task idle, or queues it again if that was asked for meanwhile.
func (q *Queue) release(f *Fiber) {
	t := f.task
	if q.leaders.remove(f); f.class.KeepsUp() {
		q.keepingUp--
	}
	if t.state, t.fiber = idle, nil; t.again {
		t.again = false
		q.Add(t, t.payer, t.nextClass, q.Now)
	} else if t.payer.tasks == 0 {
		t.payer.busyWork = 0
	}
	if t.payer.place == 0 {
		q.seniority.endWait(t.payer)
	}
	if q.Late() == 0 {
		q.overdue = 0 // it has caught up
	}
}

func (q *Queue) list(t *Task) {
	c := t.payer
	q.classes[t.class].tasks++
	if c.tasks++; t.state == fresh {
		c.fresh.set(&t.place, t.due, t)
	} else {
		at, _ := slices.BinarySearchFunc(c.paused, t, func(p, t *Task) int { return int(p.fiber.began - t.fiber.began) })
		c.paused = slices.Insert(c.paused, at, t)
		c.Account.paused++
		q.paused++
	}
	q.reorder(c)
}

func (q *Queue) unlist(t *Task) {
	c := t.payer
	q.classes[t.class].tasks--
	if c.tasks--; t.state == fresh {
		c.fresh.remove(&t.place)
	} else {
		c.paused = slices.DeleteFunc(c.paused, func(p *Task) bool { return p == t })
		c.Account.paused--
		q.paused--
	}
	q.reorder(c)
}

// reorder puts a client in its place among its user's, and that user among all.
func (q *Queue) reorder(c *Client) {
	a := c.Account
	t := c.next()
	if t != nil {
		a.clients.set(&c.place, max(t.due, c.paidUntil), c)
	} else {
		a.clients.remove(&c.place)
	}
	q.seniority.reorder(c, t, q.Now)
	switch {
	case len(a.clients.heap) == 0, q.throttles(a):
		q.accounts.remove(&a.place)
	case a.isPrompt(q.Now):
		q.accounts.set(&a.place, q.Now-q.Late()-1, a, noLane)
	default:
		due := max(a.clients.heap[0].key, a.paidUntil)
		q.accounts.set(&a.place, due, a, q.laneOf(t, due))
	}
	if counts := a.place != 0 && a.backlogged(); counts && !a.counted {
		q.backlogged, a.counted = q.backlogged+1, true
	} else if !counts && a.counted {
		q.backlogged, a.counted = q.backlogged-1, false
	}
}

// throttles reports whether an account's tasks must wait for one of its running slices to end.
func (q *Queue) throttles(a *Account) bool { return a.continued >= fewCores && q.retainsMuch(a) }

// Close ends the queue's spare coroutines. Every task must have finished or been cancelled.
func (q *Queue) Close() {
	if q.starting != nil {
		q.starting.stop()
	}
	for _, f := range q.spare {
		f.stop()
	}
	q.spare = nil
}
