package gateway

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestABeatTellsItsOwnClientsLag(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.change(func(s *State) { s.Behind = time.Second })
		late, joined := r.connect(helloOf(1))
		other, _ := r.connect(helloOf(2))
		joined.Lag.Store(int64(11 * time.Second))
		for p, want := range map[*peer]int64{late: 12_000, other: 1000} {
			message, err := protocol.Unmarshal(p.frame().Payload)
			if beat, ok := message.(*protocol.Beat); !ok || beat.BehindMS != want {
				t.Errorf("got %+v, %v; want a beat of %d ms", message, err, want)
			}
		}
	}, func(cfg *Config) { cfg.Beat = time.Second })
}
