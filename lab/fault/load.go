package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/devcluster"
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
	dutyPeriod     = 200 * time.Millisecond
)

// overload leaves every node a third of the processor time that its load has been taking, on one core. That is three
// times what it can bear at any scale, and there is no fresher node to flee to.
func overload(ctx context.Context, s *Stage) error {
	var meter measure.Meter
	var measured []measure.Process
	for _, node := range s.Nodes {
		measured = append(measured, measure.Process{Role: measure.Node, Name: node.Name, PID: node.PID()})
	}
	from := s.clock.Now()
	meter.Read(from, measured)
	s.Hold(ctx, 0.2, 2)
	usages, seconds := meter.Read(s.clock.Now(), measured), s.clock.Now().MS(from)/1000
	if len(usages) != len(s.Nodes) {
		return errors.New("cannot read the nodes' use of the processor from /proc")
	}
	return s.Injure(ctx, 0.2, "overload", nil, func() error {
		ctx, cancel := context.WithCancel(ctx)
		var all errgroup.Group
		for i, node := range s.Nodes {
			all.Go(func() error { return starve(ctx, node, usages[i].CPUSeconds/seconds/overloadFactor) })
		}
		s.Hold(ctx, 0.5, 10)
		cancel()
		return all.Wait()
	})
}

// starve lets a process run on one core for a share of the time, until ctx ends. It proves that the process got no more.
func starve(ctx context.Context, p *devcluster.Process, share float64) error {
	unpin, err := p.PinToOneCore()
	if err != nil {
		return err
	}
	share = min(max(share, 0.01), 1)
	var meter measure.Meter
	process, began := []measure.Process{{PID: p.PID()}}, time.Now()
	meter.Read(0, process)
	for on := time.Duration(share * float64(dutyPeriod)); measure.Sleep(ctx, on); {
		p.Pause()
		measure.Sleep(ctx, dutyPeriod-on)
		p.Resume()
	}
	for _, usage := range meter.Read(0, process) {
		got := usage.CPUSeconds / time.Since(began).Seconds()
		if slog.Info("starved", "node", p.Name, "allowed_cores", share, "got_cores", got); got > 2*share {
			err = fmt.Errorf("%s got %.3f cores, and was to have %.3f", p.Name, got, share)
		}
	}
	return errors.Join(err, unpin())
}
