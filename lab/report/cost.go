package report

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// Cost is what the processes used in the measured seconds, as /proc has it. Memory is each one's peak, added up.
type Cost struct {
	BusyCores          float64 `json:"busy_cores"`   // the nodes
	SharedCores        float64 `json:"shared_cores"` // tailers, log and records
	PostgresCores      float64 `json:"postgres_cores"`
	ClientsPerCore     float64 `json:"clients_per_core"` // busy and shared; with one node, that node alone
	ClientsPerNodeCore float64 `json:"clients_per_node_core"`

	RSSBytes       int64 `json:"rss_bytes"` // of the nodes
	AnonBytes      int64 `json:"anon_bytes"`
	FileBytes      int64 `json:"file_bytes"`
	IdleHeapBytes  int64 `json:"idle_heap_bytes"`  // live, before the first client
	BytesPerClient int64 `json:"bytes_per_client"` // all anonymous memory beyond that

	Processes []ProcessCost `json:"processes"`
}

// ProcessCost is one process's part of the Cost.
type ProcessCost struct {
	Name      string       `json:"name"`
	Role      measure.Role `json:"role"`
	Cores     float64      `json:"cores"`
	PeakCores float64      `json:"peak_cores"` // in one second
	AnonBytes int64        `json:"anon_bytes"`
	FileBytes int64        `json:"file_bytes"`
}

func (b *builder) processes() map[string]*ProcessCost {
	processes := map[string]*ProcessCost{}
	for _, usage := range b.Usage {
		p := processes[usage.Name]
		if p == nil {
			p = &ProcessCost{Name: usage.Name, Role: usage.Role}
			processes[usage.Name] = p
		}
		if b.measured(usage.Time.Second()) {
			p.Cores += usage.CPUSeconds / float64(b.Plan.Seconds)
			p.PeakCores = max(p.PeakCores, round(usage.CPUSeconds))
			p.AnonBytes, p.FileBytes = max(p.AnonBytes, usage.AnonBytes), max(p.FileBytes, usage.FileBytes)
		}
	}
	return processes
}

func (b *builder) cost() {
	c, processes := &b.report.Cost, b.processes()
	cores, nodes := map[measure.Role]float64{}, 0
	for _, name := range slices.Sorted(maps.Keys(processes)) {
		p := processes[name]
		cores[p.Role] += p.Cores
		if p.Role == measure.Node {
			nodes++
			c.AnonBytes, c.FileBytes = c.AnonBytes+p.AnonBytes, c.FileBytes+p.FileBytes
		}
		p.Cores = round(p.Cores)
		c.Processes = append(c.Processes, *p)
	}
	if nodes < len(b.Plan.Nodes) {
		b.warn("cores and memory are of only %d of the %d nodes; run a monitor on each machine", nodes,
			len(b.Plan.Nodes))
	}
	c.BusyCores, c.PostgresCores = round(cores[measure.Node]), round(cores[measure.Postgres])
	c.SharedCores = round(cores[measure.Tailer] + cores[measure.Log] + cores[measure.Records])
	c.RSSBytes, c.IdleHeapBytes = c.AnonBytes+c.FileBytes, b.IdleHeap
	c.BytesPerClient = max(0, c.AnonBytes-c.IdleHeapBytes) / int64(b.Plan.Clients)
	if c.BusyCores > 0 {
		c.ClientsPerNodeCore = math.Round(float64(b.Plan.Clients) / c.BusyCores)
		c.ClientsPerCore = math.Round(float64(b.Plan.Clients) / (c.BusyCores + c.SharedCores))
	}
	if len(b.Plan.Nodes) == 1 {
		c.ClientsPerCore = c.ClientsPerNodeCore
	}
	g := &b.report.Generators
	g.ClientsCores, g.WritersCores = round(cores[measure.Clients]), round(cores[measure.Writers])
	g.ObserverCores = round(cores[measure.Observer])
}

// counters has the nodes' own figures, for whoever is looking for a bottleneck. Only the views are reported as fact.
func (b *builder) counters() {
	byNode := map[int][]observe.NodeStats{}
	for _, stats := range b.Stats {
		if b.measured(stats.Time.Second()) {
			byNode[stats.Node] = append(byNode[stats.Node], stats)
		}
	}
	r := b.report
	r.NodeRates = map[string]float64{}
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		readings := byNode[node]
		first, last := readings[0], readings[len(readings)-1]
		var views, clients float64
		for _, stats := range readings {
			views, clients = views+stats.Counters["views"], clients+stats.Counters["sockets"]
		}
		r.EachNode = append(r.EachNode, shareOf(first, last, clients/float64(len(readings))))
		r.DistinctViews += int64(views / float64(len(readings)))
		counters := maps.Clone(last.Counters)
		maps.DeleteFunc(counters, func(name string, _ float64) bool { return strings.HasPrefix(name, "took_") }) // see Where
		r.NodeCounters = append(r.NodeCounters, counters)
		for name, value := range counters {
			if value != first.Counters[name] {
				perS := (value - first.Counters[name]) / last.Time.MS(first.Time) * 1000
				r.NodeRates[name] = round(r.NodeRates[name] + perS)
			}
		}
	}
}
