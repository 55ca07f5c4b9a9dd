// Package where says where the time of a run went: what each machine was doing, and when half, nine tenths and all of
// the nodes had finished a hot row or a recovery. lab/README.md says how to read it.
//
// The package is pure.
package where

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// Time is the answer for one run.
type Time struct {
	Machines   []Machine            `json:"machines,omitempty"`       // in the calm seconds
	Stolen     map[string][]float64 `json:"stolen_percent,omitempty"` // from each machine, in each measured second
	Stages     []Stage              `json:"stages,omitempty"`         // in the calm seconds
	HotRow     *HotRow              `json:"hot_row,omitempty"`
	Recoveries []Recovery           `json:"recoveries,omitempty"`
}

// Fault is the start of a failure, and the clients that lost their node by it.
type Fault struct {
	From    measure.Time
	Outages []measure.Outage
}

// Of takes a test for the seconds that were measured and had no failure.
func Of(seen *observe.Observation, calm func(measure.Second) bool, faults []Fault) Time {
	t := Time{
		Machines: machines(seen.Machines, calm), Stolen: stolen(seen), Stages: stages(seen.Stats, calm),
		HotRow: hotRow(seen, calm),
	}
	for _, fault := range faults {
		if r := recovery(seen, fault); r != nil {
			t.Recoveries = append(t.Recoveries, *r)
		}
	}
	return t
}

// Spread is when half, nine tenths and all of something had finished, in milliseconds.
type Spread struct {
	Half float64 `json:"half"`
	Most float64 `json:"most"`
	All  float64 `json:"all"`
}

// spread takes at least one time, and sorts them.
func spread(ms []float64) Spread {
	slices.Sort(ms)
	at := func(share float64) float64 { return round(ms[int(math.Ceil(share*float64(len(ms))))-1]) }
	return Spread{at(0.5), at(0.9), at(1)}
}

func round(x float64) float64 { return math.Round(x*10) / 10 }

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
