package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/restore"
)

func pauseCommand() *cobra.Command {
	var url, configFile string
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "pause --upstream URL",
		Short: "Make clients' writes wait until levada resume, so that you can restore a backup",
		Long: "Run this before you restore a dump or rows into this database. It returns once no client's write is under way.\n" +
			"Clients keep their writes queued, and go on getting updates. It does not stop your app's own writes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := config.LoadWithoutSecrets(configFile)
			if err != nil {
				return err
			}
			db, err := pg.New(url, c.UpstreamTables(), nil)
			if err != nil {
				return err
			}
			db.FailoverMayLoseWrites = c.FailoverMayLoseWrites
			if err := restore.Pause(cmd.Context(), db, patience); err != nil {
				return err
			}
			fmt.Println("Clients' writes wait until you run levada resume.")
			return nil
		},
	}
	cmd.Flags().StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	cmd.Flags().StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	cmd.Flags().DurationVar(&patience, "wait", standbyPatience, "how long to wait for the awaited standbys")
	require(cmd, "upstream")
	return cmd
}
