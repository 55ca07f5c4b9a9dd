package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/sys/redact"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

const reloadGap = 500 * time.Millisecond

// dev runs one node for the project in the working directory.
type dev struct {
	upstream, listen, admin, tokens string
	postgresPort                    int
	reset, keepSlot                 bool
	command                         []string

	env        project.Env
	reloader   *project.Reloader
	cluster    *devcluster.Cluster
	settings   devSettings                 // what the running node was started with
	auth       atomic.Pointer[auth.Config] // of those settings, for the goroutines that sign tokens
	hasBackend atomic.Bool
}

// devSettings is a configuration's text, and the variables that it names.
type devSettings struct {
	text []byte
	env  []string
}

func addDevAddresses(cmd *cobra.Command, listen, tokens *string) {
	cmd.Flags().StringVar(listen, "listen", "127.0.0.1:7700", "the `address` at which levada dev takes clients")
	cmd.Flags().StringVar(tokens, "tokens", "127.0.0.1:7702", "the `address` at which levada dev signs tokens for any user")
}

func devCommand() *cobra.Command {
	var d dev
	cmd := &cobra.Command{
		Use:   "dev [-- COMMAND]",
		Short: "Run Levada for your project, and follow your edits and migrations",
		Long: "Run a node for the project that levada init set up. Rules and queries are put in force when you save them,\n" +
			"and the types are written again after a migration. COMMAND, such as your app's server, runs beside it, with\n" +
			"DATABASE_URL and the configuration's secrets in its environment. Never point this at production.",
		Example: "  levada dev\n  levada dev -- npm run dev",
		RunE: func(cmd *cobra.Command, args []string) error {
			d.command = args
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP) // closing the terminal must drop the slot too
			defer stop()
			if err := d.run(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&d.upstream, "upstream", "", "the `URL` of your Postgres (default: a private one after init --sql, else DATABASE_URL)")
	addDevAddresses(cmd, &d.listen, &d.tokens)
	flags.StringVar(&d.admin, "admin", defaultAdmin, "the `address` of the admin page")
	flags.IntVar(&d.postgresPort, "postgres-port", 7703, "of the private Postgres")
	// This gives a clean database, and is off because it deletes the developer's rows. Turn it on to start again from
	// the project's SQL. It has no measured gain and no journal entry.
	flags.BoolVar(&d.reset, "reset", false, "delete the private Postgres with its rows, and make it afresh")
	// This saves copying the tables at the next start; the gain was not measured. It is off because a slot that nobody
	// reads keeps WAL until the disk is full. Turn it on if that copy is slow, and you will start again soon. See
	// journal/0572-one-install-and-a-dev-loop.md.
	flags.BoolVar(&d.keepSlot, "keep-slot", false,
		"keep the replication slot at the end: the next start copies nothing, but Postgres keeps WAL until then")
	return cmd
}

func (d *dev) run(ctx context.Context) error {
	p, err := project.Open(project.ConfigFile)
	if err != nil {
		return err
	}
	if d.env, err = project.ReadEnv(); err != nil {
		return err
	}
	forgetEnvironment()
	if err := cmp.Or(checkFree(d.listen, "listen"), checkFree(d.admin, "admin"), checkFree(d.tokens, "tokens")); err != nil {
		return err
	}
	if err := os.MkdirAll(project.DataDir, 0o700); err != nil {
		return err
	}
	d.reloader = &project.Reloader{Private: d.upstream == "" && p.SQL != "", Say: func(news string) { fmt.Println(news) }}
	if d.reloader.Private {
		private, err := d.startDatabase(ctx)
		if err != nil {
			return err
		}
		defer private.Stop()
		d.upstream = private.URL
	} else if d.reset {
		return errors.New("--reset is only for the private Postgres of levada init --sql; Levada never empties yours")
	} else if d.upstream == "" {
		if d.upstream, err = d.env.DatabaseURL(); d.upstream == "" {
			return cmp.Or(err, errNoDatabase)
		}
	}
	d.reloader.Upstream = d.upstream
	db, err := pg.New(d.upstream, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	if err := install.CheckServer(ctx, db); err != nil {
		return err
	}
	if err := refuseIfInUse(ctx, db); err != nil {
		return err
	}
	if err := d.reloader.Reload(ctx, false); err != nil {
		return err
	}
	if !d.keepSlot && !d.reloader.Private {
		defer dropSlot(db)
	}
	if err := d.startNode(ctx); err != nil {
		return err
	}
	return errors.Join(d.serve(ctx, db), d.cluster.Stop())
}

func (d *dev) startDatabase(ctx context.Context) (*project.PrivateDatabase, error) {
	dir := filepath.Join(project.DataDir, "postgres")
	if err := checkFree("127.0.0.1:"+strconv.Itoa(d.postgresPort), "postgres-port"); err != nil {
		return nil, err
	}
	if d.reset { // the node's copy and log belong to the database that goes
		if err := errors.Join(os.RemoveAll(dir), os.RemoveAll(filepath.Join(project.DataDir, "node0"))); err != nil {
			return nil, err
		}
	}
	return project.StartDatabase(ctx, dir, d.postgresPort)
}

// refuseIfInUse protects a database that another Levada serves. Rules are stored in Postgres, so each save would change
// them for that installation's users too.
func refuseIfInUse(ctx context.Context, db *pg.DB) error {
	err := install.New(db).Alone(ctx, time.Second, func() error { return nil })
	if errors.Is(err, pg.ErrSlotBusy) || errors.Is(err, install.ErrInUse) {
		return fmt.Errorf("another Levada%s is serving this database, and levada dev would change its rules: "+
			"stop it, or use a database of your own", slotHolder(ctx, db))
	}
	return err
}

// slotHolder says where the slot's holder is, as in ", at 10.0.0.7,". It returns "" if that is not known.
func slotHolder(ctx context.Context, db *pg.DB) string {
	slots, _ := inspect.Slots(ctx, db)
	for _, slot := range slots {
		if slot.Ours && slot.Owner != "" {
			return ", at " + slot.Owner + ","
		}
	}
	return ""
}

// dropSlot keeps a developer who does not come back from filling their database's disk with WAL.
func dropSlot(db *pg.DB) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	err := epochs.DropUnusedSlot(ctx, db)
	for errors.Is(err, pg.ErrSlotBusy) && ctx.Err() == nil { // the node's sessions take a moment to end
		time.Sleep(50 * time.Millisecond)
		err = epochs.DropUnusedSlot(ctx, db)
	}
	if err != nil {
		fmt.Printf("The replication slot may be left, and keep WAL; levada uninstall removes it: %v\n", redact.Error(err))
	}
}

// readSettings also makes any secret that is missing.
func (d *dev) readSettings() (devSettings, error) {
	text, err := textfile.Read(project.ConfigFile)
	if err != nil {
		return devSettings{}, err
	}
	if saved, err := project.ReadEnv(); err == nil { // a variable may have been added since the start
		d.env.Add(saved)
	}
	if err := d.env.Check(text); err != nil {
		return devSettings{}, err
	}
	made, err := d.env.MakeSecrets(text)
	if err != nil {
		return devSettings{}, err
	}
	for _, name := range made {
		fmt.Printf("Made a secret, and kept it as %s in %s.\n", name, project.SecretsFile)
	}
	c, err := config.Parse(project.ConfigFile, text, d.env.Lookup)
	if err != nil {
		return devSettings{}, err
	}
	d.auth.Store(&c.Auth)
	d.hasBackend.Store(c.Mutators.URL != "")
	return devSettings{text, d.env.Used(text)}, nil
}

func (d *dev) startNode(ctx context.Context) (err error) {
	if d.settings, err = d.readSettings(); err != nil {
		return err
	}
	// The token is where levada status and levada explain look for it.
	o := devcluster.Options{Config: d.settings.text, Dir: project.DataDir, Upstream: d.upstream, AnyQuery: true}
	if o.AdminToken, err = admin.EnsureToken(project.DataDir); err != nil {
		return err
	}
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	o.Tune = func(p *devcluster.Process) {
		p.SetAddrs(d.listen, d.admin)
		p.Env, p.Args = append(p.Env, d.settings.env...), append(p.Args, "--config", project.ConfigFile, "--write-connections", "4")
		_ = os.Remove(p.LogFile) // so that it has only this run's messages
	}
	o.Stalled = reportStall
	fmt.Println("Copying your tables …")
	d.cluster, err = devcluster.Start(ctx, o)
	return err
}

// serve runs until the context, the node or the user's command ends.
func (d *dev) serve(ctx context.Context, db *pg.DB) error {
	listener, err := net.Listen("tcp", d.tokens)
	if err != nil {
		return err
	}
	tokens := &http.Server{Handler: project.TokenHandler(d.auth.Load), ReadHeaderTimeout: 10 * time.Second}
	go tokens.Serve(listener)
	defer tokens.Close()

	node := d.cluster.Nodes[0]
	logged := int64(len(node.Output()))
	d.greet(node)
	ctx, stop := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	helpers.Go(func() { followLog(ctx, node.LogFile, logged, reportTrouble) })
	helpers.Go(func() { d.followGrants(ctx, db) })
	if len(d.command) > 0 {
		env := append([]string{"DATABASE_URL=" + cmp.Or(d.ownURL(), d.upstream)}, d.settings.env...)
		helpers.Go(func() { stop(runBeside(ctx, d.command, env...)) })
	}
	stop(d.followEdits(ctx, node))
	helpers.Wait()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// ownURL returns the app's DATABASE_URL as it was given, with its ORM's options, unless another database is in use.
func (d *dev) ownURL() string {
	if direct, _ := d.env.DatabaseURL(); d.upstream != direct {
		return ""
	}
	url, _ := d.env.Lookup("DATABASE_URL")
	return url
}

func (d *dev) greet(node *devcluster.Process) {
	postgres := d.upstream
	if !d.reloader.Private {
		postgres = redact.URLs(postgres)
	}
	fmt.Printf("\n  postgres  %s\n  clients   ws://%s/sync\n  admin     http://%s\n", postgres, node.Addr, node.Admin)
	if d.auth.Load().Secret != "" {
		fmt.Printf("  tokens    http://%s/token?user=1\n", d.tokens)
	}
	fmt.Print("\nLevada is ready, and follows your edits and migrations. Ctrl-C stops it.\n")
}

// followGrants says each missing grant once. A backend or its role may be added at any time.
func (d *dev) followGrants(ctx context.Context, db *pg.DB) {
	said := map[pg.Need]bool{}
	for look := time.Tick(5 * time.Second); ; {
		if d.hasBackend.Load() {
			missing, _ := inspect.MissingGrants(ctx, db) // followEdits says if Postgres is out of reach
			for _, need := range missing {
				if !said[need] {
					fmt.Println("Note:", need)
				}
				said[need] = true
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-look:
		}
	}
}

// followEdits says each problem once, and says when it is gone.
func (d *dev) followEdits(ctx context.Context, node *devcluster.Process) error {
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-node.Exited():
			return fmt.Errorf("the node has exited; its output ends:\n%s", node.Tail())
		case <-time.After(reloadGap):
		}
		err := d.reloader.Reload(ctx, true)
		if err == nil {
			err = d.restartIfNeeded(ctx, node)
		}
		problem := ""
		if err != nil {
			problem = redact.Error(err).Error()
		}
		switch {
		case problem == said || ctx.Err() != nil:
		case problem == "":
			fmt.Println("All is well again.")
		default:
			fmt.Printf("\n%s\nUntil that is mended, the node keeps the rules and queries that it had.\n", strings.TrimSpace(problem))
		}
		said = problem
	}
}

func (d *dev) restartIfNeeded(ctx context.Context, node *devcluster.Process) error {
	next, err := d.readSettings()
	if err != nil || project.StartupSettings(next.text) == project.StartupSettings(d.settings.text) {
		return err
	}
	d.settings, node.Env = next, append(node.Env, next.env...)
	node.Interrupt()
	if err := node.Restart(ctx); err != nil {
		return err
	}
	fmt.Println("Restarted the node with the new settings.")
	return nil
}

var (
	trouble = regexp.MustCompile(`^time=\S+ level=(?:WARN|ERROR) msg=(.*)`)
	// forOperators matches the warnings that ask for levada apply or levada resume, which levada dev runs itself.
	forOperators = regexp.MustCompile(`\blevada (apply|resume)\b`)
)

// reportTrouble prints the node's warnings and errors, and the undeclared queries that it serves.
func reportTrouble(line string) {
	reportUndeclared(line)
	if match := trouble.FindStringSubmatch(line); match != nil && !forOperators.MatchString(line) {
		fmt.Println("The node says:", match[1])
	}
}
