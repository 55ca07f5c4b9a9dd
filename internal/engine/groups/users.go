package groups

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/waits"
)

// user is what all groups of one user share.
type user struct {
	// A user has two accounts. The embedded one pays for opening queries, and retains the user's memory. Upkeep pays for repairs
	// and patches. So a user whose new query is costly still hears of each commit at once, even on a node that is full.
	sched.Account
	upkeep sched.Account
	// A third pays for the patch that ends a grace period, which is due at a time whatever else waits. Taking rows away
	// costs less than sending them did.
	drops    sched.Account
	dropping sched.Client

	name   string
	groups []*Group
	// bytes is the size of its queries, and of the rows that they need, counted for each group. It depends only on rows
	// that the user may read, so a refusal that follows from it says nothing about the others.
	bytes  int
	weight int  // the part of bytes that is the queries themselves
	absent bool // it is among users.absent
	// openings counts the messages that have opened queries. Withholds says that some query may be withheld.
	openings  uint32
	withholds bool
	// lastWait is its latest long wait, if any.
	lastWait *waits.Wait
}

func (u *user) isAsNew(now time.Duration) bool {
	return u.AsNew(now) && u.upkeep.AsNew(now) && u.drops.AsNew(now)
}

// users is everybody who has a group, or had one so lately that leaving and coming back could escape a debt.
type users struct {
	byName map[string]*user
	absent []*user // in the order in which they left; some have come back
	weight int     // of all queries
}

func (us *users) join(name string) *user {
	u := us.byName[name]
	if u == nil {
		if u = (&user{name: name}); us.byName == nil {
			us.byName = map[string]*user{}
		}
		us.byName[name], u.dropping.Account, u.drops.Prompt = u, &u.drops, true
		u.upkeep.Main = &u.Account
	}
	return u
}

func (us *users) leave(now time.Duration, u *user) {
	if len(u.groups) == 0 && !u.absent {
		u.absent, us.absent = true, append(us.absent, u)
	}
	for len(us.absent) > 0 && (len(us.absent[0].groups) > 0 || us.absent[0].isAsNew(now)) {
		first := us.absent[0]
		if first.absent, us.absent[0], us.absent = false, nil, us.absent[1:]; len(first.groups) == 0 {
			delete(us.byName, first.name)
		}
	}
}
