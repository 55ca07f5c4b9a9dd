package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	maxLanes = 3
	// A tailer sends something in each pulseGap, so this much silence means that it, or the way to it, is dead.
	laneSilence      = 3 * pulseGap
	mostDoubt        = 2 // doublings of that, one for so many needless moves with no pause of doubtLife between them
	mistakesPerDoubt = 3
	doubtLife        = 10 * time.Second
	// A process that wakes this late was not running, and needs as long to read what has come.
	overslept = 50 * time.Millisecond
)

// lane is a connection that stays with one server. While it tries to reach that server again its methods can block
// for seconds, so only a lane that is up may be used where time matters.
type lane struct {
	index    int
	conn     *nats.Conn
	up       atomic.Bool
	connects atomic.Int64
	heard    atomic.Int64 // when a live batch last came by it, by lanes.now
}

// way is one stay on a lane. What was sent on an earlier way may be lost.
type way struct {
	*lane
	connect int64
	since   time.Duration
	away    *nats.Subscription // nil on the first lane, which always listens
}

// lanes carries live batches by one server, and keeps connections to others ready. It moves on after a short silence,
// long before pings would fail, and moves back once the first lane speaks, so readers stay spread over the servers.
type lanes struct {
	log     *Log
	all     []*lane // in a random order
	began   time.Time
	way     atomic.Pointer[way]
	changed chan struct{}

	start   sync.Once
	running context.Context
	stop    context.CancelFunc

	mu        sync.Mutex
	listeners map[*func(*live)]bool
}

func (l *Log) dialLanes() (*lanes, error) {
	urls := strings.FieldsFunc(l.config.URLs, func(r rune) bool { return r == ',' || r == ' ' })
	if l.config.Server != nil {
		urls = []string{""}
	}
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	urls = urls[:min(len(urls), maxLanes)]
	s := &lanes{log: l, began: time.Now(), changed: make(chan struct{}, 1), listeners: map[*func(*live)]bool{}}
	s.running, s.stop = context.WithCancel(context.Background())
	errs := make([]error, len(urls))
	var dialing sync.WaitGroup
	for i, url := range urls {
		n := &lane{index: i}
		s.all = append(s.all, n)
		dialing.Go(func() { n.conn, errs[i] = nats.Connect(url, s.options(n, len(urls) > 1)...) })
	}
	dialing.Wait()
	s.way.Store(&way{lane: s.all[0], connect: 1})
	if err := errors.Join(errs...); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *lanes) options(n *lane, several bool) []nats.Option {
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

func (s *lanes) close() {
	s.stop()
	for _, n := range s.all {
		n.conn.Close()
	}
}

func (s *lanes) now() time.Duration { return time.Since(s.began) }

// listen gives each live batch to hear, which must not block or change it, until stop returns.
func (s *lanes) listen(hear func(*live)) (stop func()) {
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

func (s *lanes) begin() {
	s.start.Do(func() {
		s.subscribe(s.all[0])
		go s.steer()
		go s.answerRoll()
	})
}

func (s *lanes) subscribe(n *lane) *nats.Subscription {
	subscription, _ := n.conn.Subscribe(liveSubject, func(message *nats.Msg) { // it fails only once closed
		n.heard.Store(int64(s.now()))
		if n.index == 0 && s.way.Load().lane != n {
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

// steer alone changes the way.
func (s *lanes) steer() {
	timer, home := time.NewTimer(laneSilence), s.all[0]
	var doubt doubt
	for {
		select {
		case due := <-timer.C:
			if time.Since(due) > overslept {
				time.Sleep(overslept)
			}
		case <-s.changed:
		case <-s.running.Done():
			return
		}
		w, now := s.way.Load(), s.now()
		quiet, patience := now-max(w.since, time.Duration(w.heard.Load())), doubt.patience(now)
		switch {
		case w.lane != home && home.up.Load() && time.Duration(home.heard.Load()) > w.since:
			doubt.cameBack(now)
			s.take(home)
		case !w.up.Load() || quiet >= patience:
			if w.lane == home {
				doubt.left = now
			}
			s.take(s.after(w.lane))
		case w.connect != w.connects.Load():
			s.take(w.lane)
		default:
			timer.Reset(patience - quiet)
			continue
		}
		timer.Reset(patience)
	}
}

// doubt makes a process slower to leave a server that has turned out to be merely slow. A move costs the servers a
// second copy of each batch, so under overload moves would cause more moves.
type doubt struct {
	left, mistaken time.Duration // when the first lane was last left, and last for nothing
	mistakes       int
}

func (d *doubt) patience(now time.Duration) time.Duration {
	if now-d.mistaken > doubtLife {
		d.mistakes = 0
	}
	return laneSilence << min(d.mistakes/mistakesPerDoubt, mostDoubt)
}

func (d *doubt) cameBack(now time.Duration) {
	if now-d.left < 4*d.patience(now) {
		d.mistaken, d.mistakes = now, d.mistakes+1
	}
}

// after returns the next lane that is up, or the same one.
func (s *lanes) after(n *lane) *lane {
	for step := 1; step < len(s.all); step++ {
		if next := s.all[(n.index+step)%len(s.all)]; next.up.Load() {
			return next
		}
	}
	return n
}

func (s *lanes) take(n *lane) {
	old := s.way.Load()
	next := &way{lane: n, connect: n.connects.Load(), since: s.now()}
	switch {
	case n == old.lane && next.connect == old.connect:
		return
	case n == old.lane:
		next.away = old.away
	case n.index > 0:
		s.log.moves.Add(1)
		next.away = s.subscribe(n)
	}
	s.way.Store(next)
	if old.away != nil && old.away != next.away {
		go old.away.Unsubscribe()
	}
}

// best returns the lane that last spoke, unless that is long ago, and whether it is not.
func (s *lanes) best() (_ *lane, heard bool) {
	best, at := s.way.Load().lane, max(s.now()-laneSilence, 0)
	for _, n := range s.all {
		if spoke := time.Duration(n.heard.Load()); spoke > at && n.up.Load() {
			best, at, heard = n, spoke, true
		}
	}
	return best, heard
}

func (s *lanes) anyUp() bool { return s.after(s.way.Load().lane).up.Load() }

// answerRoll lets tailers count those who listen.
func (s *lanes) answerRoll() {
	for sleep(s.running, rollGap/2+rand.N(rollGap)) {
		if n, _ := s.best(); n.up.Load() {
			_ = n.conn.Publish(rollSubject, nil) // the count is only an estimate
		}
	}
}

// serve answers on a subject by every lane, until the context ends.
func (s *lanes) serve(ctx context.Context, subject func(*lane) string, answer nats.MsgHandler) {
	for _, n := range s.all {
		go func() {
			if subscription, err := n.conn.Subscribe(subject(n), answer); err == nil {
				context.AfterFunc(ctx, func() { subscription.Unsubscribe() })
			}
		}()
	}
}
