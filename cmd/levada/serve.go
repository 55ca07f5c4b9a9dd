package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/node"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// sharedFlags are those of a node and of a tailer.
type sharedFlags struct {
	shared     node.Shared
	configFile string
	allColumns bool
	logMiB     int64
	batchGap   time.Duration
	cluster    clusterFlags
}

func (f *sharedFlags) add(cmd *cobra.Command) {
	f.addAddresses(cmd)
	cmd.Flags().StringVar(&f.configFile, "config", "levada.json", "the configuration `file`")
	addAllColumns(cmd, &f.allColumns)
	cmd.Flags().StringVar(&f.shared.AdminToken, "admin-token", "",
		"opens all of the admin port but /metrics; best set in the environment (default: a node makes one, in --data)")
	cmd.Flags().Int64Var(&f.logMiB, "log-mib", 2048, "how much the log keeps; it must outlast a copy from Postgres")
	cmd.Flags().IntVar(&f.shared.BackfillRate, "backfill-rate", snapshot.DefaultBackfillRate,
		"the most `rows` a second that the tailer sends of a table that a migration has to backfill")
	cmd.Flags().DurationVar(&f.batchGap, "batch-gap", 5*time.Millisecond,
		"the least time between two batches of commits; it grows by itself while all nodes are busy, and beyond 100 nodes")
	// This saves a slot, 0.16 cores in Postgres and 0.08 in the second tailer, at 3,000 commits a second. It is off
	// because a frozen tailer then stalls clients for 2 s in place of 0.3 s. Turn it on if Postgres has no slot or
	// processor time to spare. See journal/0200-hiding-one-death.md.
	cmd.Flags().BoolVar(&f.shared.NoSecondTailer, "no-second-tailer", false,
		"never read a second slot: Postgres then decodes once, and the tailer's death stalls clients for 1 to 4 s")
}

func (f *sharedFlags) addAddresses(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.shared.Upstream, "upstream", "", "the `URL` of the app's Postgres")
	flags.StringVar(&f.shared.Log, "log", "", "the `URLs` of the log's servers, such as nats://a:4222,nats://b:4222")
	flags.StringVar(&f.shared.LogCreds, "log-creds", "", "a .creds `file`, if your NATS wants one")
	f.cluster.add(cmd)
	require(cmd, "upstream")
}

func (f *sharedFlags) load() (s node.Shared, err error) {
	if s, err = f.loadLog(); err == nil && s.Log != "" && len(s.Reassign) > 0 {
		return s, errors.New("a cluster's node applies nothing, so give --reassign to levada apply")
	} else if err == nil {
		s.Config, err = config.Load(f.configFile)
	}
	if err == nil {
		s.Config.AllColumns = f.allColumns
		err = f.cluster.refuseWeak(append(s.Config.Weaknesses(), weakPassword("admin-token", s.AdminToken)...)...)
	}
	return s, err
}

// loadLog is load without the configuration.
func (f *sharedFlags) loadLog() (s node.Shared, err error) {
	s = f.shared
	s.ClusterSecret, s.LogMaxBytes, s.BatchGap = f.cluster.secret, f.logMiB<<20, f.batchGap
	s.ClusterTLS, err = f.cluster.tls()
	return s, err
}

// nodeFlags are those of a node.
type nodeFlags struct {
	sharedFlags
	options   node.Options
	cert, key string
	drain     time.Duration
	carriers  []string
	name      string
}

// joinCluster turns --cluster into the log's addresses. It comes before load.
func (f *nodeFlags) joinCluster() error {
	switch {
	case f.carriers == nil:
		return nil
	case f.shared.Log != "":
		return errors.New("give --cluster or --log, and not both")
	case f.cluster.secret == "":
		return errors.New("--cluster needs --cluster-secret, the same for all nodes: make one with openssl rand -hex 32")
	}
	urls, own, err := changelog.Carried(f.carriers, f.name)
	own.Hung = endAtOnce
	f.shared.Log, f.options.Carries, f.options.PeerName = urls, &own, changelog.HostOf(f.name)
	return err
}

// endAtOnce closes nothing, and does not rely on its last words being written: they may go to the disk that hangs.
func endAtOnce(cause error) {
	time.AfterFunc(time.Second, func() { os.Exit(1) })
	fmt.Fprintln(os.Stderr, "levada:", cause)
	os.Exit(1)
}

func (f *nodeFlags) add(cmd *cobra.Command) {
	f.sharedFlags.add(cmd)
	addReassign(cmd, &f.shared.Reassign)
	flags, options := cmd.Flags(), &f.options
	flags.StringVar(&options.Data, "data", defaultData, "the node's own `folder`; losing it costs only time")
	flags.Int64Var(&options.CopyMiB, "copy-mib", 0,
		"how much of the copy is kept in memory (default: what the machine or container has to spare)")
	flags.StringVar(&options.Listen, "listen", ":7700", "the `address` for clients: /sync, /ready and /live")
	flags.StringVar(&options.Advertise, "advertise", "",
		"this node's `host:port` as clients list it, for other nodes to send them here (default: --listen, if it has a host)")
	flags.StringVar(&options.Machine, "machine", "", "a `name` that nodes share if they may die together (default: the host's name)")
	flags.StringSliceVar(&f.carriers, "cluster", nil, "the `hosts` of three nodes that carry the log themselves, in place of --log")
	flags.StringVar(&f.name, "name", "", "which `host` of --cluster this node is")
	flags.StringVar(&f.cert, "listen-cert", "", "a certificate `file`, to take clients over TLS")
	flags.StringVar(&f.key, "listen-key", "", "its key `file`")
	flags.StringVar(&f.shared.Admin, "admin", defaultAdmin, "the `address` of the admin page and /metrics")
	flags.StringVar(&options.Records, "records", "", "the `URL` of a database for records (default: the app's)")
	flags.IntVar(&options.WriteConnections, "write-connections", 0,
		"the most that clients' writes use in Postgres (default: a sixth of what Postgres allows, from 2 to 16)")
	flags.DurationVar(&options.Beat, "beat", 0,
		"the longest that an idle client hears nothing (default 3s); an active one hears something in about half of that")
	flags.DurationVar(&options.Hold, "hold", 0,
		"how long a change waits to share its patch, for a client that gets many, at most (default 100ms); less takes more cores")
	flags.Duration("patch-gap", 0, "")
	_ = flags.MarkDeprecated("patch-gap", "it has no effect: give that time to --hold, or leave both out") // the flag exists
	// This spares an app from declaring its queries. It gains no speed that we measured. It is off because a user can
	// then aim any query at hidden rows, and make the node build indexes. Turn it on in development, or if you trust
	// every user. See journal/0534-declared-queries.md.
	flags.BoolVar(&options.AnyQuery, "any-query", false,
		"serve queries that are not declared; only for users whom you trust (docs/security.md)")
	// Compression shortens a first load of 387 KB by 217 KB, which by calculation is 170 ms and a round trip at 10 Mbit/s.
	// It is off because a patch's length then tells what its rows have in common. Turn it on if no row holds a short
	// secret beside text that other users write (docs/security.md). See journal/bugs/N29-a-patchs-length-told-a-secret.md.
	flags.BoolVar(&options.NoCompression, "no-compression", true,
		"send large patches as they are; give =false to compress them, after reading docs/security.md")
	// This keeps the tailer's work off the node: about 0.25 cores on the node that holds the slot, and 0.03 on one that
	// stands by, at 3,000 commits a second. It is off because some process must read the slot. Turn it on if you run
	// levada tailer on its own. See journal/0022-standing-by.md.
	flags.BoolVar(&options.NoTailer, "no-tailer", false, "never stand by for the slot")
	// This leaves each client on the node that it dialed, and saves the round trips of being sent on; that gain was not
	// measured. It is off because restarts leave nodes uneven: in one rolling restart some had 17,700 sockets, and
	// others 900 to 4,000. Turn it on if you place clients yourself, or for a spare that should stay idle. See
	// journal/0122-telling-clients-where-to-go.md and journal/0341-steering-arrivals.md.
	flags.BoolVar(&options.NoBalance, "no-balance", false, "neither hand clients to emptier nodes nor ask for theirs")
	flags.BoolVar(&options.NoPlacement, "no-placement", false, "do not gather the clients that share rows on the same nodes")
	flags.IntVar(&options.PlaceFrom, "place-from", 2000, "how many `users` a node must have, on average, before they are gathered")
	// This gives clients behind a load balancer the gain of placement. It is off because each new client then dials twice, in
	// vain unless the balancer hashes the URL's piece. Turn it on with examples/haproxy. See journal/2700-placement.md.
	flags.BoolVar(&options.PlaceByURL, "place-by-url", false, "the load balancer chooses a node by the URL's piece, so have new clients dial again with it")
	// Without spares a node needs half the files, and saves a handshake for each client. It is off because a crash then takes
	// longer, and heartbeats are a quarter of all frames. Turn it on if a proxy charges for each connection. See
	// journal/2720-a-spare-socket-that-watches.md.
	flags.BoolVar(&options.NoSpares, "no-spares", false, "have no client keep an idle socket to a second node")
	flags.StringVar(&options.PeerListen, "peer-listen", "",
		"the `address` at which other nodes fetch checkpoints (default: in a cluster, a free port beside --listen)")
	flags.StringVar(&options.PeerAdvertise, "peer-advertise", "", "that `address` as they reach it, if it differs")
	flags.DurationVar(&f.drain, "drain", time.Minute, "the longest that draining may take")
}

func (f *nodeFlags) listenTLS() (*tls.Config, error) {
	config, err := loadTLS(f.cert, f.key, "")
	if err != nil {
		return nil, fmt.Errorf("--listen-cert and --listen-key: %w", err)
	} else if config != nil {
		renewed := &renewable{cert: f.cert, key: f.key, pair: &config.Certificates[0]}
		config.Certificates, config.GetCertificate = nil, renewed.latest
	}
	return config, nil
}

const noQueriesAdvice = `%s declares no queries, so this node would refuse every one. Do one of these:
  - list the app's queries under "queries" (docs/declared-queries.md); levada dev names those that it uses
  - pass --any-query, or set LEVADA_ANY_QUERY=true, if you trust every user (docs/security.md says what that gives up)`

func serveCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{
		Use:   "serve --upstream URL",
		Short: "Run a sync node",
		Long:  "Run a sync node. Without --log or --cluster it needs nothing but Postgres. SIGTERM drains it; SIGINT stops it at once.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := f.joinCluster(); err != nil {
				return err
			}
			options := f.options
			if least := int64(pager.LeastBudget >> 20); options.CopyMiB != 0 && options.CopyMiB < least {
				return fmt.Errorf("--copy-mib is too small: give it at least %d, or leave it out (docs/sizing.md)", least)
			}
			if options.Shared, err = f.load(); err != nil {
				return err
			}
			if options.Config.Queries == nil && !options.AnyQuery {
				return fmt.Errorf(noQueriesAdvice, f.configFile)
			}
			if options.ListenTLS, err = f.listenTLS(); err != nil {
				return err
			}
			if options.Log != "" && !cmd.Flags().Changed("peer-listen") {
				options.PeerListen = defaultPeerListen(options.Listen, options.Log)
			}
			go cores.Govern(cmd.Context())
			go warnOfEdits(cmd.Context(), f.configFile)
			return serve(cmd.Context(), options, f.drain)
		},
	}
	f.add(cmd)
	return cmd
}

// defaultPeerListen is beside the clients' port. But if that is only for a proxy on this machine, while the log is on
// others, nodes there must still reach this one.
func defaultPeerListen(listen, log string) string {
	host, _, _ := net.SplitHostPort(listen) // the listener says what is wrong with it
	for server := range strings.SplitSeq(log, ",") {
		_, address, hasScheme := strings.Cut(strings.TrimSpace(server), "://")
		if !hasScheme {
			address = strings.TrimSpace(server)
		}
		if u, err := url.Parse("//" + address); err == nil && peer.IsLoopback(host) && !peer.IsLoopback(u.Hostname()) {
			host = ""
		}
	}
	return net.JoinHostPort(host, "0")
}

// warnOfEdits tells an operator who edits the configuration that the edit alone changes nothing.
func warnOfEdits(ctx context.Context, configFile string) {
	known, _ := os.ReadFile(configFile)
	for poll := time.Tick(2 * time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-poll:
		}
		if text, err := os.ReadFile(configFile); err == nil && !bytes.Equal(text, known) {
			known = text
			slog.Warn("the configuration's file has changed, which alone does nothing: "+
				"levada apply puts its tables, rules and queries in force, and a restart the rest", "file", configFile)
		}
	}
}

func serve(signaled context.Context, options node.Options, drain time.Duration) error {
	if options.WriteConnections < 0 {
		return errors.New("--write-connections must be 1 or more, or 0 for the default")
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
			go cores.Govern(cmd.Context())
			return node.RunTailer(cmd.Context(), shared)
		},
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&flags.shared.Admin, "admin", "", "the `address` of /metrics and /debug/pprof")
	require(cmd, "log")
	return cmd
}

func logCommand() *cobra.Command {
	var server changelog.ServerConfig
	var cluster clusterFlags
	var adminAddr, adminToken string
	cmd := &cobra.Command{
		Use:   "log --data DIR",
		Short: "Run one of the log's JetStream servers",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			server.Secret, server.Hung = cluster.secret, endAtOnce
			weak := weakPassword("admin-token", adminToken)
			if server.Secret == "" {
				weak = append(weak, errors.New("without --cluster-secret, every user of this machine can read and forge rows"))
			}
			if err := cluster.refuseWeak(weak...); err != nil {
				return err
			}
			if server.TLS, err = cluster.tls(); err != nil {
				return err
			}
			go cores.Govern(cmd.Context())
			running, err := changelog.StartServer(server)
			if err != nil {
				return err
			}
			defer running.Close()
			slog.Info("listening for tailers and nodes", "url", running.URL())
			if adminAddr != "" {
				listener, err := net.Listen("tcp", adminAddr)
				if err != nil {
					return fmt.Errorf("--admin: %w", err)
				}
				if err := admin.ServeLog(cmd.Context(), listener, running.Monitor(), adminToken); cmd.Context().Err() == nil {
					return err
				}
			}
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&server.Dir, "data", "", "the server's own `folder`")
	flags.StringVar(&server.Listen, "listen", "127.0.0.1:4222", "the `address` for tailers and nodes")
	flags.StringVar(&adminAddr, "admin", "", "the `address` of NATS's monitoring pages, such as /healthz")
	flags.StringVar(&adminToken, "admin-token", "", "opens all of those but /healthz; best set in the environment")
	flags.StringVar(&server.Name, "name", "", "unique among the log's servers, and the same after a restart")
	flags.StringVar(&server.RouteListen, "route-listen", "", "the `address` for the log's other servers")
	flags.StringSliceVar(&server.Routes, "routes", nil, "the route `addresses` of all the log's servers")
	cluster.add(cmd)
	require(cmd, "data")
	return cmd
}
