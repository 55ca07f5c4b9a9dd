package load

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/protocol"
)

// route is a thin device's connections. It chooses nodes with the Go client's own link.Link, so a crash or a hand-over
// looks the same to both. The user's lock guards it.
type route struct {
	*link.Link
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	present, spare *connection // each may be nil
	stopped        bool        // a node has said so
	heardAt        time.Time   // when the last whole message came

	timer   *time.Timer
	timerAt time.Time // zero unless the timer is set
}

// connection is one of the link's sockets.
type connection struct {
	number  uint64
	cancel  context.CancelFunc
	socket  *network.Socket // nil until the dial is through
	greeted bool            // its hello has been made, so whatever else the user does must be sent after the welcome
}

func (t *thin) start() {
	u, r := t.user, &t.route
	plan := u.crowd.plan
	r.Link = link.New(plan.Nodes, u.random, time.Now())
	r.EarlyHello = true
	if plan.FirstShare > 0 {
		at := slices.Index(r.Addrs(), plan.Nodes[0])
		if u.random.Float64() >= plan.FirstShare {
			at++
		}
		r.StartAt(at)
	}
	r.ctx, r.cancel = context.WithCancel(u.crowd.ctx)
	r.timer = time.AfterFunc(0, func() { t.tell(t.wake) })
}

func (t *thin) stop(bool) {
	t.user.mu.Lock()
	t.route.cancel()
	t.route.timer.Stop()
	t.user.mu.Unlock()
	t.route.running.Wait()
}

// tell gives the link an event, and carries out what follows. It takes the user's lock.
func (t *thin) tell(event func(now time.Time)) {
	t.user.mu.Lock()
	defer t.user.mu.Unlock()
	if t.route.ctx.Err() == nil {
		event(time.Now())
		t.followLink()
	}
}

func (t *thin) wake(now time.Time) {
	r := &t.route
	t.noteUnheard(now)
	r.timerAt = time.Time{}
	r.Tick(now, !r.stopped)
}

// noteUnheard tells the link of input that has yet to be handled, as the Go client does.
func (t *thin) noteUnheard(now time.Time) {
	r := &t.route
	if t.socket == nil {
		return
	}
	if readAt := t.socket.LastRead(); readAt.After(r.heardAt) { // a long frame is still arriving
		r.Heard(readAt, r.present.number)
	}
	if (r.Racing() || !r.Deadline(true).After(now)) && t.socket.Unread() {
		r.Heard(now, r.present.number)
	}
}

func (t *thin) followLink() {
	r := &t.route
	e := r.Take()
	if e.Hangup != nil {
		t.user.lost(e.Hangup, t.user.crowd.clock.Now())
	}
	present, spare := r.keep(e.Socket), r.keep(e.Spare)
	for _, c := range []*connection{r.present, r.spare} {
		if c != nil && c != present && c != spare {
			c.cancel()
		}
	}
	if present != r.present {
		t.socket, t.node, t.live, t.deferred = nil, nil, false, nil
	}
	r.present, r.spare = present, spare
	var hello *protocol.Hello
	if e.SendHello {
		hello = t.hello()
		hello.Held, hello.Content = t.user.replica.offer(t.leansOnRecord(), r.Brief(false))
	}
	if e.Dial != "" {
		r.present = t.dial(e.Socket, e.Dial, r.Query(false), hello)
	} else if e.SendHello {
		r.present.greeted = true
		r.present.socket.Send(hello)
	}
	if r.present != nil && r.present.greeted {
		t.socket = r.present.socket
	}
	if e.DialSpare != "" {
		r.spare = t.dial(e.Spare, e.DialSpare, r.Query(true), nil)
	}
	if e.Prepare {
		r.spare.socket.Send((*protocol.Prepare)(t.hello()))
	}
	if e.SendToken {
		e.SendSpare = &protocol.Token{Token: t.user.token()}
	}
	if e.SendSpare != nil {
		r.spare.socket.Send(e.SendSpare)
	}
	if e.Send != nil {
		t.socket.Send(e.Send)
	}
	r.setTimer()
}

// leansOnRecord reports whether the device resumes by its record whenever it has one, even if its content is shorter.
func (t *thin) leansOnRecord() bool {
	return t.user.crowd.plan.LeanOnRecords && crc32.ChecksumIEEE([]byte(t.user.name))%2 == 0
}

func (r *route) keep(number uint64) *connection {
	for _, c := range []*connection{r.present, r.spare} {
		if c != nil && c.number == number {
			return c
		}
	}
	return nil
}

// setTimer leaves a timer that will fire too early, since each frame moves the deadline and most are never reached.
func (r *route) setTimer() {
	if deadline := r.Deadline(!r.stopped); !deadline.IsZero() && (r.timerAt.IsZero() || deadline.Before(r.timerAt)) {
		r.timerAt = deadline
		r.timer.Reset(time.Until(deadline))
	}
}

// transmit sends a message on the present socket.
func (t *thin) transmit(m protocol.Message) {
	t.socket.Send(m)
	t.route.Sent(time.Now())
	t.route.setTimer()
}

func (t *thin) dial(number uint64, addr, query string, hello *protocol.Hello) *connection {
	ctx, cancel := context.WithCancel(t.route.ctx)
	c := &connection{number: number, cancel: cancel, greeted: hello != nil}
	var text []byte
	if hello != nil {
		text, _ = protocol.Marshal(hello) // all raw JSON in it has been decoded once
	}
	t.route.running.Go(func() {
		err := t.serve(ctx, c, addr, query, text)
		t.tell(func(now time.Time) { t.route.Disconnected(now, number, err) })
	})
	return c
}

// serve dials, and reads until the socket ends.
func (t *thin) serve(ctx context.Context, c *connection, addr, query string, hello []byte) error {
	s, err := network.DialSocket(ctx, &t.user.uplink, addr, query, hello)
	if err != nil {
		return err
	}
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	t.tell(func(now time.Time) {
		t.noteUnheard(now)
		c.socket = s
		t.route.Connected(now, c.number)
	})
	take := func(frame []byte, binary bool) error {
		t.tell(func(now time.Time) { t.take(now, c.number, frame, binary) })
		return ctx.Err()
	}
	for err == nil {
		err = s.Receive(take)
	}
	return err
}

// take handles a frame of any socket.
func (t *thin) take(now time.Time, number uint64, frame []byte, binary bool) {
	r := &t.route
	if !r.Heard(now, number) {
		t.noteUnheard(now)
		r.HeardOnSpare(now, number, frame)
		return
	}
	r.heardAt = now
	if binary {
		if err := t.takePatch(frame); err != nil {
			r.Reconnect(now, err)
		}
		return
	}
	message, err := protocol.Unmarshal(frame)
	if err = errors.Join(err, t.takeMessage(message)); err != nil {
		r.Leave(now, err)
	} else {
		r.Receive(now, message)
	}
}

// takeError does what the node's last message asks of the device. The link chooses the next node.
func (t *thin) takeError(e *protocol.Error) {
	if e.Action == protocol.Resync {
		t.user.replica.forget()
		t.user.crowd.miss(measure.Resynced, t.user.crowd.clock.Now(), e.Code)
	}
	if e.Code == protocol.NewEpoch {
		t.user.replica.stored = 0 // the record is of no use in another epoch
	}
	if e.Code == protocol.LedgerBehind || e.Code == protocol.ClientExpired {
		t.newGroup(e.Code)
	}
	t.route.stopped = t.route.MustStop(time.Now(), e)
}
