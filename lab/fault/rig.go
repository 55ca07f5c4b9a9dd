package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/database"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/part"
)

// need is what a fault asks of the cluster or the load before they start.
type need uint16

const (
	apart need = 1 << iota // the log, the tailer and the records are not in the node
	wires
	postgresWires
	smallDisks
	spareTailer
	threeLogs
	standby
	slowReaders
	noTrigger
	recordUsers // clients that ask for their records when they resume; left to choose, few do
)

const slowShare = 0.2

// rig is what has been built around the cluster for its faults.
type rig struct {
	needs need
	alone bool   // no faults overlap
	url   string // of the app's database, before and after a failover

	workload *workload.Workload

	firstOnly bool // the first node has a share of the clients of its own, and takes every fault

	primary, standby *localpg.Server // they swap at a failover; only a fault that touches Postgres may use them
	frozeLong        atomic.Bool     // see deafFreeze
	failedOver       atomic.Bool
	slotTurns        atomic.Int64 // counts the starts and the ends of the faults that lose the slot
	upsets           atomic.Int64 // likewise, of those that stop Postgres
	cues             atomic.Int64 // counts the moves of a migration that have begun
	excusedEpoch     atomic.Bool  // for a reason that excuseEpoch allows
	runBegan         int64        // where the WAL stood when a lone fault last started Postgres
	recordedTurn     int64        // when clients were last given the time to get records; only for faults of those

	postgresWires         map[*devcluster.Process]*wire
	clientWires, logWires map[*devcluster.Process][]*wire
	disks                 map[*devcluster.Process]*disk
	closers               []func() error
}

// Prepare changes the plan and the cluster's options to what the faults need. Close must follow, whatever it returns.
func (s *Script) Prepare(ctx context.Context, plan *part.Plan, o *devcluster.Options, primary *localpg.Server) error {
	r := &s.rig
	r.alone = !s.laps
	r.url, r.primary, plan.Seconds = plan.Upstream, primary, max(plan.Seconds, s.leastSeconds())
	r.firstOnly, plan.Drills = plan.FirstShare > 0, true
	if r.needs&recordUsers != 0 {
		plan.RelyOnRecords()
	}
	if r.needs&apart != 0 && o.LogServers == 0 {
		return errors.New("this fault needs the log, the tailer and the records apart: leave out --embedded")
	}
	if r.needs&spareTailer != 0 {
		o.Tailers = 2
	}
	if r.needs&threeLogs != 0 {
		o.LogServers = 3
	}
	if r.needs&slowReaders != 0 && !slices.Contains(plan.Scenarios, load.SlowReaders) {
		plan.Scenarios = append(plan.Scenarios, load.SlowReaders)
		plan.ScenarioShare = max(plan.ScenarioShare, slowShare/float64(len(plan.Scenarios)))
	}
	var err error
	if r.workload, err = plan.Workload(); err != nil {
		return err
	}
	if r.needs&noTrigger != 0 {
		err = primary.Exec(ctx, database.Name, database.DemoteSQL)
		o.Config = bytes.Replace(o.Config, []byte("{"), []byte(`{"poll_for_migrations": true, `), 1)
	}
	if r.needs&wires != 0 {
		err = errors.Join(err, r.layWires(plan, o))
	}
	if r.needs&postgresWires != 0 {
		err = errors.Join(err, r.layPostgresWires(o))
	}
	if r.needs&smallDisks != 0 {
		err = errors.Join(err, r.mountDisks(o))
	}
	if r.needs&standby != 0 {
		err = errors.Join(err, r.startStandby(ctx, plan, o.Dir),
			devcluster.Command(ctx, o.Binary, database.EngineURL(plan.Upstream), "standbys", "--may-promote", "standby"))
	}
	return err
}

// Close takes down what Prepare built. The cluster must have stopped.
func (s *Script) Close() (err error) {
	for _, closer := range s.rig.closers {
		err = errors.Join(err, closer())
	}
	return err
}

func alsoTune(o *devcluster.Options, tune func(*devcluster.Process)) {
	before := o.Tune
	o.Tune = func(p *devcluster.Process) { before(p); tune(p) }
}

// layWires puts a wire between each node and its clients, and between it and each of the log's servers.
func (r *rig) layWires(plan *part.Plan, o *devcluster.Options) error {
	var spare []*wire
	for range o.Nodes * (1 + o.LogServers) {
		w, err := listen()
		if err != nil {
			return err
		}
		spare, r.closers = append(spare, w), append(r.closers, w.close)
	}
	r.clientWires, r.logWires = map[*devcluster.Process][]*wire{}, map[*devcluster.Process][]*wire{}
	lay := func(wires map[*devcluster.Process][]*wire, node *devcluster.Process, to string) string {
		w := spare[0]
		spare, wires[node] = spare[1:], append(wires[node], w)
		go w.serve(to)
		return w.listener.Addr().String()
	}
	alsoTune(o, func(p *devcluster.Process) {
		if p.Role == devcluster.Node {
			plan.Nodes = append(plan.Nodes, lay(r.clientWires, p, p.Addr))
			p.Args = append(p.Args, "--advertise", plan.Nodes[len(plan.Nodes)-1])
		}
	})
	o.ViaLog = func(p *devcluster.Process, servers []string) []string {
		for i := 0; i < len(servers) && p.Role == devcluster.Node; i++ {
			servers[i] = lay(r.logWires, p, servers[i])
		}
		return servers
	}
	return nil
}

// layPostgresWires puts a wire between each node and the app's database. The nodes keep Levada's own role, since the
// report counts their reads by that role.
func (r *rig) layPostgresWires(o *devcluster.Options) error {
	database, err := url.Parse(o.Upstream)
	if err != nil {
		return err
	}
	spare := make([]*wire, o.Nodes)
	for i := range spare {
		if spare[i], err = listen(); err != nil {
			return err
		}
		r.closers = append(r.closers, spare[i].close)
		go spare[i].serve(database.Host)
	}
	r.postgresWires = map[*devcluster.Process]*wire{}
	alsoTune(o, func(p *devcluster.Process) {
		if p.Role == devcluster.Node {
			wired := *database
			wired.Host, r.postgresWires[p] = spare[p.Index].listener.Addr().String(), spare[p.Index]
			p.Args = append(p.Args, "--upstream", wired.String())
		}
	})
	return nil
}

// mountDisks gives the first node, and the first of the log's servers, a file system of its own.
func (r *rig) mountDisks(o *devcluster.Options) error {
	disks := map[devcluster.Role]*disk{}
	for _, role := range []devcluster.Role{devcluster.Node, devcluster.Log} {
		d := &disk{dir: filepath.Join(o.Dir, string(role)+"-disk")}
		if err := errors.Join(os.Mkdir(d.dir, 0o755), d.mount()); err != nil {
			return fmt.Errorf("this fault mounts a tmpfs, which needs Linux, and root or unshare: %w", err)
		}
		disks[role], r.closers = d, append(r.closers, d.unmount)
	}
	r.disks = map[*devcluster.Process]*disk{}
	alsoTune(o, func(p *devcluster.Process) {
		if d := disks[p.Role]; d != nil && p.Index == 0 {
			r.disks[p], p.Data = d, filepath.Join(d.dir, p.Name)
			p.Args = append(p.Args, "--data", p.Data)
		}
	})
	return nil
}

// startStandby keeps enough WAL on the standby for the checker's slot, which arrives there only at the failover.
func (r *rig) startStandby(ctx context.Context, plan *part.Plan, dir string) (err error) {
	settings := map[string]string{"wal_keep_size": "4GB"}
	r.standby, err = r.primary.Standby(ctx, "standby",
		localpg.Options{Dir: filepath.Join(dir, "standby"), Settings: settings})
	if err != nil {
		return err
	}
	plan.Standby, r.closers = r.standby.URL(database.Name), append(r.closers, r.standby.Remove)
	return errors.Join(
		r.primary.Exec(ctx, "postgres", "ALTER SYSTEM SET synchronous_standby_names = 'standby'"),
		r.primary.Exec(ctx, "postgres", "SELECT pg_reload_conf()"))
}
