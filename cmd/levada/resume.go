package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/write"
)

func resumeCommand() *cobra.Command {
	var url, configFile string
	var allColumns bool
	var patience time.Duration
	var r upstream.Resumption
	cmd := &cobra.Command{
		Use:   "resume --upstream URL",
		Short: "Let writes go on after you have restored a dump, or replaced a table that clients write",
		Long: "Run this once the restore or the migration has ended. It installs what is missing, applies the configuration's\n" +
			"tables, rules and queries, and has clients told of lost writes. The nodes then move the sequences past every id\n" +
			"that they have seen, and copy the tables again. Give it the file that is right for the data as it now is.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			c, err := config.LoadWithoutSecrets(configFile)
			if err != nil {
				return err
			}
			c.AllColumns = allColumns
			db, err := upstream.New(url, c.UpstreamTables(), nil)
			if err != nil {
				return err
			}
			r.CheckRules, r.InstallLedger = c.CheckRules, func(ctx context.Context) error { return write.Install(ctx, url) }
			r.Mutators, r.StandbyPatience, db.FailoverMayLoseWrites = c.Mutators.URL != "", standbyPatience, c.FailoverMayLoseWrites
			expired, err := r.Resume(ctx, db)
			if err != nil {
				return err
			}
			fmt.Println("Resumed, with the tables, rules and queries of " + configFile + ".")
			if expired {
				fmt.Println("Clients are told client_expired, since writes that they saved may be lost.")
			}
			if awaitSequences(ctx, db, patience) {
				fmt.Println("A node has moved the sequences past every id that it has seen. Your app may insert rows again.")
			} else if !r.Migrated {
				fmt.Println("No node has moved the sequences on yet. Before your app inserts rows, start a node that has its " +
					"data folder, and wait until that node is ready. If one is running, its log names any sequence that it may not move.")
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	flags.BoolVar(&r.Migrated, "migrated", false, "a migration replaced the tables and kept every row, so clients keep their ids")
	flags.BoolVar(&r.RowsOnly, "rows-only", false, "you restored rows or partitions into tables that stayed, so tell clients of lost writes")
	flags.DurationVar(&patience, "wait", 10*time.Second, "how long to wait for a node to move the sequences on")
	cmd.MarkFlagsMutuallyExclusive("migrated", "rows-only")
	addAllColumns(cmd, &allColumns)
	require(cmd, "upstream")
	return cmd
}

// awaitSequences reports whether a node has moved the sequences on in time.
func awaitSequences(ctx context.Context, db *upstream.DB, patience time.Duration) (moved bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = upstream.WithConn(ctx, db, func(conn *pgx.Conn) (err error) { // after a failure, it is not known that one has
		for ; err == nil && !moved; time.Sleep(50 * time.Millisecond) {
			err = conn.QueryRow(ctx, "select moved from levada.seal").Scan(&moved)
		}
		return err
	})
	return moved
}
