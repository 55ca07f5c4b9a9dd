// Package devcluster runs a whole Levada cluster on one machine, for development, tests and the lab.
//
// Every part is a separate process with its own folder, ports and log file, and on Linux none outlives this process.
// Any goroutine may injure or restart a Process. AddNode and Stop are for the one that called Start.
package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/ports"
)

// Options describe a cluster. With only Binary and Config, it is the small install: a Postgres, and one node that
// embeds the log and tails by itself.
type Options struct {
	Binary string // the path of levada
	Config []byte // the text of the configuration file
	Dir    string // holds a folder for each process; by default a temporary one, which Stop removes

	// AnyQuery has the nodes serve undeclared queries. They do so anyway if Config has no "queries".
	AnyQuery   bool
	AdminToken string // by default a random one

	Upstream string          // the URL of a running Postgres; by default a private one is started
	Postgres localpg.Options // for that private one
	// Prepare runs once Postgres answers and before anything else starts: the place to load tables.
	Prepare func(ctx context.Context, upstream string) error

	// Stalled, if set, is given the first node's last message every few seconds while Start waits, if that is a new one.
	Stalled func(message string)

	Records         string // the URL of a running record database; by default the app's database is used
	SeparateRecords bool   // start a second private Postgres for records instead

	LogServers int  // 1 or 3; with 0, the only node embeds the log
	OwnLog     bool // instead, Tune gives each process a --log
	CarriedLog bool // instead, the nodes carry the log; there must be three
	Tailers    int  // processes that only tail; with 0, every node stands by for the job
	Nodes      int  // by default 1

	// Tune sees each process before its first start, and may change its CPUs, Env, Args and Addr.
	Tune func(p *Process)
	// ViaLog returns the addresses at which a node or tailer reaches the log servers, so that they can be proxies.
	ViaLog func(p *Process, servers []string) []string
}

// Cluster is a running cluster.
type Cluster struct {
	Dir        string
	ConfigFile string
	Secret     string // authenticates its processes to each other
	Upstream   string
	Records    string // empty if records are in Upstream

	Postgres       *localpg.Server // nil if Options.Upstream was given
	RecordPostgres *localpg.Server // nil without Options.SeparateRecords
	Logs           []*Process
	Tailers        []*Process
	Nodes          []*Process

	options  Options
	ports    ports.Reservation
	carriers []string // as --cluster lists them
}

// Start returns when every node is ready. The context bounds only the wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Launch(ctx, options)
	if err != nil {
		return nil, err
	}
	waiting, done := context.WithCancel(ctx)
	var telling sync.WaitGroup
	if options.Stalled != nil {
		telling.Go(func() { tellLastMessage(waiting, c.Nodes[0], options.Stalled) })
	}
	err = c.WaitReady(ctx)
	done()
	telling.Wait()
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// tellLastMessage goes by messages of every level, since a wait for open transactions is no warning. But a new
// warning comes first: a step that keeps failing logs its next start after each failure.
func tellLastMessage(ctx context.Context, p *Process, tell func(message string)) {
	const gap = 5 * time.Second
	for told, read := "", 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
		}
		var message string
		output, warned := p.Output(), false
		for line := range strings.Lines(output[min(read, len(output)):]) {
			head, text, _ := strings.Cut(strings.TrimSpace(line), " msg=")
			if warns := strings.HasSuffix(head, "level=WARN") || strings.HasSuffix(head, "level=ERROR"); warns || !warned {
				message, warned = text, warns
			}
		}
		read = strings.LastIndexByte(strings.TrimSpace(output), '\n') + 1 // so the last line has its turn, if no more come
		if message != told && message != "" {
			told = message
			tell(message)
		}
	}
}

// Launch is Start without the wait for the nodes.
func Launch(ctx context.Context, options Options) (*Cluster, error) {
	options.Nodes, options.AdminToken = cmp.Or(options.Nodes, 1), cmp.Or(options.AdminToken, rand.Text())
	if options.LogServers == 0 && !options.OwnLog && !options.CarriedLog && (options.Nodes > 1 || options.Tailers > 0) {
		return nil, errors.New("several nodes, or a tailer of its own, need a shared log: set LogServers to 1 or 3")
	}
	c := &Cluster{Dir: options.Dir, Secret: rand.Text(), options: options}
	for _, step := range []func(context.Context) error{c.makeFolder, c.startDatabases, c.startLog, c.startFollowers} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
	}
	return c, nil
}

func (c *Cluster) makeFolder(context.Context) (err error) {
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "levada-cluster-"); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	c.ConfigFile = filepath.Join(c.Dir, "levada.json")
	return os.WriteFile(c.ConfigFile, c.options.Config, 0o600)
}

func (c *Cluster) startDatabases(ctx context.Context) error {
	c.Upstream, c.Records = c.options.Upstream, c.options.Records
	var both errgroup.Group
	both.Go(func() (err error) {
		if c.Upstream == "" {
			if c.Postgres, c.Upstream, err = startPostgres(ctx, c.options.Postgres, "app"); err != nil {
				return err
			}
		}
		if c.options.Prepare == nil {
			return nil
		}
		return c.options.Prepare(ctx, c.Upstream)
	})
	if c.options.SeparateRecords {
		both.Go(func() (err error) {
			c.RecordPostgres, c.Records, err = startPostgres(ctx, localpg.Options{}, "records")
			return err
		})
	}
	return both.Wait()
}

func startPostgres(ctx context.Context, options localpg.Options, database string) (*localpg.Server, string, error) {
	server, err := localpg.Start(ctx, options)
	if err != nil {
		return nil, "", err
	}
	url, err := server.CreateDatabase(ctx, database)
	return server, url, err
}

func (c *Cluster) startLog(ctx context.Context) error {
	for c.options.CarriedLog && len(c.carriers) < 3 {
		addrs, err := c.ports.Addrs(2)
		if err != nil {
			return err
		}
		c.carriers = append(c.carriers, addrs[0]+addrs[1][strings.LastIndexByte(addrs[1], ':'):])
	}
	n := c.options.LogServers
	addrs, err := c.ports.Addrs(3 * n)
	if err != nil {
		return err
	}
	listens, admins, routes := addrs[:n], addrs[n:2*n], addrs[2*n:]
	for i, addr := range listens {
		p := c.newProcess(Log, i)
		p.Addr, p.Admin = addr, "admin:"+c.options.AdminToken+"@"+admins[i]
		p.Args = []string{"--name", p.Name, "--data", p.Data, "--admin", admins[i]}
		if len(routes) > 1 {
			p.Args = append(p.Args, "--route-listen", routes[i], "--routes", strings.Join(routes, ","))
		}
		if err := c.launch(p, &c.Logs); err != nil {
			return err
		}
	}
	return waitReady(ctx, c.Logs)
}

func (c *Cluster) startFollowers(context.Context) error {
	for i := range c.options.Tailers {
		p := c.newProcess(Tailer, i)
		p.Args = c.followerArgs(p)
		if err := c.launch(p, &c.Tailers); err != nil {
			return err
		}
	}
	for range c.options.Nodes {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	return nil
}

// Apply replaces the configuration's file, and puts its tables and rules in force as an operator would.
func (c *Cluster) Apply(ctx context.Context, config []byte, flags ...string) error {
	next := c.ConfigFile + ".next" // a process may be starting, and must read one whole file or the other
	if err := os.WriteFile(next, config, 0o600); err != nil {
		return err
	}
	if err := os.Rename(next, c.ConfigFile); err != nil {
		return err
	}
	return Command(ctx, c.options.Binary, c.Upstream, append([]string{"apply", "--config", c.ConfigFile, "--withdraw-all"}, flags...)...)
}

// Resume runs levada resume with the configuration file as it is.
func (c *Cluster) Resume(ctx context.Context, flags ...string) error {
	return Command(ctx, c.options.Binary, c.Upstream, append([]string{"resume", "--config", c.ConfigFile}, flags...)...)
}

// Standbys says which replicas of Postgres may be promoted, in the flags of levada standbys.
func (c *Cluster) Standbys(ctx context.Context, flags ...string) error {
	return Command(ctx, c.options.Binary, c.Upstream, append([]string{"standbys"}, flags...)...)
}

// allColumns spares a cluster's tables their lists of columns, as it serves only a developer or a test.
const allColumns = "LEVADA_ALL_COLUMNS=true"

// Command runs one of levada's commands on a database, as an operator would.
func Command(ctx context.Context, binary, upstream string, args ...string) error {
	command := exec.CommandContext(ctx, binary, args...)
	command.Env = append(os.Environ(), "LEVADA_UPSTREAM="+upstream, allColumns)
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}

// AddNode starts one more node, with an empty disk, and does not wait for it.
func (c *Cluster) AddNode() (*Process, error) {
	addrs, err := c.ports.Addrs(3)
	if err != nil {
		return nil, err
	}
	p := c.newProcess(Node, len(c.Nodes))
	p.Addr, p.Admin = addrs[0], "admin:"+c.options.AdminToken+"@"+addrs[1]
	p.Args = append(c.followerArgs(p), "--data", p.Data, "--admin", addrs[1])
	if len(c.Logs) > 0 || c.options.CarriedLog {
		p.Args = append(p.Args, "--peer-listen", addrs[2])
	}
	if c.options.CarriedLog {
		p.Args = append(p.Args, "--cluster", strings.Join(c.carriers, ","), "--name", c.carriers[p.Index])
	}
	if c.options.AnyQuery || !declaresQueries(c.options.Config) {
		p.Args = append(p.Args, "--any-query")
	}
	if len(c.Tailers) > 0 {
		p.Args = append(p.Args, "--no-tailer")
	}
	if c.Records != "" {
		p.Args = append(p.Args, "--records", c.Records)
	}
	return p, c.launch(p, &c.Nodes)
}

func declaresQueries(config []byte) bool {
	var settings struct{ Queries json.RawMessage }
	return json.Unmarshal(config, &settings) == nil && settings.Queries != nil
}

func (c *Cluster) followerArgs(p *Process) []string {
	args := []string{"--upstream", c.Upstream, "--config", c.ConfigFile}
	if len(c.Logs) == 0 {
		return args
	}
	servers := addresses(c.Logs)
	if c.options.ViaLog != nil {
		servers = c.options.ViaLog(p, servers)
	}
	return append(args, "--log", "nats://"+strings.Join(servers, ",nats://"))
}

func (c *Cluster) newProcess(role Role, index int) *Process {
	name := fmt.Sprintf("%s%d", role, index)
	return &Process{
		Role: role, Index: index, Name: name,
		Data: filepath.Join(c.Dir, name), LogFile: filepath.Join(c.Dir, name+".log"),
		Env: []string{
			"LEVADA_CLUSTER_SECRET=" + c.Secret, "LEVADA_ADMIN_TOKEN=" + c.options.AdminToken, "LEVADA_ALLOW_WEAK_SECRETS=true",
			allColumns,
		},
		binary: c.options.Binary,
	}
}

func (c *Cluster) launch(p *Process, list *[]*Process) error {
	if c.options.Tune != nil {
		c.options.Tune(p)
	}
	*list = append(*list, p)
	return p.Start()
}

// Addrs returns the address, as host:port, at which each node takes clients.
func (c *Cluster) Addrs() []string { return addresses(c.Nodes) }

func addresses(processes []*Process) []string {
	addrs := make([]string, len(processes))
	for i, p := range processes {
		addrs[i] = p.Addr
	}
	return addrs
}

// Processes returns the log servers, the tailers and the nodes.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Logs, c.Tailers, c.Nodes) }

// WaitReady waits until every process has been ready, and fails as soon as one has exited.
func (c *Cluster) WaitReady(ctx context.Context) error { return waitReady(ctx, c.Processes()) }

func waitReady(ctx context.Context, processes []*Process) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		all.Go(func() error { return p.WaitReady(ctx) })
	}
	return all.Wait()
}

// Stop ends every process, each before those that it depends on, and waits for them. Nodes do not drain.
func (c *Cluster) Stop() error {
	for _, tier := range [][]*Process{c.Nodes, c.Tailers, c.Logs} {
		var all sync.WaitGroup
		for _, p := range tier {
			all.Go(p.Interrupt)
		}
		all.Wait()
	}
	var errs []error
	for _, server := range []*localpg.Server{c.Postgres, c.RecordPostgres} {
		if server != nil {
			errs = append(errs, server.Stop())
		}
	}
	c.ports.Release()
	if c.options.Dir == "" && c.Dir != "" {
		errs = append(errs, os.RemoveAll(c.Dir))
	}
	return errors.Join(errs...)
}

var tookSlot = regexp.MustCompile(`time=(\S+) .*now holds the slot`)

// Holder returns the process that last took the slot, or nil.
func (c *Cluster) Holder() (holder *Process) {
	latest := ""
	for _, p := range slices.Concat(c.Tailers, c.Nodes) {
		for _, match := range tookSlot.FindAllStringSubmatch(p.Output(), -1) {
			if match[1] > latest {
				holder, latest = p, match[1]
			}
		}
	}
	return holder
}
