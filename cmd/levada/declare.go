package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/typescript"
)

func declareCommand() *cobra.Command {
	var configFile string
	var check bool
	cmd := &cobra.Command{
		Use:   "declare MODULE...",
		Short: "Write the queries and rules of TypeScript modules into the configuration",
		Long: "Run TypeScript modules with Node, and write what they export as `queries` and `rules` into the\n" +
			"configuration file. The rest of the file stays as it is. It changes nothing in Postgres:\n" +
			"levada apply --from MODULE does this and then puts the result in force.",
		Example: "  levada declare src/queries.ts src/rules.ts",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, modules []string) error {
			return declareInto(cmd.Context(), configFile, modules, check)
		},
	}
	cmd.Flags().StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	cmd.Flags().BoolVar(&check, "check", false, "write nothing, and fail if the file is out of date")
	return cmd
}

func declareInto(ctx context.Context, configFile string, modules []string, check bool) error {
	text, err := os.ReadFile(configFile)
	if err != nil {
		return fmt.Errorf(`%w: give --config the file that has the app's "auth" and "tables"`, err)
	}
	declarations, err := typescript.Evaluate(ctx, modules)
	if err != nil {
		return err
	}
	updated, err := declarations.WriteInto(text)
	if err != nil {
		return fmt.Errorf("%s: %w", configFile, err)
	}
	if bytes.Equal(compact(text), compact(updated)) { // the app's formatter may lay the file out as it likes
		return nil
	}
	return deliver(updated, configFile, check)
}

func compact(text []byte) []byte {
	var out bytes.Buffer
	_ = json.Compact(&out, text) // WriteInto has found it to be JSON
	return out.Bytes()
}
