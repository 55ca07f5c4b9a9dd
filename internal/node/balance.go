package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/balance"
)

const (
	loadSubject = "levada.peer.load"
	loadBacklog = 256 // of reports not yet read; further ones are lost, and come again
	freshEnough = 2 * time.Second
	// A node that is found so far behind, or short of its link, asks for no clients for a while. Machines differ.
	strainedBehind, strainLasts = 400 * time.Millisecond, 10 * time.Second
)

// balance tells the other nodes this one's load, and sheds clients as theirs suggests.
func (n *Node) balance(ctx context.Context) error {
	heard := make(chan *nats.Msg, loadBacklog)
	subscription, err := n.log.Bus().ChanSubscribe(loadSubject, heard)
	if err != nil {
		return fmt.Errorf("listen for the load of other nodes: %w", err)
	}
	defer subscription.Unsubscribe()

	name, peers := rand.Text(), balance.New()
	var strainedUntil time.Time
	round := time.NewTimer(peers.Gap())
	defer round.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case message := <-heard:
			var load balance.Load
			if json.Unmarshal(message.Data, &load) == nil && load.Node != name {
				peers.Hear(load, time.Now())
			}
		case now := <-round.C:
			state, stats := n.engine.State(), n.gateway.Stats()
			if state.Ready && state.Behind > strainedBehind || n.gateway.Crowded() {
				strainedUntil = now.Add(strainLasts)
			}
			mine := balance.Load{
				Node: name, Host: n.gateway.Host(), Clients: int(stats["sockets"]), Waiting: int(stats["clients_waiting"]),
				Open:     state.Ready && state.Behind < freshEnough && !n.draining.Load() && !n.options.NoBalance,
				Strained: now.Before(strainedUntil),
			}
			text, _ := json.Marshal(mine)              // cannot fail
			_ = n.log.Bus().Publish(loadSubject, text) // without the log, nobody is fresh enough to balance
			n.gateway.Shed(peers.ToShed(mine, now))
			room := peers.Room(mine)
			n.gateway.SendTo(func() string { return room.Pick(mathrand.Float64()) })
			round.Reset(peers.Gap())
		}
	}
}
