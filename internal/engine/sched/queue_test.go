package sched

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// job is work of a known cost, done in steps of 10 µs.
type job struct {
	Task
	core    *core
	cost    time.Duration
	panics  bool
	spent   time.Duration
	runs    int // that have finished
	unwound bool
	err     error
}

func (j *job) Start() Step {
	if j.cost == 0 {
		return nil
	}
	return j
}

func (j *job) Run(f *Fiber) {
	const step = 10 * time.Microsecond
	if j.panics {
		panic("a bug")
	}
	for done := step; done < j.cost; done += step {
		if j.spent += step; !f.Spend(step) {
			j.unwound = true
			return
		}
	}
	j.spent += step
	f.Spent(step)
}

func (j *job) Finish(err error) {
	j.runs, j.err, j.core.finished = j.runs+1, err, append(j.core.finished, j)
}

// core is a queue with one worker, whose clock moves by the work that is counted.
type core struct {
	Queue
	finished []*job
	cleanup  func(func())
	// slowness is how many times longer than its price all work takes, beyond that price.
	slowness time.Duration
}

const cheap = 10 * time.Microsecond

func newCore(t *testing.T) *core {
	c := &core{Queue: Queue{Now: time.Hour}, cleanup: t.Cleanup}
	t.Cleanup(func() {
		for c.step() {
		}
		c.Close()
	})
	return c
}

func newUser() *Client { return &Client{Account: new(Account)} }

func (c *core) add(a *Client, class Class, cost time.Duration) *job {
	j := &job{core: c, cost: cost}
	j.Job = j
	c.Add(&j.Task, a, class, c.Now)
	return j
}

func (c *core) step() bool {
	waiting := c.Waiting() > 0
	if f := c.Next(); f != nil {
		f.Slice()
		c.Now += (f.cost + TaskPrice) * (1 + c.slowness)
		c.End(f)
	}
	return waiting
}

// until returns how long it takes for a job to finish.
func (c *core) until(j *job) time.Duration {
	began := c.Now
	for j.runs == 0 && c.step() {
	}
	return c.Now - began
}

func (c *core) debtor(debt time.Duration) *Client {
	a := newUser()
	c.Charge(a, Upkeep, (debt+credit)/usersPerCore)
	return a
}

func TestNoTaskWaitsWhileACoreIsIdle(t *testing.T) {
	c := newCore(t)
	debtor := c.debtor(time.Hour)
	for class := range classCount {
		c.add(debtor, class, cheap)
	}
	var fibers []*Fiber
	for f := c.Next(); f != nil; f = c.Next() { // as by so many workers, at one moment
		fibers = append(fibers, f)
	}
	if len(fibers) != int(classCount) {
		t.Errorf("%d of a debtor's %d tasks were handed out", len(fibers), classCount)
	}
	for _, f := range fibers {
		f.Slice()
		c.End(f)
	}
}

func TestTasksRunByClassAndThenByTheAgeOfTheirCause(t *testing.T) {
	c := newCore(t)
	background, arriving := c.add(newUser(), Background, cheap), c.add(newUser(), Arriving, cheap)
	opening, upkeep := c.add(newUser(), Opening, cheap), c.add(newUser(), Upkeep, cheap)
	older := &job{core: c, cost: cheap}
	older.Job = older
	c.Add(&older.Task, newUser(), Upkeep, c.Now-time.Millisecond)
	c.until(background)
	if !slices.Equal(c.finished, []*job{older, upkeep, opening, arriving, background}) {
		t.Error("they ran in another order")
	}
}

func TestADebtorWaitsBehindOthersButNotForEver(t *testing.T) {
	c := newCore(t)
	waiting, other := c.add(c.debtor(time.Second), Upkeep, cheap), c.add(newUser(), Arriving, cheap)
	if c.until(other); waiting.runs > 0 {
		t.Error("a debtor's urgent task came before an arriving client's")
	}
	began := c.Now
	for waiting.runs == 0 { // others keep the core busy
		c.until(c.add(newUser(), Upkeep, 400*time.Microsecond))
	}
	if waited := c.Now - began; waited < 990*time.Millisecond || waited > 1010*time.Millisecond {
		t.Errorf("with a debt of a second, it waited for %v", waited)
	}
}

func TestDebtIsBoundedAndIsPaidOffByTime(t *testing.T) {
	c := newCore(t)
	a := c.debtor(time.Hour)
	if a.Debt(c.Now) != mostDebt || !a.Heavy(c.Now) {
		t.Errorf("its debt is %v", a.Debt(c.Now))
	}
	if later := c.Now + mostDebt; a.Debt(later) != 0 || a.AsNew(later) || !a.AsNew(later+credit) {
		t.Error("it does not first pay off its debt, and then earn its credit")
	}
}

func TestUsersWhoAskForMuchGetEqualShares(t *testing.T) {
	c := newCore(t)
	few, many := newUser(), newUser()
	few.reserve.fullAt, many.reserve.fullAt = c.Now+2*reserve, c.Now+2*reserve // they have done so for long
	one := c.add(few, Opening, 50*time.Millisecond)
	var others []*job
	for range 100 {
		others = append(others, c.add(many, Opening, 2*time.Millisecond))
	}
	c.until(one)
	var spent time.Duration
	for _, j := range others {
		spent += j.spent
	}
	if (spent - one.spent).Abs() > 4*SliceTime {
		t.Errorf("the user with one task had %v, and the one with 100 had %v", one.spent, spent)
	}
}

// attack keeps the core busy with 100 users, who each have so many costly tasks waiting.
func (c *core) attack(tasks int, d time.Duration) {
	var jobs []*job
	for range 100 {
		for a, i := newUser(), 0; i < tasks; i++ {
			jobs = append(jobs, c.add(a, Opening, time.Hour))
		}
	}
	for end := c.Now + d; c.Now < end; {
		c.step()
	}
	c.cleanup(func() {
		for _, j := range jobs {
			c.Cancel(&j.Task)
		}
	})
}

// With equal turns, each of these would take 100 times its cost.
func TestOneCostlyTaskPassesUsersWhoAskForMuchOrForLong(t *testing.T) {
	const cost = 200 * time.Millisecond
	for tasks, attackedFor := range map[int]time.Duration{100: 5 * time.Second, 1: 2 * time.Minute} {
		c := newCore(t)
		honest := newUser()
		c.until(c.add(honest, Opening, time.Second)) // on an idle core, which costs none of its reserve
		c.attack(tasks, attackedFor)
		if took := c.until(c.add(honest, Opening, cost)); took > 2*cost {
			t.Errorf("beside users with %d tasks each, it took %v", tasks, took)
		}
	}
}

// Sockets, handshakes and the garbage collector leave the workers a fifth of a core, so the shares of 100 attackers add up
// to more than there is. None of them can get as much as its share, and yet they must not stand level with a newcomer.
func TestAttackersWhoseSharesAddUpToTheWholeNodeStillGoLast(t *testing.T) {
	c := newCore(t)
	c.slowness = 4
	c.attack(100, 10*time.Second)
	var took time.Duration
	for newcomer, i := newUser(), 0; i < 20; i++ { // a first load of 8 ms, which is four times a user's credit
		took += c.until(c.add(newcomer, Arriving, 400*time.Microsecond))
	}
	if took > 50*time.Millisecond {
		t.Errorf("40 ms of this core's time took %v", took)
	}
	if late := c.Late(); late > 0 {
		t.Errorf("the attackers have made the node %v late", late)
	}
}

func TestBackloggedUsersHaveATenthOfACoreThatOthersFill(t *testing.T) {
	for users, least := range map[int]time.Duration{1: time.Minute / 420, 400: time.Minute / 12} {
		c := newCore(t)
		var jobs []*job
		for range users {
			jobs = append(jobs, c.add(newUser(), Opening, time.Hour))
		}
		for end := c.Now + time.Minute; c.Now < end; {
			c.until(c.add(newUser(), Upkeep, 400*time.Microsecond))
		}
		var spent time.Duration
		for _, j := range jobs {
			spent += j.spent
			c.Cancel(&j.Task)
		}
		if spent < least || spent > 2*least || c.backlogged != 0 {
			t.Errorf("%d users had %v of a minute, and %d are still counted", users, spent, c.backlogged)
		}
	}
}

func TestAUserWhoHasSpentItsReserveStillHasEqualTurns(t *testing.T) {
	c, user := newCore(t), newUser()
	c.attack(100, 5*time.Second)
	c.until(c.add(user, Opening, time.Second))
	if took := c.until(c.add(user, Opening, 10*time.Millisecond)); took < 900*time.Millisecond || took > 1200*time.Millisecond {
		t.Errorf("10 ms of work took %v, beside 100 other users", took)
	}
}

func TestAClientsCostlyTasksDoNotStallItsUsersOtherClient(t *testing.T) {
	c, greedy := newCore(t), newUser()
	for range 100 {
		c.add(greedy, Opening, 10*SliceTime)
	}
	for range 100 {
		c.step()
	}
	if waited := c.until(c.add(&Client{Account: greedy.Account}, Arriving, cheap)); waited != cheap+TaskPrice {
		t.Errorf("it waited for %v", waited)
	}
}

func TestABacklogInOneClassDoesNotBlockUpkeep(t *testing.T) {
	const cost = 100 * time.Microsecond
	for _, class := range []Class{Opening, Bulk, Arriving} {
		c := newCore(t)
		for range 100 { // so that the queue knows what such tasks cost
			c.until(c.add(newUser(), class, cost))
		}
		var last *job
		for range 5000 {
			last = c.add(newUser(), class, cost)
		}
		for last.runs == 0 {
			if waited := c.until(c.add(newUser(), Upkeep, cheap)); waited > 2*cost {
				t.Fatalf("beside a backlog of the class %v, upkeep waited for %v", class, waited)
			}
			for range 10 {
				c.step()
			}
		}
	}
}

func TestUpkeepThatFillsTheCoreLeavesABacklogItsShare(t *testing.T) {
	const cost, tasks = 100 * time.Microsecond, 1000
	c := newCore(t)
	for range 100 {
		c.until(c.add(newUser(), Arriving, cost))
	}
	var last *job
	for range tasks {
		last = c.add(newUser(), Arriving, cost)
	}
	began := c.Now
	for last.runs == 0 {
		c.until(c.add(newUser(), Upkeep, cost))
	}
	if took := c.Now - began; took < 4*tasks*cost || took > 5*tasks*cost {
		t.Errorf("%v of work took %v, and should have had about a quarter of the core", tasks*cost, took)
	}
}

func TestALongTaskRunsInSlicesAndItsUsersQuickOneGoesBetween(t *testing.T) {
	c, a := newCore(t), newUser()
	long := c.add(a, Upkeep, 10*SliceTime)
	if c.step(); long.spent != SliceTime || !long.Begun() || c.Waiting(Long) != 1 {
		t.Fatalf("its first slice did %v", long.spent)
	}
	if waited := c.until(c.add(a, Opening, cheap)); waited != cheap+TaskPrice {
		t.Errorf("the quick task took %v", waited)
	}
	if c.until(long); long.spent != long.cost || long.err != nil || c.Done[Upkeep]+c.Done[Long] != long.cost {
		t.Errorf("it did %v, was charged %v, and ended with %v", long.spent, c.Done, long.err)
	}
}

func TestAQueryThatHasBegunIsFinishedBeforeLaterOnes(t *testing.T) {
	for _, class := range []Class{Opening, Arriving} {
		c := newCore(t)
		first := c.add(newUser(), class, 3*SliceTime)
		for range 100 {
			c.add(newUser(), class, 3*SliceTime)
		}
		if took := c.until(first); took > 4*SliceTime {
			t.Errorf("in the class %v, it took %v", class, took)
		}
	}
}

func TestFewOfAUsersTasksArePartWayThrough(t *testing.T) {
	c, a := newCore(t), newUser()
	var jobs []*job
	for range 5 * mostPaused {
		jobs = append(jobs, c.add(a, Opening, 3*SliceTime))
	}
	for c.step() {
		if begun := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.Begun() }); len(begun) > mostPaused {
			t.Fatalf("%d have begun", len(begun))
		}
	}
}

func TestCancel(t *testing.T) {
	c, a := newCore(t), newUser()
	fresh := c.add(a, Upkeep, cheap)
	if c.Cancel(&fresh.Task); c.step() || fresh.Busy() || fresh.runs > 0 {
		t.Error("a task that had not begun was run or finished")
	}

	paused := c.add(a, Upkeep, 10*SliceTime)
	c.step()
	if c.Cancel(&paused.Task); !errors.Is(paused.err, ErrCancelled) || !paused.unwound || paused.spent != SliceTime || c.step() {
		t.Errorf("a paused task ended with %v after %v", paused.err, paused.spent)
	}

	running := c.add(a, Upkeep, 10*SliceTime)
	f, charged := c.Next(), c.Done[Upkeep]
	c.Add(&running.Task, a, Upkeep, c.Now)
	if c.Cancel(&running.Task); running.runs > 0 {
		t.Error("a task was finished while a worker had it")
	}
	f.Slice()
	if c.End(f); !errors.Is(running.err, ErrCancelled) || !running.unwound || c.Done[Upkeep]-charged != SliceTime || c.step() {
		t.Errorf("a running task ended with %v, and was charged %v", running.err, c.Done[Upkeep]-charged)
	}
}

func TestATaskThatIsAddedWhileItRunsRunsOnceMoreAfterwards(t *testing.T) {
	c, a := newCore(t), newUser()
	j := c.add(a, Upkeep, cheap)
	f := c.Next()
	c.Add(&j.Task, a, Background, c.Now)
	c.Add(&j.Task, a, Opening, c.Now)
	if c.Next() != nil {
		t.Fatal("it runs on two cores")
	}
	f.Slice()
	if c.End(f); c.Waiting() != 1 || c.Waiting(Opening) != 1 {
		t.Error("it is not queued once, in the more urgent class")
	}
}

func TestTransferOnlyEverMakesATaskDueSooner(t *testing.T) {
	for _, begun := range []bool{false, true} {
		c := newCore(t)
		debtor, honest := c.debtor(5*time.Second), newUser()
		shared := c.add(debtor, Opening, 2*SliceTime)
		if begun {
			c.step()
		}
		rival := c.add(c.debtor(time.Second), Upkeep, cheap)
		c.Transfer(&shared.Task, honest)
		c.Transfer(&shared.Task, debtor)
		if debtor.Tasks() != 0 || honest.Tasks() != 1 {
			t.Errorf("the debtor has %d tasks, and the other user %d", debtor.Tasks(), honest.Tasks())
		}
		if c.until(shared); rival.runs > 0 || honest.AsNew(c.Now) {
			t.Error("the task did not run at the other user's priority and expense")
		}
	}
}

func TestOnlyUsersWithinTheirShareMakeTheQueueLate(t *testing.T) {
	c := newCore(t)
	c.add(c.debtor(mostDebt), Upkeep, cheap)
	if c.Now += time.Second; c.Late() != 0 {
		t.Errorf("with a debtor's task it is %v late", c.Late())
	}
	c.add(newUser(), Upkeep, cheap)
	if c.Now += time.Second; c.Late() != time.Second {
		t.Errorf("with another's it is %v late", c.Late())
	}
}

func TestAPanicEndsOnlyItsOwnStep(t *testing.T) {
	c := newCore(t)
	c.Recover = true
	bad := c.add(newUser(), Upkeep, cheap)
	bad.panics = true
	good := c.add(newUser(), Opening, cheap) // which runs in the same coroutine
	var crash *Panic
	if c.until(good); !errors.As(bad.err, &crash) || crash.Fault() || good.runs != 1 || good.err != nil {
		t.Errorf("they ended with %v and %v", bad.err, good.err)
	}
}

func TestAlarmsRingInOrderAtTheSoonestTimeSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Alarms[int]
	alarms, model, now := make([]Alarm, 200), map[int]time.Duration{}, time.Duration(0)
	for range 20_000 {
		switch i, at := random.IntN(len(alarms)), now+time.Duration(random.IntN(1000)); random.IntN(4) {
		case 0:
			set.Clear(&alarms[i])
			delete(model, i)
		case 1:
			now += time.Duration(random.IntN(10))
			last := time.Duration(0)
			for i, ok := set.Ring(now); ok; i, ok = set.Ring(now) {
				due, isSet := model[i]
				if !isSet || due > now || due < last {
					t.Fatalf("at %d, after one for %d, an alarm for %d rang; it was set: %v", now, last, due, isSet)
				}
				last = due
				delete(model, i)
			}
		default:
			if due, isSet := model[i]; !isSet || at < due {
				model[i] = at
			}
			set.Set(&alarms[i], at, i)
		}
		next := time.Hour
		for _, due := range model {
			next = min(next, due)
		}
		if got := set.Next(time.Hour); got != next {
			t.Fatalf("the next is at %d, want %d", got, next)
		}
	}
}

func TestABucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	var b Bucket
	taken := func(now time.Duration, tries int) (n int) {
		for range tries {
			if b.Take(now, time.Second, 5*time.Second) {
				n++
			}
		}
		return n
	}
	// Tries that fail are counted too, up to one more bucketful.
	if got := []int{taken(0, 5), taken(2*time.Second, 100), taken(7*time.Second, 1), taken(time.Hour, 100)}; !slices.Equal(got, []int{5, 2, 0, 5}) {
		t.Errorf("it allowed %v", got)
	}
}

func TestTheWaitsOfDebtorsDoNotPutTheQueueBehind(t *testing.T) {
	c := newCore(t)
	for range 100 {
		for a, i := newUser(), 0; i < 500; i++ {
			c.add(a, Upkeep, 400*time.Microsecond)
		}
	}
	for began := c.Now; c.step(); {
		if c.Now-began > 3*time.Second && c.Behind() > 0 {
			t.Fatalf("after %v it is %v behind", c.Now-began, c.Behind())
		}
	}
}
