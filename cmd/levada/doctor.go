package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/ops/doctor"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

// doctorCommand takes every flag of serve, so that a node's command line can be checked as it stands.
func doctorCommand() *cobra.Command {
	var flags nodeFlags
	cmd := &cobra.Command{
		Use:   "doctor [--upstream URL]",
		Short: "Check the configuration, Postgres, the log and this machine, and print fixes",
		Long: "Check the configuration, Postgres, the log and this machine, and print fixes. Give it the flags\n" +
			"and the environment of serve. It changes nothing, and fails if a node could not work.\n" +
			"Without --upstream, it checks your project, with the database and the secrets that levada dev would use.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if flags.shared.Upstream == "" {
				url, release, err := useProject(cmd.Context(), flags.configFile)
				if err != nil {
					return fmt.Errorf("give --upstream, or run this in your project: %w", err)
				}
				defer release()
				flags.shared.Upstream = url
				fmt.Print("There is no --upstream, so this checks the database and the secrets of levada dev.\n\n")
			}
			if err := flags.joinCluster(); err != nil {
				return err
			}
			shared, err := flags.loadLog()
			if err != nil {
				return err
			}
			if _, err := flags.listenTLS(); err != nil {
				return err
			}
			options := doctor.Options{
				Upstream: shared.Upstream, Records: flags.options.Records, ConfigFile: flags.configFile, AllColumns: flags.allColumns,
				Data: flags.options.Data, Log: shared.LogConfig(), WriteConnections: flags.options.WriteConnections,
				AnyQuery: flags.options.AnyQuery, AllowWeakSecrets: flags.cluster.allowWeak, CarriesLog: flags.options.Carries != nil,
				WeakFlags: append(weakPassword("cluster-secret", shared.ClusterSecret), weakPassword("admin-token", shared.AdminToken)...),
			}
			if !doctor.Run(cmd.Context(), options, os.Stdout) {
				return errReported
			}
			return nil
		},
	}
	flags.add(cmd)
	delete(cmd.Flags().Lookup("upstream").Annotations, cobra.BashCompOneRequiredFlag)
	return cmd
}

// useProject finds the project's database, and puts the variables of its .env files into this process's environment.
func useProject(ctx context.Context, configFile string) (url string, release func(), err error) {
	p, err := project.Open(configFile)
	if err != nil {
		return "", nil, err
	}
	env, err := project.ReadEnv()
	if err != nil {
		return "", nil, err
	}
	text, _ := textfile.Read(configFile) // Open has just read it
	if err := env.Check(text); err != nil {
		return "", nil, err
	}
	env.DrawSecrets(text) // as levada dev will, if it has yet to run
	for name := range env {
		if value, found := env.Lookup(name); found {
			_ = os.Setenv(name, value) // the doctor names any variable that is then missing
		}
	}
	return findDatabase(ctx, p.SQL)
}
