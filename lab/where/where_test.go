package where

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/part"
)

const second = measure.Time(1e6)

// observed has ten measured seconds from second 100 on, of which the first five are calm.
func observed() (*observe.Observation, func(measure.Second) bool) {
	seen := &observe.Observation{Schedule: part.Schedule{From: 100, To: 110}, Tally: measure.NewTally()}
	for s := range measure.Time(10) {
		cores := measure.Cores{Programs: 2, Packets: 1, Idle: 5}
		if s == 2 {
			cores.Stolen, cores.Idle = 4, 1
		} else if s >= 5 {
			cores.Programs, cores.Idle = 7, 0
		}
		seen.Machines = append(seen.Machines, measure.MachineUsage{Name: "a", Time: (101 + s) * second, Cores: cores, Sent: 10})
	}
	return seen, func(s measure.Second) bool { return s >= 100 && s < 105 }
}

func expect[T any](t *testing.T, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestAHotRowNamesItsLastNodeAndWhatTheHostTook(t *testing.T) {
	seen, calm := observed()
	for version, at := range map[uint64]measure.Time{1: 100 * second, 2: 102 * second, 3: 107 * second} {
		seen.Tally.Hot[version] = measure.Reach{Time: at}
		for node := 1; node <= 10; node++ {
			seen.Tally.HotDelivered(measure.HotAt{Version: version, Node: fmt.Sprint(node)}, float64(10*node)*float64(version))
		}
	}
	got := Of(seen, calm, nil)
	expect(t, got.HotRow, &HotRow{Nodes: Spread{50, 90, 100}, Last: map[string]int{"10": 2}, Tries: []Try{
		{Second: 0, Spread: Spread{50, 90, 100}, Last: "10"},
		{Second: 2, Spread: Spread{100, 180, 200}, Last: "10", Stolen: 50, StolenFrom: "a"},
	}})
	expect(t, got.Machines, []Machine{{Name: "a", Programs: 25, Packets: 12.5, Stolen: 10, Idle: 52.5, SentPerS: 10}})
	expect(t, got.Stolen["a"], []float64{0, 0, 50, 0, 0, 0, 0, 0, 0, 0})
}

func TestARecoveryHasItsPhasesAndTheMachinesMeanwhile(t *testing.T) {
	seen, calm := observed()
	from := 105 * second
	outage := func(node string, back measure.Time) measure.Outage {
		return measure.Outage{Lost: from + second, Welcomed: from + back - second/2, Back: from + back, Node: node, Left: "z"}
	}
	never := measure.Outage{Lost: from}
	got := Of(seen, calm, []Fault{{from, []measure.Outage{outage("x", 2*second), outage("y", 3*second), outage("y", 4*second), never}}})
	expect(t, got.Recoveries, []Recovery{{
		Noticed: Spread{1000, 1000, 1000}, Welcomed: Spread{2500, 3500, 3500}, Current: Spread{3000, 4000, 4000},
		Nodes:    Spread{2000, 4000, 4000},
		Left:     []Clients{{"z", 3, Spread{3000, 4000, 4000}}},
		Takers:   []Clients{{"y", 2, Spread{3000, 4000, 4000}}, {"x", 1, Spread{2000, 2000, 2000}}},
		Machines: []Machine{{Name: "a", Programs: 87.5, Packets: 12.5, SentPerS: 10}},
	}})
}

func TestStagesCountOnlyWhatRoseInTheWantedSeconds(t *testing.T) {
	seen, calm := observed()
	reading := func(at measure.Time, quick, slow, beyond, us float64) observe.NodeStats {
		return observe.NodeStats{Time: at * second, Counters: map[string]float64{
			"took_send_to_5ms": quick, "took_send_to_100ms": slow, "took_send_longer": beyond,
			"took_send_count": quick + slow + beyond, "took_send_us": us, "views_count": float64(at),
		}}
	}
	seen.Stats = []observe.NodeStats{reading(100, 0, 0, 50, 1e9), reading(102, 90, 10, 50, 1e9+7e5), reading(108, 90, 10, 99, 2e9)}
	expect(t, Of(seen, calm, nil).Stages, []Stage{{Name: "send", Count: 100, MeanMS: 7, P50MS: 5, P99MS: 100}})
}
