package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/project"
)

func columnsCommand() *cobra.Command {
	var url, configFile string
	type edit func(e *project.ColumnEditor, names []string) (changes []string, _ error)
	run := func(edit edit) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, names []string) (err error) {
			fresh := false
			if url == "" {
				p, _ := project.Open(configFile) // a configuration need not have a project
				var release func()
				if url, release, err = findDatabase(cmd.Context(), p.SQL); err != nil {
					return err
				}
				defer release()
				fresh = p.SQL != ""
			}
			editor, err := project.EditColumns(cmd.Context(), configFile, url, fresh)
			if err != nil {
				return err
			}
			changes, err := edit(editor, names)
			if err != nil {
				return err
			}
			if len(changes) > 0 {
				changes = append(changes, "Updated "+configFile+". levada dev applies it by itself; elsewhere, run levada apply.")
			}
			notices := editor.Notices()
			if len(notices) == 0 {
				notices = []string{"No column waits for " + configFile + " to name it."}
			}
			for _, line := range append(changes, notices...) {
				fmt.Println(line)
			}
			return nil
		}
	}
	cmd := &cobra.Command{
		Use:   "columns",
		Short: "List the new columns that are not synced yet, or name them in the configuration",
		Long: "A column that a migration adds is not synced until the configuration names it. This lists those that wait.\n" +
			"Its commands edit the configuration file, and change nothing in Postgres.",
		Example: "  levada columns sync todo.priority\n  levada columns never person.reset_token",
		Args:    cobra.NoArgs,
		RunE:    run(func(*project.ColumnEditor, []string) ([]string, error) { return nil, nil }),
	}
	cmd.AddCommand(&cobra.Command{
		Use: "sync TABLE.COLUMN...", Short: "Send these columns to everybody who may read their rows", Args: cobra.MinimumNArgs(1),
		RunE: run(func(e *project.ColumnEditor, names []string) ([]string, error) { return e.Name(names, true) }),
	}, &cobra.Command{
		Use: "never TABLE.COLUMN...", Short: "Keep these columns from all clients", Args: cobra.MinimumNArgs(1),
		RunE: run(func(e *project.ColumnEditor, names []string) ([]string, error) { return e.Name(names, false) }),
	}, &cobra.Command{
		Use: "update", Short: "List the columns that are synced now, as after you rename or drop one", Args: cobra.NoArgs,
		RunE: run(func(e *project.ColumnEditor, _ []string) ([]string, error) { return e.Update() }),
	})
	cmd.PersistentFlags().StringVar(&url, "upstream", "", "the `URL` of the app's Postgres (default: as for levada generate)")
	cmd.PersistentFlags().StringVar(&configFile, "config", "levada.json", "the configuration `file`")
	return cmd
}

// addAllColumns adds the flag for config.Config.AllColumns.
func addAllColumns(cmd *cobra.Command, all *bool) {
	cmd.Flags().BoolVar(all, "all-columns", false,
		`sync every present column of a table that has no list of "columns", and that this database has never synced`)
}
