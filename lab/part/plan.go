// Package part is what the parts of a run agree on. One observer listens; load processes, writers and monitors join it
// from any machine, get the plan, the clock and the commits from it, and send it what they measure.
//
// A Plan does not change once it is made. Any goroutine may use a Link, and send on a Conn.
package part

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"testing/fstest"

	"github.com/levada-sync/levada/internal/dev/workload"
)

// Shape is the load that was asked for. Where a field is zero, the workload and the scale decide.
type Shape struct {
	workload.Data
	Clients     int
	CommitsPerS float64
	Rates       map[string]float64 // for a script, by its path or its bare name, or for a client write, by its name
	OnlyRates   bool               // no write with per_s is made but those in Rates

	Seconds       int
	WarmupSeconds int     // negative for the default
	Churn         float64 // the share of the clients that new ones replace each second
	FullClients   int
	SpotChecks    int  // about how many snapshots of clients, thin or full, are compared with SQL
	Drills        bool // force the rare paths that a short run would not take; every run with a fault does
	LeanOnRecords bool // half of the thin clients resume by their records, even if their content would be shorter
	NoAssertions  bool // the nodes know none: thin clients ask for none, and full ones leave out the queries that would
	Mutators      bool // every other write of a full client is a named mutator
	Scenarios     []string
	ScenarioShare float64 // of the clients, for each scenario
	FirstShare    float64 // of the clients, that try the first node first; if zero, every node has an equal share
	LinkPackets   int     // that each node may send its clients in a second; if zero, there is no limit

	Bounds          string  // names the set of bounds that the report compares its figures with
	BaselinePerCore float64 // the clients for each core of an earlier build in the same run, if known
}

// Plan is a Shape made definite, and where to send it.
type Plan struct {
	Shape
	Files       map[string][]byte  // of the workload
	DirectRates map[string]float64 // by script
	ClientRates []float64          // in the workload's order
	Draws       uint64             // seeds the traffic

	Upstream string
	Standby  string // the URL of a synchronous standby that may take over at Upstream's address, if there is one
	Nodes    []string
	Spares   []string // if any, they get every connection of a client that has lost its node
	Secret   string   // signs the clients' tokens

	Authority []byte // if the nodes take clients over TLS, the certificate to trust, in PEM form
}

// NewPlan works out the sizes and rates. The caller fills in the addresses.
func NewPlan(w *workload.Workload, shape Shape) (*Plan, error) {
	if shape.Scale <= 0 || shape.Seconds <= 0 || shape.Clients < 0 || shape.Churn < 0 || shape.FullClients < 0 {
		return nil, errors.New("the scale and the seconds must be positive, and no size may be negative")
	}
	p := &Plan{Shape: shape, Files: w.Files, Draws: uint64(shape.Seed)}
	atScale := float64(w.Clients) * shape.Scale
	if p.Clients == 0 {
		p.Clients = max(1, int(math.Round(atScale)))
	}
	p.FullClients = min(cmp.Or(p.FullClients, max(50, p.Clients/1000)), p.Clients)
	if p.WarmupSeconds < 0 {
		p.WarmupSeconds = min(30, max(1, p.Seconds/2))
	}
	p.shareRates(w, min(1, float64(p.Clients)/atScale))
	return p, p.overrideRates(w)
}

// RelyOnRecords sets LeanOnRecords. Only a thin client can be made to, so a small run has fewer full ones.
func (p *Plan) RelyOnRecords() {
	const leastThin = 20
	p.LeanOnRecords, p.FullClients = true, min(p.FullClients, p.Clients-min(leastThin, p.Clients/2))
}

// shareRates keeps the commit rate whatever share of the clients is present: direct writes make up for the rest.
func (p *Plan) shareRates(w *workload.Workload, present float64) {
	var direct, byClients float64
	for _, d := range w.DirectWrites {
		direct += d.PerS
	}
	for _, write := range w.ClientWrites {
		if write.Expect == "" {
			byClients += write.PerS
		}
	}
	scale := p.Scale
	if p.CommitsPerS > 0 && direct+byClients > 0 {
		scale = p.CommitsPerS / (direct + byClients)
	}
	if direct == 0 {
		p.DirectRates, present = w.DirectRates(scale), 1
	} else {
		p.DirectRates = w.DirectRates(scale * (direct + byClients*(1-present)) / direct)
	}
	for _, write := range w.ClientWrites {
		p.ClientRates = append(p.ClientRates, write.PerS*scale*present)
	}
}

func (p *Plan) overrideRates(w *workload.Workload) error {
	if p.OnlyRates {
		p.DirectRates = w.DirectRates(0)
		clear(p.ClientRates)
	}
	for _, name := range slices.Sorted(maps.Keys(p.Rates)) {
		found := 0
		for script := range p.DirectRates {
			if name == script || name == strings.TrimSuffix(path.Base(script), ".sql") {
				p.DirectRates[script] = p.Rates[name]
				found++
			}
		}
		for i, write := range w.ClientWrites {
			if name == write.Name || name == "client:"+write.Name {
				p.ClientRates[i] = p.Rates[name]
				found++
			}
		}
		if found != 1 {
			return fmt.Errorf("--rate %s fits %d of the workload's writes; give a script's path, or client:NAME", name,
				found)
		}
	}
	return nil
}

// Workload loads the plan's workload.
func (p *Plan) Workload() (*workload.Workload, error) {
	folder := fstest.MapFS{}
	for name, text := range p.Files {
		folder[name] = &fstest.MapFile{Data: text}
	}
	return workload.Load(folder)
}

// DirectPerS adds up the direct writes that have a rate.
func (p *Plan) DirectPerS() float64 { return sum(slices.Collect(maps.Values(p.DirectRates))) }

// ClientPerS adds up the clients' writes.
func (p *Plan) ClientPerS() float64 { return sum(p.ClientRates) }

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
