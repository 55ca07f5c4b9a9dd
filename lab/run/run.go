// Package run is a whole run on one machine: it starts Postgres, a cluster and the parts, has them observed and
// checked, and cleans up. It does nothing that the lab's other commands cannot do on separate machines, except faults.
//
// Run pins the process to CPUs if it is asked to, so only one may be under way at a time.
package run

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/backend"
	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/chokepoint"
	"github.com/levada-sync/levada/lab/database"
	"github.com/levada-sync/levada/lab/fault"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/lab/report"
)

// Options describe a run.
type Options struct {
	Name     string // of the workload, for the report
	Workload *workload.Workload
	Shape    part.Shape
	Fault    string

	Levada, Lab  string // the paths of the two programs
	Nodes        int
	NodeCores    int
	Machines     int // that the nodes say they are on
	LogServers   int
	Embedded     bool     // the one node holds the log and tails, and records go in the app's database
	TLS          bool     // between clients and nodes
	RSA          bool     // the certificate's key is RSA-2048, and not ECDSA
	DeclaredOnly bool     // even if a scenario makes up queries
	NodeArgs     []string // further flags of each node
	Env          []string // for every process of Levada
	Config       []byte   // a JSON object whose fields are added to the configuration

	HAProxy       string // the file of its configuration, if it is to stand between clients and nodes
	LoadProcesses int    // by default as few as will do
	Guests        string // a command for the first of them
	CheckedStates int
	Shelf         string // keeps seeded databases
	WorkDir       string // where the run's folder is made
	Keep          bool   // leave all of that folder; otherwise only a failed run's logs and histories stay
	ProfileDir    string
}

// runner is the state of one Run.
type runner struct {
	Options
	plan     *part.Plan
	fault    *fault.Script
	dir      string
	backend  string // its URL, if there are mutators
	source   database.Source
	nodeCPUs [][]int
	warnings []string
	crashes  error
	took     []report.Phase
	began    time.Time // the present phase
}

func (r *runner) done(phase string) { r.doneAt(phase, time.Now()) }

func (r *runner) doneAt(phase string, end time.Time) {
	seconds := int(end.Sub(r.began).Round(time.Second).Seconds())
	r.took, r.began = append(r.took, report.Phase{Name: phase, Seconds: seconds}), end
}

// Run returns an error if there is no report to give.
func Run(ctx context.Context, options Options) (result *report.Report, err error) {
	r := &runner{Options: options, began: time.Now()}
	if err := r.prepare(); err != nil {
		return nil, err
	}
	defer func() { r.cleanUp(ctx.Err() == nil && (err != nil || result == nil || !result.Passed)) }()
	if _, err := r.source.Stock(ctx); err != nil {
		return nil, err
	}
	r.done("seeding")
	unpin, err := r.pin()
	if err != nil {
		return nil, err
	}
	seen, err := r.load(ctx)
	if err := errors.Join(err, unpin()); err != nil {
		return nil, err
	}
	replay, err := r.source.Start(ctx, localpg.Options{Dir: filepath.Join(r.dir, "replay"),
		Settings: database.Disposable})
	if err != nil {
		return nil, err
	}
	defer replay.Remove()
	checked, checkErr := seen.Check(ctx, r.observed(), replay.URL(database.Name), r.CheckedStates)
	r.done("checking")
	if seen.Tally.Events[load.NewEpoch] > 0 && (r.fault == nil || !r.fault.EndedEpoch()) {
		seen.Tally.Violation("%v: an epoch ended with no fault to end it", verdict.NoNeedlessNo)
	}
	result = report.New(seen)
	result.Took = r.took
	result.Warnings = append(result.Warnings, r.warnings...)
	for _, problem := range []error{r.crashes, checkErr} {
		if problem != nil {
			result.Problems = append(result.Problems, problem.Error())
		}
	}
	result.Check = checked
	if r.fault != nil {
		result.Problems = append(result.Problems, r.fault.Judge(result)...)
	}
	result.Checked(checked)
	return result, context.Cause(ctx)
}

func (r *runner) observed() string { return filepath.Join(r.dir, "observed") }

func (r *runner) prepare() (err error) {
	if r.Nodes < 1 || r.Embedded && r.Nodes > 1 {
		return errors.New("--nodes must be at least 1, and just 1 with --embedded")
	}
	if r.HAProxy != "" && (r.TLS || r.Fault != "") {
		return errors.New("--haproxy goes with neither --tls nor --fault")
	}
	if _, err := os.Stat(r.Levada); err != nil {
		return fmt.Errorf("run `make build`, or name the levada binary with --levada: %w", err)
	}
	if r.plan, err = part.NewPlan(r.Workload, r.Shape); err != nil {
		return err
	}
	r.plan.Secret = rand.Text() + rand.Text()
	if r.Fault != "" {
		if r.fault, err = fault.New(r.Fault); err != nil {
			return err
		}
	}
	if r.Shape.LinkPackets > 0 {
		if err := chokepoint.Isolate(); err != nil {
			return err
		}
	}
	parent, err := filepath.Abs(cmp.Or(r.WorkDir, os.TempDir()))
	if err := errors.Join(err, os.MkdirAll(parent, 0o755)); err != nil {
		return err
	}
	if r.dir, err = os.MkdirTemp(parent, "levada-lab-"); err != nil {
		return err
	}
	r.source = database.Source{
		Workload: r.Workload, Data: r.Shape.Data, Shelf: cmp.Or(r.Shelf, filepath.Join(r.dir, "shelf")),
		Log: slog.Default(),
	}
	if r.TLS {
		err = r.certify()
	}
	return errors.Join(err, os.Chmod(r.dir, 0o755)) // for Postgres, which may run as another user
}

// load is the part of the run that needs the cluster.
func (r *runner) load(ctx context.Context) (*observe.Observation, error) {
	postgres, err := r.source.Start(ctx, localpg.Options{Dir: filepath.Join(r.dir, "postgres")})
	if err != nil {
		return nil, err
	}
	defer r.stopPostgres(postgres)
	r.plan.Upstream = postgres.URL(database.Name)
	if err := r.Workload.Check(ctx, r.plan.Upstream); err != nil {
		return nil, err
	}
	if r.fault != nil {
		defer r.fault.Close()
	}
	if r.plan.Mutators {
		server := httptest.NewServer(backend.Backend{Upstream: r.plan.Upstream, Secret: r.plan.Secret})
		defer server.Close()
		r.backend = server.URL
	}
	r.done("starting Postgres")
	cluster, err := r.startCluster(ctx, postgres)
	if err != nil {
		return nil, err
	}
	defer r.stopCluster(cluster)
	if r.HAProxy != "" {
		stop, err := r.startHAProxy(ctx, cluster.Addrs())
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	if packets := r.Shape.LinkPackets; packets > 0 {
		if err := chokepoint.Limit(ctx, cluster.Addrs(), packets); err != nil {
			return nil, err
		}
	}
	r.done("first copy")
	seen, err := r.observe(ctx, cluster)
	r.crashes = crashed(cluster)
	if err != nil {
		return nil, errors.Join(err, r.crashes)
	}
	r.doneAt("first loads", time.Unix(int64(seen.Schedule.Start), 0))
	r.doneAt("load", time.Unix(int64(seen.Schedule.To), 0))
	r.done("converging")
	return seen, nil
}

func (r *runner) observe(ctx context.Context, cluster *devcluster.Cluster) (*observe.Observation, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	config := observe.Config{
		Name: r.Name, Plan: r.plan, Listener: listener, Dir: r.observed(), ProfileDir: r.ProfileDir,
		EngineRole: database.EngineRole,
		Loaders:    min(r.plan.Clients, cmp.Or(r.LoadProcesses, (r.plan.Clients-1)/clientsForProcess+1)), Writers: 1,
		Processes: func() []measure.Process { return processes(cluster) },
	}
	for _, node := range cluster.Nodes {
		config.Admins = append(config.Admins, node.Admin)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if r.fault != nil {
		config.Injure = func(ctx context.Context, load observe.Load) ([]part.Fault, []check.Hindrance, error) {
			return r.fault.Play(ctx, cluster, r.plan, load)
		}
	} else {
		endOnExit(ctx, cluster, cancel)
	}
	wait := r.startParts(ctx, config, cancel)
	defer wait()
	defer cancel(nil)
	return observe.Run(ctx, config)
}

// stopCluster frees the nodes' disk for the checker's database. If anything fails, at worst a folder stays.
func (r *runner) stopCluster(cluster *devcluster.Cluster) {
	cluster.Postgres = nil
	_ = cluster.Stop()
	for _, p := range cluster.Processes() {
		if !r.Keep {
			_ = p.Wipe()
		}
	}
}

func (r *runner) stopPostgres(server *localpg.Server) {
	if r.Keep {
		server.Shutdown()
		return
	}
	_ = os.Rename(server.LogFile(), filepath.Join(r.dir, "postgres.log")) // it only helps to explain a failure
	_ = server.Remove()
}

// cleanUp leaves the small files that explain a failure.
func (r *runner) cleanUp(failed bool) {
	if r.Keep {
		slog.Info("the run's folder is kept", "dir", r.dir)
		return
	}
	moved, _ := filepath.Glob(filepath.Join(r.dir, "shelf", "*", "moved"))
	for _, link := range moved {
		if target, err := filepath.EvalSymlinks(link); err == nil {
			_ = os.RemoveAll(target)
		}
	}
	entries, _ := os.ReadDir(r.dir)
	for _, entry := range entries {
		if path := filepath.Join(r.dir, entry.Name()); !failed || entry.IsDir() && path != r.observed() {
			_ = os.RemoveAll(path)
		}
	}
	if os.Remove(r.dir) != nil {
		slog.Info("the logs and histories of the failed run are kept", "dir", r.dir)
	}
}
