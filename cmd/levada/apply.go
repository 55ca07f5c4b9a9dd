package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// standbyPatience is how long levada apply waits for Postgres's standbys to have the configuration.
const standbyPatience = 30 * time.Second

func applyCommand() *cobra.Command {
	var url, configFile string
	var allColumns bool
	var modules []string
	var release releaseFlags
	var reassign install.Reassign
	cmd := &cobra.Command{
		Use:   "apply --upstream URL",
		Short: "Put the configuration's tables, rules and queries in force, on every node and without a restart",
		Long: "Check the configuration's tables, rules and queries against Postgres, and store them there. Every node takes\n" +
			"them up at that commit. The rest of the file is read by each node when it starts.\n\n" +
			"Older apps may still open a declared query that the file changes or lacks. So nothing is applied until you say\n" +
			"how long to keep that query, or to withdraw it.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(modules) > 0 {
				if err := declareInto(cmd.Context(), configFile, modules, false); err != nil {
					return err
				}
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
			db.FailoverMayLoseWrites = c.FailoverMayLoseWrites
			installation := install.New(db)
			installation.PollForMigrations, installation.Reassign = c.PollForMigrations, reassign
			if installation.Release, err = release.parse(); err != nil {
				return err
			}
			applied, err := installation.ApplyDurably(cmd.Context(), c.CheckRules, standbyPatience)
			switch {
			case err != nil:
				return withCommands(cmd, err)
			case len(applied.Tables) == 0:
				fmt.Println("These tables, rules and queries were in force already.")
			default:
				fmt.Printf("Applied the changes to %s. New tables and columns appear once they are backfilled.\n",
					strings.Join(applied.Tables, ", "))
			}
			printRelease(withoutMisfits(applied.Changes, applied.Schema))
			printUnanswered(applied.Unanswered)
			return nil
		},
	}
	cmd.Flags().StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	cmd.Flags().StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	cmd.Flags().StringSliceVar(&modules, "from", nil,
		"TypeScript `modules` whose queries and rules are first written into the file, as by levada declare")
	release.add(cmd)
	addReassign(cmd, &reassign.Names)
	addAllColumns(cmd, &allColumns)
	require(cmd, "upstream")
	return cmd
}

// withoutMisfits tells of the kept queries that cannot run on the tables, so that nobody takes those for served.
func withoutMisfits(c declare.Changes, tables *row.Schema) declare.Changes {
	for _, k := range c.Kept {
		if err := k.Misfit(tables); err != nil && !errors.Is(err, row.ErrMigrating) {
			fmt.Printf("Older apps are refused the former %s, which is kept as %s but does not fit the tables: %v.\n", k.Name(), k.Label, err)
			c.Dated = slices.DeleteFunc(c.Dated, func(dated declare.Kept) bool { return dated.Label == k.Label })
		}
	}
	return c
}
