package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/workload"
	"github.com/levada-sync/levada/lab/database"
)

func seedCommand() *cobra.Command {
	source := database.Source{Log: slog.Default()}
	var dir string
	command := &cobra.Command{
		Use:   "seed",
		Short: "Seed a workload's database, and keep it for later runs",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if source.Shelf == "" {
				return errors.New("say with --db-dir where to keep the database")
			}
			if source.Workload, err = workload.Load(os.DirFS(dir)); err != nil {
				return err
			}
			seeded, err := source.Stock(command.Context())
			fmt.Println(seeded)
			return err
		},
	}
	command.Flags().StringVar(&dir, "workload", "", "the workload's folder")
	command.Flags().Float64Var(&source.Data.Scale, "scale", 1, "multiplies rows, clients and rates")
	command.Flags().Int64Var(&source.Data.Seed, "seed", 1, "gives new data and new draws")
	command.Flags().StringVar(&source.Shelf, "db-dir", "", "keeps seeded databases for reuse")
	return command
}
