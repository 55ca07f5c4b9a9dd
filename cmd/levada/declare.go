package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/dev/typescript"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

func declareCommand() *cobra.Command {
	var configFile string
	var check bool
	cmd := &cobra.Command{
		Use:   "declare [MODULE...]",
		Short: "Write the queries and rules of TypeScript modules into the configuration",
		Long: "Run TypeScript modules with Node, and write what they export as `queries` and `rules` into the\n" +
			"configuration file. The rest of the file stays as it is. It changes nothing in Postgres:\n" +
			"levada apply --from MODULE does this and then puts the result in force.\n" +
			"By default it runs the modules that the configuration lists under \"project\".",
		Example: "  levada declare src/queries.ts src/rules.ts",
		RunE: func(cmd *cobra.Command, modules []string) error {
			if len(modules) == 0 {
				p, err := project.Open(configFile)
				if err != nil {
					return err
				}
				modules = p.Modules
			}
			return declareInto(cmd.Context(), configFile, modules, check)
		},
	}
	cmd.Flags().StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	// This finds a stale file, and is off because the command's job is to write it. Turn it on in CI. It has no
	// measured gain and no journal entry.
	cmd.Flags().BoolVar(&check, "check", false, "write nothing, and fail if the file is out of date")
	return cmd
}

func declareInto(ctx context.Context, configFile string, modules []string, check bool) error {
	text, err := textfile.Read(configFile)
	if err != nil {
		return fmt.Errorf(`%w: give --config the file that has the app's "auth" and "tables"`, err)
	}
	declarations, err := typescript.Evaluate(ctx, modules, nil)
	if err != nil {
		return err
	}
	if text, err = declarations.WriteInto(text); err != nil {
		return fmt.Errorf("%s: %w", configFile, err)
	}
	return deliver(text, configFile, check)
}
