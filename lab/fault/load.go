package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/report"
)

// slowClients has nothing to do: a fifth of the clients read slowly until the load stops. It marks only that moment,
// so that the waits of the others count in full.
func slowClients(ctx context.Context, s *Stage) error {
	return s.Injure(ctx, 1, "slow clients read again", nil, func() error { return nil })
}

func onlyTheSlowWaited(r *report.Report) error {
	const boundMS = 1000
	switch {
	case r.UnhealthyCommitMS.Max < boundMS:
		return errors.New("the fault had no effect: no slow client was a second late")
	case r.CommitMS.Samples == 0 || r.CommitMS.P99 > boundMS:
		return fmt.Errorf("beside the slow clients, the others waited %.0f ms at p99", r.CommitMS.P99)
	}
	return nil
}

const (
	overloadFactor = 3
	bearableMS     = 1000
	searchStep     = 2 * time.Second
	dutyPeriod     = 100 * time.Millisecond
	leastRun       = time.Millisecond
	// On a busy machine a short sleep is long, and the freeze that pays for it can last seconds. That is no slow
	// processor any more, but a pause, in which the node can hear nothing.
	deafFreeze = time.Second
)

// overload pins every node to one core, and lets it run for less and less of the time until it is a second behind. That
// is what it can just not bear, and it then gets a third of it. So the load is three times too much at any scale, and
// there is no fresher node to flee to.
func overload(ctx context.Context, s *Stage) error {
	return s.Injure(ctx, 0.1, "overload", stalledClients, func() error {
		var all errgroup.Group
		for _, node := range s.Nodes {
			all.Go(func() error {
				unpin, err := node.PinToOneCore()
				if err != nil {
					return err
				}
				share := 0.8
				for ; s.starve(ctx, node, share, searchStep) < bearableMS && ctx.Err() == nil; share /= 2 {
				}
				behind := s.starve(ctx, node, share/overloadFactor, max(s.length*3/10, 10*time.Second))
				slog.Info("overloaded", "node", node.Name, "cores", share/overloadFactor, "behind_ms", behind)
				return unpin()
			})
		}
		return all.Wait()
	})
}

// starve lets a node run for a share of some time. It returns how far behind the node then was, counting how long its
// engine took to say so.
func (s *Stage) starve(
	ctx context.Context, node *devcluster.Process, share float64, length time.Duration,
) (behindMS int64) {
	answer := make(chan int64, 1)
	go func() {
		measure.Sleep(ctx, length)
		asked := time.Now()
		behind := stat(ctx, "behind_ms", node)
		answer <- max(behind, time.Since(asked).Milliseconds())
	}()
	on := max(leastRun, time.Duration(share*float64(dutyPeriod)))
	for len(answer) == 0 {
		resumed := time.Now()
		time.Sleep(on)
		node.Pause()
		off := min(length, time.Duration(float64(time.Since(resumed))*(1/share-1)))
		measure.Sleep(ctx, off)
		node.Resume()
		if off > deafFreeze {
			s.frozeLong.Store(true)
		}
	}
	return <-answer
}
