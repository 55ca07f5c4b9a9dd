package oracle

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/draw"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
	"github.com/levada-sync/levada/lab/oracle/sim"
)

var (
	firstSeed     = flag.Uint64("first", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 600, "how many seeds to run")
	postgresEvery = flag.Uint64("postgres-every", 1, "ask Postgres about every Nth seed only")
	crashSeeds    = flag.Int("crash-seeds", 1, "how many cases to crash at every event")
	crashEvents   = flag.Int("crash-events", 90, "the most events that such a case has")
	keepDir       = flag.String("keep", "testdata", "the folder to which a failing case is written, shrunk")
	shrinks       = flag.Bool("shrink", true, "shrink a failing case, which can take minutes")
	dumpFile      = flag.String("dump", "", "a file for each seed's questions and answers, as a line of JSON")
)

type object = map[string]any

const maxFailures = 3

// judge runs cases on one goroutine.
type judge struct {
	t   *testing.T
	dir string
	pg  *pgsql.Postgres
}

func (j judge) run(c *cases.Case, askPostgres bool) (*sim.Report, *cases.Failure) {
	report, failure := sim.Run(c, j.dir, nil)
	if failure == nil && askPostgres {
		failure = report.Verify(j.t.Context(), j.pg)
	}
	return report, failure
}

// keep shrinks a failing case, and writes it where TestKeptCases will find it.
func (j judge) keep(c *cases.Case, failure *cases.Failure) {
	if !*shrinks {
		j.t.Errorf("seed %d: %.4000v", c.Seed, failure)
		return
	}
	path, askPostgres := filepath.Join(*keepDir, fmt.Sprintf("seed-%d.json", c.Seed)), failure.Kind == "postgres"
	j.t.Logf("shrinking seed %d, which can take minutes: %.2000v", c.Seed, failure)
	c = cases.Shrink(c, func(smaller *cases.Case) bool {
		_, again := j.run(smaller, askPostgres)
		if again != nil && again.Kind == failure.Kind {
			failure = again
		}
		return again == failure
	})
	if err := os.WriteFile(path, c.JSON(), 0o644); err != nil {
		j.t.Error(err)
	}
	j.t.Errorf("%v\nkept as %s:\n%s", failure, path, c.JSON())
}

// TestRandomCases is the long run too:
//
//	go test ./lab/oracle -run RandomCases -v -timeout 0 -seeds 100000 -postgres-every 10
func TestRandomCases(t *testing.T) {
	if total := runSeeds(t, *firstSeed); *dumpFile == "" && !t.Failed() && *seedCount >= 500 {
		checkReach(t, total)
	}
}

// TestRandomAggregates runs cases in which some queries and relations are aggregates. It takes the same flags.
func TestRandomAggregates(t *testing.T) {
	total := runSeeds(t, draw.FirstAggregateSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with aggregates"] < total["distinct answers"]/3 {
		t.Error("the cases have too few aggregates")
	}
}

// TestRandomSubtotals runs cases whose users share the subtotals of aggregates, and a tenth as many long ones. It takes the same flags.
func TestRandomSubtotals(t *testing.T) {
	total := runSeeds(t, draw.FirstSubtotalSeed+*firstSeed)
	for _, name := range []string{"subtotals of a query", "subtotals of a relation",
		"subtotals for lists of users' own", "repairs of subtotals"} {
		if *seedCount >= 100 && total[name] < total["seeds"]/10 {
			t.Errorf("%d cases had only %d %s", total["seeds"], total[name], name)
		}
	}
	runSomeSeeds(t, draw.FirstLongSubtotalSeed+*firstSeed, *seedCount/10, *postgresEvery*2)
}

// TestRandomAssertions runs cases whose lists mostly have a limit, and a negated exists or a junction. It takes the same flags.
func TestRandomAssertions(t *testing.T) {
	total := runSeeds(t, draw.FirstAssertedSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with assertions"] < total["distinct answers with rows"]/3 {
		t.Error("too few answers are asserted")
	}
}

// TestRandomComparisons runs cases whose queries and rules compare two columns. It takes the same flags.
func TestRandomComparisons(t *testing.T) {
	total := runSeeds(t, draw.FirstComparisonSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with rows that compare columns"] < total["distinct answers with rows"]/10 {
		t.Error("too few answers compare columns")
	}
}

// TestRandomRankings runs cases whose lists are ordered by their relations. It takes the same flags.
func TestRandomRankings(t *testing.T) {
	total := runSeeds(t, draw.FirstRankingSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with rows in the order of a relation"] < total["distinct answers with rows"]/3 {
		t.Error("too few answers are ordered by a relation")
	}
}

// TestRandomExpressions runs cases whose queries test, order by, group by and add up computed columns. It takes the same flags.
func TestRandomExpressions(t *testing.T) {
	total := runSeeds(t, draw.FirstComputedSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with rows and computed columns"] < total["distinct answers with rows"]/2 {
		t.Error("too few answers have computed columns")
	}
}

// TestRandomZones runs half as many cases of that kind, whose columns mostly take a time zone.
func TestRandomZones(t *testing.T) {
	runSomeSeeds(t, draw.FirstZonedSeed+*firstSeed, *seedCount/2, *postgresEvery)
}

// TestRandomMeasures runs cases whose lists and groups are chosen by totals. It takes the same flags.
func TestRandomMeasures(t *testing.T) {
	total := runSeeds(t, draw.FirstMeasureSeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers with rows that totals choose"] < total["distinct answers with rows"]/3 {
		t.Error("too few answers are chosen by totals")
	}
}

// TestRandomLongMeasures runs a tenth as many long cases of that kind.
func TestRandomLongMeasures(t *testing.T) {
	runSomeSeeds(t, draw.FirstLongMeasureSeed+*firstSeed, *seedCount/10, *postgresEvery*2)
}

// TestRandomFamilies runs cases whose tables have column families, and whose queries choose columns. It takes the same flags.
func TestRandomFamilies(t *testing.T) {
	total := runSeeds(t, draw.FirstFamilySeed+*firstSeed)
	if *seedCount >= 100 && total["distinct answers that lack columns"] < total["distinct answers with rows"]/3 {
		t.Error("too few answers lack a column")
	}
}

// TestRandomSearches runs cases whose queries search by words. It takes the same flags.
func TestRandomSearches(t *testing.T) {
	if total := runSeeds(t, draw.FirstSearchSeed+*firstSeed); *seedCount >= 100 && total["lookups by words"] == 0 {
		t.Error("no search used an index")
	}
}

// TestRandomNested runs cases whose queries test the insides of arrays and JSON. It takes the same flags.
func TestRandomNested(t *testing.T) {
	total := runSeeds(t, draw.FirstNestedSeed+*firstSeed)
	for _, name := range []string{"lookups by the contents of arrays and JSON", "lookups in an index of a part of JSON"} {
		if *seedCount >= 500 && total[name] == 0 {
			t.Errorf("no case had %s", name)
		}
	}
}

// TestRandomJSONClaims runs cases whose rules compare claims with parts of JSON of any type. It takes the same flags.
func TestRandomJSONClaims(t *testing.T) { runSeeds(t, draw.FirstJSONClaimSeed+*firstSeed) }

// TestRandomTokens runs cases whose rules test rows against the user's lists. It takes the same flags.
func TestRandomTokens(t *testing.T) {
	total := runSeeds(t, draw.FirstTokenSeed+*firstSeed)
	for _, name := range []string{"queries that join a common view", "queries that go on to another common view"} {
		if *seedCount >= 100 && total[name] < total["seeds"]/5 {
			t.Errorf("%d cases had only %d %s", total["seeds"], total[name], name)
		}
	}
}

// TestRandomLags runs cases in which commits keep coming while single views stand still for seconds. It takes the same flags.
func TestRandomLags(t *testing.T) {
	total := runSeeds(t, draw.FirstLagSeed+*firstSeed)
	for _, name := range []string{
		"views that skip ticks", "views that lose their ticks", "personal parts", "slices that stand still for over a second",
	} {
		if *seedCount >= 100 && total[name] < total["seeds"]/2 {
			t.Errorf("%d cases had only %d %s", total["seeds"], total[name], name)
		}
	}
	if name := "patches with the news from before a migration"; *seedCount >= 500 && total[name] == 0 {
		t.Errorf("no case had %s", name)
	}
}

// TestRandomLongLives runs long cases under lowered thresholds, and fails unless they take every path that package threshold
// knows of. It takes the same flags, but runs two thirds of the seeds, and asks Postgres about a twentieth as many.
func TestRandomLongLives(t *testing.T) {
	taken := pathsFromNow()
	runSomeSeeds(t, draw.FirstLongSeed+*firstSeed, *seedCount*2/3, *postgresEvery*20)
	for name, times := range taken() {
		if times == 0 && invariants.Enabled && *seedCount >= 500 {
			t.Errorf("no case had %s", name)
		}
	}
	logCounts(t, taken())
}

// pathsFromNow returns a function that tells how often each path has been taken since.
func pathsFromNow() func() sim.Counts {
	before := threshold.Taken()
	return func() sim.Counts {
		taken := threshold.Taken()
		for name := range taken {
			taken[name] -= before[name]
		}
		return taken
	}
}

func runSeeds(t *testing.T, first uint64) sim.Counts {
	return runSomeSeeds(t, first, *seedCount, *postgresEvery)
}

func runSomeSeeds(t *testing.T, first, count, askEvery uint64) sim.Counts {
	url, total := pgtest.DatabaseWith(t, localpg.ByteOrder), sim.Counts{}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var dumps bytes.Buffer
	var digest uint64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 16) {
		j := judge{t, t.TempDir(), openPostgres(t, url)}
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count && failures.Load() < maxFailures; n = next.Add(1) - 1 {
				c := draw.Case(first + n)
				report, failure := j.run(c, n%askEvery == 0)
				if failure != nil {
					if failures.Add(1) <= maxFailures {
						j.keep(c, failure)
					}
					continue
				}
				mu.Lock()
				total.Add(report.Counts)
				digest += report.Digest
				if *dumpFile != "" {
					dumps.Write(append(report.Dump(), '\n'))
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("digest %016x, which another process must also get from these seeds", digest)
	logCounts(t, total)
	if *dumpFile != "" {
		if err := os.WriteFile(*dumpFile, dumps.Bytes(), 0o644); err != nil {
			t.Error(err)
		}
	}
	return total
}

func logCounts(t *testing.T, total sim.Counts) {
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[name], name)
	}
}

// checkReach fails if the cases have stopped reaching some part of the engine.
func checkReach(t *testing.T, total sim.Counts) {
	for _, name := range []string{
		"answers from Postgres", "distinct answers with rows", "distinct answers with evidence",
		"shared parts", "personal parts", "common views", "gates that find a row", "gates that gather",
		"lookups with a driver", "lookups by a union", "lookups that sort", "lookups in a partial index",
		"lookups that scan backwards", "lookups in over 40 rows",
		"queries refused by a full node", "queries refused at their deadline",
		"queries refused for their user's budget",
		"views with weak hashes", "views that are not shared", "views that are polled",
		"slices of views between the matching and the publishing of a tick",
		"pieces", "ticks during a task", "rehydrations", "slices of the class long", "slices of the class background",
		"queries refused", "queries dropped", "frames lost", "crashes",
		"resumes from the hello", "resumes from a record", "resumes from need_content", "resumes on a node that is behind",
		"records", "crashes within a step", "ticks of over three commits or pieces", "writes", "repeated writes", "reloads",
		"rehearsals", "groups that a migration held", "patches under a former schema", "queries that wait for a migration",
		"stalls", "patches in place",
	} {
		if total[name] == 0 {
			t.Errorf("no case had %s", name)
		}
	}
}

// TestKeptCases replays cases that failed, on a bug or on an engine that was broken on purpose.
// With -v, it tells what happens in each.
func TestKeptCases(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(*keepDir, "*.json"))
	if len(paths) == 0 {
		t.Fatal("no case is kept")
	}
	pg := openPostgres(t, pgtest.DatabaseWith(t, localpg.ByteOrder))
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".json"), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			c, err := cases.ParseCase(text)
			if err != nil {
				t.Fatal(err)
			}
			report, failure := sim.Run(c, t.TempDir(), t.Output())
			if failure == nil {
				failure = report.Verify(t.Context(), pg)
			}
			if failure != nil {
				t.Fatal(failure)
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(40) {
		written, err := cases.ParseCase(draw.Case(seed).JSON())
		if err != nil {
			t.Fatal(err)
		}
		first, failure := sim.Run(draw.Case(seed), t.TempDir(), nil)
		second, again := sim.Run(written, t.TempDir(), nil)
		if failure != nil || again != nil || first.Digest != second.Digest || !maps.Equal(first.Counts, second.Counts) {
			t.Fatalf("seed %d ran differently from its file: %v, %v", seed, failure, again)
		}
	}
}

// Each process keys its maps and some hashes anew, so only another process shows whether that steers any work.
func TestSeedsReplayExactlyInAnotherProcess(t *testing.T) {
	const child = "ORACLE_PRINT_DIGESTS"
	if os.Getenv(child) != "" {
		for n := range *seedCount {
			seed := *firstSeed + n + n%2*draw.FirstAggregateSeed
			if n%20 == 19 {
				seed += draw.FirstLongSeed - draw.FirstAggregateSeed
			}
			report, failure := sim.Run(draw.Case(seed), t.TempDir(), nil)
			if failure != nil {
				t.Fatalf("seed %d: %v", seed, failure)
			}
			fmt.Printf("seed %d: %016x %v\n", seed, report.Digest, report.Counts)
		}
		return
	}
	var outputs [2][]string
	var processes sync.WaitGroup
	for i := range outputs {
		process := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$",
			"-first", fmt.Sprint(*firstSeed), "-seeds", fmt.Sprint(max(*seedCount/6, 1)))
		process.Env = append(os.Environ(), child+"=1")
		processes.Go(func() {
			output, err := process.Output()
			if outputs[i] = regexp.MustCompile(`(?m)^seed .*`).FindAllString(string(output), -1); err != nil {
				t.Errorf("%v: %.2000s", err, output[max(len(output)-2000, 0):])
			}
		})
	}
	if processes.Wait(); len(outputs[0]) == 0 || len(outputs[0]) != len(outputs[1]) {
		t.Fatalf("the processes ran %d and %d seeds", len(outputs[0]), len(outputs[1]))
	}
	for i, line := range outputs[0] {
		if line != outputs[1][i] {
			t.Errorf("two processes differ:\n%s\n%s", line, outputs[1][i])
		}
	}
}

// TestACrashAfterEveryEvent runs a case once for each of its events and each kind of victim.
func TestACrashAfterEveryEvent(t *testing.T) {
	fewEvents, mostEvents := *crashEvents/2, *crashEvents
	j := judge{t: t, dir: t.TempDir()}
	for seed, tried := *firstSeed, 0; tried < *crashSeeds && !t.Failed(); seed++ {
		c := draw.Case(seed)
		c.Knobs.Crashes = nil
		report, _ := j.run(c, false) // a failure is TestRandomCases's to tell
		if report == nil || report.Counts["events"] < fewEvents || report.Counts["events"] > mostEvents {
			continue
		}
		tried++
		t.Logf("seed %d has %d events", seed, report.Counts["events"])
		for i := 0; i < 2*report.Counts["events"] && !t.Failed(); i++ {
			c.Knobs.Crashes = []cases.Crash{{After: 1 + i/2, Victim: i, Back: i % 3}}
			if crashed, failure := j.run(c, false); failure != nil {
				j.keep(c, failure)
			} else if crashed.Counts["crashes within a step"] != 1 {
				t.Errorf("seed %d had no crash after event %d", seed, 1+i/2)
			}
		}
	}
}

func TestShrinkKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	truncates := func(c *cases.Case) bool { return bytes.Contains(c.JSON(), []byte(`"truncate":true`)) }
	seed := uint64(0)
	for !truncates(draw.Case(seed)) {
		seed++
	}
	if c := cases.Shrink(draw.Case(seed), truncates); len(c.Steps) != 1 || len(c.Steps[0].Ops) != 1 || len(c.Queries) != 0 {
		t.Fatalf("%s", c.JSON())
	}
}
