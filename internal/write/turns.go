package write

import "sync"

// writesForUser is how many of one user's writes may run, or wait for a connection, at once.
const writesForUser = 4

// turns has a semaphore for each user that has a write under way.
type turns struct {
	mu    sync.Mutex
	users map[string]turn
}

type turn struct {
	semaphore
	writes int
}

func (t *turns) enter(user string) semaphore {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users == nil {
		t.users = map[string]turn{}
	}
	u := t.users[user]
	u.writes++
	if u.semaphore == nil {
		u.semaphore = make(semaphore, writesForUser)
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
