// Command levada-lab loads Levada with a workload, checks every promise, and reports as lab/running.md says.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use:           "levada-lab",
		Short:         "Load Levada with a workload, check every promise, and report",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	cobra.EnableCommandSorting = false
	root.AddCommand(runCommand(), seedCommand(), postgresCommand(), configCommand(),
		observeCommand(), clientsCommand(), writersCommand(), monitorCommand(), markCommand(), checkCommand(),
		readersCommand(), migrateCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "levada-lab:", err)
		os.Exit(1)
	}
}
