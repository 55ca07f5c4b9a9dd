package report

import (
	"fmt"
	"math"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// NodeShare is what one node served in the measured seconds, by its own counters. Its cores are in Cost.Processes.
type NodeShare struct {
	Clients     float64 `json:"clients"`
	PatchesPerS float64 `json:"patches_per_s"`
	RowsPerS    float64 `json:"rows_per_s"` // that it delivered
}

func shareOf(first, last observe.NodeStats, clients float64) NodeShare {
	perS := func(name string) float64 { // a restart sets the counters back
		return round(max(0, last.Counters[name]-first.Counters[name]) / max(1, last.Time.MS(first.Time)) * 1000)
	}
	return NodeShare{math.Round(clients), perS("patches"), perS("puts")}
}

// evenness says how far the busiest node is above the mean.
func (r *Report) evenness() string {
	var clients, cores, patches, rows []float64
	for _, n := range r.EachNode {
		clients, patches, rows = append(clients, n.Clients), append(patches, n.PatchesPerS), append(rows, n.RowsPerS)
	}
	for _, p := range r.Processes {
		if p.Role == measure.Node {
			cores = append(cores, p.Cores)
		}
	}
	return fmt.Sprintf("the busiest node, over the mean: %.2f in clients, %.2f in cores, %.2f in patches, %.2f in rows",
		overMean(clients), overMean(cores), overMean(patches), overMean(rows))
}

func overMean(values []float64) float64 {
	var most, sum float64
	for _, value := range values {
		most, sum = max(most, value), sum+value
	}
	if sum == 0 {
		return 1
	}
	return most * float64(len(values)) / sum
}
