package where

import (
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// Machine is what one did in some seconds. The shares are percentages of its cores' time, as measure.Cores has it.
type Machine struct {
	Name     string  `json:"name"`
	Programs float64 `json:"programs"`
	Calls    float64 `json:"calls"`
	Packets  float64 `json:"packets"`
	Disk     float64 `json:"disk"`
	Stolen   float64 `json:"stolen"`
	Idle     float64 `json:"idle"`

	SentPerS   float64 `json:"segments_per_s"`
	ResentPerS float64 `json:"resent_per_s"`
}

// middle returns the second that most of a reading is of, given when that was taken.
func middle(read measure.Time) measure.Second { return (read - 500_000).Second() }

func machines(usages []measure.MachineUsage, wanted func(measure.Second) bool) (all []Machine) {
	sums, readings := map[string]measure.MachineUsage{}, map[string]float64{}
	for _, u := range usages {
		if sum := sums[u.Name]; wanted(middle(u.Time)) && u.All() > 0 {
			sum.Add(u, 1)
			sums[u.Name] = sum
			readings[u.Name]++
		}
	}
	for _, name := range sortedKeys(sums) {
		sum := sums[name]
		share := func(seconds float64) float64 { return round(100 * seconds / sum.All()) }
		all = append(all, Machine{
			Name: name, Programs: share(sum.Programs), Calls: share(sum.Calls), Packets: share(sum.Packets),
			Disk: share(sum.Disk), Stolen: share(sum.Stolen), Idle: share(sum.Idle),
			SentPerS: round(sum.Sent / readings[name]), ResentPerS: round(sum.Resent / readings[name]),
		})
	}
	return all
}

func stolen(seen *observe.Observation) map[string][]float64 {
	from, to, shares := seen.Schedule.From, seen.Schedule.To, map[string][]float64{}
	for _, u := range seen.Machines {
		if s := middle(u.Time); s >= from && s < to && u.All() > 0 {
			if shares[u.Name] == nil {
				shares[u.Name] = make([]float64, to-from)
			}
			shares[u.Name][s-from] = round(100 * u.Stolen / u.All())
		}
	}
	return shares
}
