// Package fault injures a cluster under load, and says what a run must then show.
//
// To add a fault, write a file with a Fault, and name it in the table below. Any goroutine may use a Stage's methods,
// so injuries may overlap.
package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/lab/report"
)

var faults = map[string]func() *Fault{
	"kill-node":       killNode,
	"rolling-restart": rollingRestart,
}

// Fault is one way to injure a cluster. Each run makes its own, so its functions can share state, such as proxies.
type Fault struct {
	// Shape, if set, changes the plan and the cluster before they start: more log servers, say, or a proxy in between.
	// If the plan lists nodes once the cluster is up, clients use those addresses instead of the cluster's own.
	Shape func(*part.Plan, *devcluster.Options)
	// Inject starts with the measured seconds. It marks each injury with Stage.Injure, and leaves all running.
	Inject func(context.Context, *Stage) error
	// Proof says why the report does not show that the fault took effect, or returns nil.
	Proof func(*report.Report) error
	// Within is how soon after each injury is undone every client must be current again.
	Within time.Duration
}

// Names lists the faults.
func Names() []string { return slices.Sorted(maps.Keys(faults)) }

// New returns the fault of that name.
func New(name string) (*Fault, error) {
	if faults[name] == nil {
		return nil, fmt.Errorf("there is no fault %q; there are %s", name, strings.Join(Names(), ", "))
	}
	return faults[name](), nil
}

// Judge returns what is wrong with the report of a run that had this fault.
func (f *Fault) Judge(r *report.Report) (problems []string) {
	if r.Failure == nil {
		return []string{"the fault did not happen"}
	}
	if err := f.Proof(r); err != nil {
		problems = append(problems, "the fault had no effect: "+err.Error())
	}
	for _, w := range r.Failure.Windows {
		if took := w.RecoveredS - w.UndoneS; took > f.Within.Seconds() {
			problems = append(problems, fmt.Sprintf("recovery from %q took %.1f s, and may take %v", w.Name, took,
				f.Within))
		}
	}
	return problems
}

// droppedClients is the Proof of a fault that costs clients their sockets.
func droppedClients(r *report.Report) error {
	if r.Recovery.Clients == 0 {
		return errors.New("no client lost its node")
	}
	return nil
}

// Stage is what a fault acts on.
type Stage struct {
	Cluster *devcluster.Cluster

	clock  *measure.Clock
	start  measure.Time
	length time.Duration

	mu     sync.Mutex
	random *rand.Rand
	marks  []part.Fault
}

// Play injects the fault now, and returns the injuries that it marked.
func (f *Fault) Play(
	ctx context.Context, cluster *devcluster.Cluster, plan *part.Plan, clock *measure.Clock,
) ([]part.Fault, error) {
	s := &Stage{
		Cluster: cluster, clock: clock, start: clock.Now(), length: time.Duration(plan.Seconds) * time.Second,
		random: rand.New(rand.NewPCG(uint64(plan.Seed), 0)),
	}
	err := f.Inject(ctx, s)
	return s.marks, err
}

// At waits until this share of the measured seconds has passed.
func (s *Stage) At(ctx context.Context, share float64) error {
	measure.Sleep(ctx, s.clock.Until(s.start.Add(time.Duration(share*float64(s.length)))))
	return context.Cause(ctx)
}

// Pick draws one of the processes, by the run's seed.
func (s *Stage) Pick(processes []*devcluster.Process) *devcluster.Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return processes[s.random.IntN(len(processes))]
}

// Injure marks a failure window. It opens now, and stays open until do has returned and the clients have recovered.
func (s *Stage) Injure(name string, do func() error) error {
	slog.Info("fault", "name", name)
	from := s.clock.Now()
	err := do()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks = append(s.marks, part.Fault{Name: name, From: from, To: s.clock.Now()})
	return err
}

const startPatience = 10 * time.Minute // a large copy may have to be fetched

// revive starts a process, after draining it if it is up, and waits until it is ready.
func revive(ctx context.Context, p *devcluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	return p.Restart(ctx)
}
