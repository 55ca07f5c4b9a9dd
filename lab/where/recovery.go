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

	Nodes    Spread    `json:"nodes"`    // when each that took clients had made its last current
	Takers   []Taker   `json:"takers"`   // the last first
	Machines []Machine `json:"machines"` // until nine tenths of the nodes had finished
	Stages   []Stage   `json:"stages"`   // likewise
}

// Taker is a node that took clients.
type Taker struct {
	Node    string `json:"node"`
	Clients int    `json:"clients"`
	Spread
}

func recovery(seen *observe.Observation, fault Fault) *Recovery {
	var noticed, welcomed, current, nodes []float64
	byNode := map[string][]float64{}
	for _, o := range fault.Outages {
		if o.Back != 0 {
			noticed, welcomed = append(noticed, o.Lost.MS(fault.From)), append(welcomed, o.Welcomed.MS(fault.From))
			current, byNode[o.Node] = append(current, o.Back.MS(fault.From)), append(byNode[o.Node], o.Back.MS(fault.From))
		}
	}
	if len(current) == 0 {
		return nil
	}
	r := &Recovery{Noticed: spread(noticed), Welcomed: spread(welcomed), Current: spread(current)}
	for _, node := range sortedKeys(byNode) {
		taker := Taker{node, len(byNode[node]), spread(byNode[node])}
		r.Takers, nodes = append(r.Takers, taker), append(nodes, taker.All)
	}
	slices.SortStableFunc(r.Takers, func(a, b Taker) int { return cmp.Compare(b.All, a.All) })
	r.Nodes = spread(nodes)
	end := fault.From + measure.Time(r.Nodes.Most*1000)
	during := func(s measure.Second) bool { return s >= fault.From.Second() && s <= end.Second() }
	r.Machines, r.Stages = machines(seen.Machines, during), stages(seen.Stats, during)
	return r
}
