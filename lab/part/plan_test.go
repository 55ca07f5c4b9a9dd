package part

import (
	"math"
	"os"
	"testing"

	"github.com/levada-sync/levada/internal/dev/workload"
)

func TestRates(t *testing.T) {
	w, err := workload.Load(os.DirFS("../../examples/tallyboard/workload"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		scale             float64
		shape             Shape
		clients           int
		direct, byClients float64 // the second includes those that are rejected
	}{
		"the target":        {1, Shape{}, 200_000, 2000, 1020},
		"the small install": {0.025, Shape{}, 5000, 50, 25.5},
		"a tenth":           {1, Shape{Clients: 20_000}, 20_000, 2900, 102},
		"a million":         {1, Shape{Clients: 1_000_000}, 1_000_000, 2000, 1020},
		"commits alone":     {0.025, Shape{CommitsPerS: 300}, 5000, 200, 102},
		"only deletes":      {1, Shape{OnlyRates: true, Rates: map[string]float64{"delete": 3000}}, 200_000, 3000, 0},
		"one changed":       {1, Shape{Rates: map[string]float64{"client:comment": 0}}, 200_000, 2000, 620},
	} {
		c.shape.Scale, c.shape.Seconds, c.shape.FullClients = c.scale, 60, 1
		p, err := NewPlan(w, c.shape)
		if err != nil {
			t.Fatal(err)
		}
		if p.Clients != c.clients || math.Abs(p.DirectPerS()-c.direct)+math.Abs(p.ClientPerS()-c.byClients) > 1e-6 {
			t.Errorf("%s: %d clients, %v direct and %v client writes", name, p.Clients, p.DirectPerS(), p.ClientPerS())
		}
		if _, hot := p.DirectRates["writes/hot.sql"]; !hot {
			t.Errorf("%s: the script with every_s is gone", name)
		}
	}
	for _, unclear := range []string{"comment", "nothing"} {
		shape := Shape{Data: workload.Data{Scale: 1}, Seconds: 1, FullClients: 1, Rates: map[string]float64{unclear: 1}}
		if _, err := NewPlan(w, shape); err == nil {
			t.Errorf("a rate for %q was taken", unclear)
		}
	}
}

func TestARunThatReliesOnRecordsHasThinClients(t *testing.T) {
	for _, c := range []struct{ clients, full, want int }{{10, 10, 5}, {40, 40, 20}, {55, 50, 35}, {25, 6, 6}, {400, 100, 100}} {
		p := &Plan{Shape: Shape{Clients: c.clients, FullClients: c.full}}
		if p.RelyOnRecords(); !p.LeanOnRecords || p.FullClients != c.want {
			t.Errorf("%d of %d clients are full ones, want %d", p.FullClients, c.clients, c.want)
		}
	}
}
