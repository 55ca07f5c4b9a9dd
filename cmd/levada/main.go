// Command levada is the product's one binary: every role of a cluster, and the tools for development.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/redact"
)

// errTerminated is the cause of the main context's end on SIGTERM, after which a node drains.
var errTerminated = errors.New("terminated")

// errReported asks only for a failing exit status: the command has printed what is wrong.
var errReported = errors.New("reported")

func main() {
	cores.SpaceCollections()
	var level, format string
	root := &cobra.Command{
		Use:   "levada",
		Short: "Levada keeps a live replica of your Postgres rows on every client",
		Long: "Levada keeps a live replica of your Postgres rows on every client.\n" +
			"In your project, run levada init and then levada dev. To look around first, run levada demo.\n\n" +
			"Every flag can also be set in the environment: --cluster-secret is LEVADA_CLUSTER_SECRET.",
		Version: admin.Version(), SilenceUsage: true, SilenceErrors: true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := readEnvironment(cmd.Flags()); err != nil {
				return err
			}
			if err := cleanURLs(cmd.Flags()); err != nil {
				return err
			}
			return setLogger(level, format)
		},
	}
	root.PersistentFlags().StringVar(&level, "verbosity", "info", "debug, info, warn or error")
	root.PersistentFlags().StringVar(&format, "output", "text", "of messages: text or json")
	root.AddCommand(setupCommand(), serveCommand(), tailerCommand(), logCommand(), applyCommand(), uninstallCommand())
	root.AddCommand(pauseCommand(), resumeCommand())
	root.AddCommand(standbysCommand(), statusCommand(), doctorCommand(), explainCommand())
	root.AddCommand(initCommand(), devCommand(), demoCommand(), generateCommand(), declareCommand(), watchCommand(), tokenCommand())
	root.AddCommand(columnsCommand(), sandboxCommand())
	if err := root.ExecuteContext(untilSignal()); err != nil {
		if err != errReported {
			fmt.Fprintln(os.Stderr, "levada:", redact.Error(err))
		}
		os.Exit(1)
	}
}

// signalEcho is how long further signals count as the first. One Ctrl-C under npx arrives up to three times: from the
// terminal, and from each process above this one, since those pass it on.
const signalEcho = 500 * time.Millisecond

// untilSignal returns a context that the first signal ends. A second ends the process.
func untilSignal() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		if <-signals == syscall.SIGTERM {
			cancel(errTerminated)
		}
		cancel(nil)
		first := time.Now()
		for range signals {
			if time.Since(first) > signalEcho {
				os.Exit(1)
			}
		}
	}()
	return ctx
}

// fromEnvironment annotates the flags that readEnvironment has set.
const fromEnvironment = "environment"

// onCommandLine tells a flag that was given for this command from a variable that may have been set for any other.
func onCommandLine(flags *pflag.FlagSet, name string) bool {
	return flags.Changed(name) && flags.Lookup(name).Annotations[fromEnvironment] == nil
}

func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "LEVADA_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			} else if flag.Deprecated != "" { // cobra shows that notice only for the command line
				fmt.Fprintf(os.Stderr, "%s has been deprecated, %s\n", name, flag.Deprecated)
			}
			_ = flags.SetAnnotation(flag.Name, fromEnvironment, []string{name}) // the flag exists
		}
	})
	return err
}

func setLogger(verbosity, format string) error {
	var level slog.Level
	if level.UnmarshalText([]byte(verbosity)) != nil {
		return errors.New("--verbosity is one of debug, info, warn and error")
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return errors.New("--output is text or json")
	}
	return nil
}

func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
