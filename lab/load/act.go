package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

const (
	drawsForWriter = 10_000
	drawsForLeaver = 20

	// These set the generators' random draws apart from the users', and from each other's.
	actStreams      = 1 << 39
	castStream      = 1<<37 + 1
	spotCheckStream = 1<<37 + 2
	drillStream     = 1<<37 + 3
)

// act makes the writes, the churn and the scenarios until ctx ends.
func (c *crowd) act(ctx context.Context) {
	share := float64(len(c.seats)) / float64(c.plan.Clients)
	var actors sync.WaitGroup
	c.timeline.attack.begin(c.clock.Now(), c.users())
	for i, write := range c.workload.ClientWrites {
		if rate := c.plan.ClientRates[i] * share; rate > 0 {
			actors.Go(func() { c.write(ctx, write, rate, uint64(i)) })
		}
	}
	if rate := c.plan.Churn * float64(len(c.seats)); rate > 0 {
		actors.Go(func() { c.churn(ctx, rate) })
	}
	actors.Go(func() { c.spotCheck(ctx) })
	for _, u := range c.users() {
		if u.scenario != nil {
			actors.Go(func() { u.scenario.play(ctx, u) })
		}
	}
	<-ctx.Done()
	c.stopped.Store(true)
	actors.Wait()
	for _, u := range c.users() {
		if u.scenario != nil && u.scenario.tokenLife > 0 { // or its token might lapse just as it is audited
			u.mu.Lock()
			u.device.refreshToken()
			u.mu.Unlock()
		}
	}
}

func (c *crowd) checkWritable() error {
	for i, write := range c.workload.ClientWrites {
		has := func(who workload.Client) bool { return write.Pane == "" || who.Panes[write.Pane] != nil }
		if c.plan.ClientRates[i] > 0 && len(c.resting) > 0 && !slices.ContainsFunc(c.resting, has) {
			return fmt.Errorf("workload.json: client_writes[%d]: none of these %d clients has the pane %q",
				i, len(c.resting), write.Pane)
		}
	}
	return nil
}

func (c *crowd) write(ctx context.Context, write *workload.ClientWrite, rate float64, stream uint64) {
	random := c.random(actStreams + 1 + stream)
	workload.Arrivals(ctx, func() float64 { return random.ExpFloat64() / rate }, func(due time.Time) {
		for range drawsForWriter {
			if c.seats[random.IntN(len(c.seats))].Load().write(write, c.clock.At(due)) {
				c.tally.Add(measure.ClientWrites, c.clock.Now(), 1)
				return
			}
		}
	})
}

// churn replaces users with new ones. Those that wait for something stay if they can, since leaving ends their wait.
func (c *crowd) churn(ctx context.Context, rate float64) {
	random := c.random(actStreams)
	workload.Arrivals(ctx, func() float64 { return random.ExpFloat64() / rate }, func(due time.Time) {
		for range drawsForLeaver {
			if c.replace(random.IntN(len(c.seats)), c.clock.At(due)) {
				c.tally.Add(measure.Arrivals, c.clock.Now(), 1)
				return
			}
		}
		c.miss(measure.NeverLoaded, c.clock.At(due), "no client was idle enough to give up its place")
		c.tally.Add(measure.Arrivals, c.clock.Now(), 1)
	})
}

// replace gives a seat to a new user, unless its present one is waiting for something.
func (c *crowd) replace(seat int, due measure.Time) bool {
	c.seating.Lock()
	defer c.seating.Unlock()
	u := c.seats[seat].Load()
	if u.scenario != nil || !u.retire() {
		return false
	}
	c.leaving.Go(func() { u.leave(false) })
	c.resting = append(c.resting, u.who)
	if err := c.seat(seat, due, measure.FirstLoad, func() {}); err != nil {
		c.miss(measure.NeverLoaded, due, err)
	}
	return true
}

// storm keeps half of the seats arriving whenever it is told to, and so offers the nodes more than any can load. It
// passes over full clients, each of which leaves a history, and over those that were drawn to be checked at the end.
func (c *crowd) storm(ctx context.Context, ends *atomic.Int64) {
	var seats []int
	for seat := 0; seat < len(c.seats); seat += 2 {
		if !c.roles[seat].full && !c.seats[seat].Load().checkedAtEnd {
			seats = append(seats, seat)
		}
	}
	for measure.Sleep(ctx, 100*time.Millisecond) {
		for i := 0; i < len(seats) && c.clock.Now() < measure.Time(ends.Load()); i++ {
			c.replace(seats[i], c.clock.Now())
		}
	}
}

// watchSelf files the counters under their seconds, and measures the delay that this process adds to a frame, by
// sending itself the time on a socket that is read as the users' are.
func (c *crowd) watchSelf(ctx context.Context) {
	probe, echo, err := socketPair()
	if err != nil {
		c.tally.Event("the load process could not measure its own lag: %v", err)
		return
	}
	defer probe.Close()
	go func() {
		defer echo.Close()
		for sent := make([]byte, 8); ; {
			if _, err := io.ReadFull(echo, sent); err != nil {
				return
			}
			c.tally.Waited(measure.LoadLag, measure.Time(binary.BigEndian.Uint64(sent)), c.clock.Now())
		}
	}()
	workload.Arrivals(ctx, func() float64 { return 0.01 }, func(due time.Time) {
		_, _ = probe.Write(binary.BigEndian.AppendUint64(nil, uint64(c.clock.At(due)))) // the reader outlives us
		c.tally.Add(measure.Bytes, c.clock.Now(), c.dialer.Received.Swap(0))
		c.tally.Add(measure.Patches, c.clock.Now(), c.patches.Swap(0))
	})
}

func socketPair() (net.Conn, net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	accepted, err := listener.Accept()
	return dialed, accepted, err
}

func sendHistories(link *part.Link, dir string) error {
	const pieceBytes = 1 << 20
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return err
		}
		for piece := range slices.Chunk(data, pieceBytes) {
			link.Tell(part.News{History: &part.File{Name: entry.Name(), Data: piece}})
		}
	}
	return err
}
