package where

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// Recovery follows the clients that came back after one fault. Its times run from the fault.
type Recovery struct {
	Noticed  Spread `json:"noticed"`
	Welcomed Spread `json:"welcomed"`
	Current  Spread `json:"current"`

	Nodes    Spread    `json:"nodes"` // when each that took clients had made its last current
	Left     []Clients `json:"left"`
	Takers   []Clients `json:"takers"`
	Machines []Machine `json:"machines"` // until nine tenths of the nodes had finished
	Stages   []Stage   `json:"stages"`   // likewise
}

// Clients is those that left a node, or came to one, and when they were current.
type Clients struct {
	Node    string `json:"node"`
	Clients int    `json:"clients"`
	Spread
}

func recovery(seen *observe.Observation, fault Fault) *Recovery {
	var noticed, welcomed, current, nodes []float64
	left, taken := map[string][]float64{}, map[string][]float64{}
	for _, o := range fault.Outages {
		if back := o.Back.MS(fault.From); o.Back != 0 {
			noticed, welcomed = append(noticed, o.Lost.MS(fault.From)), append(welcomed, o.Welcomed.MS(fault.From))
			current, left[o.Left], taken[o.Node] = append(current, back), append(left[o.Left], back), append(taken[o.Node], back)
		}
	}
	if len(current) == 0 {
		return nil
	}
	r := &Recovery{Noticed: spread(noticed), Welcomed: spread(welcomed), Current: spread(current), Left: byNode(left), Takers: byNode(taken)}
	for _, taker := range r.Takers {
		nodes = append(nodes, taker.All)
	}
	r.Nodes = spread(nodes)
	end := fault.From + measure.Time(r.Nodes.Most*1000)
	during := func(s measure.Second) bool { return s >= fault.From.Second() && s <= end.Second() }
	r.Machines, r.Stages = machines(seen.Machines, during), stages(seen.Stats, during)
	return r
}

// byNode puts the last first.
func byNode(current map[string][]float64) (all []Clients) {
	for _, node := range sortedKeys(current) {
		all = append(all, Clients{node, len(current[node]), spread(current[node])})
	}
	slices.SortStableFunc(all, func(a, b Clients) int { return cmp.Compare(b.All, a.All) })
	return all
}
