package node

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/session/balance"
)

const (
	healthPath = "/health"

	vitalsGap = 100 * time.Millisecond
	// A node that hears no tailer asks this many others at a time, and this often. When the log stalls, every node does.
	peersAsked = 3
	// One in any other trouble goes by how most others are, which needs a larger sample.
	peersPolled = 15
	askGap      = 500 * time.Millisecond
	askTimeout  = 700 * time.Millisecond
)

// health is what a node knows of its own fitness and of the other nodes. Nodes ask each other on their peer ports, and
// not through the log, which may be the very thing that has failed. Any goroutine may use it.
type health struct {
	id     string // of this run of the node
	client *http.Client

	mu         sync.Mutex
	fitness    balance.Fitness
	directory  balance.Directory
	reportGap  time.Duration
	betterPeer string // the node that was last found to be better off
	calmHost   string // for clients, of a node that had time to spare in the last round; "" if none had
}

// ServeHTTP answers another node. It asks for no credentials, as it tells less than /ready does.
func (h *health) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	h.mu.Lock()
	answer := h.fitness.Health(h.id, time.Now())
	h.mu.Unlock()
	_ = json.NewEncoder(w).Encode(answer) // the asker has gone
}

// hear takes a node's report, and returns whether that node is new and how many are known.
func (h *health) hear(load balance.Load, reportGap time.Duration) (isNew bool, known int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reportGap = reportGap
	return h.directory.Hear(load, load.Node == h.id, time.Now()), h.directory.Len()
}

func (h *health) hasPeers() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.directory.Present(h.reportGap)) > 0
}

func (h *health) isBusy(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.fitness.Busy(now)
}

var errAnotherNode = errors.New("another process has that address now")

func (h *health) ask(ctx context.Context, node balance.Load) (answer balance.Health, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.PeerURL+healthPath, nil)
	if err != nil {
		return answer, err
	}
	response, err := h.client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if json.NewDecoder(io.LimitReader(response.Body, 4<<10)).Decode(&answer) != nil || answer.Node != node.Node {
		return answer, errAnotherNode
	}
	return answer, nil
}

// askAll calls take with each node's answer as it comes, under the lock, and returns when all have come or timed out.
func (h *health) askAll(ctx context.Context, nodes []balance.Load, take func(balance.Load, balance.Health, error)) {
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			answer, err := h.ask(ctx, node)
			h.mu.Lock()
			defer h.mu.Unlock()
			take(node, answer, err)
		})
	}
	asking.Wait()
}

// compare asks a few other nodes how they are, among them the one that was last better off. One that has been restarted
// has another id, which this node cannot have heard if it is cut off from the log, and its answer counts all the same.
//
// A machine that is cut off usually has several nodes, which still answer each other. So if there are nodes on other
// machines, some of those are asked, and their silence alone counts. The node's own peer URL tells its machine.
func (h *health) compare(ctx context.Context, ownURL string) {
	h.mu.Lock()
	nodes, asked, deaf := h.directory.Present(h.reportGap), peersPolled, h.fitness.Deaf()
	if len(nodes) == 0 { // a server of the log that is cut off with this node still brings it its own reports
		nodes = h.directory.Missing(h.reportGap)
	}
	if deaf {
		asked = peersAsked
	}
	nodes = slices.DeleteFunc(nodes, func(l balance.Load) bool { return l.PeerURL == "" })
	if i := slices.IndexFunc(nodes, func(l balance.Load) bool { return l.Node == h.betterPeer }); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	h.mu.Unlock()
	var near, far []balance.Load
	for _, node := range nodes {
		if hostOf(node.PeerURL) == hostOf(ownURL) {
			near = append(near, node)
		} else {
			far = append(far, node)
		}
	}
	if len(far) == 0 {
		near, far = nil, near
	}
	near, far = near[:min(len(near), 1)], far[:min(len(far), asked)]
	witnessed, calmHost, answers := false, "", map[string]balance.Health{}
	weigh := func(node string) {
		if h.fitness.Compare(answers[node], time.Now()) {
			h.betterPeer = node
		}
	}
	h.askAll(ctx, slices.Concat(far, near), func(node balance.Load, answer balance.Health, err error) {
		if err != nil && err != errAnotherNode {
			return // a refused connection tells nothing either: that node may have been restarted elsewhere
		}
		if answers[node.Node] = answer; answer.Calm() {
			calmHost, h.calmHost = node.Host, node.Host
		}
		if h.fitness.Hear(answer, time.Now()); deaf { // one fresh node settles that, so a silent one is not waited for
			weigh(node.Node)
		}
		witnessed = witnessed || len(near) == 0 || node.Node != near[0].Node
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calmHost = calmHost
	for node := range answers {
		weigh(node)
	}
	if !witnessed {
		h.fitness.NobodyAnswered(time.Now())
	}
}

func hostOf(address string) string {
	if u, err := url.Parse(address); err == nil {
		return u.Hostname()
	}
	return ""
}

// missing returns the names of the nodes that no longer report through the log: those that still answer when asked directly,
// and the others.
func (h *health) missing(ctx context.Context) (cutOff, down []string) {
	h.mu.Lock()
	missing := h.directory.Missing(h.reportGap)
	h.mu.Unlock()
	h.askAll(ctx, missing, func(node balance.Load, _ balance.Health, err error) {
		if err == nil {
			cutOff = append(cutOff, node.Name)
		} else {
			down = append(down, node.Name)
		}
	})
	slices.Sort(cutOff)
	slices.Sort(down)
	return cutOff, slices.Compact(down)
}

// logLost does not count a server that is cut off together with this node. If the node carries one, so do its peers, and
// their reports stop sooner than connections fail.
func (n *Node) logLost() bool {
	return !n.log.Connected() || n.options.Carries != nil && !n.health.hasPeers()
}

// watchHealth tells the gateway whenever other nodes would serve its clients better, until the context ends.
func (n *Node) watchHealth(ctx context.Context) error {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	var askedAt time.Time
	var was balance.Verdict
	for ticks := time.Tick(vitalsGap); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		state, h := n.engine.State(), n.health
		mine := balance.Vitals{
			Serving: state.Ready && !n.draining.Load(), Behind: state.Behind, Busy: n.gateway.ShortOfTime(),
			Stuck: state.Stuck, HearsTailer: n.log.HearsTailer(),
			PostgresLost: n.writer.Trouble().Unwritable(state.Behind), LogLost: n.logLost(),
			Outdated: n.follower.Outdated(), Repairing: n.follower.Mending(),
			Version: state.Version, GapEnd: n.follower.GapEnd(),
		}
		h.mu.Lock()
		h.fitness.Observe(mine, time.Now())
		verdict, inTrouble, calmHost := h.fitness.Verdict(), h.fitness.InTrouble(), h.calmHost
		h.mu.Unlock()

		switch {
		case verdict.HandOver && !was.HandOver:
			n.options.Logger.Warn("this node is not ready, and asks its clients to move", "reason", verdict.Reason)
		case verdict.Reason != "" && was.Reason == "":
			n.options.Logger.Warn("this node takes no new clients until it has caught up", "reason", verdict.Reason)
		case verdict.Reason == "" && was.Reason != "":
			n.options.Logger.Info("this node takes clients again")
		}
		was = verdict
		n.gateway.SetUnfit(verdict.Reason, verdict.HandOver && !verdict.Gradual)
		n.gateway.Relieve(verdict.Gradual, calmHost)
		if inTrouble && time.Since(askedAt) >= askGap {
			askedAt = time.Now()
			comparing.Go(func() { h.compare(ctx, n.follower.PeerURL()) })
		}
	}
}
