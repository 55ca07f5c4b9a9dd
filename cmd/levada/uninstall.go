package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/node"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/internal/write"
)

func uninstallCommand() *cobra.Command {
	var flags sharedFlags
	var records string
	cmd := &cobra.Command{
		Use:   "uninstall --upstream URL",
		Short: "Remove all that Levada put into Postgres",
		Long: "Remove Levada's slot, publication, triggers and schema, with the ledger; with --records, the records;\n" +
			"and with --log, the stream. It removes nothing if an object of yours is in that schema or refers to it.\n" +
			"Stop every node and tailer first. Do it when you stop using Levada: a slot that nobody reads keeps WAL.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shared, err := flags.loadLog()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
			defer cancel()
			return uninstall(ctx, shared, records)
		},
	}
	flags.addAddresses(cmd)
	cmd.Flags().StringVar(&records, "records", "", "the `URL` of the records' database, if they have their own")
	return cmd
}

// uninstall can be run again after any failure. So the stream goes first, while Postgres can still say whose it is.
func uninstall(ctx context.Context, shared node.Shared, records string) error {
	db, err := pg.New(shared.Upstream, nil, nil)
	if err != nil {
		return err
	}
	err = install.New(db).Uninstall(ctx, func(database string) error {
		if shared.Log == "" {
			return nil
		}
		log, err := changelog.Connect(shared.LogConfig())
		if err != nil {
			return err
		}
		defer log.Close()
		return log.Remove(ctx, database)
	}, write.Script(), record.Script())
	if errors.Is(err, pg.ErrSlotBusy) {
		return errors.New("a tailer still holds the slot: stop every node and tailer first")
	}
	if err == nil && records != "" {
		err = record.Uninstall(ctx, records)
	}
	if err != nil {
		return err
	}
	left, err := install.UndoSetup(ctx, db)
	if err != nil {
		return err
	}
	fmt.Println("Levada is removed. The folders of its nodes and log servers can be deleted.")
	if left {
		fmt.Println("The event triggers of levada setup are left, and now do nothing. " +
			"To remove them, run levada uninstall --upstream ADMIN_URL, with the administrator's URL.")
	}
	return nil
}
