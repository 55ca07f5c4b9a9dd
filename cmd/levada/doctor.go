package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/doctor"
)

// doctorCommand takes every flag of serve, so that a node's command line can be checked as it stands.
func doctorCommand() *cobra.Command {
	var flags nodeFlags
	cmd := &cobra.Command{
		Use:   "doctor --upstream URL",
		Short: "Check the configuration, Postgres, the log and this machine, and print fixes",
		Long: "Check the configuration, Postgres, the log and this machine, and print fixes. Give it the flags\n" +
			"and the environment of serve. It changes nothing, and fails if a node could not work.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shared, err := flags.loadLog()
			if err != nil {
				return err
			}
			if _, err := flags.listenTLS(); err != nil {
				return err
			}
			options := doctor.Options{
				Upstream: shared.Upstream, Records: flags.options.Records, ConfigFile: flags.configFile,
				Data: flags.options.Data, Log: shared.LogConfig(), WriteConnections: flags.options.WriteConnections,
				AnyQuery: flags.options.AnyQuery, AllowWeakSecrets: flags.cluster.allowWeak,
				WeakFlags: append(weakPassword("cluster-secret", shared.ClusterSecret), weakPassword("admin-token", shared.AdminToken)...),
			}
			if !doctor.Run(cmd.Context(), options, os.Stdout) {
				return errReported
			}
			return nil
		},
	}
	flags.add(cmd)
	return cmd
}
