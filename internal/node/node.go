// Package node wires the parts of a sync node together, and starts and stops them in order.
//
// Open and Run belong to one goroutine. Any may call the other methods.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/engine"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/httpapi"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/zones"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/internal/session/tunnel"
	"github.com/levada-sync/levada/internal/session/watch"
	"github.com/levada-sync/levada/internal/sys/checked"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/phases"
	"github.com/levada-sync/levada/internal/write"
	"github.com/levada-sync/levada/protocol"
)

const (
	flushPatience = 5 * time.Second // for the records that are queued
)

// Shared is what a node and a tailer both need.
type Shared struct {
	Reassign []string // as for levada apply; only a node with its own log may have any

	Upstream   string // the URL of the app's database
	Config     *config.Config
	Admin      string // none if empty
	AdminToken string // if empty, a node keeps one in its folder

	Log            string // the URLs of the log's servers, separated by commas
	LogCreds       string // a file of NATS credentials
	LogMaxBytes    int64
	BatchGap       time.Duration // zero for the default
	NoSecondTailer bool
	BackfillRate   int // zero for the default
	ClusterSecret  string
	ClusterTLS     *tls.Config

	Logger *slog.Logger
}

// Options describe a node. Without Log it embeds one.
type Options struct {
	Shared
	Data      string // its folder
	Listen    string
	Advertise string // the address by which clients know the node; by default Listen, if that has a host
	Machine   string // nodes that have the same one may die together; by default the host's name
	ListenTLS *tls.Config
	Records   string // the URL of their database; by default Upstream

	Carries *changelog.ServerConfig // the addresses of a server of the shared log, if this node runs one

	AnyQuery bool // serve queries that are not declared

	WriteConnections int
	PlaceFrom        int           // as place.Config.LeastUsers
	CopyMiB          int64         // how much of the copy may be in memory; zero for what the machine has to spare
	Hold, Beat       time.Duration // zero for the defaults

	NoTailer, NoBalance       bool
	NoPlacement, PlaceByURL   bool
	NoCompression, NoSpares   bool
	PeerListen, PeerAdvertise string
	PeerName                  string // the host by which the others reach the server of the log that it carries
}

// Node is one sync node.
type Node struct {
	options   Options
	identity  atomic.Pointer[install.Identity] // nil until Postgres has been reached
	installed chan struct{}                    // closed once the database has proved to be this node's
	noting    sync.WaitGroup                   // the calls of noteLearned
	noteMu    sync.Mutex                       // lets those take turns
	starting  *phases.Watch
	draining  atomic.Bool
	lockedOut atomic.Bool // see watchLogin

	// The balancer sets these.
	outageUntil atomic.Pointer[time.Time] // how long inOutage holds without another report; nil if it does not
	copyAwaited atomic.Bool               // more clients wait at nodes without a copy than this one serves
	closers     []func()
	placer      *place.Placer // nil if it places no clients
	lag         *admin.Lag
	messages    admin.Messages
	keptUsage   declare.Usage
	health      *health
	silenced    chan string                   // for the balancer
	watcher     atomic.Pointer[watch.Watcher] // the gateway's, if it has one

	listener, admin net.Listener
	db              *pg.DB
	installation    *install.Installation // of db
	log             *changelog.Log
	follower        *follow.Follower
	zones           *zone.Book
	engine          *engine.Engine
	records         *record.Store
	writer          *write.Writer
	rooms           *presence.Rooms
	gateway         *gateway.Server
	api             *httpapi.Server
	tunnels         *tunnel.Server
}

// Open takes the node's ports and its folder. It waits neither for Postgres nor for the log. Run must follow.
func Open(options Options) (*Node, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Log == "" && options.NoTailer {
		return nil, errors.New("--no-tailer needs --log: nothing else would fill the embedded log")
	}
	n := &Node{options: options, lag: admin.NewLag(), silenced: make(chan string, loadBacklog), installed: make(chan struct{}), starting: phases.Start()}
	n.health = &health{id: rand.Text(), client: &http.Client{
		Timeout:   askTimeout,
		Transport: &http.Transport{TLSClientConfig: options.ClusterTLS.Clone(), IdleConnTimeout: 10 * askGap},
	}}
	n.options.Logger = n.messages.Tee(options.Logger)
	for _, step := range []func() error{n.checkAddressSpace, n.listen, n.openCopy, n.openStores, n.openRooms, n.openGateway, n.openHTTP} {
		if err := step(); err != nil {
			n.close()
			return nil, err
		}
	}
	n.starting.End("open")
	return n, nil
}

func (n *Node) onClose(closer func()) { n.closers = append(n.closers, closer) }

func (n *Node) close() {
	for _, closer := range slices.Backward(n.closers) {
		closer()
	}
}

func (n *Node) listen() (err error) {
	// Heartbeats find a dead client. TCP's keep-alives would add two packets between any two of a spare's.
	clients := net.ListenConfig{KeepAlive: -1}
	if n.listener, err = clients.Listen(context.Background(), "tcp", n.options.Listen); err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	n.onClose(func() { n.listener.Close() })
	if n.options.Admin == "" {
		return nil
	}
	if n.admin, err = net.Listen("tcp", n.options.Admin); err != nil {
		return fmt.Errorf("%w: choose another --admin", err)
	}
	n.onClose(func() { n.admin.Close() })
	return nil
}

func (n *Node) openCopy() (err error) {
	o := n.options
	unlock, err := lockFolder(o.Data)
	if err != nil {
		return err
	}
	n.onClose(unlock)
	if n.admin != nil && o.AdminToken == "" {
		if n.options.AdminToken, err = admin.EnsureToken(o.Data); err != nil {
			return err
		}
		o.Logger.Info("the admin page takes any user name, and this file's token as the password",
			"url", "http://"+n.admin.Addr().String(), "file", admin.TokenFile(o.Data))
	}
	if n.installation, err = o.installation(); err != nil {
		return err
	}
	n.installation.Release = install.Unattended(o.AnyQuery)
	n.db = n.installation.DB
	n.rememberTimeline()
	logConfig := o.LogConfig()
	if o.Log == "" {
		logConfig.Server, err = n.startLogServer(changelog.ServerConfig{}, "log")
	} else if o.Carries != nil {
		_, err = n.startLogServer(*o.Carries, "cluster-log") // a lone server's folder cannot join a cluster
	}
	if err != nil {
		return err
	}
	if n.log, err = changelog.Connect(logConfig); err != nil {
		return err
	}
	n.onClose(n.log.Close)
	n.follower, err = follow.Open(follow.Config{
		Dir: filepath.Join(o.Data, "copy"), Memory: o.CopyMiB << 20, Upstream: n.db, Installation: n.installation, Log: n.log, Logger: o.Logger,
		PeerListen: o.PeerListen, PeerAdvertise: o.PeerAdvertise, PeerName: o.PeerName,
		Secret: o.ClusterSecret, TLS: o.ClusterTLS,
		Identified: func(id install.Identity) { n.identity.Store(&id) },
		CaughtUp:   n.noteCaughtUp,
		Confirm:    n.confirmZones,
		Pace:       func(began time.Time) { n.log.WantBatchesEvery(n.engine.Pace(began)) },
		Strain:     n.strain,
		Idle:       func() bool { return n.copyAwaited.Load() || n.gateway.Stats()["sockets"] == 0 },
	})
	if err != nil {
		return err
	}
	n.onClose(func() {
		if err := n.follower.Close(); err != nil {
			o.Logger.Warn("the copy was not saved cleanly, so the next start may take longer", "error", err)
		}
	})
	return nil
}

func (n *Node) startLogServer(config changelog.ServerConfig, folder string) (*changelog.Server, error) {
	o := n.options
	config.Dir, config.Secret, config.TLS, config.Logger = filepath.Join(o.Data, folder), o.ClusterSecret, o.ClusterTLS, o.Logger
	server, err := changelog.StartServer(config)
	if err == nil {
		n.onClose(server.Close)
	}
	return server, err
}

func (n *Node) openStores() (err error) {
	o := n.options
	n.records, err = record.Open(record.Config{
		URL: cmp.Or(o.Records, o.Upstream), Log: o.Logger, CollectAfter: n.installed,
		MayInstall: func(ctx context.Context) error { return seal.CheckInstalledIn(ctx, n.db) },
		Retention:  time.Duration(o.Config.RecordsS * float64(time.Second)), MostBytes: o.Config.RecordsMiB << 20,
	})
	if err != nil {
		return fmt.Errorf("--records: %w", err)
	}
	n.onClose(func() {
		ctx, cancel := context.WithTimeout(context.Background(), flushPatience)
		defer cancel()
		n.records.Close(ctx)
	})
	n.writer, err = write.New(write.Config{
		URL: o.Upstream, Connections: o.WriteConnections, Log: o.Logger,
		SocketsPerUser: o.Config.Limits.SocketsPerUser, RunsPerMinute: o.Config.Limits.RunsPerMinute,
		MutatorURL: o.Config.Mutators.URL, MutatorSecret: o.Config.Mutators.Secret,
		SafeWrites: o.Config.SafeWrites(),
		Retention:  time.Duration(o.Config.LedgerS * float64(time.Second)),
		Reached:    func() (_, _ uint64) { return n.follower.History().ID, n.engine.State().Version },
		History:    func() uint64 { return n.follower.History().ID },
		Ledger:     func() uint32 { return n.follower.History().Ledger },
	})
	if err != nil {
		return err
	}
	n.onClose(n.writer.Close)
	return nil
}

func (n *Node) openRooms() error {
	const (
		shareOfCores = 1.0 / 32 // at most two fifths of the frames that the link's pace allows
		staleAfter   = 10 * time.Second
	)
	config := presence.Config{
		Cores: shareOfCores * float64(max(3, cores.Most())),
		Stale: func() bool { return n.engine.State().Behind > staleAfter },
	}
	if n.log.Shared() {
		topics, err := n.log.Topics("room")
		if err != nil {
			return err
		}
		n.onClose(topics.Close)
		config.Bus = topics
	}
	n.rooms = presence.New(config)
	return nil
}

func (n *Node) openGateway() error {
	o := n.options
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	verifier, err := auth.NewVerifier(ctx, o.Config.Auth, o.Logger)
	if err != nil {
		return err
	}
	n.zones = zone.NewBook(zones.Source{Context: ctx, DB: n.db})
	n.engine = engine.New(engine.Config{
		DeclaredOnly: !o.AnyQuery, KeptUsage: &n.keptUsage,
		Budget: o.Config.Budget, Grace: o.Config.Grace(), Log: o.Logger,
		Delay: o.Hold, Behind: n.follower.Behind, Damaged: n.follower.ReportDamage, Restart: n.follower.Restart,
		Want: n.wantIndexes, LearnedIndexes: checked.ReadFile(n.learnedFile()),
		Load:    n.load,
		Zones:   n.zones,
		Applied: func(commit time.Time) { n.lag.Observe(n.follower.Age(commit)) },
	})
	go n.zones.Watch(ctx, n.rereadZones)
	secret := func() []byte { return cmp.Or(n.identity.Load(), new(install.Identity)).Secret }
	n.placer = n.newPlacer(secret)
	n.onClose(func() { n.noting.Wait(); n.noteLearned() })
	n.gateway = gateway.New(gateway.Config{
		Engine: n.engine, Verifier: verifier, Records: n.records, Admit: n.writer.Keeper.Admit, AdmitEvery: n.writer.Keeper.AdmitEvery(),
		LastWrites: n.engine.LastWrites, SampleParts: n.engine.SampleParts, Rooms: n.rooms, IssueTime: n.writer.IssueTime,
		Retire: func(ctx context.Context, w gateway.Writer, settled uint64) *protocol.Error {
			return n.writer.Retire(ctx, write.Socket(w), settled)
		},
		JudgeSession: func(ctx context.Context, w gateway.Writer, claims query.Values) *protocol.Error {
			return n.writer.JudgeSession(ctx, write.Socket(w), claims)
		},
		Grace: o.Config.Grace(), Beat: o.Beat, TLS: o.ListenTLS, Limits: o.Config.Limits, Log: o.Logger,
		Node: n.watchedAs(), Silenced: n.noteSilence, Peers: &http.Client{Transport: n.health.client.Transport},
		NoSpares: o.NoSpares, Alone: !n.log.Shared(), Outage: n.inOutage, LockedOut: n.lockedOut.Load,
		HasPeers:      func() bool { return n.log.Connected() && n.health.hasPeers() }, // only the log would say that they have gone
		NoCompression: o.NoCompression, MostUnsent: o.Config.Budget.MostUnsent(),
		History: n.follower.History, Expiry: n.writer.Expiry, Tried: n.writer.Tried,
		ConfirmEpoch:   func(ctx context.Context, id string) (uint64, error) { return epochs.Confirm(ctx, n.db, id) },
		ConfirmPrimary: func(ctx context.Context, id string) (uint64, error) { return epochs.ConfirmPrimary(ctx, n.db, id) },
		Secret:         secret, Placer: n.placer,
		Writes: func(w gateway.Writer) gateway.WriteQueue { return writeQueue{n.writer.Open(write.Socket(w))} },
	})
	n.watcher.Store(n.gateway.Watcher())
	return nil
}

func (n *Node) strain() follow.Strain {
	const fullCores = 0.85
	return follow.Strain{Cores: n.gateway.Load().Busy() > fullCores, LinkWaits: n.gateway.Stats()["link_waits"]}
}

func (n *Node) load() pace.Load {
	used := pace.CoresUsed(n.gateway.Load().Busy(), cores.Most())
	return pace.Load{
		Cores: used, Link: n.gateway.LinkUse(), Crowd: n.gateway.HasCrowd(), FirstWait: n.gateway.FirstWait(),
	}
}

type writeQueue struct{ *write.Queue }

func (q writeQueue) Submit(w *protocol.Write, who auth.Identity) { q.Queue.Submit(w, who.Claims) }

// Addr is where the node takes clients.
func (n *Node) Addr() string { return n.listener.Addr().String() }

// Drain hands the node's clients to others, gradually, and returns when they have left or the context ends.
func (n *Node) Drain(ctx context.Context) {
	n.draining.Store(true)
	n.options.Logger.Info("draining", "clients", n.gateway.Stats()["sockets"])
	began := time.Now()
	n.gateway.Drain(ctx)
	n.options.Logger.Info("drained", "clients_left", n.gateway.Stats()["sockets"], "took", time.Since(began).Round(time.Millisecond))
}

// Stats returns the counters of all the parts.
func (n *Node) Stats() map[string]int64 {
	stats := map[string]int64{}
	for _, part := range []func() map[string]int64{
		n.follower.Stats, n.engine.Stats, n.gateway.Stats, n.records.Stats, n.writer.Stats, n.rooms.Stats, n.tunnels.Stats, n.api.Stats,
	} {
		maps.Copy(stats, part())
	}
	stats["clients"], stats["unfit"] = stats["sockets"], 0
	if n.gateway.Unfit() != "" {
		stats["unfit"] = 1
	}
	return stats
}
