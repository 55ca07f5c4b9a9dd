package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/report"
)

const (
	asLab = "LEVADA_LAB_TEST_AS_LAB"

	tallyboard = "../../examples/tallyboard/workload"
	quaydesk   = "../../examples/quaydesk/workload"
	longview   = "../../examples/longview/workload"
	odd        = "../../internal/dev/workload/testdata/odd"
)

// TestMain lets the test binary stand in for levada-lab, also when that starts itself.
func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		go endWithParent()
		main()
		return
	}
	os.Exit(m.Run())
}

func endWithParent() {
	for parent, poll := os.Getppid(), time.Tick(time.Second); os.Getppid() == parent; {
		<-poll
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGINT)
}

// lab gives each command a session of its own. Linux may share the cores out by session, and each Postgres backend has
// one, so a few busy backends would leave little for all tests together.
func lab(t *testing.T, line string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, os.Args[0], strings.Fields(line)...)
	command.Env, command.WaitDelay = append(os.Environ(), asLab+"=1"), time.Minute
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	return command
}

// passing runs a command that gives a report, and asks of it what every run must show.
func passing(t *testing.T, line string) *report.Report {
	t.Helper()
	file := filepath.Join(t.TempDir(), "report.json")
	output, err := lab(t, line+" --json "+file).CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
	r, err := report.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	if r.Violations != 0 {
		t.Errorf("the report has %d violations", r.Violations)
	}
	for figure, lacking := range map[string]bool{
		"checked states":                r.CheckedStates == 0,
		"spot checks at the end":        r.Check.FinalSpotChecks == 0,
		"spot checks under load":        r.Check.SpotChecks == r.Check.FinalSpotChecks,
		"commits":                       r.CommitsPerS == 0,
		"deliveries":                    r.DeliveriesPerS == 0,
		"views":                         r.DistinctViews == 0,
		"busy cores":                    r.BusyCores == 0,
		"memory":                        r.RSSBytes == 0,
		"count of reads":                r.UpstreamReads == nil,
		"statements of clients' writes": r.UpstreamForWrites == 0,
	} {
		if lacking {
			t.Errorf("the report has no %s", figure)
		}
	}
	checkReads(t, r)
	if _, err := os.Stat(strings.TrimSuffix(file, "json") + "html"); err != nil {
		t.Error(err)
	}
	return r
}

const tableName = `(\S+|\w+\."[^"]+")`

// A repair reads a row whole only if it has changed. It scans a table, or else reads the pages that the WAL names, and looks up
// the keys that the WAL shows as lost.
var (
	scanOfPages = regexp.MustCompile(`^copy \(select case when age\(t\.xmin\) [^"]+\sthen record_send\(row\([^()]+\)\) end, [^()]+ ` +
		`from only ` + tableName + ` t where ctid >= \S+ and ctid < \S+\) to stdout \(format binary\)$`)
	namedPages = regexp.MustCompile(`^copy \(select r\.\* from unnest\(\S+, \S+\) pages\(first, past\), lateral \(\s+select [^()]+ ` +
		`from only ` + tableName + ` t where t\.ctid >= pages\.first and t\.ctid < pages\.past and age\(t\.xmin\) [^"]+ offset 0\) r\) ` +
		`to stdout \(format binary\)$`)
	lostKeys = regexp.MustCompile(`^select [^()]+ from only ` + tableName + ` t where ` +
		`exists \(select from unnest\([^()]+\) k\([^()]+\) where (?:t\."[^"]+"::[^()]+ operator\(\S+\.=\) k\."[^"]+"(?: and )?)+\)$`)
)

// copyOfPages is a first copy's statement, and vacuumLock a lock that only such a copy takes.
var (
	copyOfPages = regexp.MustCompile(`^copy \(select [^()]+ from only \S+ t where ctid >= \S+ and ctid < \S+\) to stdout \(format binary\)$`)
	vacuumLock  = regexp.MustCompile(`^lock table only \S+ in share update exclusive mode nowait$`)
)

// scansLock reads no row.
var scansLock = regexp.MustCompile(`^lock table only ` + tableName + ` in access share mode$`)

// checkReads allows each node to repair each table once for each slot that a fault has lost, and one copy in all for a new epoch.
// The tests' tables are so small that a repair needs one statement for the rows of each, and one for its lost keys.
func checkReads(t *testing.T, r *report.Report) {
	t.Helper()
	var allowed, epochs int64
	if r.Failure != nil {
		allowed, epochs = readsCalledFor(r.Nodes, r.Failure.Windows)
	}
	repairs := map[string]int64{}
	for sql, n := range r.UpstreamReadsBySQL {
		if allowed+epochs > 0 && scansLock.MatchString(sql) || n <= epochs && (copyOfPages.MatchString(sql) || vacuumLock.MatchString(sql)) {
			continue
		}
		if read := readOfRepair(sql); read == "" {
			t.Errorf("Postgres was read %d times by %s", n, sql)
		} else if repairs[read] += n; repairs[read] > allowed {
			t.Errorf("%s were read %d times, and may be %d times", read, repairs[read], allowed)
		}
	}
}

var killOfNode = regexp.MustCompile(`\bkill node\d+$`)

// readsCalledFor counts one more repair for a node that is killed after a slot's loss. Its copy is saved only every 20 s, so it may
// open as it was before the gap.
func readsCalledFor(nodes int, windows []report.Window) (repairs, epochs int64) {
	for _, w := range windows {
		switch w.Name {
		case "end the epoch":
			epochs++
		case "drop the slot", "fail over":
			repairs += int64(nodes)
			for _, other := range windows {
				if killOfNode.MatchString(other.Name) && w.FromS < other.FromS {
					repairs++
				}
			}
		}
	}
	return repairs, epochs
}

func TestOnlyANodeThatIsKilledAfterASlotsLossMayReadAgain(t *testing.T) {
	lost := report.Window{Name: "drop the slot", FromS: 2}
	for _, c := range []struct {
		name  string
		fromS float64
		want  int64
	}{
		{"kill node0", 1, 3}, {"kill node0", 11, 4}, {"kill the records, and kill node0", 11, 4},
		{"kill the tailer", 11, 3}, {"pause node0", 11, 3},
	} {
		if got, _ := readsCalledFor(3, []report.Window{lost, {Name: c.name, FromS: c.fromS}}); got != c.want {
			t.Errorf("%+v allows %d repairs", c, got)
		}
	}
}

// readOfRepair says what a repair's statement reads. It is empty for any other statement.
func readOfRepair(sql string) string {
	for statement, what := range map[*regexp.Regexp]string{scanOfPages: "rows", namedPages: "rows", lostKeys: "lost keys"} {
		if match := statement.FindStringSubmatch(sql); match != nil {
			return "the " + what + " of " + match[1]
		}
	}
	return ""
}

func short(t *testing.T, flags string) *report.Report {
	t.Helper()
	t.Parallel()
	return passing(t, "run --nodes 3 --warmup 1 --full-clients 12 --states 200 --churn 0.02 --levada "+
		clustertest.Binary(t)+" "+flags)
}

func TestTallyboardThroughACrash(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.001 --clients 120 --commits 30 --seconds 10 --fault kill-node")
	if r.Recovery.Clients < 10 || r.Recovery.ResentShare > 0.5 || r.Misses != r.Failure.Misses || r.HotRowClients < 60 {
		t.Error("want many clients to resume cheaply, no miss outside the failure, and the hot row to reach most")
	}
}

func TestQuaydeskInEveryScenario(t *testing.T) {
	r := short(t, "--workload "+quaydesk+" --scale 0.001 --clients 100 --commits 20 --seconds 8 --scenario all")
	if r.Misses != 0 || r.UnhealthyCommitMS.Samples == 0 || r.OpenMS.Samples == 0 || r.SettleMS.Samples == 0 {
		t.Error("want no miss, and samples of every wait")
	}
}

func TestOddWorkloadThroughARollingRestart(t *testing.T) {
	r := short(t, "--workload "+odd+" --seconds 20 --load-processes 2 --fault rolling-restart")
	if len(r.Failure.Windows) != 3 || r.MissesByKind["full resync"] != 0 {
		t.Error("want three restarts, and no resync")
	}
}

func TestFilmsInHumanOrderWithJunctionsJSONIntervalsAndFamilies(t *testing.T) {
	r := short(t, "--workload ../../internal/dev/workload/testdata/films --seconds 6")
	if r.Check.CheckedShows == 0 || r.Check.CheckedAggregates == 0 || r.Check.CheckedShownAggregates == 0 {
		t.Error("want answers that were shown, and aggregates, to be compared with SQL")
	}
}

func TestARuleMayHaveARangeOfTextOnWhichAViewDepends(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("../../internal/dev/workload/testdata/films")); err != nil {
		t.Fatal(err)
	}
	change := func(name string, edit func(string) string) {
		text, err := os.ReadFile(filepath.Join(dir, name))
		edited := edit(string(text))
		if err != nil || edited == string(text) || os.WriteFile(filepath.Join(dir, name), []byte(edited), 0o600) != nil {
			t.Fatalf("%s was not changed", name)
		}
	}
	change("schema.sql", func(text string) string { return text + "CREATE VIEW billed AS SELECT name FROM actor;\n" })
	change("workload.json", func(text string) string {
		return strings.Replace(text, `"actor": {"read": true}`, `"actor": {"read": ["name", "<", "b"]}`, 1)
	})
	if r := short(t, "--workload "+dir+" --seconds 2"); r.Check.CheckedShows == 0 {
		t.Error("want answers that were shown to be compared with SQL")
	}
}

func TestIDsAndDefaultsThatPostgresMakesThroughACrash(t *testing.T) {
	r := short(t, "--workload ../../internal/dev/workload/testdata/forum --seconds 4 --fault kill-node")
	if r.Check.CheckedIDs == 0 || r.Check.CheckedReferences == 0 || r.Check.CheckedOrphans == 0 {
		t.Error("want the ids in outcomes, references to them, and writes that lack theirs to be checked")
	}
}

// background starts a command, and returns the last word of each of its first lines.
func background(t *testing.T, line string, lines int) (words []string) {
	command := lab(t, line)
	output, err := command.StdoutPipe()
	command.Stderr = t.Output()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // the test's context has ended it
	for scanner := bufio.NewScanner(output); len(words) < lines; {
		if !scanner.Scan() {
			t.Fatalf("%s ended", line)
		}
		words = append(words, scanner.Text()[strings.LastIndexByte(scanner.Text(), ' ')+1:])
	}
	return words
}

// Two runs, one after the other, share a cluster and a replay database. Nobody leaves, so all are owed the hot row.
func TestPartsApart(t *testing.T) {
	t.Parallel()
	const secret = "a-secret-that-is-long-enough-to-sign-with"
	serve := func() []string {
		return background(t, "postgres --port 0 --workload "+odd+" --dir "+filepath.Join(t.TempDir(), "pg"), 2)
	}
	urls, replay := serve(), serve()[0]
	config, err := lab(t, "config --workload "+odd+" --secret "+secret+" --upstream "+urls[0]).Output()
	if err != nil {
		t.Fatal(err)
	}
	node := clustertest.Start(t, devcluster.Options{Config: config, Upstream: urls[1]}).Nodes[0]
	addr := porttest.Addr(t)
	observer := " --observer " + addr
	background(t, "monitor"+observer, 0)
	for range 2 {
		for _, part := range []string{"clients", "clients", "writers", "mark nothing"} {
			background(t, part+observer, 0)
		}
		r := passing(t, fmt.Sprintf("observe --workload %s --seconds 5 --warmup 0 --load-processes 2 --full-clients 6 "+
			"--churn 0 --states 100 --listen %s --upstream %s --replay %s --addrs %s --admins %s --secret %s --dir %s",
			odd, addr, urls[0], replay, node.Addr, node.Admin, secret, t.TempDir()))
		if r.Misses != 0 || r.HotRowClients != 60 || r.Failure == nil || r.Failure.Windows[0].Name != "nothing" {
			t.Error("want no miss, the mark, and the hot row to reach the clients of both load processes")
		}
	}
}

func TestAMistakeIsRefusedBeforeTheLoad(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(odd)); err != nil {
		t.Fatal(err)
	}
	mistake := []byte("\nUPDATE ledger SET m = 1")
	if err := os.WriteFile(filepath.Join(dir, "writes/hot.sql"), mistake, 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := lab(t, "run --workload "+dir+" --levada "+os.Args[0]).CombinedOutput()
	if err == nil || !strings.Contains(string(output), `writes/hot.sql:2: ERROR: column "m"`) {
		t.Errorf("got %v:\n%s", err, output)
	}
}

// The tours below leave out some faults that take long; `make soak` has them all.

func TestTallyboardThroughFaultsOfNodesAndPostgres(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.001 --clients 60 --commits 20 --seconds 1 "+
		"--fault pause-node,wipe-node,stale-disk,corrupt-disk,restart-postgres,failover-postgres")
	if len(r.Failure.Windows) != 10 || r.Events[load.NewEpoch] != 0 || r.MissesByKind["full resync"] != 0 {
		t.Error("want ten injuries, after which the epoch goes on and every client keeps its replica")
	}
}

func TestAStandstillOfASecondCostsNoClientItsSocket(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.002 --nodes 2 --commits 20 --seconds 1 --states 10 --full-clients 5 --fault stall-node")
	if len(r.Failure.Windows) != 3 || r.MissesByKind["dropped connection"] != 0 {
		t.Error("want three standstills, and no dropped connection")
	}
}

func TestAStormAndASlowMachineCostNoClientItsSocket(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.002 --nodes 2 --commits 20 --seconds 1 --states 10 "+
		"--full-clients 5 --fault slow-machine,storm")
	if len(r.Failure.Windows) != 2 || r.MissesByKind["dropped connection"] != 0 {
		t.Error("want two injuries, and no dropped connection")
	}
}

func TestQuaydeskThroughFaultsOfTheLogBesideHostileClients(t *testing.T) {
	r := short(t, "--workload "+quaydesk+" --scale 0.001 --clients 60 --commits 20 --seconds 1 --scenario hostile "+
		"--fault kill-tailer,pause-tailer,wipe-log,kill-records,lose-slot")
	if len(r.Failure.Windows) != 6 || r.MissesByKind["refused query"] != 0 ||
		r.Events["a hostile hello was refused"] == 0 || r.Events["a prying query was answered"] == 0 {
		t.Error("want six injuries, both kinds of hostile client, and no healthy client's query refused")
	}
}

func TestTallyboardThroughANewEpoch(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.001 --clients 60 --commits 20 --seconds 1 --fault new-epoch")
	if r.Events[load.NewEpoch] == 0 || r.MissesByKind["full resync"] != 0 {
		t.Error("want a new epoch, in which every client keeps its replica")
	}
}

func TestTallyboardThroughFaultsThatOverlap(t *testing.T) {
	r := short(t, "--workload "+tallyboard+" --scale 0.001 --clients 60 --commits 20 --seconds 1 "+
		"--fault cut-node+kill-log,wipe-records+restart-postgres")
	if len(r.Failure.Windows) != 11 || r.MissesByKind["full resync"] != 0 {
		t.Error("want eleven injuries, and no resync")
	}
}

// The tour above lets the attackers ask what they like. This is what they meet on a node with default settings.
func TestLongviewBesideHostileClientsWhoseQueriesAreNotDeclared(t *testing.T) {
	r := short(t, "--workload "+longview+" --scale 0.002 --clients 60 --commits 20 --seconds 8 --nodes 1 --tls "+
		"--scenario hostile,lurking,over-budget --declared-only --drills")
	if r.MissesByKind["dropped connection"] != 0 || r.Check.Refusals == 0 {
		t.Error("want the prying queries refused, and no healthy client dropped")
	}
}
