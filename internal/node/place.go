package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/session/place"
)

// circlesSubject is followed by the id of the node that reports.
const circlesSubject = "levada.peer.circles."

// newPlacer returns nil if the node places no clients.
func (n *Node) newPlacer(secret func() []byte) *place.Placer {
	if n.options.NoPlacement || n.options.NoBalance || !n.log.Shared() {
		return nil
	}
	return place.New(place.Config{
		Circles: n.engine.Circles, Secret: secret, LeastUsers: n.options.PlaceFrom, ByURL: n.options.PlaceByURL,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
}

// place hears the sizes of other nodes' circles, and tells clients their places. A crowd goes first.
func (n *Node) place(ctx context.Context) error {
	if n.placer == nil {
		<-ctx.Done()
		return nil
	}
	subscription, err := n.log.Bus().Subscribe(circlesSubject+"*", func(m *nats.Msg) {
		n.placer.Hear(strings.TrimPrefix(m.Subject, circlesSubject), m.Data, time.Now())
	})
	if err != nil {
		return fmt.Errorf("listen for the circles of other nodes: %w", err)
	}
	defer subscription.Unsubscribe()
	for ticks := time.Tick(place.ReviewGap); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if !n.gateway.HasCrowd() {
				n.placer.Review()
			}
		}
	}
}

func (b *balancer) updatePlaces(now time.Time, round bool) {
	if b.placer == nil {
		return
	}
	b.placer.SetNodes(b.peers.Nodes(b.told, now)) // as old as the others' loads
	if round {
		_ = b.log.Bus().Publish(circlesSubject+b.health.id, b.placer.Round(now)) // the next round has another
	}
}
