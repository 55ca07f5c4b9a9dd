// Package report turns what a run measured into its figures and its verdict, as JSON, a summary and a page.
// lab/README.md says how each figure is counted. A Report is plain data.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/where"
)

// Report is one run. Waits leave out the failure windows, which Failure has.
type Report struct {
	Verdict  string   `json:"verdict"`
	Passed   bool     `json:"passed"`   // the run is valid and broke no promise, whatever it missed
	Missed   []string `json:"missed"`   // the misses that no fault explains, and the bounds that do not hold
	Problems []string `json:"problems"` // why the run is not valid
	Warnings []string `json:"warnings"`

	Origin Origin `json:"origin"`

	Workload    string  `json:"workload"`
	Scale       float64 `json:"scale"`
	Seed        int64   `json:"seed"`
	Nodes       int     `json:"nodes"`
	Seconds     int     `json:"seconds"`
	WarmupS     int     `json:"warmup_s"`
	Churn       float64 `json:"churn"`
	TLS         bool    `json:"tls"`
	LinkPackets int     `json:"link_packets,omitempty"` // that each node may send its clients in a second

	Clients        int     `json:"clients"` // all of them are sampled
	FullClients    int     `json:"full_clients"`
	CommitsPerS    float64 `json:"commits_per_s"`
	DeliveriesPerS float64 `json:"deliveries_per_s"`
	PatchesPerS    float64 `json:"patches_per_s"`
	OpensPerS      float64 `json:"opens_per_s"`
	DistinctViews  int64   `json:"distinct_views"`

	CommitMS            Waits `json:"commit_ms"`
	CommitWithoutHotMS  Waits `json:"commit_without_hot_ms"`
	CommitStrictMS      Waits `json:"commit_strict_ms"`
	SmallestAudiencesMS Waits `json:"smallest_audiences_ms"`
	ActionMS            Waits `json:"action_ms"` // from one user's write to another's replica
	OpenMS              Waits `json:"open_ms"`
	SettleMS            Waits `json:"settle_ms"`
	FirstLoadMS         Waits `json:"first_load_ms"`
	RampLoadMS          Waits `json:"ramp_load_ms"`
	UnhealthyCommitMS   Waits `json:"unhealthy_commit_ms"`
	HotRowMS            Waits `json:"hot_row_ms"`      // one sample for each commit: its last client
	BystanderMS         Waits `json:"bystander_ms"`    // one sample for each large change: its slowest untouched client
	HotDeliveryMS       Waits `json:"hot_delivery_ms"` // one sample for each client that such a commit reached
	HotRowClients       int   `json:"hot_row_clients"`

	StalledShare float64 `json:"stalled_share"` // of the client-minutes, those with a wait over 1 s; in failure windows too

	Misses       int64                   `json:"misses"` // those in failure windows too
	MissesByKind map[measure.Count]int64 `json:"misses_by_kind"`

	Cost
	SentBytesPerS      float64          `json:"sent_bytes_per_s"`
	UpstreamReads      *int64           `json:"upstream_reads"` // null if Postgres could not tell
	UpstreamReadsBySQL map[string]int64 `json:"upstream_reads_by_sql,omitempty"`
	UpstreamForWrites  int64            `json:"upstream_statements_for_writes"`

	CheckedStates    int              `json:"checked_states"`
	Violations       int64            `json:"violations"`
	Broken           string           `json:"broken,omitempty"`   // how many of which promise, in one line
	ViolationsInLoad map[string]int64 `json:"violations_in_load"` // that the clients saw for themselves
	Check            *verdict.Result  `json:"check"`

	Recovery *Recovery `json:"recovery,omitempty"`
	Failure  *Failure  `json:"failure,omitempty"`

	Where where.Time `json:"where"`

	Generators   Generators           `json:"generators"`
	ClockErrorMS float64              `json:"clock_error_ms"`
	BoundSet     string               `json:"bound_set"`
	Bounds       []Bound              `json:"bounds"`
	Events       map[string]int64     `json:"events"`
	EachNode     []NodeShare          `json:"each_node"`
	NodeCounters []map[string]float64 `json:"node_counters"` // of each node, at the end of the measured seconds
	NodeRates    map[string]float64   `json:"node_rates"`    // how fast each counter rose in them, over all nodes
	Timeline     []Moment             `json:"timeline"`
	Took         []Phase              `json:"took,omitempty"`
}

// Origin is what someone needs to repeat a run.
type Origin struct {
	Command  string `json:"command"`
	Commit   string `json:"commit"`   // of the program that was measured; empty if unknown
	Subject  string `json:"subject"`  // of that commit
	Modified bool   `json:"modified"` // the checkout had changes beyond that commit
	Date     string `json:"date"`
	Cores    int    `json:"cores"`          // that the lab could use
	Note     string `json:"note,omitempty"` // added by hand to a kept report, if the commit was not recorded
}

// Phase is where some of the time of a whole run went.
type Phase struct {
	Name    string `json:"name"`
	Seconds int    `json:"seconds"`
}

// Waits sums up a histogram, in milliseconds.
type Waits struct {
	P50     float64   `json:"p50"`
	P99     float64   `json:"p99"`
	Max     float64   `json:"max"`
	Samples uint64    `json:"samples"`
	Tail    []float64 `json:"tail,omitempty"` // the wait that one in 10^((i+1)/10) exceeded
}

const (
	tailSteps     = 50
	tailForDecade = 10
)

func summarize(h *measure.Histogram) Waits {
	w := Waits{P50: round(h.Quantile(0.5)), P99: round(h.Quantile(0.99)), Max: round(h.Max), Samples: h.Count}
	for step := 1.0; step <= tailSteps && math.Pow(10, step/tailForDecade) <= float64(h.Count); step++ {
		w.Tail = append(w.Tail, round(h.Quantile(1-math.Pow(10, -step/tailForDecade))))
	}
	return w
}

// round keeps three decimals below 10, and one from there on.
func round(x float64) float64 {
	if math.Abs(x) < 10 {
		return math.Round(x*1000) / 1000
	}
	return math.Round(x*10) / 10
}

// Generators shows whether the load was what it should be, and that the lab was not the limit.
type Generators struct {
	DirectWrites  Rate    `json:"direct_writes"`
	ClientWrites  Rate    `json:"client_writes"`
	Arrivals      Rate    `json:"arrivals"`
	DirectWriteMS Waits   `json:"direct_write_ms"` // from due to committed
	SlotLagMS     Waits   `json:"slot_lag_ms"`     // from a commit to the lab's own slot, which no reader could beat
	LoadLagMS     Waits   `json:"load_lag_ms"`     // what a load process adds to a frame's wait
	StoodStillS   int     `json:"stood_still_s"`   // in which that, or the lab's slot, was 0.5 s late
	LoadProcesses int     `json:"load_processes"`
	ClientsCores  float64 `json:"clients_cores"`
	WritersCores  float64 `json:"writers_cores"`
	ObserverCores float64 `json:"observer_cores"`
}

// Rate compares what was made with what was asked for.
type Rate struct {
	WantedPerS float64 `json:"wanted_per_s"`
	PerS       float64 `json:"per_s"`
}

// Moment is one second of the run, counted from the first measured one.
type Moment struct {
	Second        int64   `json:"second"`
	Commits       int64   `json:"commits"`
	Deliveries    uint64  `json:"deliveries"`
	CommitP50     float64 `json:"commit_p50"`
	CommitP99     float64 `json:"commit_p99"`
	CommitMax     float64 `json:"commit_max"`
	WithoutHotP99 float64 `json:"without_hot_p99"`
	HotMax        float64 `json:"hot_max"`
	OpenP99       float64 `json:"open_p99"`
	SettleP99     float64 `json:"settle_p99"`
	LoadP99       float64 `json:"first_load_p99"`
	DirectP99     float64 `json:"direct_write_p99"`
	BusyCores     float64 `json:"busy_cores"`
	LoadCores     float64 `json:"clients_cores"`
	Misses        int64   `json:"misses"`
}

// Checked takes the checker's result, which is nil if it has not run, and gives the verdict.
func (r *Report) Checked(result *verdict.Result) {
	r.Check, r.Violations, r.Broken = result, 0, ""
	kinds := map[string]int64{}
	maps.Copy(kinds, r.ViolationsInLoad)
	for _, n := range kinds {
		r.Violations += n
	}
	if result != nil {
		r.CheckedStates, r.Violations = result.CheckedStates, r.Violations+int64(result.ViolationCount)
		for promise, n := range result.ByPromise {
			kinds[promise.String()] += int64(n)
		}
	}
	if r.Violations > 0 {
		r.Broken = fmt.Sprintf("%d violations: %s", r.Violations, strings.Join(counted(kinds), ", "))
	}
	r.Passed = len(r.Problems) == 0 && r.Violations == 0 && result != nil && result.Passed()
	r.Verdict = r.verdict()
}

// Err says why the run did not pass, or is nil.
func (r *Report) Err() error {
	switch {
	case r.Passed:
		return nil
	case r.Violations > 0:
		return errors.New(strings.Join(append([]string{r.Broken}, r.Problems...), "; "))
	case len(r.Problems) > 0:
		return errors.New("the run is not valid: " + strings.Join(r.Problems, "; "))
	case r.Check != nil:
		return errors.New("the run is not valid: its answers were not checked in full: " + r.Check.Shortcoming())
	}
	return errors.New("the run is not valid: its answers were not checked in full")
}

// Save writes the report as JSON and as a page, to those files that are named.
func (r *Report) Save(jsonFile, htmlFile string) error {
	var errs []error
	if jsonFile != "" {
		text, err := json.MarshalIndent(r, "", " ")
		errs = append(errs, err, os.MkdirAll(filepath.Dir(jsonFile), 0o755),
			os.WriteFile(jsonFile, append(text, '\n'), 0o644))
	}
	if htmlFile != "" {
		page, err := r.page()
		errs = append(errs, err, os.WriteFile(htmlFile, page, 0o644))
	}
	return errors.Join(errs...)
}

// Read loads what Save wrote as JSON.
func Read(jsonFile string) (*Report, error) {
	text, err := os.ReadFile(jsonFile)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	return r, json.Unmarshal(text, r)
}

// counted lists texts with their counts, the most frequent first.
func counted(counts map[string]int64) (lines []string) {
	texts := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(texts, func(a, b string) int { return int(counts[b] - counts[a]) })
	for _, text := range texts {
		lines = append(lines, fmt.Sprintf("%d × %s", counts[text], text))
	}
	return lines
}
