package main

import (
	"cmp"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

func standbysCommand() *cobra.Command {
	var url string
	words := map[failover.Word][]string{}
	cmd := &cobra.Command{
		Use:   "standbys --upstream URL",
		Short: "List the replicas of Postgres, and say which of them may be promoted",
		Long: "A commit reaches clients only once every replica that may be promoted has it. Say here which those are.\n" +
			"Name a replica by its slot. If it has none, write name:APPLICATION_NAME, and add =2 if two servers share that.\n" +
			"You can do so before the replica exists, and before Levada's first start. Connect as Levada's own role.\n" +
			"Nodes that have failover_may_lose_writes wait for none of these.",
		Example: "  levada standbys\n  levada standbys --may-promote spare --never reports\n  levada standbys --forget name:walreceiver",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			db, err := pg.New(url, nil, nil)
			if err != nil {
				return err
			}
			standbys, err := install.Standbys(cmd.Context(), db, words)
			if err != nil {
				return err
			}
			return printStandbys(standbys)
		},
	}
	cmd.Flags().StringVar(&url, "upstream", "", "the `URL` of the primary, as the nodes have it")
	say := func(word failover.Word) func(string) error {
		return func(replica string) error { words[word] = append(words[word], replica); return nil }
	}
	cmd.Flags().Func("may-promote", "a `replica` that may be promoted, so commits wait for it", say(failover.MayPromote))
	cmd.Flags().Func("never", "a `replica` that is never promoted, so it holds nobody up", say(failover.Never))
	cmd.Flags().Func("forget", "a `replica` that is gone for good", say(failover.Unsaid))
	require(cmd, "upstream")
	return cmd
}

func printStandbys(standbys *failover.Standbys) error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, r := range standbys.List {
		awaited := "not awaited"
		if r.Awaited {
			awaited = "awaited"
		} else if standbys.Synchronous {
			awaited = "as synchronous_standby_names says"
		}
		fmt.Fprintf(out, "%v\t%s\t%s\t%s\n", r, cmp.Or(r.Word, "nothing said"), awaited, r.State())
	}
	fmt.Fprintln(out, standbys)
	for _, problem := range []string{standbys.Obstacle(), standbys.Unready()} {
		if problem != "" {
			fmt.Fprintln(out, "!", problem)
		}
	}
	for _, need := range inspect.NeedsOf(standbys) {
		fmt.Fprintln(out, "!", need)
	}
	return out.Flush()
}
