package main

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/levada-sync/levada/internal/pg/pgurl"
)

// cleanURLs checks each flag that names a Postgres before the command starts, and leaves it in libpq's form.
func cleanURLs(flags *pflag.FlagSet) error {
	for _, name := range []string{"upstream", "records", "sandbox-postgres"} {
		if !flags.Changed(name) {
			continue
		}
		url, err := pgurl.Clean(flags.Lookup(name).Value.String())
		if err == nil {
			err = flags.Set(name, url)
		}
		if err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
	}
	return nil
}
