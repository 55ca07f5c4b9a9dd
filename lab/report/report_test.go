package report

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/part"
)

var clean = &verdict.Result{CheckedStates: 1, CheckedQueries: 1, CheckedRows: 1, FinalStates: 1}

// steady is a run of the seconds from 100 to 160, each with these direct writes and 100 deliveries of 10 ms.
func steady(writesPerS int64) *observe.Observation {
	seen := &observe.Observation{
		Plan: &part.Plan{
			Shape: part.Shape{Seconds: 60, WarmupSeconds: 10, Clients: 1000}, Nodes: []string{"a"},
			DirectRates: map[string]float64{"edit": 1000},
		},
		Arrival: 80e6, Schedule: part.Schedule{Start: 90, From: 100, To: 160}, Tally: measure.NewTally(),
		IdleHeap: 100e6,
	}
	for s := seen.Schedule.Start; s < seen.Schedule.To; s++ {
		seen.Tally.Add(measure.DirectWrites, s.Start(), writesPerS)
		seen.Usage = append(seen.Usage, measure.Usage{Role: measure.Node, Name: "a", Time: s.Start(), CPUSeconds: 0.5,
			AnonBytes: 150e6})
		for range 100 {
			seen.Tally.Waited(measure.Commit, s.Start(), s.Start().Add(10*time.Millisecond))
		}
	}
	return seen
}

func judge(seen *observe.Observation, result *verdict.Result) *Report {
	r := New(seen)
	r.Checked(result)
	return r
}

func TestSteadyRun(t *testing.T) {
	seen := steady(1000)
	seen.Tally.Waited(measure.Commit, 95e6, 99e6) // in the warm-up
	r := judge(seen, clean)
	if !r.Passed || r.CommitMS.Max != 10 || r.DeliveriesPerS != 100 || r.BusyCores != 0.5 || r.ClientsPerCore != 2000 ||
		r.BytesPerClient != 50_000 {
		t.Error(r.Summary())
	}
}

func TestWhatFailsARun(t *testing.T) {
	broken, idle := steady(1000), steady(1000)
	broken.Tally.Violation("a wrong digest")
	idle.Plan.Scenarios = []string{"absence"}
	undrilled := steady(1000)
	undrilled.Plan.Drills = true
	for want, r := range map[string]*Report{
		"fell short":   judge(steady(950), clean),
		"1 violations": judge(broken, clean),
		"2 × promise 12": judge(steady(1000),
			&verdict.Result{ViolationCount: 2, ByPromise: map[verdict.Promise]int{12: 2}}),
		"did not take place":         judge(idle, clean),
		"a drill did not take place": judge(undrilled, clean),
		"not checked":                judge(steady(1000), nil),
		"checked in full":            judge(steady(1000), &verdict.Result{}),
	} {
		if r.Passed || !strings.Contains(r.Err().Error(), want) {
			t.Errorf("want %q, got %v", want, r.Err())
		}
	}
}

func TestMissesMoveThePercentiles(t *testing.T) {
	seen := steady(1000)
	seen.Tally.Add(measure.NeverArrived, 110e6, 100)
	seen.Tally.Add(measure.Refused, 85e6, 1)
	if r := judge(seen, clean); r.Misses != 101 || r.CommitMS.P50 > 10.3 || r.CommitMS.P99 != missMS ||
		r.OpenMS.Max != missMS {
		t.Error(r.Summary())
	}
}

func TestFailureWindow(t *testing.T) {
	seen := steady(1000)
	seen.Faults = []part.Fault{{Name: "cut", From: 120e6, To: 120e6}}
	seen.Tally.Outages = []measure.Outage{
		{Lost: 124e6, Back: 125e6, ResumeBytes: 10, FirstLoadBytes: 1000, ResumeUpBytes: 200, FirstUpBytes: 100},
		{Lost: 125e6, Back: 127e6, ResumeBytes: 30, HandshakeBytes: 20, FirstLoadBytes: 1000},
	}
	seen.Tally.Add(measure.Dropped, 124e6, 2)
	seen.Tally.Waited(measure.ResumeCommit, 120e6, 127e6)
	r := judge(seen, clean)
	want := Recovery{Seconds: 7, ResentShare: 0.02, Clients: 2, ResumeBytes: 40, UploadShare: 0.1, FirstUploadShare: 0.05,
		P99Seconds: 7, ResentRowsShare: 0.01}
	if *r.Recovery != want || r.Misses != 2 ||
		r.CommitMS.Max != 10 || r.Failure.CommitMS.Max != 7000 || r.Failure.OthersCommitMS.Max != 10 ||
		r.CommitMS.Samples+r.Failure.CommitMS.Samples != 6001 {
		t.Error(r.Summary())
	}
	if page, err := r.page(); err != nil || !strings.Contains(string(page), ">cut</text>") ||
		strings.Contains(string(page), "NaN") {
		t.Errorf("the page does not mark the fault: %v", err)
	}
}

// A miss inside a window is no sample of 60 s, so the recovery must count it.
func TestALongOutageInsideAWindowIsPartOfTheRecovery(t *testing.T) {
	seen := steady(1000)
	seen.Faults = []part.Fault{{Name: "kill", From: 120e6, To: 120e6}}
	seen.Tally.Outages = []measure.Outage{{Lost: 120e6, Back: 123e6}, {Lost: 122e6, Back: 140e6}}
	seen.Tally.Add(measure.Dropped, 122e6, 1)
	if r := judge(seen, clean); r.Recovery.Seconds != 20 || r.Recovery.Clients != 2 {
		t.Errorf("the recovery is %+v, and the slowest commit took %v ms", *r.Recovery, r.CommitMS.Max)
	}
}

func TestARecoveryCountsOnlyTheClientsOfItsFault(t *testing.T) {
	for _, nodes := range [][]string{{"a"}, {"a:1", "a:2"}} {
		seen := steady(1000)
		seen.Faults = []part.Fault{{Name: "death", From: 120e6, To: 120e6, Nodes: nodes}}
		seen.Tally.Outages = []measure.Outage{
			{Lost: 122e6, Back: 123e6, Left: "a:1"}, {Lost: 122e6, Back: 125e6, Left: "a:2"},
			{Lost: 129e6, Back: 140e6, Left: "b:1"},
		}
		r := judge(seen, clean)
		w := r.Failure.Windows[0]
		if r.Recovery.Seconds != 5 || r.Recovery.Clients != 2 || w.Clients != 3 || w.RecoveredS-w.FromS != 20 {
			t.Errorf("the recovery is %+v, in the window %+v", *r.Recovery, w)
		}
	}
}

func TestTheBoundsOfAFaultCountTheClientsOfOtherNodes(t *testing.T) {
	seen := steady(1000)
	seen.Plan.Bounds = "failover"
	seen.Faults = []part.Fault{{Name: "death", From: 120e6, To: 120e6, Nodes: []string{"a"}}}
	seen.Tally.Outages = []measure.Outage{{Lost: 122e6, Back: 155e6, Left: "b:1"}}
	if got := judge(seen, clean).Bounds; got[0].Value != 35 || got[1].Value != 1 || got[0].Holds || got[1].Holds {
		t.Errorf("the bounds are %+v", got)
	}
}

func TestStallWithoutOutages(t *testing.T) {
	seen := steady(1000)
	seen.Faults = []part.Fault{{Name: "kill tailer", From: 120e6, To: 120e6}}
	for s := measure.Second(120); s < 125; s++ {
		for range 100 {
			seen.Tally.Waited(measure.Commit, s.Start(), 126e6)
		}
	}
	if r := judge(seen, clean); r.Recovery.Seconds != 6 || r.CommitMS.Max != 10 {
		t.Error(r.Summary())
	}
}

func TestARunThatMissesIsNoPlainPass(t *testing.T) {
	for want, spoil := range map[string]func(*observe.Observation){
		"PASSED":                          func(seen *observe.Observation) { seen.Tally.Add(measure.Dropped, 120e6, 1) },
		"MISSED: 1 × dropped connection.": func(seen *observe.Observation) { seen.Tally.Add(measure.Dropped, 140e6, 1) },
		"MISSED: 1 × update never arrived.": func(seen *observe.Observation) {
			seen.Tally.Add(measure.NeverArrived, 120e6, 1)
		},
		"MISSED: query opened to complete, p99 ms: 2000 against 500.": func(seen *observe.Observation) {
			seen.Tally.Waited(measure.Open, 140e6, 142e6)
		},
	} {
		seen := steady(1000)
		seen.Plan.Clients, seen.Faults = 10_000, []part.Fault{{Name: "kill", From: 120e6, To: 120e6}}
		spoil(seen)
		if r := judge(seen, clean); !r.Passed || !strings.HasPrefix(r.Verdict, want) {
			t.Errorf("want %q, got %q", want, r.Verdict)
		}
	}
}

func TestAStandstillIsNamedAndExcusesNothing(t *testing.T) {
	for lag, want := range map[measure.Wait]int{measure.SlotLag: 3, measure.LoadLag: 3, measure.Open: 0} {
		seen := steady(1000)
		seen.Plan.Seconds, seen.Schedule.From = 10, 150
		seen.Tally.Waited(lag, 157e6, 160e6)
		seen.Tally.Add(measure.DirectWrites, 158e6, -1000)
		if r := judge(seen, clean); r.Passed || r.Generators.StoodStillS != want {
			t.Errorf("%s: %+v, %v", lag, r.Generators, r.Problems)
		}
	}
}

func TestEachSetOfBoundsHasItsOwnVerdict(t *testing.T) {
	for set, want := range map[string]string{
		"":               "PASSED, within the bounds of any-app",
		"eight-machines": "MISSED: query opened to complete, p99 ms: 300 against 150",
		"target":         "PASSED, within the bounds of target",
		"crash":          "PASSED, within the bounds of crash",
		"slice":          "MISSED: query opened to complete, p99 ms: 300 against 50",
		"unloaded":       "MISSED: commit to client, median ms: 10 against 3; commit to client, p99 ms: 10 against 8",
	} {
		seen := steady(1000)
		seen.Plan.Clients, seen.Plan.Bounds = 10_000, set
		seen.Tally.Waited(measure.Open, 140e6, 140.3e6)
		if r := judge(seen, clean); !strings.HasPrefix(r.Verdict, want) {
			t.Errorf("want %q, got %q", want, r.Verdict)
		}
	}
}

func TestClientsForEachCoreAreBoundedByABaseline(t *testing.T) {
	for baseline, want := range map[float64]string{
		0: "PASSED", 2000: "PASSED", 2070: "MISSED: clients for each core: 2000 against 2070",
	} {
		seen := steady(1000)
		seen.Plan.BaselinePerCore = baseline
		if r := judge(seen, clean); !strings.HasPrefix(r.Verdict, want) {
			t.Errorf("beside %v: want %q, got %q", baseline, want, r.Verdict)
		}
	}
}

func TestEachClientMinuteWithALongWaitCountsOnce(t *testing.T) {
	seen := steady(1000)
	seen.Tally.NoteStall(1, 110e6, 112e6)
	seen.Tally.NoteStall(1, 150e6, 152e6)
	seen.Tally.NoteStall(2, 110e6, 111e6) // not over a second
	seen.Tally.NoteStall(3, 95e6, 99e6)   // in the warm-up
	seen.Tally.Doubt(measure.Doubt{Seat: 4, From: 120e6, Until: 123e6})
	if r := judge(seen, clean); r.StalledShare != 2.0/1000 {
		t.Errorf("got %v, want two minutes of a thousand", r.StalledShare)
	}
}
