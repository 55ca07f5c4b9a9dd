package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
)

func setupCommand() *cobra.Command {
	var url string
	cmd := &cobra.Command{
		Use:   "setup --upstream ADMIN_URL",
		Short: "Install the event triggers by which Levada follows migrations, as Postgres's administrator",
		Long: "Install the event triggers by which Levada follows migrations. Connect to the app's database as a superuser,\n" +
			"or as your provider's administrator. Run it before Levada's first start, or beside running nodes, which then\n" +
			"copy the tables again. Running it again disturbs nothing, and mends triggers that are missing or disabled.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			db, err := pg.New(url, nil, nil)
			if err != nil {
				return err
			}
			if err := install.Setup(cmd.Context(), db); err != nil {
				return err
			}
			fmt.Printf("The event triggers are installed in %s.\n", db.Address())
			return nil
		},
	}
	cmd.Flags().StringVar(&url, "upstream", "", "the `URL` of the app's database, with the administrator's role")
	require(cmd, "upstream")
	return cmd
}
