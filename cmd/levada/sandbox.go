package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/project"
)

func sandboxCommand() *cobra.Command {
	var server string
	cmd := &cobra.Command{
		Use:    "sandbox",
		Hidden: true,
		Short:  "Run a throwaway database and node, for @levada/server/testing",
		Long: "Make an empty database, run the project's SQL in it, and print {\"database\": URL}. Then read\n" +
			"{\"secret\", \"mutators\"} from the input, start a node with the project's rules, and print {\"node\": ADDRESS}.\n" +
			"All of it is removed when the input ends, as it does even if the caller is killed.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runSandbox(cmd.Context(), server) },
	}
	cmd.Flags().StringVar(&server, "sandbox-postgres", "", "the `URL` of a server on which to make the database (default: a private one)")
	return cmd
}

// sandboxSettings is sent once the caller has prepared the database.
type sandboxSettings struct{ Secret, Mutators string }

// readSandboxInput passes the settings on, and calls ended when the input ends.
func readSandboxInput(settings chan<- sandboxSettings, ended func()) {
	defer ended()
	var s sandboxSettings
	if json.NewDecoder(os.Stdin).Decode(&s) == nil {
		settings <- s
		_, _ = io.Copy(io.Discard, os.Stdin) // any end will do
	}
}

func runSandbox(ctx context.Context, server string) (err error) {
	p, err := project.Open(project.ConfigFile)
	if err != nil {
		return err
	}
	forgetEnvironment()
	signal.Ignore(syscall.SIGPIPE) // or printing to a caller that has died would end this process before it cleans up
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	settings, out := make(chan sandboxSettings, 1), json.NewEncoder(os.Stdout)
	go readSandboxInput(settings, stop)

	o := devcluster.Options{AnyQuery: true, Tune: func(p *devcluster.Process) { p.Args = append(p.Args, "--write-connections", "2") }}
	var drop func() error
	if o.Upstream, drop, err = project.ScratchDatabase(ctx, server); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, drop()) }()
	if p.SQL != "" {
		if _, err := project.Migrate(ctx, o.Upstream, p.SQL); err != nil {
			return err
		}
	}
	if err := out.Encode(map[string]string{"database": o.Upstream}); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case s := <-settings:
		if o.Config, err = project.SandboxConfig(ctx, p, s.Secret, s.Mutators); err != nil {
			return err
		}
	}
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	o.Stalled = reportStall
	cluster, err := devcluster.Start(ctx, o)
	if err != nil {
		return err
	}
	node := cluster.Nodes[0]
	if err = out.Encode(map[string]string{"node": node.Addr}); err == nil {
		go keepReassigning(ctx, o.Upstream)
		select {
		case <-ctx.Done():
		case <-node.Exited():
			err = errors.New("the node has exited; its output ends:\n" + node.Tail())
		}
	}
	return errors.Join(err, cluster.Stop())
}

// keepReassigning answers for the migrations that a test runs.
func keepReassigning(ctx context.Context, upstream string) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_ = project.ReassignAll(ctx, upstream) // the next tick tries again
		}
	}
}
