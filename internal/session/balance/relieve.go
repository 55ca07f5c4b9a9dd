package balance

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

const (
	// A busy node asks firstMoves clients to move, and two more for each that has left. So the pace doubles for as long as
	// other nodes take them at once, and no crowd forms at one that is full after all.
	firstMoves = 32
	// It asks them all in no less than reliefSpan, since it recovers once some have gone. It has by then been unfit for
	// briefPatience, of the 5 s that are promised. Those that have stayed are asked again after as long.
	reliefSpan, reliefStep = 2 * time.Second, 20 * time.Millisecond
)

// Relieve asks clients to move until the context ends. It takes what lists them. See journal/2900-moving-clients-makes-no-time.md.
func Relieve[C comparable](ctx context.Context, list func(into []C) []C, ask func(C)) {
	present := list(nil)
	had, askedAt := len(present), map[C]time.Time{}
	for began := time.Now(); ; present = list(present[:0]) {
		inSpan := int(int64(had)*int64(time.Since(began)+reliefStep)/int64(reliefSpan)) + 1
		most := min(firstMoves+2*max(had-len(present), 0), inSpan)
		for i, first := 0, rand.Int(); i < len(present); i++ {
			client := present[(first%len(present)+i)%len(present)]
			if at, asked := askedAt[client]; asked && time.Since(at) >= reliefSpan || !asked && len(askedAt) < most {
				askedAt[client] = time.Now()
				ask(client)
			}
		}
		if !clock.Sleep(ctx, reliefStep) {
			return
		}
	}
}
