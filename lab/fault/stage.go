package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/part"
)

const (
	startPatience = 10 * time.Minute // a large copy may have to be fetched
	proofPatience = 2 * time.Minute  // for an injury to show, whatever others overlap it
	pollGap       = 100 * time.Millisecond

	// leastClients is how many a node must have for some to be there still when it is injured.
	leastClients = 5
)

// Stage is what one fault acts on, and its span of time.
type Stage struct {
	*devcluster.Cluster
	*rig
	ledger *ledger

	load   observe.Load
	clock  *measure.Clock
	start  measure.Time
	length time.Duration
	random *rand.Rand // belongs to the goroutine that injects

	hit        []string     // as part.Fault.Nodes
	migrating  bool         // its injuries are migrations
	cued       bool         // each injury waits for a migration to begin
	last       bool         // the load is needed only until the end of this span
	lastChance measure.Time // if set, a fault that has had to wait until then is left out
}

// ledger is what has been done to the cluster.
type ledger struct {
	watchers sync.WaitGroup

	mu         sync.Mutex
	injuries   []*injury
	problems   []string
	hindrances []check.Hindrance
}

type injury struct {
	part.Fault
	proof proof
}

// sorted has the order of a report's windows.
func (l *ledger) sorted() []*injury {
	slices.SortStableFunc(l.injuries, func(a, b *injury) int { return cmp.Compare(a.From, b.From) })
	return l.injuries
}

// Play injects the faults now, and returns the injuries once the nodes have recovered from them all.
func (s *Script) Play(
	ctx context.Context, cluster *devcluster.Cluster, plan *part.Plan, load observe.Load,
) (marks []part.Fault, _ []check.Hindrance, err error) {
	stage := &Stage{
		Cluster: cluster, rig: &s.rig, ledger: &s.ledger,
		load: load, clock: load.Clock, start: load.Clock.Now(), length: time.Duration(plan.Seconds) * time.Second,
		random: rand.New(rand.NewPCG(uint64(plan.Seed), 0)),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.mixed {
		err = s.mix(ctx, stage)
	} else {
		err = s.inTurn(ctx, stage)
	}
	load.Release()
	if err != nil {
		cancel()
	}
	s.ledger.watchers.Wait()
	if err == nil {
		if err := stage.awaitConfirmed(ctx); err != nil {
			s.ledger.problems = append(s.ledger.problems, err.Error())
		}
	}
	for _, injury := range s.ledger.sorted() {
		marks = append(marks, injury.Fault)
	}
	return marks, s.ledger.hindrances, err
}

// next returns the stage for a span that starts now.
func (s *Stage) next(length time.Duration) *Stage {
	next := *s
	next.start, next.length = s.clock.Now(), length
	return &next
}

// on returns the stage for an injury that can cost only the clients of some nodes their connections.
func (s *Stage) on(nodes ...*devcluster.Process) *Stage {
	on := *s
	for _, node := range nodes {
		on.hit = append(slices.Clip(on.hit), s.dialedAs(node))
	}
	return &on
}

// At waits until this share of the span has passed.
func (s *Stage) At(ctx context.Context, share float64) error {
	measure.Sleep(ctx, s.clock.Until(s.start.Add(time.Duration(share*float64(s.length)))))
	if share == 1 && s.last {
		s.load.Release()
	}
	return context.Cause(ctx)
}

// Hold waits for this share of the span, but at least so many seconds.
func (s *Stage) Hold(ctx context.Context, share, seconds float64) {
	measure.Sleep(ctx, time.Duration(max(share*float64(s.length), seconds*float64(time.Second))))
}

// PickNode draws a node by the run's seed, among those that have clients.
func (s *Stage) PickNode(ctx context.Context) *devcluster.Process {
	if s.firstOnly {
		return s.Nodes[0]
	}
	idle := func(p *devcluster.Process) bool { return s.served(ctx, p) < leastClients }
	busy := slices.DeleteFunc(slices.Clone(s.Nodes), idle)
	if len(busy) == 0 {
		busy = s.Nodes
	}
	return busy[s.random.IntN(len(busy))]
}

// served returns how many healthy clients a node has. Its own count has attackers, and after a pause or a cut those
// that have left it. The load's may be a second old.
func (s *Stage) served(ctx context.Context, node *devcluster.Process) int {
	return min(int(stat(ctx, "clients", node)), s.load.Healthy(s.dialedAs(node)))
}

// dialedAs returns the address that clients have for a node.
func (s *Stage) dialedAs(node *devcluster.Process) string {
	if wires := s.clientWires[node]; wires != nil {
		return wires[0].listener.Addr().String()
	}
	return node.Addr
}

// Injure waits for a share of the span, and then marks a failure window. That stays open until do has returned, every
// running node has a later commit, and the clients have recovered. The proof may be nil if do has its own.
func (s *Stage) Injure(ctx context.Context, at float64, name string, proof proof, do func() error) error {
	if err := s.At(ctx, at); err != nil {
		return err
	}
	if s.cued {
		s.awaitCue(ctx)
	}
	slog.Info("fault", "name", name)
	afresh := name == allWiped || name == epochEnded
	mark := part.Fault{Name: name, From: s.clock.Now(), Nodes: s.hit, Migration: s.migrating, CopiesAfresh: afresh}
	done := &injury{mark, proof}
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	done.To = s.clock.Now()
	s.ledger.watchers.Go(func() {
		// Until there is another slot, the second tailer can keep a node current.
		begun := func() bool { return !slices.Contains(slotLosers, name) || s.slotTurns.Load()%2 == 0 }
		err := errors.Join(until(ctx, "there was another slot", begun), s.awaitCurrent(ctx))
		done.Current = s.clock.Now()
		s.ledger.mu.Lock()
		defer s.ledger.mu.Unlock()
		s.ledger.injuries = append(s.ledger.injuries, done)
		if err != nil {
			s.ledger.problems = append(s.ledger.problems, fmt.Sprintf("after %q: %v", name, err))
		}
	})
	return nil
}

// hindered tells the checker that a node could not hear its clients, or they it, from then until now.
func (s *Stage) hindered(node *devcluster.Process, from measure.Time) {
	h := check.Hindrance{Addr: s.dialedAs(node), From: from.Wall(), To: s.clock.Now().Wall()}
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.ledger.hindrances = append(s.ledger.hindrances, h)
}

// awaitCurrent returns when each running node has been seen serving a version from after the call.
func (s *Stage) awaitCurrent(ctx context.Context) error {
	var now int64
	err := until(ctx, "Postgres answered", func() bool {
		return query(ctx, s.url, "SELECT (pg_current_wal_lsn() - '0/0')::int8", &now) == nil
	})
	return errors.Join(err, s.awaitVersion(ctx, now))
}

func (s *Stage) awaitVersion(ctx context.Context, version int64) (err error) {
	for _, node := range s.Nodes {
		current := func() bool { return version == 0 || !node.Running() || stat(ctx, "version", node) >= version }
		err = errors.Join(err, until(ctx, node.Name+" was current", current))
	}
	return err
}

// awaitConfirmed shows that the log stores again. Clients cannot tell, since live batches do not wait for that, but
// Postgres's disk would fill.
func (s *Stage) awaitConfirmed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	var now string
	if err := query(ctx, s.url, "SELECT pg_current_wal_lsn()::text", &now); err != nil {
		return err
	}
	return until(ctx, "the slot was confirmed after the faults", func() (confirmed bool) {
		return query(ctx, s.url, "SELECT bool_and(confirmed_flush_lsn >= '"+now+"') AND bool_or(NOT temporary) "+
			`FROM pg_replication_slots WHERE slot_name LIKE 'levada\_%'`, &confirmed) == nil && confirmed
	})
}

// until waits for something that no event announces.
func until(ctx context.Context, what string, holds func() bool) error {
	for deadline := time.Now().Add(proofPatience); !holds(); {
		if time.Now().After(deadline) || !measure.Sleep(ctx, pollGap) {
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}

// stat adds up a counter over those of the nodes that answer.
func stat(ctx context.Context, name string, nodes ...*devcluster.Process) (sum int64) {
	for _, node := range nodes {
		stats, _ := node.Stats(ctx) // it may be down on purpose
		sum += stats[name]
	}
	return sum
}

// revive starts processes, each after draining it if it is up, and waits until they are ready.
func revive(ctx context.Context, processes ...*devcluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, p := range processes {
		if err := p.Restart(ctx); err != nil {
			return err
		}
	}
	return nil
}
