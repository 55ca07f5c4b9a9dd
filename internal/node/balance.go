package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/session/balance"
)

const (
	loadSubject = "levada.peer.load"
	loadBacklog = 256 // of reports not yet read; further ones are lost, and come again
	// firstReporters is about how many nodes report at once to a new one, so that it need not wait a round to know of any.
	firstReporters = 8
	// firstReportTime is how soon those reports have come. checkpointTime is a round, and the time to fetch a small copy.
	firstReportTime, checkpointTime = time.Second, 4 * time.Second
	freshEnough                     = 2 * time.Second
	// longestOutage is far longer than passing a copy on takes. A node that has none by then has a fault of its own.
	longestOutage = 10 * time.Minute
	// looksInRound is how often a node may have news of its load. A dead machine's clients fill one within a round.
	looksInRound = 8
)

// balancer belongs to the goroutine of Node.balance.
type balancer struct {
	*Node
	peers *balance.Peers

	told          balance.Load
	steered       int64 // up to the last round
	unreachedSaid int   // how many nodes the log has named
	started       time.Time
	noneHadCopy   time.Time // when no other node last had a copy; zero once that outage is over
}

// advertised returns the address to which other nodes may send clients, or "" if it is not known. It never comes from
// what clients ask for, since then any user could rename the node.
func (n *Node) advertised() string {
	addr := n.listener.Addr().(*net.TCPAddr)
	if n.options.Advertise != "" || addr.IP.IsUnspecified() {
		return n.options.Advertise
	}
	host, _, _ := net.SplitHostPort(n.options.Listen) // as it was written, since clients compare names
	return net.JoinHostPort(host, strconv.Itoa(addr.Port))
}

func (n *Node) machine() string {
	host, _ := os.Hostname() // without one, all nodes count as one machine
	return cmp.Or(n.options.Machine, host)
}

// balance tells the other nodes this one's load, and sends clients away as theirs suggests.
func (n *Node) balance(ctx context.Context) error {
	if n.advertised() == "" {
		n.options.Logger.Info("if clients have a list of the nodes, give --advertise this node's address in it, " +
			"so that other nodes can send clients here when it has room")
	}
	heard := make(chan *nats.Msg, loadBacklog)
	subscription, err := n.log.Bus().ChanSubscribe(loadSubject, heard)
	if err != nil {
		return fmt.Errorf("listen for the load of other nodes: %w", err)
	}
	defer subscription.Unsubscribe()

	b := &balancer{Node: n, peers: balance.New(), started: time.Now()}
	alarm := time.NewTimer(b.peers.Gap() / looksInRound)
	defer alarm.Stop()
	for looks := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case message := <-heard:
			var load balance.Load
			if json.Unmarshal(message.Data, &load) == nil {
				b.hear(load)
			}
		case silent := <-n.silenced:
			b.peers.Forget(func(node string) bool { return shortID(node) == silent })
			b.look(time.Now(), false)
		case now := <-alarm.C:
			looks++
			b.look(now, looks%looksInRound == 0)
			alarm.Reset(b.peers.Gap() / looksInRound)
		}
	}
}

func (b *balancer) hear(load balance.Load) {
	if isNew, known := b.health.hear(load, b.peers.Gap()); isNew && rand.N(known) < firstReporters {
		b.told = balance.Load{} // so that the next look has news
	}
	if load.Node != b.health.id {
		b.peers.Hear(load, time.Now())
		b.watch(load)
	}
	b.noteCopies(load.Node == b.health.id)
}

// noteCopies follows each report. Its own report shows a node that the log would also have brought it the others'.
func (b *balancer) noteCopies(own bool) {
	now, anyHas := time.Now(), b.peers.AnyHasCopy()
	if !anyHas && now.Sub(b.started) > firstReportTime {
		b.noneHadCopy = now
	} else if anyHas && (b.engine.State().Ready || now.Sub(b.noneHadCopy) > longestOutage) {
		b.noneHadCopy = time.Time{}
	}
	if anyHas && b.noneHadCopy.IsZero() {
		b.outageUntil.Store(nil)
	} else if own {
		b.outageUntil.Store(new(now.Add(2 * b.peers.Gap())))
	}
}

// inOutage reports whether no other node is known to have a copy, or none was lately, since this one last had its
// own. All nodes are then about to get one, and each should keep its share of the clients waiting.
func (n *Node) inOutage() bool {
	until := n.outageUntil.Load()
	return !n.log.Shared() || until != nil && time.Now().Before(*until)
}

func (b *balancer) warnOfUnreached() {
	problems := b.unreached()
	if len(problems) > b.unreachedSaid {
		b.options.Logger.Warn("this node cannot reach another's peer port; "+admin.UnreachedAdvice,
			"nodes", strings.Join(problems, "; "))
	}
	b.unreachedSaid = len(problems)
}

func (b *balancer) look(now time.Time, round bool) {
	state, stats := b.engine.State(), b.gateway.Stats()
	mine := balance.Load{
		Node: b.health.id, Name: b.name(), PeerURL: b.follower.PeerURL(), Leaving: b.draining.Load(),
		Host: b.advertised(), Machine: b.machine(), Clients: int(stats["sockets"]), Waiting: int(stats["clients_waiting"]),
		Limit: b.gateway.Limit(), Busy: b.health.isBusy(now), Ceded: b.peers.Ceded(), HasCopy: state.Ready,
	}
	mine.Open = state.Ready && state.Behind < freshEnough && !mine.Leaving && b.gateway.Unfit() == "" &&
		!b.options.NoBalance
	if round || mine.IsNews(b.told) {
		text, _ := json.Marshal(mine)              // cannot fail
		_ = b.log.Bus().Publish(loadSubject, text) // without the log, nobody is fresh enough to balance
		b.told = mine
	}
	if round {
		plan := b.peers.Plan(mine, int(stats["clients_steered"]-b.steered), now)
		b.steered = stats["clients_steered"]
		b.gateway.Steer(plan.Steer)
		b.gateway.Shed(plan.Shed)
		b.warnOfUnreached()
	}
	b.updatePlaces(now, round)
	destinations := b.peers.Destinations(mine, now)
	if !destinations.HaveTime { // any longer
		b.gateway.Steer(0)
		b.gateway.Shed(0)
	}
	b.gateway.SendTo(func() string { return destinations.Pick(rand.Float64()) })
	b.copyAwaited.Store(b.peers.AwaitingCopy() > mine.Clients-mine.Waiting)
	if round && (mine.HasCopy && !b.options.NoBalance || !mine.HasCopy && now.Sub(b.noneHadCopy) > checkpointTime) {
		b.peers.SendSurplus(mine, now, b.gateway.SendOn)
	}
}
