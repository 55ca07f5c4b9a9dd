package group

import (
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/view"
)

// user is what all groups of one user share: the account of what it takes from the node.
type user struct {
	name   string
	groups int
	size   int // of their views
	weight int // of their queries

	reads, work debt
	overSince   time.Duration // since when it has owed too much work, or 0
	parked      []*shared
}

const (
	// MaxWeight bounds the bytes that one user's queries take, apart from their rows.
	MaxWeight = 16 << 20

	// A user whose openings read more than this, beyond so many a second, waits for the costly worker.
	readBurst      = 200_000
	readsPerSecond = 20_000

	// While the node is strained, a user whose views have for some time taken more work than this loses the queries
	// that take it. A view's work is billed to each of its subscriptions in turn. That for a large transaction is
	// nobody's doing.
	workBurst     = 50_000
	workPerSecond = 10_000
	workPatience  = 2 * time.Second

	// In about the time of reading a row, so many counts are changed in groups, or so much weight is compiled.
	countsPerWork = 16
	weightPerWork = 64

	// On a node that is filling up, a user may hold only this much less, so that a few cannot fill it for the rest.
	crowdedShare = 32
)

var errOverspent = fmt.Errorf("%w: the node is busy, and keeping this user's queries current takes too much of it; "+
	"narrow them with = tests and limits", view.ErrOverBudget)

// debt is what has been used, less what time has forgiven.
type debt struct {
	owed int
	at   time.Duration
}

func (d *debt) after(now time.Duration, perSecond float64) int {
	return max(0, d.owed-int((now-d.at).Seconds()*perSecond))
}

func (u *user) owesReads(now time.Duration) int { return u.reads.after(now, readsPerSecond) }

func (u *user) addReads(now time.Duration, reads int) {
	u.reads = debt{min(u.owesReads(now)+reads, 10*readBurst), now}
}

// addWork reports whether the user has owed too much for too long. One large transaction is never enough for that.
func (u *user) addWork(now time.Duration, work int) bool {
	before := u.work.after(now, workPerSecond)
	u.work = debt{min(before+work, workBurst+workPerSecond), now}
	if before < workBurst {
		u.overSince = now
	}
	return now-u.overSince >= workPatience
}

func (h *Hub) bill(s *subscription, work int) {
	if s.group.user.addWork(h.now, work) && h.Strained {
		h.overspent = append(h.overspent, s)
	}
}

func (h *Hub) refuseOverspent() {
	for _, s := range h.overspent {
		if !s.ended {
			h.refuse(s, errOverspent)
		}
	}
	clear(h.overspent)
	h.overspent = h.overspent[:0]
}

// userRows returns how many rows one user's views may hold now.
func (h *Hub) userRows() int {
	if b := h.config.Budget; h.size > b.NodeRows || h.views.Rows.Arena.Used() > arena.Capacity/4 {
		return b.UserRows / crowdedShare
	}
	return h.config.Budget.UserRows
}

// forget drops a user that has no group, unless it could escape a debt by coming back.
func (h *Hub) forget(leaving *user) {
	if !slices.Contains(h.absent, leaving) {
		h.absent = append(h.absent, leaving)
	}
	h.absent = slices.DeleteFunc(h.absent, func(u *user) bool {
		paid := u.owesReads(h.now) < readBurst/4 && u.work.after(h.now, workPerSecond) < workBurst/4
		if paid && u.groups == 0 {
			delete(h.users, u.name)
		}
		return paid || u.groups > 0
	})
}
