package group

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// allowances is the part of a Hub that shares the node out among users.
type allowances struct {
	sizes, weights commons // of users
	reading        reading
	modestReading  reading // without what makes a user stand out, so that such users cannot raise the bar
	meter          meter
	attachments    attachments

	absent    []*user // who have no group, but a debt
	overspent []*subscription
	shed      []*Group
}

// user is what all groups of one user share: the account of what it takes from the node.
type user struct {
	name     string
	groups   int
	size     int // of their views
	small    int // of those that are not large
	weight   int // of their queries
	routes   int // that it has added to crowded tables, and that are still in use
	unrouted int // views that look at every change of a table

	reads, work debt
	overSince   time.Duration // since when it has owed too much work, or 0
	parked      []*shared     // and some that no longer are
	waiting     int           // views that are parked with it
	openings    int           // under way, that it pays for
	readsLeft   atomic.Int64  // for the quick workers, who count it down

	period, taken int // the meter's, when it last took work, and how much
}

const (
	// MaxWeight bounds the bytes that one user's queries take, apart from their rows.
	MaxWeight = 16 << 20
	// OwnWeight is the part of that which it has whatever others do.
	OwnWeight = MaxWeight / ownShare

	maxUnrouted = 64
	// fewestPeers is how many users an average is taken over, at least, so that a few cannot make it their own.
	fewestPeers = 100

	// A user whose openings read more than the first of these, beyond so many a second, stands out. Beyond the second,
	// it is in debt. All three grow with what is ordinary.
	quickBurst     = 12_000
	readBurst      = 100_000
	readsPerSecond = 1_000
	readingSpan    = 10 * time.Second // over which the ordinary rate is averaged
	burstSpan      = 20 * time.Second // of that rate, that make a burst
	mostBursts     = 4                // that a user can owe
	// So much of a query's weight counts as a read, so one who asks for very much stands out before any of it is tried.
	weightPerRead = 32

	// While the node is strained, a user whose views have for some time taken more work than this loses the queries
	// that take it. A view's work is billed to each of its subscriptions in turn. That for a large transaction is
	// nobody's doing.
	workBurst     = 50_000
	workPerSecond = 10_000
	workPatience  = 2 * time.Second

	// In about the time of reading a row, so many counts are changed in groups, or so much weight is compiled.
	countsPerWork = 16
	weightPerWork = 64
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

// reading is how many rows a second all users' openings read, as a running mean.
type reading struct {
	perSecond float64
	at        time.Duration
}

func (r *reading) add(now time.Duration, reads int) {
	*r = reading{r.after(now) + float64(reads)/readingSpan.Seconds(), now}
}

func (r *reading) after(now time.Duration) float64 {
	return r.perSecond * max(1-float64(now-r.at)/float64(readingSpan), 0)
}

// ordinary returns the most that is not far more than a user's peers have of a total. If an app's own queries are
// costly, then none of its users stands out, and they must not all be left to the workers that rest.
func (h *Hub) ordinary(total float64) float64 {
	return peers * total / float64(max(len(h.users), fewestPeers))
}

func (h *Hub) quickBurst() int { return h.burst(quickBurst, &h.modestReading, h.sizes.total/2) }

func (h *Hub) readBurst() int { return h.burst(readBurst, &h.reading, h.sizes.total) }

// burst also allows for loading what ordinary users hold.
func (h *Hub) burst(least int, r *reading, held int) int {
	return max(least, int(h.ordinary(max(r.after(h.now)*burstSpan.Seconds(), float64(held)))))
}

// owesReads forgives nothing while a user waits for more. So however many are insatiable, they stay in debt, and have
// only what debtors share.
func (h *Hub) owesReads(u *user) int {
	if u.waiting > 0 {
		return u.reads.owed
	}
	return u.reads.after(h.now, max(readsPerSecond, h.ordinary(h.reading.after(h.now))))
}

func (h *Hub) addWaiting(u *user, views int) {
	u.reads, u.waiting = debt{h.owesReads(u), h.now}, u.waiting+views
}

func (u *user) owesWork(now time.Duration) int { return u.work.after(now, workPerSecond) }

func (h *Hub) addReads(u *user, reads int) {
	h.modestReading.add(h.now, min(reads, max(h.quickBurst()-h.owesReads(u), 0)))
	h.reading.add(h.now, reads)
	h.owe(u, reads)
}

func (h *Hub) owe(u *user, reads int) {
	u.reads = debt{min(h.owesReads(u)+reads, mostBursts*h.readBurst()), h.now}
}

func (h *Hub) standsOut(u *user) bool {
	return u.reads.owed > quickBurst && h.owesReads(u) > h.quickBurst()
}

func (h *Hub) indebted(u *user) bool {
	return u.reads.owed > readBurst && h.owesReads(u) > h.readBurst()
}

// addWork reports whether the user has owed too much for too long. One large transaction is never enough for that.
func (u *user) addWork(now time.Duration, work int) bool {
	before := u.owesWork(now)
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

// charge bills the user for a subscription's views. Only one that grew can be the one that is refused.
func (h *Hub) charge(s *subscription) error {
	u, size, unrouted := s.group.user, s.content.shared.size, s.content.paysUnrouted()
	for i := range s.gates {
		size, unrouted = size+s.gates[i].shared.size, unrouted+s.gates[i].paysUnrouted()
	}
	if s.seat != nil && s.seat.state == apart {
		size += s.seat.shared.size
	}
	switch more := size - s.size; {
	case unrouted > int(s.unrouted) && u.unrouted+unrouted-int(s.unrouted) > maxUnrouted:
		return fmt.Errorf("%w: over %d of this user's queries have no = test", view.ErrOverBudget, maxUnrouted)
	case more <= 0:
	case h.views.Rows.Arena.Fuller(2), h.crowded() && u.size+more > h.sizes.own:
		return view.ErrFull
	case size < largeView && u.small+more <= h.sizes.own: // its large queries do not cost it its small ones
	case !h.sizes.allows(u.size, more, len(h.users)):
		return fmt.Errorf("%w: this user's queries together hold too much; user_rows is %d, and those who hold far "+
			"more than most share twice that", view.ErrOverBudget, h.config.Budget.UserRows)
	}
	h.setSize(s, size)
	u.unrouted += unrouted - int(s.unrouted)
	s.unrouted = uint8(unrouted)
	return nil
}

func (h *Hub) setSize(s *subscription, size int) {
	u := s.group.user
	h.sizes.add(&u.size, size-s.size)
	u.small += size*count(size < largeView) - s.size*count(s.size < largeView)
	s.size = size
}

// paysUnrouted charges for looking at every change only once, since that work does not grow with the view's users.
func (u *use) paysUnrouted() int { return count(u.shared.unrouted && u.place == 0) }

// crowded reports whether the node is half full. Nobody may then hold much, so that a few cannot fill it for the rest.
func (h *Hub) crowded() bool {
	return h.size > h.config.Budget.NodeRows || h.views.Rows.Arena.Fuller(1)
}

// forget drops a user that has no group, unless it could escape a debt by coming back.
func (h *Hub) forget(leaving *user) {
	if !slices.Contains(h.absent, leaving) {
		h.absent = append(h.absent, leaving)
	}
	h.absent = slices.DeleteFunc(h.absent, func(u *user) bool {
		paid := h.owesReads(u) < quickBurst/4 && u.owesWork(h.now) < workPerSecond/2
		paid = paid && u.routes == 0 && u.openings == 0
		if paid && u.groups == 0 {
			delete(h.users, u.name)
		}
		return paid || u.groups > 0
	})
}

var errNoRoom = protocol.Errorf(protocol.Overloaded, "the node has no room for this client's rows")

// shedGroups ends the groups whose rows there was no room to count.
func (h *Hub) shedGroups() {
	for _, g := range h.shed {
		if g != nil && !g.ended {
			h.fail(g, errNoRoom)
		}
	}
	h.shed = nil
}

// WeightRoom returns the most weight that any user could add now.
func (h *Hub) WeightRoom() int { return h.weights.room(0, len(h.users)) }
