package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/lab/database"
	"github.com/levada-sync/levada/lab/observe"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/lab/report"
)

// observeFlags describe a running cluster, and the parts that will load it.
type observeFlags struct {
	adminToken string
	shapeFlags
	output                           reportFlags
	config                           observe.Config
	listen, upstream, secret, replay string
	nodes, spares                    []string
	authority, standby               string
}

func observeCommand() *cobra.Command {
	var f observeFlags
	command := &cobra.Command{
		Use:   "observe",
		Short: "Conduct a run against a running cluster, with its parts on any machines",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			lab, _ := os.Executable() // it stands in for the nodes' program, which may be on other machines
			f.output.origin = originOf(command, lab)
			return f.observe(command.Context())
		},
	}
	flags := command.Flags()
	f.add(flags)
	flags.StringVar(&f.listen, "listen", ":7800", "where the parts join; whoever reaches it learns the secret")
	flags.StringVar(&f.upstream, "upstream", "",
		"the `URL` of the app's database, for a superuser, as all parts reach it")
	flags.StringVar(&f.standby, "standby", "",
		"the `URL` of a synchronous standby that may take over, with the lab's slot; --upstream must then lead to it")
	flags.StringSliceVar(&f.nodes, "addrs", nil, "each node's `host:port` for clients")
	flags.StringSliceVar(&f.spares, "spare-addrs", nil, "the `host:port` of idle nodes that take all who lose theirs")
	flags.StringVar(&f.authority, "nodes-ca", "",
		"clients connect over TLS, and trust this certificate `file`; the nodes need --listen-cert and --listen-key")
	flags.StringSliceVar(&f.config.Admins, "admins", nil, "each node's admin `host:port`")
	flags.StringVar(&f.adminToken, "admin-token", "", "the nodes'; by default $LEVADA_ADMIN_TOKEN")
	flags.StringVar(&f.secret, "secret", "", "signs the clients' tokens, as in the nodes' configuration")
	flags.IntVar(&f.config.Loaders, "load-processes", 1, "how many clients commands will join")
	flags.IntVar(&f.config.Writers, "writers", 1, "how many writers commands will join")
	flags.StringVar(&f.config.Dir, "dir", "", "a `folder` for the commits and the histories")
	flags.StringVar(&f.replay, "replay", "", "the `URL` of a disposable database with the same rows")
	flags.StringVar(&f.config.EngineRole, "engine-role", database.EngineRole, "as which Levada logs in to Postgres")
	flags.StringVar(&f.config.ProfileDir, "profile", "", "a `folder` for the nodes' CPU and heap profiles")
	f.output.add(flags)
	require(command, "upstream", "addrs", "secret", "dir")
	return command
}

func (f *observeFlags) observe(ctx context.Context) error {
	w, err := f.load()
	if err != nil {
		return err
	}
	shape, err := f.shape(f.output.states)
	if err != nil {
		return err
	}
	plan, err := part.NewPlan(w, shape)
	if err != nil {
		return err
	}
	if f.config.Loaders < 1 || f.config.Loaders > plan.Clients || f.config.Writers < 1 {
		return fmt.Errorf("a run needs a writer, and from 1 to %d load processes", plan.Clients)
	}
	plan.Upstream, plan.Standby = f.upstream, f.standby
	plan.Nodes, plan.Spares, plan.Secret = f.nodes, f.spares, f.secret
	if f.authority != "" {
		if plan.Authority, err = os.ReadFile(f.authority); err != nil {
			return fmt.Errorf("--nodes-ca: %w", err)
		}
	}
	if token := cmp.Or(f.adminToken, os.Getenv("LEVADA_ADMIN_TOKEN")); token != "" {
		for i, addr := range f.config.Admins {
			f.config.Admins[i] = url.UserPassword("admin", token).String() + "@" + addr
		}
	}
	plan.Draws = rand.Uint64() // an earlier run may have left its new keys in this database
	f.config.Name, f.config.Plan = f.name(), plan
	if f.config.Listener, err = net.Listen("tcp", f.listen); err != nil {
		return err
	}
	seen, err := observe.Run(ctx, f.config)
	if err != nil {
		return err
	}
	r := report.New(seen)
	if f.replay == "" {
		return f.output.publish(r)
	}
	fmt.Print(r.Summary())
	return f.output.check(ctx, seen, f.config.Dir, f.replay)
}

func (f *reportFlags) check(ctx context.Context, seen *observe.Observation, dir, replay string) error {
	result, err := seen.Check(ctx, dir, replay, f.states)
	r := report.New(seen)
	if err != nil {
		r.Problems = append(r.Problems, err.Error())
	}
	r.Checked(result)
	return f.publish(r)
}

func checkCommand() *cobra.Command {
	var output reportFlags
	var dir, replay string
	command := &cobra.Command{
		Use:   "check",
		Short: "Check an observed run, and give its report",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			seen, err := observe.Read(dir)
			if err != nil {
				return err
			}
			if earlier, err := report.Read(output.json); err == nil {
				output.origin = earlier.Origin // that of observe, which made the run
			}
			return output.check(command.Context(), seen, dir, replay)
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `folder` that observe filled")
	command.Flags().StringVar(&replay, "replay", "",
		"the `URL` of a disposable database with the rows as the run found them")
	output.add(command.Flags())
	require(command, "dir", "replay")
	return command
}
