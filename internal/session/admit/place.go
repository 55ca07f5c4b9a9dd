package admit

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// ForUser is how many of one user's sockets may be in the queue or loading. More would fill the queue ahead of everyone else.
const ForUser = 4

// A user who has asked for a turn within passedFor is passed by the others who ask within as long.
const passedFor = 2 * time.Second

// User is one user's share of the queue. The Controller's lock guards it, and the zero User has taken no place.
type User struct {
	places  int
	asked   time.Time       // when one of its sockets last asked for a turn
	waiting []chan struct{} // its further sockets, oldest first; each is closed when it is handed a place
}

// Place is one client's way through the queue. Its owner calls Approach, then Load, and in any case Leave. From Approach
// on, somebody must call Loaded.
type Place struct {
	c      *Controller
	gone   <-chan struct{} // closed with the socket
	dialed bool

	// The Controller's lock guards the rest.
	user     *User     // while it has one of that user's places
	began    time.Time // its turn; zero unless it has one
	overdue  *time.Timer
	joining  bool // it counts in the Controller's
	returned bool // it has had a turn, and stepped aside
}

// Enter counts a client as waiting, or tells it to come back. It takes whether the client has just come by the door.
//
// A client that waits costs far less than one that dials again. So it is turned away only if the queue is full.
func (c *Controller) Enter(gone <-chan struct{}, dialed bool) (*Place, *protocol.Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entered >= c.cfg.Waiting {
		return nil, c.refusal()
	}
	c.entered++
	return &Place{c: c, gone: gone, dialed: dialed}, nil
}

// Leave ends the client's wait, once the engine has it or never will. Its turn lasts until Loaded.
func (p *Place) Leave() {
	p.c.mu.Lock()
	defer p.c.mu.Unlock()
	p.c.entered--
	p.joined()
	p.c.dispatch()
}

func (p *Place) joined() {
	if p.joining {
		p.joining = false
		p.c.joining--
	}
}

// Refusal tells a client to come back when half of the present queue will have gone.
func (c *Controller) Refusal() *protocol.Error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refusal()
}

func (c *Controller) refusal() *protocol.Error {
	queue := time.Duration(c.entered) * c.loadTime / time.Duration(max(c.out[load], 1))
	return Overloaded(min(max(queue/2, LeastRetry), mostRetry), "%d clients are waiting for this node", c.entered)
}

// Approach waits for one of the user's places.
func (p *Place) Approach(user *User) *protocol.Error {
	c := p.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if user.places < ForUser {
		user.places, p.user = user.places+1, user
		return nil
	}
	handed := make(chan struct{})
	user.waiting, c.behindOwn = append(user.waiting, handed), c.behindOwn+1
	c.sleep(handed, time.Now().Add(c.cfg.MostWait), p.gone)
	c.behindOwn--
	if i := slices.Index(user.waiting, handed); i >= 0 {
		user.waiting = slices.Delete(user.waiting, i, i+1)
		return c.refusal()
	}
	p.user = user
	return nil
}

// Load waits for a turn to load, in the order of asking. A client that has stepped aside goes first, and a user who keeps
// asking goes later.
func (p *Place) Load() *protocol.Error {
	c := p.c
	c.mu.Lock()
	queue := &c.waiters[load]
	if p.user != nil && !p.returned {
		if time.Since(p.user.asked) < passedFor {
			queue = &c.again
		}
		p.user.asked = time.Now()
	}
	w := &waiter{stage: load, dialed: p.dialed}
	if !c.await(w, queue, p.returned, time.Now().Add(c.cfg.MostWait), p.gone) {
		return c.Refusal()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p.joining, p.began, p.overdue = true, time.Now(), time.AfterFunc(c.cfg.Turn, p.review)
	return nil
}

// loads returns how many wait for a turn to load. The caller owns the lock, as for the next.
func (c *Controller) loads() int { return c.waiters[load].Len() + c.again.Len() }

func (c *Controller) nextLoad() *waiter {
	queue := &c.waiters[load]
	if queue.Len() == 0 || c.again.Len() > 0 && first(queue).since.Sub(first(&c.again).since) > passedFor {
		queue = &c.again
	}
	return first(queue)
}

// review ends a long turn if the engine has little to open: the group is slow, not the engine, and must not stall
// the queue.
func (p *Place) review() {
	c := p.c
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case p.began.IsZero():
	case c.cfg.Node().Opening < c.cfg.Loading:
		p.finish()
	default:
		p.overdue.Reset(c.cfg.Turn)
	}
}

// StepAside gives the turn back while the node waits for the client.
func (p *Place) StepAside() {
	p.c.mu.Lock()
	defer p.c.mu.Unlock()
	p.returned = true
	p.endTurn()
}

// Loaded ends the turn, and gives back the user's place. Any goroutine may call it, more than once. It never blocks for long.
func (p *Place) Loaded() {
	p.c.mu.Lock()
	defer p.c.mu.Unlock()
	p.finish()
}

func (p *Place) finish() {
	if !p.began.IsZero() {
		p.c.loading.Add(time.Since(p.began))
		p.c.loadTime += (time.Since(p.began) - p.c.loadTime) / 16
	}
	p.endTurn()
	switch user := p.user; {
	case user == nil:
	case len(user.waiting) == 0:
		user.places--
	default:
		close(user.waiting[0])
		user.waiting = user.waiting[1:]
	}
	p.user = nil
}

func (p *Place) endTurn() {
	if !p.began.IsZero() {
		p.overdue.Stop()
		p.began = time.Time{}
		p.joined()
		p.c.out[load]--
		p.c.dispatch()
	}
}
