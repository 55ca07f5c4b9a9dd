package oracle

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/draw"
	"github.com/levada-sync/levada/lab/oracle/sim"
)

var twinSeeds = flag.Uint64("twin-seeds", 1000, "how many cases to run beside twins with other hidden rows")

// TestHiddenRowsChangeNothing runs each case beside two twins. In one, the rows that the case's user may never read have
// other private values. In the other, those rows do not exist, unless a rule reads their table. After each step, the user
// must have heard the very same, refusals and their messages included, although the nodes have done other work.
func TestHiddenRowsChangeNothing(t *testing.T) {
	runTwinSeeds(t, draw.Spy,
		"rows that differ", "rows that are absent", "queries refused",
		"common views", "personal parts", "gates that find a row", "gates that gather", "lookups with a driver",
		"lookups that sort", "lookups by a union", "slices of the class long", "twins that did other work",
		"twins that split a query otherwise", "twins that split a query otherwise, and had a refusal")
}

// A returning client's query is left loading unless it has most of that query's rows.
func TestHiddenRowsChangeNothingForAClientThatReturns(t *testing.T) {
	runTwinSeeds(t, draw.ReturningSpy, "rows that differ", "loads", "twins that split a query otherwise")
}

// TestHiddenCellsChangeNothing has the same cases, but their rules hide only the private columns. The twin has other values
// in the cells that the user may never read.
func TestHiddenCellsChangeNothing(t *testing.T) {
	runTwinSeeds(t, func(seed uint64) *cases.Case { return hidingCells(draw.Spy(seed)) },
		"rows that differ", "queries refused", "common views", "personal parts",
		"gates that find a row", "gates that gather", "twins that did other work", "distinct answers that lack columns")
}

func hidingCells(c *cases.Case) *cases.Case {
	c.Families = map[string][]cases.Family{}
	for name, rule := range c.Rules {
		c.Families[name], c.Rules[name] = []cases.Family{{Columns: draw.PrivateColumns, Read: rule}}, true
	}
	return c
}

func halfHidingCells(caseOf func(seed uint64) *cases.Case) func(uint64) *cases.Case {
	return func(seed uint64) *cases.Case {
		if seed%2 == 0 {
			return hidingCells(caseOf(seed))
		}
		return caseOf(seed)
	}
}

// TestHiddenValuesChangeNoOrder has lists in the order of their relations. Half of its cases hide rows, and half hide cells.
func TestHiddenValuesChangeNoOrder(t *testing.T) {
	runTwinSeeds(t, halfHidingCells(draw.SpyOnOrders),
		"rows that differ", "rows that are absent", "queries refused", "distinct answers with rows in the order of a relation")
}

// TestHiddenValuesChangeNoChoiceByTotals is the same for lists and groups that are ordered or filtered by totals.
func TestHiddenValuesChangeNoChoiceByTotals(t *testing.T) {
	runTwinSeeds(t, halfHidingCells(draw.SpyOnMeasures),
		"rows that differ", "rows that are absent", "queries refused", "distinct answers with rows that totals choose")
}

// TestHiddenRowsChangeNoTotal has the same cases, but with aggregates. Subtotals count rows that their users may not read.
func TestHiddenRowsChangeNoTotal(t *testing.T) {
	runTwinSeeds(t, draw.SpyOnTotals, "rows that differ", "rows that are absent", "queries refused", "subtotals of a query",
		"repairs of subtotals", "twins that did other work")
}

func TestTwinsThatOnceDifferedAreAlike(t *testing.T) {
	paths, _ := filepath.Glob("testdata/twins-*.json")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		c, err := cases.ParseCase(text)
		if err != nil {
			t.Fatal(err)
		}
		if _, failure := runTwins(c, t.TempDir()); failure != nil {
			t.Errorf("%s: %.2000v", path, failure)
		}
	}
}

// runTwinSeeds also fails unless the cases have reached all that is named.
func runTwinSeeds(t *testing.T, caseOf func(seed uint64) *cases.Case, reached ...string) {
	total := sim.Counts{}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 16) {
		dir := t.TempDir()
		workers.Go(func() {
			for n := next.Add(1) - 1; n < *twinSeeds && failures.Load() < maxFailures; n = next.Add(1) - 1 {
				c := caseOf(*firstSeed + n)
				counts, failure := runTwins(c, dir)
				if failure != nil && failures.Add(1) <= maxFailures {
					keepTwins(t, c, dir, failure)
				}
				mu.Lock()
				total.Add(counts)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	logCounts(t, total)
	for _, name := range reached {
		if total[name] == 0 && *twinSeeds >= 1000 && !t.Failed() {
			t.Errorf("no case had %s", name)
		}
	}
}

func keepTwins(t *testing.T, c *cases.Case, dir string, failure *cases.Failure) {
	path := filepath.Join(*keepDir, fmt.Sprintf("twins-%d.json", c.Seed))
	t.Logf("shrinking seed %d: %.2000v", c.Seed, failure)
	c = cases.Shrink(c, func(smaller *cases.Case) bool {
		defer func() { _ = recover() }() // it may be no case at all
		_, again := runTwins(smaller, dir)
		if again != nil && again.Kind == failure.Kind {
			failure = again
		}
		return again == failure
	})
	if err := os.WriteFile(path, c.JSON(), 0o644); err != nil {
		t.Error(err)
	}
	t.Errorf("%v\nkept as %s:\n%s", failure, path, c.JSON())
}

func runTwins(c *cases.Case, dir string) (sim.Counts, *cases.Failure) {
	first, failure := sim.Run(c, dir, nil)
	if failure != nil {
		return nil, failure
	}
	kinds := []func(*cases.Case, sim.Counts) *cases.Case{draw.WithOtherValues}
	if c.Families == nil {
		kinds = append(kinds, draw.WithoutHiddenRows)
	}
	for kind, twinOf := range kinds {
		twin := twinOf(c, first.Counts)
		second, failure := sim.Run(twin, dir, nil)
		if failure != nil {
			return nil, &cases.Failure{Kind: "twin " + failure.Kind, Detail: fmt.Sprintf("%s\nin\n%s", failure.Detail, twin.JSON())}
		}
		if failure := compareTwins([2]cases.Case{*c, *twin}, [2]*sim.Report{first, second}, dir); failure != nil {
			return nil, &cases.Failure{Kind: fmt.Sprint(failure.Kind, " from twin ", kind), Detail: failure.Detail}
		}
		differs := func(name string) bool { return first.Counts[name] != second.Counts[name] }
		// A hidden row that mentions the user takes that user off a common view.
		split := first.Counts["common views"] > 0 && (differs("shared parts") || differs("personal parts") || differs("common views"))
		for name, had := range map[string]bool{
			"twins that did other work":                             differs("work of hydrations") || differs("work of repairs"),
			"twins that split a query otherwise":                    split,
			"twins that split a query otherwise, and had a refusal": split && first.Counts["queries refused"] > 0,
		} {
			if had {
				first.Counts[name]++
			}
		}
	}
	return first.Counts, nil
}

// compareTwins fails at the first step in which two runs were heard to differ. Hidden rows may make a step take longer, and a
// grace period then ends in another step. So if the clocks have parted by then, both run again with the quicker one held back.
func compareTwins(twins [2]cases.Case, runs [2]*sim.Report, dir string) (failure *cases.Failure) {
	for step := 0; step < len(runs[0].Heard); step++ {
		if runs[0].Heard[step] == runs[1].Heard[step] {
			continue
		}
		parted := 0
		for parted <= step && runs[0].Ends[parted] == runs[1].Ends[parted] {
			parted++
		}
		if parted > step {
			return &cases.Failure{Kind: "heard", Detail: fmt.Sprintf("at step %d:\n%s\nbut\n%s\nwith the steps %s",
				step, runs[0].Heard[step], runs[1].Heard[step], cases.Encode(twins[1].Steps))}
		}
		until := max(runs[0].Ends[parted], runs[1].Ends[parted])
		for i := range twins {
			twins[i].Steps = slices.Clone(twins[i].Steps)
			twins[i].Steps[parted].Until = until
			if runs[i], failure = sim.Run(&twins[i], dir, nil); failure != nil {
				return failure
			}
		}
		step = parted - 1
	}
	return nil
}
