package sched

import (
	"testing"
	"time"
)

// arrive has a new user begin a load of one task.
func (c *core) arrive(cost time.Duration) *job {
	user := newUser()
	c.BeginLoad(user)
	return c.add(user, Arriving, cost)
}

// senior returns a load that never ends, and has lasted for long enough.
func (c *core) senior() *job {
	j := c.arrive(time.Hour)
	c.cleanup(func() { c.Cancel(&j.Task) })
	for end := c.Now + 2*seniorAfter; c.Now < end; {
		c.until(c.add(newUser(), Upkeep, 400*time.Microsecond))
	}
	return j
}

// gain returns the work that is done for a job while new users have 40 ms done, one after another.
func (c *core) gain(j *job, add func(cost time.Duration) *job) time.Duration {
	before := j.spent
	for range 100 {
		c.until(add(400 * time.Microsecond))
	}
	return j.spent - before
}

func TestTheSeniorSharesTheTurnsOfLoadsAndNoOthers(t *testing.T) {
	c := newCore(t)
	senior := c.senior()
	if got := c.gain(senior, c.arrive); got < 30*time.Millisecond || got > 41*time.Millisecond {
		t.Errorf("beside 40 ms of later loads it had %v", got)
	}
	for _, class := range []Class{Upkeep, Opening} {
		if got := c.gain(senior, func(cost time.Duration) *job { return c.add(newUser(), class, cost) }); got > SliceTime {
			t.Errorf("beside 40 ms of the class %v it had %v", class, got)
		}
	}
}

func TestNobodyIsSeniorForWorkInTheBackground(t *testing.T) {
	c := newCore(t)
	j := c.add(c.debtor(5*time.Second), Background, cheap)
	if c.Now += 2 * seniorAfter; c.gain(j, c.arrive) > 0 {
		t.Error("it ran in the turn of a load")
	}
}

func TestSeniorityEndsWithTheUsersReserveAndComingAgainDoesNotRenewIt(t *testing.T) {
	c := newCore(t)
	senior := c.senior()
	for range 30 {
		c.gain(senior, c.arrive)
	}
	if most := reserve / usersPerCore * 11 / 10; senior.spent > most {
		t.Errorf("it had %v, and not at most %v", senior.spent, most)
	}
	c.Cancel(&senior.Task)
	again := &Client{Account: senior.payer.Account}
	c.BeginLoad(again)
	c.Add(&senior.Task, again, Arriving, c.Now)
	var got time.Duration
	for range 50 {
		got += c.gain(senior, c.arrive)
	}
	if got > 20*time.Millisecond {
		t.Errorf("beside two seconds of later loads, its next load had %v", got)
	}
}
