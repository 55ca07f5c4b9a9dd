package where

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// HotRow says when the nodes had delivered the hot commits of the calm seconds.
type HotRow struct {
	Nodes Spread         `json:"nodes"` // each is the median of the tries
	Last  map[string]int `json:"last"`  // in how many tries each node was
	Tries []Try          `json:"tries"`
}

// Try is one hot commit.
type Try struct {
	Second int64 `json:"second"`
	Spread
	Last string `json:"last"`

	// The largest share that a host took from any machine in a second of the try, and from which.
	Stolen     float64 `json:"stolen_percent"`
	StolenFrom string  `json:"stolen_from,omitempty"`
}

func hotRow(seen *observe.Observation, calm func(measure.Second) bool) *HotRow {
	byVersion := map[uint64][]measure.HotAt{}
	for at := range seen.Tally.HotLastMS {
		if reach, ok := seen.Tally.Hot[at.Version]; ok && calm(reach.Time.Second()) {
			byVersion[at.Version] = append(byVersion[at.Version], at)
		}
	}
	if len(byVersion) == 0 {
		return nil
	}
	hot := &HotRow{Last: map[string]int{}}
	var halves, mosts, alls []float64
	for _, version := range sortedKeys(byVersion) {
		try := newTry(seen, seen.Tally.Hot[version].Time, byVersion[version])
		hot.Tries = append(hot.Tries, try)
		hot.Last[try.Last]++
		halves, mosts, alls = append(halves, try.Half), append(mosts, try.Most), append(alls, try.All)
	}
	hot.Nodes = Spread{spread(halves).Half, spread(mosts).Half, spread(alls).Half}
	return hot
}

func newTry(seen *observe.Observation, committed measure.Time, nodes []measure.HotAt) Try {
	var ms []float64
	for _, at := range nodes {
		ms = append(ms, seen.Tally.HotLastMS[at])
	}
	last := slices.MaxFunc(nodes, func(a, b measure.HotAt) int {
		return cmp.Compare(seen.Tally.HotLastMS[a], seen.Tally.HotLastMS[b])
	})
	try := Try{Second: int64(committed.Second() - seen.Schedule.From), Spread: spread(ms), Last: last.Node}
	end := committed + measure.Time(try.All*1000)
	for _, u := range seen.Machines {
		overlaps := u.Time > committed && u.Time-1_000_000 < end
		if share := round(100 * u.Stolen / max(u.All(), 1)); overlaps && share > try.Stolen {
			try.Stolen, try.StolenFrom = share, u.Name
		}
	}
	return try
}
