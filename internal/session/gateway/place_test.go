package gateway

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/circles"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/protocol"
)

// withPlacer puts the users in teams of four. This node is not open, so every piece is on the two others.
func withPlacer(cfg *Config) {
	team := func(claims query.Values) []circles.Circle {
		user, _ := strconv.Atoi(string(claims["sub"]))
		return []circles.Circle{{Kind: "team", Value: []byte{byte(user / 4)}}}
	}
	p := place.New(place.Config{Circles: team, Secret: cfg.Secret, Random: rand.New(rand.NewPCG(1, 2))})
	p.SetNodes([]place.Node{{Host: "here"}, {Host: "a", Open: true, Appetite: 1}, {Host: "b", Open: true, Appetite: 1}})
	for user := range 1000 {
		p.Seat(fmt.Sprint(user), query.Values{"sub": fmt.Append(nil, user)}, func(*protocol.Place) bool { return true })
		p.Review()
	}
	p.Hear("here", p.Round(time.Now()), time.Now())
	p.Round(time.Now())
	cfg.Placer = p
}

func newcomer(change func(*protocol.Hello)) *protocol.Hello {
	hello := helloOf(1)
	hello.Places, hello.Movable = true, true
	change(hello)
	return hello
}

func TestOnlyANewClientIsSentHomeAndBeforeItIsLoaded(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p := r.greet(newcomer(func(*protocol.Hello) {}))
		told := expect[*protocol.Place](p)
		if reason := p.expectError(protocol.Draining); told.Piece == "" || reason.Try != told.Home || len(r.joins) > 0 {
			t.Errorf("it was told %+v and %+v, and %d joined", told, reason, len(r.joins))
		}
		r.connect(newcomer(func(h *protocol.Hello) { h.Movable = false }))
		r.connect(newcomer(func(h *protocol.Hello) { h.Once = true }))
		old, _ := r.connect(newcomer(func(h *protocol.Hello) { h.Places = false }))
		placed, _ := r.connect(newcomer(func(h *protocol.Hello) { h.Placed = true }))
		synctest.Wait()
		r.cfg.Placer.Review()
		if told := expect[*protocol.Place](placed); told.Home == "" || told.Home == "here" {
			t.Errorf("a client that is away from its piece was told %+v", told)
		}
		old.send(&protocol.Beat{})
		old.expectError(protocol.BadMessage) // and no place before that
	}, withPlacer)
}

func TestNobodyInACrowdIsSentHome(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for user := 100; !r.admission.HasCrowd(); user++ {
			expect[*protocol.Welcome](r.greet(helloOf(user)))
		}
		expect[*protocol.Welcome](r.greet(newcomer(func(*protocol.Hello) {})))
	}, withPlacer, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
}

func TestAPlaceCostsNoClientItsSpareInACrowd(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		hello := newcomer(func(h *protocol.Hello) { h.Placed, h.Spare = true, true })
		watched, _ := r.connect(hello)
		unwatched, _ := r.connect(hello)
		watched.send(&protocol.Watched{By: "peer"})
		crowd := 0
		for ; !r.admission.HasCrowd(); crowd++ {
			expect[*protocol.Welcome](r.greet(helloOf(100 + crowd)))
		}
		reviewAll := func() (sent int64) {
			synctest.Wait()
			before := r.Stats()["sent_frames"]
			for range 2 * time.Minute / place.ReviewGap {
				r.cfg.Placer.Review()
			}
			synctest.Wait()
			return r.Stats()["sent_frames"] - before
		}
		if sent := reviewAll(); sent != 1 {
			t.Errorf("%d places were sent in the crowd", sent)
		}
		skipTo[*protocol.Place](unwatched)
		for range crowd {
			receive(t, r.joins).Loaded()
		}
		time.Sleep(time.Second)
		reviewAll()
		skipTo[*protocol.Place](watched)
	}, withPlacer, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
}
