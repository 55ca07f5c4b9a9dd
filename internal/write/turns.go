package write

import (
	"context"
	"sync"
	"time"
)

// writesForUser is how many of one user's writes may run, or wait for a connection, at once. As many patient ones may besides.
const writesForUser = 4

// A user who has kept places for more than a twentieth of the time, beyond a first second, is heavy.
const (
	heavyFactor = 20
	heavyBurst  = heavyFactor * time.Second
)

// places bounds the writes that run at once, in Postgres or at the mutator backend. Patient attempts share half of the places,
// and with the attempts of heavy users three quarters. So neither stuck writes nor floods can keep out the others. A user has
// only a few attempts of either kind running or waiting for a place, however many sockets it has. Any goroutine may use it.
type places struct {
	size                int
	all                 *line
	demanding, patient  semaphore
	lingering           semaphore // for those of the patient attempts that wait long for a lock
	users, patientUsers turns
	kept                debts
	groups              int // that may run or wait at once
}

func newPlaces(size int) *places {
	return &places{
		size: size, all: newLine(size), demanding: make(semaphore, max(size*3/4, (size+1)/2)), patient: make(semaphore, (size+1)/2),
		lingering: make(semaphore, (size+7)/8), groups: writesForUser,
	}
}

// lender is a semaphore or a line.
type lender interface {
	acquire(context.Context) error
	release()
}

// take waits for a place while the context lasts, and returns the function that gives it back.
func (p *places) take(ctx context.Context, user string, patient bool) (leave func(), err error) {
	users, shared := &p.users, []lender{p.all}
	if patient {
		users, shared = &p.patientUsers, []lender{p.patient, p.demanding, p.all}
		ctx = waitingSince(ctx, time.Now()) // or writes that are stuck would always be first
	} else if user != sharers && p.kept.add(user, 0, heavyBurst) > heavyBurst {
		shared = []lender{p.demanding, p.all}
	}
	most := writesForUser
	if user == sharers {
		most = p.groups
	}
	needed, taken := append([]lender{users.enter(user, most)}, shared...), 0
	release := func() {
		for _, s := range needed[:taken] {
			s.release()
		}
		users.leave(user)
	}
	for ; taken < len(needed); taken++ {
		if err := needed[taken].acquire(ctx); err != nil {
			release()
			return nil, err
		}
	}
	began := time.Now()
	return func() {
		release()
		if !patient && p.kept.add(user, 0, heavyBurst) < 2*heavyBurst { // so a user is light again soon after a flood
			p.kept.add(user, min(heavyFactor*time.Since(began), heavyBurst), heavyBurst)
		}
	}, nil
}

// turns has a semaphore for each user that has a write under way.
type turns struct {
	mu    sync.Mutex
	users map[string]turn
}

type turn struct {
	semaphore
	writes int
}

func (t *turns) enter(user string, most int) semaphore {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users == nil {
		t.users = map[string]turn{}
	}
	u := t.users[user]
	u.writes++
	if u.semaphore == nil {
		u.semaphore = make(semaphore, most)
	}
	t.users[user] = u
	return u.semaphore
}

func (t *turns) leave(user string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := t.users[user]
	u.writes--
	if u.writes == 0 {
		delete(t.users, user)
	} else {
		t.users[user] = u
	}
}
