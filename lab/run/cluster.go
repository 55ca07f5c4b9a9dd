package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/lab/chokepoint"
	"github.com/levada-sync/levada/lab/database"
	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

const (
	clientsForProcess = 8_500     // each has two files, with its spare
	startPatience     = time.Hour // for the first copy of a large database
)

func (r *runner) startCluster(ctx context.Context, postgres *localpg.Server) (*devcluster.Cluster, error) {
	config, err := r.configuration()
	if err != nil {
		return nil, err
	}
	options := devcluster.Options{
		Binary: r.Levada, Config: config, Dir: r.dir, Upstream: database.EngineURL(r.plan.Upstream), Nodes: r.Nodes,
		Tune: r.tune, AnyQuery: !r.DeclaredOnly && slices.ContainsFunc(r.plan.Scenarios, load.NeedsAnyQuery),
	}
	if !r.Embedded {
		options.LogServers, options.Tailers, options.SeparateRecords = r.LogServers, 1, true
	}
	if r.fault != nil {
		if err := r.fault.Prepare(ctx, r.plan, &options, postgres); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	go func() {
		for measure.Sleep(ctx, 10*time.Second) {
			slog.Info("the nodes are copying the database", "after", time.Since(start).Round(time.Second))
		}
	}()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	slog.Info("the cluster is ready", "after", time.Since(start).Round(100*time.Millisecond), "dir", r.dir,
		"first_admin", cluster.Nodes[0].Admin)
	cluster.Postgres = postgres
	if r.plan.Nodes == nil {
		r.plan.Nodes = cluster.Addrs()
	}
	return cluster, nil
}

func (r *runner) configuration() ([]byte, error) {
	config := r.Workload.Config(r.plan.Secret)
	if r.Config == nil && r.backend == "" {
		return config, nil
	}
	var fields, more map[string]json.RawMessage
	_ = json.Unmarshal(config, &fields) // the workload made it
	if err := json.Unmarshal(r.Config, &more); r.Config != nil && err != nil {
		return nil, fmt.Errorf("--node-config must be a JSON object: %w", err)
	}
	if r.backend != "" {
		fields["mutators"], _ = json.Marshal(map[string]string{"url": r.backend, "secret": r.plan.Secret})
	}
	maps.Copy(fields, more)
	return json.MarshalIndent(fields, "", "  ")
}

func (r *runner) tune(p *devcluster.Process) {
	p.Env = append(p.Env, r.Env...)
	if p.Role != devcluster.Node {
		return
	}
	p.Args = append(p.Args, r.NodeArgs...)
	if r.Machines > 0 {
		p.Args = append(p.Args, fmt.Sprintf("--machine=m%d", p.Index%r.Machines))
	}
	if r.nodeCPUs != nil {
		p.CPUs = r.nodeCPUs[p.Index%len(r.nodeCPUs)]
	}
}

func processes(cluster *devcluster.Cluster) (all []measure.Process) {
	for _, p := range cluster.Processes() {
		all = append(all, measure.Process{Role: measure.Role(p.Role), Name: p.Name, PID: p.PID()})
	}
	for role, server := range map[measure.Role]*localpg.Server{
		measure.Postgres: cluster.Postgres, measure.Records: cluster.RecordPostgres,
	} {
		if server != nil {
			all = append(all, measure.Process{Role: role, Name: string(role), PID: server.PID()})
		}
	}
	return all
}

// crashed tells of every process that is down, or that panicked in an earlier life.
func crashed(cluster *devcluster.Cluster) (err error) {
	const shown = 3000
	for _, p := range cluster.Processes() {
		output := "\n" + p.Output()
		if at := max(strings.Index(output, "\npanic: "), strings.Index(output, "\nfatal error: ")); at >= 0 {
			err = errors.Join(err, fmt.Errorf("%s crashed:%.*s", p.Name, shown, output[at:]))
		} else if !p.Running() {
			err = errors.Join(err, fmt.Errorf("%s has exited; its output ends:\n%s", p.Name, p.Tail()))
		}
	}
	return err
}

func endOnExit(ctx context.Context, cluster *devcluster.Cluster, end context.CancelCauseFunc) {
	for _, p := range cluster.Processes() {
		go func() {
			select {
			case <-p.Exited():
				end(errors.New("a process of the cluster ended, and no fault was asked for"))
			case <-ctx.Done():
			}
		}()
	}
}

// startParts starts the load processes and the writers, which last as long as ctx. Each load process after the first
// has a source address of its own, and so its own ports.
func (r *runner) startParts(ctx context.Context, config observe.Config, end context.CancelCauseFunc) (wait func()) {
	commands := [][]string{{"writers"}}
	for i := range config.Loaders {
		command := []string{"clients"}
		if r.Shape.LinkPackets > 0 {
			command = append(command, "--source", chokepoint.Source(i))
		} else if i > 0 {
			command = append(command, "--source", fmt.Sprintf("127.0.%d.%d", (i+1)/256, (i+1)%256))
		}
		if i == 0 && r.ProfileDir != "" {
			command = append(command, "--profile", r.ProfileDir)
		}
		if i == 0 && r.Guests != "" {
			command = append(command, "--guests", r.Guests)
		}
		commands = append(commands, command)
	}
	var running sync.WaitGroup
	for _, args := range commands {
		command := exec.CommandContext(ctx, r.Lab, append(args, "--observer", config.Listener.Addr().String())...)
		command.Stderr, command.WaitDelay = os.Stderr, 5*time.Second
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		running.Go(func() {
			if err := command.Run(); err != nil && measure.Sleep(ctx, time.Second) { // the observer may know more
				end(fmt.Errorf("the %s ended: %w", args[0], err))
			}
		})
	}
	return running.Wait
}
