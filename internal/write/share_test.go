package write

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A thousand clients write in each second, and each transaction keeps one of 8 connections for 20 ms, as on a node that is short
// of cores. Only groups can keep up with that.
func TestAFewRejectedWritesDoNotDissolveTheGroupsOfABacklog(t *testing.T) {
	const writes, apart, roundTrip = 20_000, time.Millisecond, 20 * time.Millisecond
	for _, oneIn := range []int{100, 25} {
		synctest.Test(t, func(t *testing.T) {
			var s sharing
			var transactions atomic.Int64
			places := newPlaces(8)
			transact := func(user string, begun func()) {
				leave, _ := places.take(t.Context(), user, false)
				defer leave()
				begun()
				transactions.Add(1)
				time.Sleep(roundTrip)
			}
			random, rejected := rand.New(rand.NewPCG(1, 1)), map[*batch]bool{}
			var batches []*batch
			for range writes {
				b := new(batch)
				batches, rejected[b] = append(batches, b), random.IntN(oneIn) == 0
			}
			isRejected := func(m member) bool { return rejected[m.batch] }
			run := func(_ context.Context, g *group) bool {
				transact(sharers, g.close)
				if i := slices.IndexFunc(g.members, isRejected); i >= 0 {
					g.culprit, g.rejected = g.members[i].batch, true
					return false
				}
				g.took = roundTrip
				return true
			}
			var clients sync.WaitGroup
			for i, b := range batches {
				clients.Go(func() {
					if part, _ := s.share(member{batch: b, ctx: t.Context()}, nil, new(stride), run); part == 0 {
						transact(fmt.Sprint(i), func() {})
					}
				})
				time.Sleep(apart)
			}
			ended := time.Now()
			if clients.Wait(); time.Since(ended) > time.Second {
				t.Errorf("with one write in %d rejected, %d took %d transactions, and the last waited for %v",
					oneIn, writes, transactions.Load(), time.Since(ended))
			}
		})
	}
}
