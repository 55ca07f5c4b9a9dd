package main

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/lab/database"
)

func (f *workloadFlags) source(shelf string) (database.Source, error) {
	w, err := f.load()
	return database.Source{Workload: w, Data: f.data, Shelf: shelf, Log: slog.Default()}, err
}

func seedCommand() *cobra.Command {
	var (
		folder          workloadFlags
		shelf, upstream string
	)
	command := &cobra.Command{
		Use:   "seed",
		Short: "Seed a database to keep for later runs, or an empty one of your own",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			source, err := folder.source(shelf)
			switch {
			case err != nil:
				return err
			case upstream != "":
				return source.Workload.Seed(command.Context(), upstream, source.Data, source.Log)
			case shelf == "":
				return errors.New("say where the rows go, with --db-dir or --upstream")
			}
			seeded, err := source.Stock(command.Context())
			fmt.Println(seeded)
			return err
		},
	}
	folder.add(command.Flags())
	addShelfFlag(command.Flags(), &shelf)
	command.Flags().StringVar(&upstream, "upstream", "", "the `URL` of an empty database")
	return command
}

func postgresCommand() *cobra.Command {
	var (
		folder     workloadFlags
		shelf      string
		options    localpg.Options
		settings   map[string]string
		disposable bool
	)
	command := &cobra.Command{
		Use:   "postgres",
		Short: "Serve a freshly seeded database, or with no workload an empty one for records, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if entries, _ := os.ReadDir(options.Dir); options.Dir == "" || len(entries) > 0 {
				return errors.New("name with --dir a folder that is new or empty; it is removed at the end")
			}
			options.Settings = map[string]string{}
			if disposable {
				maps.Copy(options.Settings, database.Disposable)
			}
			maps.Copy(options.Settings, settings)
			start, name := database.StartRecords, "postgres"
			if folder.dir != "" {
				source, err := folder.source(shelf)
				if err != nil {
					return err
				}
				start, name = source.Start, database.Name
			}
			server, err := start(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Printf("ready: %s\n", server.URL(name))
			if folder.dir != "" {
				fmt.Printf("for levada: %s\n", database.EngineURL(server.URL(name)))
			}
			<-command.Context().Done()
			return server.Remove()
		},
	}
	flags := command.Flags()
	folder.add(flags)
	addShelfFlag(flags, &shelf)
	flags.StringVar(&options.Dir, "dir", "", "a new `folder` for the data")
	flags.StringVar(&options.Listen, "listen", "127.0.0.1", "the `address` to listen on; whoever reaches it is trusted")
	flags.IntVar(&options.Port, "port", 5432, "the port")
	flags.StringToStringVar(&settings, "set", nil, "`NAME=VALUE`, as in postgresql.conf")
	// This spares Postgres its syncs to disk; the gain was not measured. It is off because a crash then loses commits.
	// Turn it on only for the checker's own database. It has no journal entry.
	flags.BoolVar(&disposable, "disposable", false, "fast and not durable, for the checker to replay into")
	return command
}

func configCommand() *cobra.Command {
	var (
		folder           workloadFlags
		secret, upstream string
	)
	command := &cobra.Command{
		Use:   "config",
		Short: "Print the configuration of a node that serves a workload",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			w, err := folder.load()
			if err == nil && upstream != "" {
				err = w.Check(command.Context(), upstream)
			}
			if err == nil {
				_, err = os.Stdout.Write(w.Config(secret))
			}
			return err
		},
	}
	command.Flags().StringVar(&folder.dir, "workload", "", "the workload's `folder`")
	command.Flags().StringVar(&secret, "secret", "", "signs the clients' tokens")
	command.Flags().StringVar(&upstream, "upstream", "",
		"the database's `URL`, to leave out columns that cannot be synced")
	require(command, "secret")
	return command
}

func require(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
}
