package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/examples/tallyboard"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/workload"
)

// demoSecret is no secret. It guards made-up data, on loopback.
const demoSecret = "levada-dev-secret-for-loopback-only"

// demoAdminToken is no secret either, so that levada status and levada explain work from any folder.
const demoAdminToken = "dev"

const (
	defaultPort       = 7700
	connectionsByNode = 16 // in Postgres; demo nodes get few for writes, so that a hundred fit
)

type demo struct {
	nodes, port int
	scale       float64
	quiet       bool
	declared    bool
	mutators    string
	command     []string
}

func demoCommand() *cobra.Command {
	var d demo
	cmd := &cobra.Command{
		Use:   "demo [-- COMMAND]",
		Short: "Run Levada with a private Postgres and a demo app's data",
		Long: "Run Levada with a private Postgres, the Tallyboard demo's data and some live traffic, on loopback.\n" +
			"Everything is thrown away at the end. COMMAND, such as the app's server, runs beside it, with\n" +
			"LEVADA_ADDRS, LEVADA_UPSTREAM and LEVADA_SECRET (for tokens and mutators) in its environment.",
		RunE: func(cmd *cobra.Command, args []string) error {
			d.command = args
			forgetEnvironment()
			if err := d.run(cmd.Context()); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&d.nodes, "nodes", 0, "run a cluster: this many nodes, three log servers and a record database")
	flags.IntVar(&d.port, "port", defaultPort, "of the first node; its admin port and the other nodes' follow it; 0 for any free ones")
	flags.Float64Var(&d.scale, "scale", 0.005, "of the data and the traffic; 1 is 50 million rows")
	// This keeps the rows still, and is off because the demo is there to show them change. Turn it on to watch only
	// your own writes. It has no measured gain and no journal entry.
	flags.BoolVar(&d.quiet, "no-traffic", false, "make no writes")
	// This lets you try a release, and is off so that levada watch takes any query. It has no measured gain and no journal entry.
	flags.BoolVar(&d.declared, "declared-only", false, "refuse queries that are not declared, as in production")
	flags.StringVar(&d.mutators, "mutators", "", "the `URL` of a backend for named mutators")
	return cmd
}

func (d *demo) run(ctx context.Context) error {
	w, err := workload.Load(tallyboard.Demo())
	if err != nil {
		return err
	}
	options, err := d.options(w)
	if err != nil {
		return err
	}
	fmt.Println("Starting Postgres, loading Tallyboard and copying it …")
	options.Stalled = reportStall
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	d.greet(cluster)

	ctx, stop := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	if !d.quiet {
		traffic := workload.Traffic{PerS: w.DirectRates(d.scale), Connections: 4, Seed: uint64(time.Now().UnixNano())}
		// Postgres cannot know which issue a visitor is reading, or editing while offline.
		delete(traffic.PerS, "writes/delete.sql")
		helpers.Go(func() { w.RunDirect(ctx, tallyboard.AsTraffic(cluster.Upstream), traffic) })
	}
	if len(d.command) > 0 {
		helpers.Go(func() {
			stop(runBeside(ctx, d.command,
				"LEVADA_ADDRS="+strings.Join(cluster.Addrs(), ","), "LEVADA_UPSTREAM="+cluster.Upstream, "LEVADA_SECRET="+demoSecret))
		})
	}
	for _, p := range cluster.Processes() {
		helpers.Go(func() { d.mourn(ctx, p, stop) })
	}
	for _, p := range cluster.Nodes {
		helpers.Go(func() { followLog(ctx, p.LogFile, 0, reportUndeclared) })
	}
	helpers.Wait()
	stop(nil)
	if err = context.Cause(ctx); errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, cluster.Stop())
}

func (d *demo) options(w *workload.Workload) (o devcluster.Options, err error) {
	if d.nodes < 0 || d.scale <= 0 {
		return o, errors.New("--nodes and --scale must be positive")
	}
	for i := 0; d.port != 0 && i < 2*max(d.nodes, 1); i++ {
		if err := checkFree(d.addr(i), "port"); err != nil {
			return o, err
		}
	}
	settings := map[string]string{"max_connections": strconv.Itoa(100 + connectionsByNode*d.nodes)}
	o = devcluster.Options{
		AnyQuery: !d.declared, AdminToken: demoAdminToken, Nodes: d.nodes, Postgres: localpg.Options{Settings: settings},
		Prepare: func(ctx context.Context, url string) error { return d.seed(ctx, w, url) },
		Tune: func(p *devcluster.Process) {
			if p.Role != devcluster.Node {
				return
			}
			p.Args = append(p.Args, "--write-connections", "4")
			if d.port != 0 {
				p.SetAddrs(d.addr(2*p.Index), d.addr(2*p.Index+1))
			}
		},
	}
	if d.nodes > 0 {
		o.LogServers, o.SeparateRecords = 3, true
	}
	if o.Config, err = d.config(w); err != nil {
		return o, err
	}
	o.Binary, err = os.Executable()
	return o, err
}

func (d *demo) seed(ctx context.Context, w *workload.Workload, url string) error {
	err := w.Seed(ctx, url, workload.Data{Scale: d.scale, Seed: 1}, slog.New(slog.DiscardHandler))
	if err != nil || d.quiet {
		return err
	}
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, tallyboard.TrafficGuard()).Close()
}

func (d *demo) addr(offset int) string { return "127.0.0.1:" + strconv.Itoa(d.port+offset) }

func (d *demo) config(w *workload.Workload) ([]byte, error) {
	var settings map[string]any
	if err := json.Unmarshal(w.Config(demoSecret), &settings); err != nil {
		return nil, err
	}
	app := tallyboard.Declared()
	for name, query := range w.Queries { // for levada watch and levada explain
		app.Queries["workload_"+name] = query
	}
	settings["tables"].(map[string]any)["attachment"] = struct{}{} // the workload lacks it
	settings["rules"], settings["queries"] = app.Rules, app.Queries
	if d.mutators != "" {
		settings["mutators"] = map[string]string{"url": d.mutators, "secret": demoSecret}
	}
	return json.MarshalIndent(settings, "", "  ")
}

func (d *demo) greet(c *devcluster.Cluster) {
	fmt.Printf("\n  postgres  %s  pid %d\n", c.Upstream, c.Postgres.PID())
	if c.Records != "" {
		fmt.Printf("  records   %s  pid %d\n", c.Records, c.RecordPostgres.PID())
	}
	for _, p := range c.Logs {
		fmt.Printf("  %-9s nats://%s  pid %d\n", p.Name, p.Addr, p.PID())
	}
	for _, p := range c.Nodes {
		fmt.Printf("  %-9s ws://%s/sync  http://%s  pid %d\n", p.Name, p.Addr, p.Admin, p.PID())
	}
	watch := os.Args[0] + " watch"
	if addrs := strings.Join(c.Addrs(), ","); addrs != "127.0.0.1:"+strconv.Itoa(defaultPort) {
		watch += " --addrs " + addrs
	}
	fmt.Printf(`  files     %s

Levada is ready. In another terminal, try:

  %[2]s recent project=2
  %[2]s '{"from": "project", "where": ["id", "=", 1]}'
  %[4]s explain --admin %[5]s board_todo project=2
  curl -N '%[6]s/query/workload_recent?project=2&_limit=1&_live' -H "Authorization: Bearer $(%[4]s token)"
  psql '%[3]s' -c "UPDATE project SET headline = 'Hello' WHERE id = 1"

Ctrl-C stops it all.
`, c.Dir, watch, c.Upstream, os.Args[0], c.Nodes[0].Admin, c.Nodes[0].Addr)
}

// mourn lets a cluster carry on without a process, since killing one is a thing to try.
func (d *demo) mourn(ctx context.Context, p *devcluster.Process, stop context.CancelCauseFunc) {
	select {
	case <-ctx.Done():
	case <-p.Exited():
		if d.nodes == 0 {
			stop(fmt.Errorf("the node has exited; its output ends:\n%s", p.Tail()))
			return
		}
		fmt.Printf("%s has exited; its output is in %s\n", p.Name, p.LogFile)
		<-ctx.Done()
	}
}
