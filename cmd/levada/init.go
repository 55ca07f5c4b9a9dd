package main

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/project"
)

var errNoDatabase = errors.New(`found no database. Do one of these:
  - set DATABASE_URL, in the environment, .env.local or .env, or pass --upstream
  - run levada init --sql PATH, with a file of SQL or a folder of migrations, and Levada runs a private Postgres`)

// findDatabase returns the URL of a database with the project's tables: a throwaway one made from the SQL, if a path is
// given, and otherwise that of the environment.
func findDatabase(ctx context.Context, sql string) (url string, release func(), err error) {
	if sql == "" {
		env, err := project.ReadEnv()
		if err != nil {
			return "", nil, err
		}
		if url, err = env.DatabaseURL(); url == "" {
			return "", nil, cmp.Or(err, errNoDatabase)
		}
		return url, func() {}, nil
	}
	private, err := project.StartDatabase(ctx, "", 0)
	if err != nil {
		return "", nil, err
	}
	if _, err := project.Migrate(ctx, private.URL, sql); err != nil {
		return "", nil, errors.Join(err, private.Stop())
	}
	return private.URL, func() { _ = private.Stop() }, nil // the next start removes whatever that leaves
}

func initCommand() *cobra.Command {
	var o project.InitOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Set up Levada in your project, from your database's tables",
		Long: "Read your database's tables, and write the configuration, their TypeScript types, rules that deny\n" +
			"everything, a query for each table, and a client. It replaces no file. If your role may, it installs\n" +
			"the event triggers in Postgres, as levada setup does.",
		Example: "  levada init\n  levada init --tables todo,person\n  levada init --sql prisma/migrations",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Upstream == "" || o.SQL != "" {
				var release func()
				if o.Upstream, release, err = findDatabase(cmd.Context(), o.SQL); err != nil {
					return err
				}
				defer release()
			}
			return project.Init(cmd.Context(), o, os.Stdout)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Upstream, "upstream", "", "the `URL` of your Postgres (default: DATABASE_URL)")
	flags.StringVar(&o.SQL, "sql", "", "if you have no Postgres: the `path` of your schema's SQL, or of a folder of migrations")
	flags.StringVar(&o.Drizzle, "drizzle", "", "the `module` that exports your Drizzle tables, to follow their names and types")
	flags.StringSliceVar(&o.Tables, "tables", nil, "the `names` of the tables to sync (default: all in the schema public)")
	flags.StringVar(&o.Dir, "dir", "", "the `folder` for the TypeScript modules (default: src)")
	addDevAddresses(cmd, &o.Listen, &o.Tokens)
	return cmd
}
