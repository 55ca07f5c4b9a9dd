package fault

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/lab/report"
)

const (
	mixedAtOnce = 3
	leastMixed  = 30 // seconds
	mixedSpan   = 10 // seconds of each fault, unless it needs more
	// A fault is not begun this close to the end of the load, which it needs in order to show.
	mixedMargin = 15 * time.Second
)

// mixable leaves out the faults that mount disks or that last for the whole run, those that are no injury, those
// whose point is that the rest of the cluster is well, and the one whose point is what a fresh copy costs.
func mixable() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool {
		return faults[name].needs&(smallDisks|slowReaders) != 0 || strings.HasPrefix(name, migrateName) ||
			strings.HasPrefix(name, "cut-from-") || name == wipeAllName || name == newEpochName ||
			name == stormName || name == slowMachineName || name == busyPostgresName || name == writeOutageName
	})
}

// together makes one fault of several that act on different parts, and so may run at once.
func together(names []string) (all fault, err error) {
	var parts []fault
	for _, name := range names {
		f, ok := faults[name]
		switch {
		case !ok:
			return all, fmt.Errorf("there is no fault %q; there are %s", name, strings.Join(Names(), ", "))
		case len(names) == 1:
			return f, nil
		case f.touches&all.touches != 0 || f.proof != nil:
			return all, fmt.Errorf("%s cannot run at the same time as the others; part them with a comma", name)
		}
		parts = append(parts, f)
		all.touches, all.needs, all.least = all.touches|f.touches, all.needs|f.needs, max(all.least, f.least)
	}
	all.inject = func(ctx context.Context, s *Stage) error {
		var running errgroup.Group
		for _, f := range parts {
			lane := s.lane()
			if f.touches&postgres != 0 && all.touches&schema != 0 {
				f.inject = f.amidMigrations
			}
			running.Go(func() error { return f.inject(ctx, lane) })
		}
		return running.Wait()
	}
	return all, nil
}

// lane returns the stage for another goroutine.
func (s *Stage) lane() *Stage {
	lane := *s
	lane.random, lane.last = rand.New(rand.NewPCG(s.random.Uint64(), 0)), false
	return &lane
}

// mix runs several sequences of faults at once. The seed gives each sequence; how they overlap depends on the clock.
func (s *Script) mix(ctx context.Context, stage *Stage) error {
	stage.lastChance = stage.start.Add(stage.length - mixedMargin)
	var locks [tierCount]sync.Mutex
	lock := func(touches tier, do func(*sync.Mutex)) {
		for i := range locks {
			if touches&(1<<i) != 0 {
				do(&locks[i])
			}
		}
	}
	left := func() time.Duration { return stage.clock.Until(stage.start.Add(stage.length)) }
	all, failed := errgroup.WithContext(ctx)
	for i := range mixedAtOnce {
		lane := stage.lane()
		draws := rand.New(rand.NewPCG(stage.random.Uint64(), 0))
		all.Go(func() (err error) {
			for err == nil && failed.Err() == nil && left() > mixedMargin {
				f := s.faults[draws.IntN(len(s.faults))]
				if (f.touches&nodes != 0) != (i == 0) { // half of the faults are of nodes, and would queue for them
					continue
				}
				span := time.Duration(max(f.least, mixedSpan)) * time.Second
				lock(f.touches, (*sync.Mutex).Lock)
				if left() > max(span, mixedMargin) {
					err = f.inject(ctx, lane.next(span))
				}
				lock(f.touches, (*sync.Mutex).Unlock)
			}
			return err
		})
	}
	return all.Wait()
}

// withResyncs takes an injury to have stalled clients for as long as it lasted, if the slot was lost before it was
// over: its commits may then reach them only with a resync, which gives no sample.
func withResyncs(w report.Window, all []report.Window) report.Window {
	for _, other := range all {
		if slices.Contains(slotLosers, other.Name) && other.FromS <= w.RecoveredS && other.RecoveredS >= w.UndoneS {
			w.StallS = max(w.StallS, w.UndoneS-w.FromS)
		}
	}
	return w
}

// widen adds to a window those that overlap it: their effects cannot be told apart, and its recovery cannot be asked
// for until the last of them is undone.
func widen(w report.Window, all []report.Window) report.Window {
	wide := w
	for _, other := range all {
		if (other.Name != w.Name || other.FromS != w.FromS) &&
			other.FromS <= w.RecoveredS+1 && max(other.UndoneS, other.RecoveredS)+1 >= w.FromS {
			wide.Clients, wide.StallS = wide.Clients+other.Clients, max(wide.StallS, other.StallS)
			wide.UndoneS = max(wide.UndoneS, other.UndoneS)
		}
	}
	return wide
}
