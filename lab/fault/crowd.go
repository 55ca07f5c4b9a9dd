package fault

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/measure"
)

const (
	stormName       = "storm"
	slowMachineName = "slow-machine"

	probeGap, probePatience = 500 * time.Millisecond, 3 * time.Second
	// A slow machine stands still, and then runs, for spells of up to longestSpell.
	longestSpell = 600 * time.Millisecond
)

// storm has half of the clients replaced as soon as they have loaded. The others must keep their sockets, the nodes
// must answer their probes, and none may throw away what it has spent on an arrival.
func storm(ctx context.Context, s *Stage) error {
	return s.Injure(ctx, 0.1, "a storm of arrivals", s.handedOver(), func() error {
		wasted := func() int64 {
			return stat(ctx, "unauthenticated_evicted", s.Nodes...) + stat(ctx, "closed_overloaded", s.Nodes...) -
				stat(ctx, "clients_sent_on", s.Nodes...)
		}
		clients, wastedBefore := stat(ctx, "clients", s.Nodes...), wasted()
		loads := stat(ctx, "joined_by_reset", s.Nodes...)
		length := max(s.length/2, 10*time.Second)
		unanswered := s.probeUntil(ctx, s.clock.Now()) // which tells each node how its probes begin
		ends := s.clock.Now().Add(length)
		s.load.Storm(ends)
		unanswered = errors.Join(unanswered, s.probeUntil(ctx, ends))
		loads = stat(ctx, "joined_by_reset", s.Nodes...) - loads
		slog.Info("the storm is over", "loads_per_s", float64(loads)/length.Seconds(),
			"dials_waiting", stat(ctx, "dials_waiting", s.Nodes...))
		loaded := until(ctx, "the last of the storm had loaded", func() bool {
			return stat(ctx, "dials_waiting", s.Nodes...)+stat(ctx, "clients_waiting", s.Nodes...) < leastClients
		})
		switch thrownAway := wasted() - wastedBefore; {
		case !s.alone:
			return loaded
		case loads < min(clients/4, leastStorm):
			return fmt.Errorf("the nodes loaded only %d clients", loads)
		case thrownAway > 0:
			return fmt.Errorf("the nodes closed %d arrivals on which they had begun", thrownAway)
		}
		return errors.Join(unanswered, loaded)
	})
}

// leastStorm is far fewer clients than one core loads during a storm.
const leastStorm = 500

// probeUntil asks each node whether it lives, at least once, and returns the first that did not say so in time.
func (s *Stage) probeUntil(ctx context.Context, ends measure.Time) (first error) {
	for {
		for _, node := range s.Nodes {
			if err := probe(ctx, node); err != nil && first == nil {
				first = fmt.Errorf("%s did not answer its probe: %w", node.Name, err)
			}
		}
		if !measure.Sleep(ctx, min(probeGap, s.clock.Until(ends))) || s.clock.Now() >= ends {
			return first
		}
	}
}

// prober is like an orchestrator's: it checks no certificate, and its TLS is not the very one of the load's clients.
var prober = &http.Client{Timeout: probePatience, Transport: &http.Transport{
	TLSClientConfig: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}}, DisableKeepAlives: true,
}}

func probe(ctx context.Context, node *devcluster.Process) error {
	scheme := "http"
	if slices.Contains(node.Args, "--listen-cert") {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+node.Addr+"/live", nil)
	if err != nil {
		return err
	}
	response, err := prober.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

// slowMachine takes half of its time from the nodes of one machine, as a busy host does. No client may lose its socket.
func slowMachine(ctx context.Context, s *Stage) error {
	picked := s.PickNode(ctx)
	machine := slices.DeleteFunc(slices.Clone(s.Nodes), func(p *devcluster.Process) bool {
		return p != picked && (machineOf(p) == "" || machineOf(p) != machineOf(picked))
	})
	each := func(do func(*devcluster.Process)) {
		for _, node := range machine {
			do(node)
		}
	}
	return s.on(machine...).Injure(ctx, 0.3, "slow down the machine of "+picked.Name, s.handedOver(), func() error {
		for ends := s.clock.Now().Add(max(s.length/2, 10*time.Second)); s.clock.Now() < ends && ctx.Err() == nil; {
			spell := time.Duration(s.random.Int64N(int64(longestSpell)))
			each((*devcluster.Process).Pause)
			measure.Sleep(ctx, spell)
			each((*devcluster.Process).Resume)
			measure.Sleep(ctx, spell)
		}
		return nil
	})
}

// machineOf returns "" unless the run has machines.
func machineOf(node *devcluster.Process) string {
	if i := slices.IndexFunc(node.Args, func(arg string) bool { return strings.HasPrefix(arg, "--machine=") }); i >= 0 {
		return node.Args[i]
	}
	return ""
}
