package main

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/lab/fault"
	"github.com/levada-sync/levada/lab/run"
)

func runCommand() *cobra.Command {
	var (
		shape   shapeFlags
		output  reportFlags
		options run.Options
		config  string

		firstShare                      float64
		mutators, noPlacement, noSpares bool
	)
	command := &cobra.Command{
		Use:   "run",
		Short: "Start everything on this machine, run a workload, check it, and clean up",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Workload, err = shape.load(); err != nil {
				return err
			}
			if options.Shape, err = shape.shape(output.states); err != nil {
				return err
			}
			if options.Lab, err = os.Executable(); err != nil {
				return err
			}
			beside := filepath.Join(filepath.Dir(options.Lab), "levada")
			if options.Levada, err = filepath.Abs(cmp.Or(options.Levada, beside)); err != nil {
				return err
			}
			options.Shape.FirstShare = firstShare
			if firstShare > 0 {
				options.NodeArgs = append(options.NodeArgs, "--no-balance")
			}
			if noPlacement {
				options.NodeArgs = append(options.NodeArgs, "--no-placement")
			}
			if noSpares {
				options.NodeArgs = append(options.NodeArgs, "--no-spares")
			}
			options.Shape.Mutators = mutators
			if config != "" {
				options.Config = []byte(config)
			}
			options.Name, options.CheckedStates = shape.name(), output.states
			output.origin = originOf(command, options.Levada)
			report, err := run.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return output.publish(report)
		},
	}
	flags := command.Flags()
	shape.add(flags)
	flags.IntVar(&options.Nodes, "nodes", 1, "how many nodes")
	flags.IntVar(&options.NodeCores, "node-cores", 0, "pin each node, or each of the --machines, to so many cores, and all else off them")
	flags.IntVar(&shape.LinkPackets, "link-packets", 0,
		"how many packets a second each node may send its clients; more are queued, and then lost")
	flags.StringVar(&options.Fault, "fault", "",
		"one, or several with , (in turn) or + (at once), of "+strings.Join(fault.Names(), ", "))
	flags.Float64Var(&firstShare, "first-share", 0, "give the first node this share of the clients, and every fault")
	flags.IntVar(&options.Machines, "machines", 0, "have the nodes say that they are on so many machines, in turn")
	flags.BoolVar(&noPlacement, "no-placement", false, "pass that flag on to the nodes")
	flags.StringVar(&options.HAProxy, "haproxy", "", "put HAProxy before the nodes, with a `file` like examples/haproxy/haproxy.cfg")
	flags.StringVar(&options.Guests, "guests", "", guestsUsage)
	// This checks that a mutator commits at most once, and has no measured gain. It is off because the backend loses a
	// fifth of its answers, which delays writes. Turn it on after a change to writes. See
	// journal/0441-judging-the-other-noes.md.
	flags.BoolVar(&mutators, "mutators", false, "send half of the full clients' writes through an unreliable backend")
	output.add(flags)
	// This tests the install that has one process, and has no measured gain. It is off because faults need the log and
	// the tailer apart. Turn it on to measure that install, as docs/figures.md does. It has no journal entry.
	flags.BoolVar(&options.Embedded, "embedded", false,
		"the small install: one process, with the log and the tailer in it")
	// These two have a run pay what real clients cost a node. They are off because that is more: with TLS, 0.57 cores
	// and 75 KB a client in place of 0.50 and 56. RSA alone was not measured. Turn them on for figures to publish, and
	// for crowds. See journal/0380-tls-as-a-transformer.md and journal/bugs/K1-a-failover-fed-on-itself.md.
	flags.BoolVar(&options.TLS, "tls", false, "clients connect over TLS")
	flags.BoolVar(&options.RSA, "rsa", false, "with --tls, the certificate's key is RSA-2048, which costs more than ECDSA")
	// This shows what attackers achieve against the nodes' default, and has no measured gain. It is off because their
	// queries would be refused before they reach the engine. Turn it on to test that refusal. See
	// journal/0534-declared-queries.md.
	flags.BoolVar(&options.DeclaredOnly, "declared-only", false,
		"keep the nodes' default of refusing undeclared queries, even beside a scenario that makes some up")
	flags.IntVar(&options.LogServers, "log-servers", 1, "1 or 3")
	flags.StringVar(&options.Levada, "levada", "", "the levada `binary`; by default the one beside this")
	flags.BoolVar(&noSpares, "no-spares", false, "pass that flag to each node")
	flags.StringArrayVar(&options.NodeArgs, "node-arg", nil,
		"one more `argument` for each node, such as --node-arg=--x=1")
	flags.StringArrayVar(&options.Env, "env", nil, "`NAME=VALUE` for the nodes, the tailer and the log")
	flags.StringVar(&config, "node-config", "", "a JSON `object` whose fields are added to the configuration")
	flags.StringVar(&options.ProfileDir, "profile", "", "a `folder` for the nodes' CPU and heap profiles")
	flags.IntVar(&options.LoadProcesses, "load-processes", 0, "by default one for each 8,500 clients")
	addShelfFlag(flags, &options.Shelf)
	flags.StringVar(&options.WorkDir, "work-dir", os.Getenv("LEVADA_LAB_WORK_DIR"), "where to make the run's `folder`")
	// This leaves the evidence, and is off because that fills the disk. Turn it on to trace a failure. It has no
	// measured gain and no journal entry.
	flags.BoolVar(&options.Keep, "keep", false, "leave the run's folder, with its databases, copies and logs")
	return command
}
