package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// sustain has users compile for a minute, each as soon as it may, and returns the share of a core that they got.
func sustain(p *pacer, start time.Time, users int) float64 {
	const length, piece = time.Minute, 5 * time.Millisecond
	next, pieces := make([]time.Duration, users), 0
	for ; slices.Min(next) < length; pieces++ {
		i := slices.Index(next, slices.Min(next))
		next[i] += piece + max(0, p.bill(start.Add(next[i]), fmt.Sprint(i), piece))
	}
	return float64(pieces) * float64(piece) / float64(length)
}

func TestUsersWhoCompileMuchShareALittleOfACore(t *testing.T) {
	for users, most := range map[int]float64{1: 0.14, 100: 0.7} {
		p, start := new(pacer), time.Now()
		if got := sustain(p, start, users); got > most || got < most/2 {
			t.Errorf("%d users got %.3f cores", users, got)
		}
		if wait := p.bill(start.Add(time.Minute), "modest", 20*time.Millisecond); wait > 0 {
			t.Errorf("beside %d of them, another waits %v", users, wait)
		}
		if p.bill(start.Add(time.Hour), "modest", 0); len(p.paid) != 1 {
			t.Errorf("%d users are remembered", len(p.paid))
		}
	}
}
