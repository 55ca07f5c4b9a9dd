package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/write"
)

// nodePatience is how long levada resume waits for a node to say what a restore has undone.
const nodePatience = 10 * time.Second

func resumeCommand() *cobra.Command {
	var url, configFile string
	var allColumns bool
	var margins []string
	var release releaseFlags
	r := restore.Ending{NodePatience: nodePatience}
	cmd := &cobra.Command{
		Use:   "resume --upstream URL",
		Short: "Let writes go on after a restore, a pause, or a migration that replaced a table",
		Long: "Run this once the restore or the migration has ended. It installs what is missing, applies the configuration's\n" +
			"tables, rules and queries, moves your sequences on, and has the nodes copy the tables again. If the tables and\n" +
			"Levada's ledger may be from different moments, every write that clients have queued is held for its user to judge.\n" +
			"Give it the file that is right for the data as it now is. After a restore, it withdraws every query that the file\n" +
			"lacks, unless a node knows that it was kept, or you give --keep-until.\n\n" +
			"It changes nothing until you have said what it cannot know: whether a dump was whole, and how far to move a\n" +
			"sequence whose larger values might not fit.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var err error
			if r.Release, err = release.parse(); err != nil {
				return err
			} else if r.Migrated {
				margins = []string{"0"}
			}
			if r.SkipIDs, err = idskip.ParseMargins(margins); err != nil {
				return err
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
			printResumed(done, r, configFile, err == nil)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	flags.BoolVar(&r.Migrated, "migrated", false, "a migration replaced the tables and kept every row, so hold no write and skip no id")
	flags.BoolVar(&r.Whole, "whole", false, "all tables and the schema levada are from one moment, so hold only writes that saw a lost row")
	flags.BoolVar(&r.RowsOnly, "rows-only", false, "some rows are missing or from another moment, so hold every queued write")
	flags.StringArrayVar(&margins, "skip-ids", nil, fmt.Sprintf("move each of your sequences on by this `number` of values, and not by %d; "+
		"0 moves none; as SEQUENCE=NUMBER it is for that one; repeat it for each", idskip.Default))
	flags.DurationVar(&r.StandbyPatience, "wait", standbyPatience, "how long to wait for the awaited standbys")
	cmd.MarkFlagsMutuallyExclusive("migrated", "whole", "rows-only")
	cmd.MarkFlagsMutuallyExclusive("migrated", "skip-ids")
	release.add(cmd)
	addReassign(cmd, &r.Reassign.Names)
	addAllColumns(cmd, &allColumns)
	require(cmd, "upstream")
	return cmd
}

func printResumed(done restore.Outcome, r restore.Ending, configFile string, succeeded bool) {
	printSkipped(done.Skipped, r.SkipIDs.Usual)
	if done.Unheard {
		fmt.Println("No node has said which ids were skipped and which queries were kept since the backup. " +
			"Start one with its folder, and run levada status before your app inserts.")
	}
	if done.NewGeneration != "" {
		fmt.Printf("Every write that clients had queued is held, since %s.\n", done.NewGeneration)
	}
	if succeeded {
		fmt.Println("Resumed, with the tables, rules and queries of " + configFile + ".")
	}
	printRelease(done.Changes)
	printUnanswered(done.Unanswered)
}

func printSkipped(r idskip.Report, margin int64) {
	if r.Moved > 0 {
		fmt.Printf("Skipped %d ids in %d of your sequences.\n", margin, r.Moved)
	}
	var short bool
	for _, e := range r.Exceptions {
		switch short = short || e.Why != ""; {
		case e.Why == "":
			fmt.Printf("Skipped %d ids of %s.\n", e.Skipped, e.Sequence)
		case e.Skipped > 0:
			fmt.Printf("Skipped only %d ids of %s: %s.\n", e.Skipped, e.Sequence, e.Why)
		default:
			fmt.Printf("Skipped no id of %s: %s.\n", e.Sequence, e.Why)
		}
	}
	if short {
		fmt.Println("Those can give a lost row's value to a new row. To move one further, give --skip-ids SEQUENCE=N.")
	}
}
