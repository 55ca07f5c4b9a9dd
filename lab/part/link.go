package part

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/lab/measure"
)

const (
	firstPings    = 10
	commitBacklog = 1024 // batches; when it is full, the observer waits
)

// Link is a part's connection to the observer.
type Link struct {
	*Conn
	Clock      *measure.Clock
	Assignment chan *Assignment
	Schedule   chan Schedule
	Commits    chan []Commit
	Finish     chan struct{} // closed once the run's last commit is in Commits
	StormEnds  atomic.Int64  // the latest Order.Storm

	pongs chan *Pong
	stop  chan struct{}
}

// Join waits for the observer to listen, and then sets the clock by it. The context that it returns ends with the
// connection.
func Join(ctx context.Context, observer string, kind Kind) (context.Context, *Link, error) {
	dialer := net.Dialer{Timeout: 3 * time.Second}
	conn, err := dialer.DialContext(ctx, "tcp", observer)
	if err != nil {
		slog.Info("waiting for the observer", "error", err)
	}
	for err != nil && measure.Sleep(ctx, 250*time.Millisecond) {
		conn, err = dialer.DialContext(ctx, "tcp", observer)
	}
	if err != nil {
		return ctx, nil, err
	}
	l := &Link{
		Conn: NewConn(conn), Clock: measure.NewClock(), pongs: make(chan *Pong, 1), Finish: make(chan struct{}),
		Assignment: make(chan *Assignment, 1), Schedule: make(chan Schedule, 1),
		Commits: make(chan []Commit, commitBacklog), stop: make(chan struct{}),
	}
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, l.Close)
	go func() { cancel(fmt.Errorf("the observer has ended the run: %w", l.receive(ctx))) }()
	l.Tell(News{Join: kind})
	for range firstPings {
		l.ping(ctx)
	}
	go func() {
		for measure.Sleep(ctx, time.Second) {
			l.ping(ctx)
		}
	}()
	return ctx, l, context.Cause(ctx)
}

// Tell sends news. If that fails, the Link's context ends.
func (l *Link) Tell(news News) { _ = l.Send(news) }

func (l *Link) receive(ctx context.Context) error {
	for {
		var order Order
		switch err := l.Receive(&order); {
		case err != nil:
			return err
		case order.Pong != nil:
			l.pongs <- order.Pong
		case order.Assignment != nil:
			l.Assignment <- order.Assignment
		case order.Schedule != nil:
			l.Schedule <- *order.Schedule
		case order.Storm != 0:
			l.StormEnds.Store(int64(order.Storm))
		case order.Stop:
			close(l.stop)
		case order.Finish:
			close(l.Finish)
		default:
			select {
			case l.Commits <- order.Commits:
			case <-ctx.Done():
			}
		}
	}
}

func (l *Link) ping(ctx context.Context) {
	asked := time.Now()
	l.Tell(News{Ping: true})
	if pong, err := Await(ctx, l.pongs); err == nil {
		l.Clock.Adjust(asked, time.Now(), pong.Now, pong.Doubt)
	}
}

// Load waits until the load begins, and returns a context that ends with it.
func (l *Link) Load(ctx context.Context, schedule Schedule) context.Context {
	measure.Sleep(ctx, l.Clock.Until(schedule.Start.Start()))
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		measure.Sleep(ctx, l.Clock.Until(schedule.To.Start()))
		_, _ = Await(ctx, l.stop)
	}()
	return ctx
}

// Await receives from a channel, unless ctx ends first.
func Await[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// Report sends a Status every second until ctx ends, with the usage of the processes that are then listed.
func (l *Link) Report(ctx context.Context, processes func() []measure.Process, fill func(*Status)) {
	var meter measure.Meter
	for ticker := time.NewTicker(time.Second); ctx.Err() == nil; _, _ = Await(ctx, ticker.C) {
		status := &Status{Usage: meter.Read(l.Clock.Now(), processes()), ClockDoubt: l.Clock.Doubt()}
		if fill != nil {
			fill(status)
		}
		l.Tell(News{Status: status})
	}
}

// Self lists this process alone, for Report.
func Self(role measure.Role, index int) func() []measure.Process {
	return func() []measure.Process {
		return []measure.Process{{Role: role, Name: fmt.Sprint(role, index), PID: os.Getpid()}}
	}
}

// Work joins the observer, does a part's work once it is assigned, and sends the outcome.
func Work(
	ctx context.Context, observer string, kind Kind,
	work func(context.Context, *Link, *Assignment) (*measure.Tally, error),
) error {
	ctx, link, err := Join(ctx, observer, kind)
	if err != nil {
		return err
	}
	defer link.Close()
	assignment, err := Await(ctx, link.Assignment)
	if err != nil {
		return err
	}
	tally, err := work(ctx, link, assignment)
	if err != nil {
		link.Tell(News{Failure: err.Error()})
	} else {
		err = link.Send(News{Tally: tally})
	}
	<-ctx.Done() // closing first, with commits unread, would reset the connection and could lose the last message
	return err
}
