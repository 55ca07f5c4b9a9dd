package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/lab/readers"
)

func readersCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "readers", Short: "Follow a running log as many nodes would, and time its commits", Args: cobra.NoArgs,
	}
	var config readers.Config
	flags := command.Flags()
	flags.SortFlags = false
	url := flags.String("upstream", "", "the `URL` of the app's database")
	flags.StringVar(&config.Log.URLs, "log", "", "the `URLs` of the log's servers")
	flags.StringVar(&config.Log.Secret, "cluster-secret", "", "by default $LEVADA_CLUSTER_SECRET")
	flags.IntVar(&config.Readers, "readers", 100, "how many, each with connections of its own")
	flags.DurationVar(&config.Warmup, "warmup", 10*time.Second, "how long they have to connect")
	flags.DurationVar(&config.Measured, "for", time.Minute, "how long to measure")
	require(command, "upstream", "log")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Readers <= 0 || config.Measured <= 0 {
			return errors.New("--readers and --for must be positive")
		}
		if config.Log.Secret == "" {
			config.Log.Secret = os.Getenv("LEVADA_CLUSTER_SECRET")
		}
		if config.Upstream, err = pg.New(*url, nil, slog.Default()); err != nil {
			return err
		}
		result, err := readers.Run(command.Context(), config)
		if err != nil {
			return err
		}
		waits := &result.Waits
		fmt.Printf("%d readers got the same %d commits, %.0f a second; "+
			"ms: p50 %.1f, p99 %.1f, max %.1f; clock error %v\n",
			config.Readers, result.Commits, float64(result.Commits)/config.Measured.Seconds(),
			waits.Quantile(0.5), waits.Quantile(0.99), waits.Max, result.ClockDoubt.Round(100*time.Microsecond))
		stats := result.Stats
		fmt.Printf("with the warm-up: %d fetches of %.1f MB, %d timeouts, %d moves to another server\n",
			stats["log_fetches"], float64(stats["log_fetched_bytes"])/1e6, stats["log_fetch_timeouts"], stats["log_moves"])
		return nil
	}
	return command
}
