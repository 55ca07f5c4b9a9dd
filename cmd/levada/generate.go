package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/bindings"
	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/httpapi"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/query/declare"
)

func generateCommand() *cobra.Command {
	var url, configFile, out, openAPI, dart, kotlin, kotlinPackage string
	var check bool
	cmd := &cobra.Command{
		Use:   "generate [--upstream URL] [--out FILE | --openapi FILE | --dart FILE | --kotlin FILE]",
		Short: "Write the types of the synced tables, for TypeScript, Dart, Kotlin or OpenAPI",
		Long: "Write the TypeScript schema of the synced tables, with a relation each way for every foreign key:\n" +
			"comment.issue_id gives comment.issue and issue.comments, and\n" +
			"issue.assignee_id gives issue.assignee and person.issues_by_assignee.\n" +
			"Without --upstream, it writes the project's types, from LEVADA_UPSTREAM or else the database of levada dev.\n" +
			"It changes nothing in Postgres, and needs none of the configuration's secrets.",
		Example: "  levada generate --upstream $DATABASE_URL --out src/schema.ts",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := project.Open(configFile)
			if url == "" { // otherwise the configuration need not have a project
				if err != nil {
					return err
				}
				var release func()
				if url, release, err = findDatabase(cmd.Context(), p.SQL); err != nil {
					return err
				}
				defer release()
			}
			if file := cmp.Or(openAPI, dart, kotlin); file != "" {
				catalog, declared, err := readApp(cmd.Context(), url, configFile)
				var text []byte
				switch {
				case err != nil:
				case openAPI != "":
					text, err = httpapi.OpenAPI(catalog.Schema, declared)
				case dart != "":
					text, err = bindings.Dart(catalog, declared)
				default:
					text, err = bindings.Kotlin(catalog, declared, kotlinPackage)
				}
				if err != nil {
					return err
				}
				return deliver(text, file, check)
			}
			if check || !onCommandLine(cmd.Flags(), "upstream") {
				out = cmp.Or(out, p.Types)
			}
			if check && out == "" {
				return errors.New("--check needs --out, the file to compare with")
			}
			c, err := config.LoadWithoutSecrets(configFile)
			if err != nil {
				return err
			}
			p.Types = cmp.Or(out, p.Types)
			names, err := project.ReadDrizzle(cmd.Context(), p, nil)
			if err != nil {
				return err
			}
			types, err := project.Describe(cmd.Context(), url, c.UpstreamTables(), names, p.Types)
			if err != nil {
				return err
			}
			return deliver(types, out, check)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&configFile, "config", "levada.json", "the configuration `file`, which lists the tables")
	flags.StringVar(&out, "out", "", "the `file` to write (default: the project's types, or with --upstream standard output)")
	flags.StringVar(&openAPI, "openapi", "", "write this `file` instead, with the OpenAPI description of the HTTP API")
	flags.StringVar(&dart, "dart", "", "write this `file` instead, with the Dart types of the tables and the declared queries")
	flags.StringVar(&kotlin, "kotlin", "", "write this `file` instead, with the same for Kotlin")
	flags.StringVar(&kotlinPackage, "kotlin-package", "schema", "the `name` of that file's package")
	// This finds a stale file, and is off because the command's job is to write it. Turn it on in CI. It has no
	// measured gain and no journal entry.
	flags.BoolVar(&check, "check", false, "write nothing, and fail if the file is out of date")
	cmd.MarkFlagsMutuallyExclusive("out", "openapi", "dart", "kotlin")
	return cmd
}

func readApp(ctx context.Context, url, configFile string) (*inspect.Catalog, *declare.Set, error) {
	c, err := config.LoadWithoutSecrets(configFile)
	if err != nil {
		return nil, nil, err
	}
	catalog, err := project.ReadCatalog(ctx, url, c.UpstreamTables())
	if err != nil {
		return nil, nil, err
	}
	declared, err := c.Declared(catalog.Schema)
	return catalog, declared, err
}

// deliver leaves a file that is up to date alone, so that tools that watch it stay quiet.
func deliver(text []byte, path string, check bool) error {
	if path == "" {
		_, err := os.Stdout.Write(text)
		return err
	}
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
		return nil
	}
	if check {
		return fmt.Errorf("%s does not match its source: run this again without --check", path)
	}
	return os.WriteFile(path, text, 0o644)
}
