package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/write"
)

func resumeCommand() *cobra.Command {
	var url, configFile string
	var allColumns bool
	var r restore.Ending
	cmd := &cobra.Command{
		Use:   "resume --upstream URL",
		Short: "Let writes go on after a restore, a pause, or a migration that replaced a table",
		Long: "Run this once the restore or the migration has ended. It installs what is missing, applies the configuration's\n" +
			"tables, rules and queries, moves your sequences on, and has the nodes copy the tables again. If the tables and\n" +
			"Levada's ledger may be from different moments, every write that clients have queued is held for its user to judge.\n" +
			"Give it the file that is right for the data as it now is.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if r.SkipIDs < 0 || r.SkipIDs > idskip.Most {
				return fmt.Errorf("--skip-ids is from 0 to %d", idskip.Most)
			} else if r.Migrated {
				r.SkipIDs = 0
			}
			c, err := config.LoadWithoutSecrets(configFile)
			if err != nil {
				return err
			}
			c.AllColumns = allColumns
			db, err := pg.New(url, c.UpstreamTables(), nil)
			if err != nil {
				return err
			}
			r.CheckRules, r.InstallLedger = c.CheckRules, func(ctx context.Context) error { return write.Install(ctx, url) }
			db.FailoverMayLoseWrites = c.FailoverMayLoseWrites
			done, err := r.End(cmd.Context(), db)
			printSkipped(done.Skipped, r.SkipIDs)
			if done.NewGeneration != "" {
				fmt.Printf("Every write that clients had queued is held, since %s.\n", done.NewGeneration)
			}
			if err == nil {
				fmt.Println("Resumed, with the tables, rules and queries of " + configFile + ".")
				printRelease(done.Changes)
				printUnanswered(done.Unanswered)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	flags.BoolVar(&r.Migrated, "migrated", false, "a migration replaced the tables and kept every row, so hold no write and skip no id")
	flags.BoolVar(&r.Whole, "whole", false, "all tables and the schema levada are from one moment, so hold only writes that saw a lost row")
	flags.BoolVar(&r.RowsOnly, "rows-only", false, "you restored only some rows or partitions, so hold every queued write")
	flags.Int64Var(&r.SkipIDs, "skip-ids", idskip.Default, "move each of your sequences on by this `number` of values; 0 moves none")
	flags.DurationVar(&r.StandbyPatience, "wait", standbyPatience, "how long to wait for the awaited standbys")
	cmd.MarkFlagsMutuallyExclusive("migrated", "whole", "rows-only")
	cmd.MarkFlagsMutuallyExclusive("migrated", "skip-ids")
	addReassign(cmd, &r.Reassign.Names)
	addAllColumns(cmd, &allColumns)
	require(cmd, "upstream")
	return cmd
}

func printSkipped(r idskip.Report, margin int64) {
	if r.Moved > 0 {
		fmt.Printf("Skipped %d ids in %d of your sequences.\n", margin, r.Moved)
	}
	for _, e := range r.Exceptions {
		if e.Skipped > 0 {
			fmt.Printf("Skipped only %d ids of %s: %s.\n", e.Skipped, e.Sequence, e.Why)
		} else {
			fmt.Printf("Skipped no id of %s: %s.\n", e.Sequence, e.Why)
		}
	}
	if len(r.Exceptions) > 0 {
		fmt.Println("Those can give a lost row's id to a new row. If links from outside matter, move them on with setval.")
	}
}
