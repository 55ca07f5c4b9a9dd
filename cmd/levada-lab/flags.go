package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/lab/report"
)

// workloadFlags name a workload and its data.
type workloadFlags struct {
	dir  string
	data workload.Data
}

func (f *workloadFlags) add(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&f.dir, "workload", "", "the workload's `folder`")
	flags.Float64Var(&f.data.Scale, "scale", 1, "multiplies rows, clients and rates")
	flags.Int64Var(&f.data.Seed, "seed", 1, "gives new data and new draws")
}

func (f *workloadFlags) load() (*workload.Workload, error) {
	if f.dir == "" {
		return nil, errors.New("name a workload's folder with --workload")
	}
	w, err := workload.Load(os.DirFS(f.dir))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.dir, err)
	}
	return w, nil
}

// name passes over a folder that is just called "workload".
func (f *workloadFlags) name() string {
	dir, _ := filepath.Abs(f.dir)
	if filepath.Base(dir) == "workload" {
		dir = filepath.Dir(dir)
	}
	return filepath.Base(dir)
}

func addShelfFlag(flags *pflag.FlagSet, shelf *string) {
	flags.StringVar(shelf, "db-dir", os.Getenv("LEVADA_LAB_DB_DIR"), "a `folder` that keeps seeded databases for reuse")
}

// shapeFlags say what load to make.
type shapeFlags struct {
	workloadFlags
	part.Shape
	rates    map[string]string
	baseline string
}

func (f *shapeFlags) add(flags *pflag.FlagSet) {
	f.workloadFlags.add(flags)
	flags.IntVar(&f.Clients, "clients", 0, "how many clients; the commit rate stays that of the scale")
	flags.IntVar(&f.Seconds, "seconds", 60, "how long to measure")
	flags.IntVar(&f.WarmupSeconds, "warmup", -1, "`seconds` of load before that; by default half as long, up to 30")
	flags.Float64Var(&f.CommitsPerS, "commits", 0,
		"commits a second, in the workload's proportions, whatever the scale")
	flags.StringToStringVar(&f.rates, "rate", nil, "`NAME=PER_S` for one script or client write")
	// This shows what one kind of write costs alone, and has no measured gain. It is off because a run should have the
	// workload's own mix. Turn it on to study that write, as in journal/0143-spare-rows.md.
	flags.BoolVar(&f.OnlyRates, "only-rates", false, "make no write with per_s but those that --rate names")
	flags.Float64Var(&f.Churn, "churn", 0.005, "the share of the clients that new ones replace each second")
	flags.IntVar(&f.FullClients, "full-clients", 0,
		"Go clients among them, for the checker; by default 0.1%, and at least 50")
	flags.IntVar(&f.SpotChecks, "spot-checks", -1,
		"about how many snapshots of any clients to compare with SQL; by default as many as --states, up to 2000")
	// With drills, three planted bugs were caught in 9 runs of 9; without them, two of those never showed as such. They
	// are off without a fault because they change the workload's rows and disturb a measurement. Turn them on when a
	// run is to find wrong answers. See journal/0521-drills.md.
	flags.BoolVar(&f.Drills, "drills", false,
		"resend committed writes, revoke access and empty lists, as every run with --fault does")
	// This lets the lab drive a release from before assertions, and gains nothing else. It is off because today's clients
	// ask for them. Turn it on with such a --levada. See journal/2560-a-link-on-one-machine.md.
	flags.BoolVar(&f.NoAssertions, "no-assertions", false, "for nodes of cfea3f0c, which refuse a query that asks for an assertion")
	flags.StringSliceVar(&f.Scenarios, "scenario", nil,
		"any of "+strings.Join(load.Scenarios(), ", ")+"; all is all but hostile, lurking and strangers")
	flags.Float64Var(&f.ScenarioShare, "scenario-share", 0.01, "the share of the clients in each scenario")
	flags.StringVar(&f.Bounds, "bounds", report.DefaultBounds,
		"the `set` of bounds to compare with: "+strings.Join(report.BoundSets(), ", "))
	flags.StringVar(&f.baseline, "baseline", "",
		"an earlier build's report of the same run, as a JSON `file`, for the bound on clients for each core")
}

// shape takes the number of recorded states that the checker may compare with SQL.
func (f *shapeFlags) shape(states int) (part.Shape, error) {
	shape := f.Shape
	if shape.SpotChecks < 0 {
		shape.SpotChecks = min(states, 2000)
	}
	shape.Data, shape.Rates = f.data, map[string]float64{}
	if !slices.Contains(report.BoundSets(), shape.Bounds) {
		return shape, fmt.Errorf("--bounds %s: choose %s", shape.Bounds, strings.Join(report.BoundSets(), ", "))
	}
	if f.baseline != "" {
		baseline, err := report.Read(f.baseline)
		if err != nil {
			return shape, fmt.Errorf("--baseline: %w", err)
		}
		shape.BaselinePerCore = baseline.ClientsPerCore
	}
	for name, text := range f.rates {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || rate < 0 {
			return shape, fmt.Errorf("--rate %s=%s: that is not a number of writes a second", name, text)
		}
		shape.Rates[name] = rate
	}
	if slices.Contains(shape.Scenarios, "all") {
		named := shape.Scenarios
		shape.Scenarios = slices.DeleteFunc(load.Scenarios(), func(name string) bool {
			return (name == load.Hostile || name == load.Lurking || name == load.Strangers) && !slices.Contains(named, name)
		})
	}
	for _, name := range shape.Scenarios {
		if !slices.Contains(load.Scenarios(), name) {
			return shape, fmt.Errorf("there is no scenario %q; there are %s", name,
				strings.Join(load.Scenarios(), ", "))
		}
	}
	return shape, nil
}

// reportFlags say how much to check, and where the report goes.
type reportFlags struct {
	json, html string
	states     int
	strict     bool
	origin     report.Origin
}

func (f *reportFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.json, "json", "", "a `file` for the report")
	flags.StringVar(&f.html, "html", "", "a `file` for the report as a page; by default beside NAME.json")
	flags.IntVar(&f.states, "states", 5000, "the most recorded states to compare with SQL; more are sampled at random")
	// This makes a missed bound fail a script, and has no measured gain. It is off because a small run always misses
	// the bounds on cores and memory. Turn it on at full size on idle machines. journal/0312-needless-noes.md has the
	// verdicts.
	flags.BoolVar(&f.strict, "strict", false, "also fail if a bound was missed, or there was a miss that no fault explains")
}

// publish returns an error if the run has not passed, or if it is strict and has missed anything.
func (f *reportFlags) publish(r *report.Report) error {
	if r.Origin = f.origin; r.Origin.Commit == "" {
		r.Warnings = append(r.Warnings, unknownCommit)
	}
	html := f.html
	if name, ok := strings.CutSuffix(f.json, ".json"); ok && html == "" {
		html = name + ".html"
	}
	err := r.Save(f.json, html)
	fmt.Print(r.Summary())
	if !r.Passed {
		return errors.Join(err, errors.New("the run did not pass"))
	}
	if f.strict && len(r.Missed) > 0 {
		return errors.Join(err, errors.New("the run missed a bound, and --strict was given"))
	}
	return err
}
