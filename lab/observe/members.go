package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// member is a part that has joined.
type member struct {
	*part.Conn
	kind                part.Kind // only of a load process or a writer
	status              part.Status
	loaded, quiet, done bool
}

func (o *observer) accept(ctx context.Context) {
	for {
		conn, err := o.Listener.Accept()
		if err != nil {
			return
		}
		m := &member{Conn: part.NewConn(conn)}
		go func() {
			defer m.Close()
			defer context.AfterFunc(ctx, m.Close)()
			if err := o.serve(m); err != nil && m.kind != "" {
				o.fail(fmt.Errorf("the %s at %s: %w", m.kind, m, err))
			}
		}()
	}
}

// serve returns nil once the member has said all.
func (o *observer) serve(m *member) error {
	for {
		var news part.News
		switch err := m.Receive(&news); {
		case err != nil:
			return fmt.Errorf("they left early: %w", err)
		case news.Failure != "":
			return errors.New(news.Failure)
		case news.Ping:
			_ = m.Send(part.Order{Pong: &part.Pong{Now: o.clock.Now(), Doubt: o.clock.Doubt()}}) // see tell
		case news.History != nil:
			if err := o.appendHistory(news.History); err != nil {
				return err
			}
		case !o.take(m, &news):
			return nil
		}
	}
}

// take reports whether there is more to hear from the member.
func (o *observer) take(m *member, news *part.News) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case news.Join == part.Clients || news.Join == part.Writers:
		if o.lacking(news.Join) == 0 {
			slog.Warn("turned away a part that the run has no place for", "kind", news.Join, "from", m)
			return false
		}
		m.kind, o.members = news.Join, append(o.members, m)
	case news.Status != nil:
		m.status, o.lastMiss = *news.Status, cmp.Or(news.Status.LastMiss, o.lastMiss)
		o.seen.Usage = append(o.seen.Usage, m.status.Usage...)
		o.seen.Machines = append(o.seen.Machines, m.status.Machine...)
		if m.kind == part.Clients && m.loaded {
			o.seen.ClockDoubt = max(o.seen.ClockDoubt, m.status.ClockDoubt)
		}
	case news.Fault != nil:
		slog.Info("a fault was marked", "name", news.Fault.Name)
		o.seen.Hindrances = append(o.seen.Hindrances, // the lab cannot know which links it touches
			check.Hindrance{From: news.Fault.From.Wall(), To: news.Fault.To.Wall()})
		o.seen.Faults = append(o.seen.Faults, *news.Fault)
		return false
	case news.Tally != nil:
		o.seen.Tally.Merge(news.Tally)
		m.done = true
	}
	m.loaded, m.quiet = m.loaded || news.Loaded, m.quiet || news.Quiet
	return !m.done
}

func (o *observer) healthy(addr string) (clients int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range o.members {
		clients += m.status.Healthy[addr]
	}
	return clients
}

func (o *observer) leaning(addr string) (clients int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range o.members {
		clients += m.status.Leaning[addr]
	}
	return clients
}

// lacking needs the lock.
func (o *observer) lacking(kind part.Kind) int {
	wanted := map[part.Kind]int{part.Clients: o.Loaders, part.Writers: o.Writers}[kind]
	for _, m := range o.members {
		if m.kind == kind {
			wanted--
		}
	}
	return wanted
}

func (o *observer) appendHistory(piece *part.File) error {
	path := filepath.Join(o.Dir, historiesDir, filepath.Base(piece.Name))
	file, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(piece.Data)
	return errors.Join(err, file.Close())
}

func (o *observer) membersOf(kind part.Kind) []*member {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(o.members), func(m *member) bool { return m.kind != kind })
}

// tell leaves a failure for the goroutine that serves the member to find.
func (o *observer) tell(kind part.Kind, order part.Order) {
	for _, m := range o.membersOf(kind) {
		_ = m.Send(order)
	}
}

// awaitAll returns when all members have joined, and each has reached a stage.
func (o *observer) awaitAll(ctx context.Context, reached func(*member) bool) error {
	for ctx.Err() == nil {
		o.mu.Lock()
		all := len(o.members) == o.Loaders+o.Writers &&
			!slices.ContainsFunc(o.members, func(m *member) bool { return !reached(m) })
		o.mu.Unlock()
		if all {
			return nil
		}
		measure.Sleep(ctx, 20*time.Millisecond)
	}
	return context.Cause(ctx)
}

// watch measures this machine's processes, and shows how the run is going.
func (o *observer) watch(ctx context.Context) {
	const secondsForLine = 5
	var meter measure.Meter
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for tick := 1; ctx.Err() == nil; tick++ {
		processes := part.Self(measure.Observer, 0)()
		if o.Processes != nil {
			processes = append(processes, o.Processes()...)
		}
		usage := meter.Read(o.clock.Now(), processes)
		o.gather(func(seen *Observation) { seen.Usage = append(seen.Usage, usage...) })
		if tick%secondsForLine == 0 {
			o.showProgress()
		}
		_, _ = part.Await(ctx, ticker.C)
	}
}

func (o *observer) showProgress() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.seen.Arrival == 0 {
		slog.Info("waiting for parts to join", "at", o.Listener.Addr(),
			"clients", o.lacking(part.Clients), "writers", o.lacking(part.Writers))
		return
	}
	if o.lastMiss != "" {
		slog.Warn("missed", "latest", o.lastMiss)
		o.lastMiss = ""
	}
	var live, misses int64
	var recent measure.Histogram
	for _, m := range o.members {
		live, misses = live+int64(m.status.Live), misses+m.status.Misses
		recent.Merge(m.status.Recent)
	}
	now := o.clock.Now()
	if o.seen.Schedule.From == 0 {
		slog.Info("loading", "clients", live, "of", o.Plan.Clients, "misses", misses)
		return
	}
	var cores float64
	for _, usage := range o.seen.Usage {
		if usage.Role == measure.Node && usage.Time.Second() == now.Second()-1 {
			cores += usage.CPUSeconds
		}
	}
	slog.Info("running", "second", now.Second()-o.seen.Schedule.From, "clients", live,
		"commits", o.seen.Tally.Total(func(s measure.Second) bool { return s == now.Second()-2 }, measure.Commits),
		"deliveries", recent.Count, "p99_ms", math.Round(recent.Quantile(0.99)),
		"busy_cores", math.Round(cores*100)/100, "misses", misses)
}
