package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/lab/load"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// partCommand is a command that joins an observer.
func partCommand(
	use, short string, work func(ctx context.Context, observer string, args []string) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	observer := command.Flags().String("observer", "", "the observer's `host:port`")
	require(command, "observer")
	command.RunE = func(command *cobra.Command, args []string) error { return work(command.Context(), *observer, args) }
	return command
}

const guestsUsage = "a `command` that runs a dozen more clients, such as scripts/guests.sh for the TypeScript one"

func clientsCommand() *cobra.Command {
	var source net.IP
	var profile, guests string
	work := func(ctx context.Context, link *part.Link, share *part.Assignment) (*measure.Tally, error) {
		if profile != "" {
			stop, err := startProfiles(profile)
			if err != nil {
				return nil, err
			}
			defer stop()
		}
		collectRarely()
		return load.Clients(ctx, link, share, source, guests)
	}
	command := partCommand("clients", "Be one load process of an observed run, with up to about 15,000 clients",
		func(ctx context.Context, observer string, _ []string) error {
			return part.Work(ctx, observer, part.Clients, work)
		})
	command.Flags().IPVar(&source, "source", nil, "the address to connect from")
	command.Flags().StringVar(&profile, "profile", "", "a `folder` for this process's own CPU and heap profiles")
	command.Flags().StringVar(&guests, "guests", "", guestsUsage)
	return command
}

// startProfiles profiles the load process until stop is called. The heap is then as the last collection left it.
func startProfiles(dir string) (stop func(), err error) {
	_ = os.MkdirAll(dir, 0o755) // if it fails, so does the next
	cpu, cpuErr := os.Create(filepath.Join(dir, "clients.cpu.pprof"))
	heap, heapErr := os.Create(filepath.Join(dir, "clients.heap.pprof"))
	if err := errors.Join(cpuErr, heapErr); err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		if err := errors.Join(pprof.WriteHeapProfile(heap), heap.Close(), cpu.Close()); err != nil {
			slog.Warn("the load process could not save its profiles", "error", err)
		}
	}, pprof.StartCPUProfile(cpu)
}

// collectRarely spends memory to keep the collector out of the waits: on two cores, one cycle holds frames up for some
// tenths of a second. The garbage may grow to twice the live heap, which keeps Tallyboard's 15,000 within 4 GiB.
func collectRarely() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}

func writersCommand() *cobra.Command {
	return partCommand("writers", "Make the direct writes of an observed run",
		func(ctx context.Context, observer string, _ []string) error {
			return part.Work(ctx, observer, part.Writers, load.Writers)
		})
}

func monitorCommand() *cobra.Command {
	var name string
	var records bool
	command := partCommand("monitor", "Tell each observed run what Levada and Postgres use here, until interrupted",
		func(ctx context.Context, observer string, _ []string) error {
			role := measure.Postgres
			if records {
				role = measure.Records
			}
			part.Watch(ctx, observer, name, role)
			return nil
		})
	host, _ := os.Hostname()
	command.Flags().StringVar(&name, "name", host, "this machine's name in the report, unlike any other's")
	// This has the report count the records' cost. It is off because most machines do not hold them; turn it on for the
	// one that does. It has no measured gain and no journal entry.
	command.Flags().BoolVar(&records, "records", false,
		"the Postgres here holds the records, so it counts in shared_cores")
	return command
}

func markCommand() *cobra.Command {
	var lasts time.Duration
	var fault part.Fault
	command := partCommand("mark NAME", "Tell an observed run that a fault begins now",
		func(ctx context.Context, observer string, args []string) error {
			if lasts < 0 {
				return errors.New("--for must not be negative")
			}
			fault.Name = args[0]
			return part.Mark(ctx, observer, fault, lasts)
		})
	command.Args = cobra.ExactArgs(1)
	command.Flags().DurationVar(&lasts, "for", 0, "how long until it is undone; the recovery is found by itself")
	command.Flags().StringSliceVar(&fault.Nodes, "nodes", nil,
		"the `hosts` or addresses that it hits, whose clients alone count in the recovery (default: all)")
	// This tells the lab that versions no longer say what a client holds. It is off because most faults keep the copy;
	// turn it on for one that loses the slot. It has no measured gain and no journal entry.
	command.Flags().BoolVar(&fault.CopiesAfresh, "copies-afresh", false,
		"the nodes must copy the database again, as after a failover that loses their slot")
	return command
}
