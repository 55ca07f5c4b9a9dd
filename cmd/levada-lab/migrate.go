package main

import (
	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/lab/check/capture"
)

func migrateCommand() *cobra.Command {
	var upstream string
	command := &cobra.Command{
		Use: "migrate SQL", Short: "Run DDL during an observed run, in such a way that the checker can follow it",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return capture.Migrate(command.Context(), upstream, args[0])
		},
	}
	command.Flags().StringVar(&upstream, "upstream", "", "the `URL` of the app's database, for a superuser")
	require(command, "upstream")
	return command
}
