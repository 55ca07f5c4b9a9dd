package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/config"
	"github.com/levada-sync/levada/internal/node"
	"github.com/levada-sync/levada/internal/upstream"
)

// sharedFlags are those of a node and of a tailer.
type sharedFlags struct {
	shared     node.Shared
	configFile string
	logMiB     int64
	cluster    clusterFlags
}

func (f *sharedFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.shared.Upstream, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&f.configFile, "config", "levada.json", "the configuration `file`")
	flags.StringVar(&f.shared.Log, "log", "", "the `URLs` of the log's servers, such as nats://a:4222,nats://b:4222")
	flags.Int64Var(&f.logMiB, "log-mib", 2048, "how much the log keeps; it must outlast a copy from Postgres")
	f.cluster.add(cmd)
	require(cmd, "upstream")
}

func (f *sharedFlags) load() (s node.Shared, err error) {
	s = f.shared
	s.ClusterSecret, s.LogMaxBytes = f.cluster.secret, f.logMiB<<20
	if s.Config, err = config.Load(f.configFile); err != nil {
		return s, err
	}
	s.ClusterTLS, err = f.cluster.tls()
	return s, err
}

func serveCommand() *cobra.Command {
	var shared sharedFlags
	var options node.Options
	var cert, key string
	var drain time.Duration
	cmd := &cobra.Command{
		Use:   "serve --upstream URL",
		Short: "Run a sync node",
		Long:  "Run a sync node. Without --log it needs nothing but Postgres. SIGTERM drains it; SIGINT stops it at once.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Shared, err = shared.load(); err != nil {
				return err
			}
			if options.ListenTLS, err = loadTLS(cert, key, ""); err != nil {
				return fmt.Errorf("--listen-cert and --listen-key: %w", err)
			}
			if host, _, _ := net.SplitHostPort(options.Listen); options.Log != "" && !cmd.Flags().Changed("peer-listen") {
				options.PeerListen = net.JoinHostPort(host, "0")
			}
			return serve(cmd.Context(), options, drain)
		},
	}
	shared.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.Data, "data", ".levada", "the node's own `folder`; losing it costs only time")
	flags.StringVar(&options.Listen, "listen", ":7700", "the `address` for clients: /sync, /ready and /live")
	flags.StringVar(&cert, "listen-cert", "", "a certificate `file`, to take clients over TLS")
	flags.StringVar(&key, "listen-key", "", "its key `file`")
	flags.StringVar(&options.Admin, "admin", "127.0.0.1:7701", "the `address` of /metrics, /stats and /debug/pprof")
	flags.StringVar(&options.Records, "records", "", "the `URL` of a database for records (default: the app's)")
	flags.IntVar(&options.WriteConnections, "write-connections", 16, "the most that clients' writes use in Postgres")
	flags.DurationVar(&options.PatchGap, "patch-gap", 0, "the least time between two patches to one client")
	flags.DurationVar(&options.LeastTick, "least-tick", 0, "the least time between two steps of the copy")
	flags.BoolVar(&options.NoTailer, "no-tailer", false, "never stand by for the slot")
	flags.BoolVar(&options.NoBalance, "no-balance", false, "neither hand clients to emptier nodes nor ask for theirs")
	flags.StringVar(&options.PeerListen, "peer-listen", "",
		"the `address` at which other nodes fetch checkpoints (default: with --log, a free port beside --listen)")
	flags.StringVar(&options.PeerAdvertise, "peer-advertise", "", "that `address` as they reach it, if it differs")
	flags.DurationVar(&drain, "drain", 25*time.Second, "the longest that draining may take")
	return cmd
}

func serve(signaled context.Context, options node.Options, drain time.Duration) error {
	if options.WriteConnections < 1 {
		return errors.New("--write-connections must be 1 or more")
	}
	n, err := node.Open(options)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(context.Background())
	defer stop()
	defer context.AfterFunc(signaled, func() {
		defer stop()
		if context.Cause(signaled) == errTerminated {
			ctx, cancel := context.WithTimeout(running, drain)
			defer cancel()
			n.Drain(ctx)
		}
	})()
	return n.Run(running)
}

func tailerCommand() *cobra.Command {
	var flags sharedFlags
	cmd := &cobra.Command{
		Use:   "tailer --upstream URL --log URLS",
		Short: "Hold the slot and feed the log, or stand by to",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shared, err := flags.load()
			if err != nil {
				return err
			}
			return node.RunTailer(cmd.Context(), shared)
		},
	}
	flags.add(cmd)
	require(cmd, "log")
	return cmd
}

func logCommand() *cobra.Command {
	var server changelog.ServerConfig
	var cluster clusterFlags
	cmd := &cobra.Command{
		Use:   "log --data DIR",
		Short: "Run one of the log's JetStream servers",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			server.Secret = cluster.secret
			if server.TLS, err = cluster.tls(); err != nil {
				return err
			}
			running, err := changelog.StartServer(server)
			if err != nil {
				return err
			}
			defer running.Close()
			slog.Info("listening for tailers and nodes", "url", running.URL())
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&server.Dir, "data", "", "the server's own `folder`")
	flags.StringVar(&server.Listen, "listen", "127.0.0.1:4222", "the `address` for tailers and nodes")
	flags.StringVar(&server.Admin, "admin", "", "the `address` of NATS's monitoring pages, such as /healthz")
	flags.StringVar(&server.Name, "name", "", "unique among the log's servers, and the same after a restart")
	flags.StringVar(&server.RouteListen, "route-listen", "", "the `address` for the log's other servers")
	flags.StringSliceVar(&server.Routes, "routes", nil, "the route `addresses` of all the log's servers")
	cluster.add(cmd)
	require(cmd, "data")
	return cmd
}

func uninstallCommand() *cobra.Command {
	var url string
	cmd := &cobra.Command{
		Use:   "uninstall --upstream URL",
		Short: "Remove Levada's slot, publication and schema from a database",
		Long: "Remove Levada's slot, publication and schema from a database, with the ledger and any records.\n" +
			"Run it when you stop using Levada: a slot that nobody reads keeps WAL. The app's tables are not touched.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			db, err := upstream.New(url, nil, nil)
			if err == nil {
				err = db.Uninstall(cmd.Context())
			}
			if errors.Is(err, upstream.ErrSlotBusy) {
				return errors.New("a tailer still holds the slot: stop every node and tailer first")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&url, "upstream", "", "the `URL` of the app's Postgres")
	require(cmd, "upstream")
	return cmd
}
