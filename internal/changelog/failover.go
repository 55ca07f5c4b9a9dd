package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	maxServerConns = 3
	// A tailer sends something in each keepaliveGap, so this much silence means that the tailer, or the server between
	// us, is dead.
	failoverAfter    = 3 * keepaliveGap
	maxDoublings     = 2 // of failoverAfter; see flapDamping
	flapsPerDoubling = 3
	flapMemory       = 10 * time.Second
	// If a timer fires this late, the process was paused. It then gets as long again to read what came meanwhile,
	// before it blames the server.
	pauseThreshold = 50 * time.Millisecond
)

// serverConn is a connection that stays with one of the log's servers. While it reconnects, its methods can block for
// seconds, so where time matters it may be used only if it is up.
type serverConn struct {
	index    int
	url      string
	conn     *nats.Conn
	up       atomic.Bool
	connects atomic.Int64
	heard    atomic.Int64 // when it last delivered a live batch, by failover.now
}

// selection is one unbroken period in which a connection is the active one. A reconnection starts a new selection,
// because whatever was sent during the last may have been lost.
type selection struct {
	*serverConn
	connect int64
	since   time.Duration
	extra   *nats.Subscription // nil on the home connection, which is always subscribed
}

// failover receives live batches through one server, and keeps connections to two others ready.
//
// The first connection is its home, and is picked at random so that readers are spread over the servers. After a short
// silence, long before NATS's pings would fail, it also subscribes on the next connection. It goes back as soon as the
// home connection delivers again.
type failover struct {
	log       *Log
	all       []*serverConn // the first is home
	began     time.Time
	selection atomic.Pointer[selection]
	changed   chan struct{}

	start   sync.Once
	running context.Context
	stop    context.CancelFunc

	mu        sync.Mutex
	listeners map[*func(*live)]bool
}

func (l *Log) dialFailover() (*failover, error) {
	urls := splitURLs(l.config.URLs)
	if l.config.Server != nil {
		urls = []string{""}
	}
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	urls = urls[:min(len(urls), maxServerConns)]
	s := &failover{log: l, began: time.Now(), changed: make(chan struct{}, 1), listeners: map[*func(*live)]bool{}}
	s.running, s.stop = context.WithCancel(context.Background())
	errs := make([]error, len(urls))
	var dialing sync.WaitGroup
	for i, url := range urls {
		n := &serverConn{index: i, url: url}
		s.all = append(s.all, n)
		dialing.Go(func() { n.conn, errs[i] = nats.Connect(url, s.options(n, len(urls) > 1)...) })
	}
	dialing.Wait()
	s.selection.Store(&selection{serverConn: s.all[0], connect: 1})
	if err := errors.Join(errs...); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *failover) options(n *serverConn, several bool) []nats.Option {
	connected := func(*nats.Conn) {
		n.connects.Add(1)
		n.up.Store(true)
		signal(s.changed)
	}
	options := append(s.log.options("levada-live"),
		nats.RetryOnFailedConnect(true), nats.ConnectHandler(connected), nats.ReconnectHandler(connected),
		nats.DisconnectErrHandler(func(_ *nats.Conn, err error) {
			n.up.Store(false)
			signal(s.changed)
			s.log.lost("levada-live", err)
		}))
	if several { // then nothing waits for a ping to fail
		options = append(options, nats.PingInterval(4*pingInterval))
	}
	return options
}

func (s *failover) close() {
	s.stop()
	for _, n := range s.all {
		n.conn.Close()
	}
}

func (s *failover) now() time.Duration { return time.Since(s.began) }

// listen gives each live batch to hear, which must not block or change it, until stop returns.
func (s *failover) listen(hear func(*live)) (stop func()) {
	s.mu.Lock()
	s.listeners[&hear] = true
	s.mu.Unlock()
	s.begin()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.listeners, &hear)
	}
}

func (s *failover) begin() {
	s.start.Do(func() {
		s.subscribe(s.all[0])
		go s.runFailover()
		go s.reportPresence()
	})
}

func (s *failover) subscribe(n *serverConn) *nats.Subscription {
	subscription, _ := n.conn.Subscribe(liveSubject, func(message *nats.Msg) { // it fails only once closed
		n.heard.Store(int64(s.now()))
		if n.index == 0 && s.selection.Load().serverConn != n {
			signal(s.changed)
		}
		b, err := parseLive(message)
		if err != nil {
			s.log.logger.Warn("dropped a live batch", "error", err)
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		for hear := range s.listeners {
			(*hear)(b)
		}
	})
	return subscription
}

// runFailover is the only goroutine that changes the selection.
func (s *failover) runFailover() {
	timer, home := time.NewTimer(failoverAfter), s.all[0]
	var flapDamping flapDamping
	for {
		select {
		case due := <-timer.C:
			if time.Since(due) > pauseThreshold {
				time.Sleep(pauseThreshold)
			}
		case <-s.changed:
		case <-s.running.Done():
			return
		}
		w, now := s.selection.Load(), s.now()
		quiet, timeout := now-max(w.since, time.Duration(w.heard.Load())), flapDamping.timeout(now)
		switch {
		case w.serverConn != home && home.up.Load() && time.Duration(home.heard.Load()) > w.since:
			flapDamping.cameBack(now)
			s.selectConn(home)
		case !w.up.Load() || quiet >= timeout:
			if w.serverConn == home {
				flapDamping.left = now
			}
			s.selectConn(s.after(w.serverConn))
		case w.connect != w.connects.Load():
			s.selectConn(w.serverConn)
		default:
			timer.Reset(timeout - quiet)
			continue
		}
		timer.Reset(timeout)
	}
}

// flapDamping makes a process slower to leave a server that has turned out to be merely slow. A failover costs the
// servers a second copy of each batch, so under overload each would cause more. For every flapsPerDoubling needless
// failovers the timeout doubles, until there has been none for flapMemory.
type flapDamping struct {
	left, flappedAt time.Duration // when home was last left, and when that last proved needless
	flaps           int
}

func (d *flapDamping) timeout(now time.Duration) time.Duration {
	if now-d.flappedAt > flapMemory {
		d.flaps = 0
	}
	return failoverAfter << min(d.flaps/flapsPerDoubling, maxDoublings)
}

func (d *flapDamping) cameBack(now time.Duration) {
	if now-d.left < 4*d.timeout(now) {
		d.flappedAt, d.flaps = now, d.flaps+1
	}
}

// after returns the next connection that is up, or the same one if no other is.
func (s *failover) after(n *serverConn) *serverConn {
	for step := 1; step < len(s.all); step++ {
		if next := s.all[(n.index+step)%len(s.all)]; next.up.Load() {
			return next
		}
	}
	return n
}

func (s *failover) selectConn(n *serverConn) {
	old := s.selection.Load()
	next := &selection{serverConn: n, connect: n.connects.Load(), since: s.now()}
	switch {
	case n == old.serverConn && next.connect == old.connect:
		return
	case n == old.serverConn:
		next.extra = old.extra
	case n.index > 0:
		s.log.moves.Add(1)
		next.extra = s.subscribe(n)
	}
	s.selection.Store(next)
	if old.extra != nil && old.extra != next.extra {
		go old.extra.Unsubscribe()
	}
}

// best returns the connection that last delivered a batch, and true. If none has done so lately, it returns the active
// one, and false.
func (s *failover) best() (_ *serverConn, heard bool) {
	best, at := s.selection.Load().serverConn, max(s.now()-failoverAfter, 0)
	for _, n := range s.all {
		if sentAt := time.Duration(n.heard.Load()); sentAt > at && n.up.Load() {
			best, at, heard = n, sentAt, true
		}
	}
	return best, heard
}

func (s *failover) anyUp() bool { return s.after(s.selection.Load().serverConn).up.Load() }

// reportPresence publishes a message about once a second, from which tailers estimate how many subscribers there are.
func (s *failover) reportPresence() {
	for sleep(s.running, presenceInterval/2+rand.N(presenceInterval)) {
		if n, _ := s.best(); n.up.Load() {
			_ = n.conn.Publish(presenceSubject, s.log.presence()) // the count is only an estimate
		}
	}
}

// serve answers requests on every connection, each under its own subject, until the context ends.
func (s *failover) serve(ctx context.Context, subject func(*serverConn) string, answer nats.MsgHandler) {
	for _, n := range s.all {
		go func() {
			if subscription, err := n.conn.Subscribe(subject(n), answer); err == nil {
				context.AfterFunc(ctx, func() { subscription.Unsubscribe() })
			}
		}()
	}
}
