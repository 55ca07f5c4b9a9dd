package groups

import (
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAQueryHasOnlyItsLatestEndingAmongFewOrMany(t *testing.T) {
	random, latest := rand.New(rand.NewPCG(1, 2)), map[uint32]protocol.State{}
	var n news
	for range 1000 {
		id := random.Uint32N(100)
		if _, had := latest[id]; n.hasEnding(id) != had {
			t.Fatalf("among %d endings, query %d has one: %v", len(latest), id, !had)
		}
		latest[id] = []protocol.State{protocol.Dropped, protocol.Refused}[random.IntN(2)]
		n.addEnding(protocol.QueryState{ID: id, State: latest[id]})
		for _, ending := range n.endings {
			if ending.State != latest[ending.ID] || len(n.endings) != len(latest) {
				t.Fatalf("the endings are %v, and should be %v", n.endings, latest)
			}
		}
	}
}
