package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/pgurl"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/internal/sys/checked"
	"github.com/levada-sync/levada/internal/sys/phases"
	"github.com/levada-sync/levada/internal/write"
)

const (
	installRetry, secretPatience = time.Second, time.Second

	// predecessorPatience is how long a node without a shared log waits for the process that it replaces to leave.
	predecessorPatience = 10 * time.Second
)

// Run serves until the context ends or something fails that only the operator can mend, and then closes the node.
// Clients leave first, and the engine outlasts the ticks that feed it.
func (n *Node) Run(ctx context.Context) error {
	failure := make(chan error, 1)
	feed := newWorkerGroup(failure)
	n.outageUntil.Store(new(time.Now().Add(checkpointTime)))
	feed.start(func(context.Context) error {
		// Without the secret it could only refuse a returning client, which would then upload its hello again.
		for end := time.Now().Add(secretPatience); n.identity.Load() == nil && time.Now().Before(end); {
			time.Sleep(secretPatience / 100)
		}
		return n.gateway.Serve(n.listener)
	})
	feed.start(func(ctx context.Context) error { return watchFolder(ctx, n.options.Data) })
	feed.start(func(ctx context.Context) error { n.rooms.Run(ctx); return nil })
	n.startAdmin(feed)
	n.options.Logger.Info("listening for clients", "addr", n.Addr())
	feed.start(func(ctx context.Context) error { return n.follow(ctx, feed) })

	var err error
	select {
	case <-ctx.Done():
	case err = <-failure:
	}
	watch := phases.Start()
	n.gateway.Close()
	watch.End("sockets")
	feed.stop()
	watch.End("engine")
	n.close()
	watch.End("save")
	n.options.Logger.Info("stopped", "took", watch)
	return err
}

// follow starts the tailer only for the right database: a slot made in another would fill its disk.
func (n *Node) follow(ctx context.Context, feed *workerGroup) error {
	o := n.options
	if o.Records != "" {
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if err := record.CheckURL(brief, o.Records); err != nil {
			return err
		}
	}
	if err := tryLog(ctx, n.log, feed); err != nil {
		return err
	}
	n.starting.End("log")
	note := filepath.Join(o.Data, "upstream") // "ADDRESS DATABASE"
	text := checked.ReadFile(note)            // a new folder has none
	database, sameAddress := strings.CutPrefix(string(text), n.db.Address()+" ")
	if sameAddress && database != "" {
		n.installation.Remember(database)
		if n.schemaIsFromNote() {
			n.installation.FollowedHere()
		}
	}
	lastStart := filepath.Join(o.Data, "started")
	if kept := checked.ReadFile(lastStart); json.Valid(kept) {
		n.installation.LastStart = kept
	}
	n.installation.MayInstall = mayInstall(ctx, n.follower.Check)
	ours := n.follower.Database()
	n.installation.Had, n.installation.Known = n.follower.Schema, func(ctx context.Context) string { return cmp.Or(ours, n.log.Database(ctx)) }
	identity, err := o.install(ctx, n.installation, n.follower.Check)
	if err != nil {
		return err
	}
	if now := n.db.Address() + " " + identity.Database; now != string(text) && (sameAddress || n.noteMoved() == nil) {
		_ = checked.WriteFile(note, []byte(now)) // without it, such a restore only needs the folder to be emptied
	}
	_ = checked.WriteFile(lastStart, n.installation.LastStart) // without it, Postgres's note counts
	close(n.installed)
	n.identity.Store(&identity)
	if !o.NoTailer {
		tailer := o.tailerConfig(n.log, n.installation)
		feed.start(func(ctx context.Context) error { return changelog.RunTailer(ctx, tailer) })
		feed.start(func(ctx context.Context) error { logNeeds(ctx, n.installation, o.Logger); return nil })
	}
	if o.Log != "" {
		feed.start(n.balance)
		feed.start(n.place)
	}
	feed.start(n.watchHealth)
	feed.start(n.watchLogin)
	feed.start(func(ctx context.Context) error { n.writer.Run(ctx); return nil })
	n.starting.End("install")
	return n.follower.Run(phases.With(ctx, n.starting), n.engine)
}

// RunTailer stands by for the slot, or holds it, until the context ends.
func RunTailer(ctx context.Context, s Shared) error {
	s.Logger = cmp.Or(s.Logger, slog.Default())
	in, err := s.installation()
	if err != nil {
		return err
	}
	if s.Admin != "" {
		listener, err := net.Listen("tcp", s.Admin)
		if err != nil {
			return fmt.Errorf("%w: choose another --admin", err)
		}
		defer listener.Close()
		go admin.ServeTailer(ctx, listener, in, s.AdminToken)
	}
	log, err := changelog.Connect(s.LogConfig())
	if err != nil {
		return err
	}
	defer log.Close()
	in.MayInstall, in.Known = mayInstall(ctx, log.Check), log.Database
	failure := make(chan error, 1)
	workers := newWorkerGroup(failure)
	defer workers.stop()
	workers.start(func(ctx context.Context) error {
		if err := tryLog(ctx, log, workers); err != nil {
			return err
		}
		if _, err := s.install(ctx, in, nil); err != nil {
			return err
		}
		workers.start(func(ctx context.Context) error { logNeeds(ctx, in, s.Logger); return nil })
		return changelog.RunTailer(ctx, s.tailerConfig(log, in))
	})
	select {
	case <-ctx.Done():
		return nil
	case err := <-failure:
		return err
	}
}

func (s Shared) installation() (*install.Installation, error) {
	db, err := pg.New(s.Upstream, s.Config.UpstreamTables(), s.Logger)
	if err != nil {
		return nil, err
	}
	in := install.New(db)
	in.AppliesFile, in.StartReassigns = s.Log == "", s.Reassign
	in.PollForMigrations = s.Config.PollForMigrations
	db.FailoverMayLoseWrites, db.KeepsAsking = s.Config.FailoverMayLoseWrites, true
	return in, nil
}

func (s Shared) tailerConfig(log *changelog.Log, in *install.Installation) changelog.TailerConfig {
	return changelog.TailerConfig{
		Log: log, Installation: in, BackfillRate: s.BackfillRate, BatchGap: s.BatchGap, NoSecond: s.NoSecondTailer,
		Reinstall: func(ctx context.Context) error { return s.upgradeAgain(ctx, in) },
	}
}

// upgradeAgain follows a restore of Postgres's files from before an upgrade of Levada.
func (s Shared) upgradeAgain(ctx context.Context, in *install.Installation) error {
	if outdated, err := in.Outdated(ctx); outdated == "" {
		return err
	}
	if _, err := in.Install(ctx); err != nil {
		return err
	}
	s.Logger.Warn("the schema levada was an earlier release's, as after a restore; upgraded it again")
	for write.Install(ctx, s.Upstream) != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(installRetry):
		}
	}
	return nil
}

// LogConfig says how to reach the log.
func (s Shared) LogConfig() changelog.Config {
	return changelog.Config{
		URLs: s.Log, Creds: s.LogCreds, MaxBytes: s.LogMaxBytes,
		Secret: s.ClusterSecret, TLS: s.ClusterTLS, Logger: s.Logger,
	}
}

// install waits for Postgres, and fails on whatever is wrong with it or with the configuration. A process that belongs
// to another database, as check tells if there is one, fails before it has changed what other processes go by.
func (s Shared) install(
	ctx context.Context, in *install.Installation, check func(ctx context.Context, database string) error,
) (install.Identity, error) {
	var attempts pg.Attempts
	for warned := ""; ; {
		var identity install.Identity
		var outdated string
		err := in.CheckPath(ctx)
		if err == nil {
			outdated, err = in.Outdated(ctx)
		}
		if outdated != "" && check != nil {
			if err := check(ctx, outdated); err != nil {
				return identity, err
			}
		}
		if outdated != "" && s.Log == "" {
			identity, err = s.upgradeAlone(ctx, in)
		} else if err == nil {
			identity, err = in.Install(ctx)
		}
		if err == nil && check != nil {
			if err := check(ctx, identity.Database); err != nil {
				return identity, err
			}
		}
		if err == nil {
			err = s.configure(ctx, in, identity)
		}
		if err == nil {
			err = in.NoteStart(ctx)
		}
		if err == nil {
			err = write.Install(ctx, s.Upstream)
		}
		if err == nil {
			in.Remember(identity.Database)
		}
		if err = attempts.Judge(err); err == nil || endsStart(err) {
			return identity, err
		}
		if err.Error() != warned && ctx.Err() == nil {
			warned = err.Error()
			if errors.Is(err, errLogIsSilent) {
				s.Logger.Warn("waiting for the log", "error", err)
			} else {
				s.Logger.Warn("waiting for Postgres", "error", pgurl.Explain(err))
			}
		}
		select {
		case <-ctx.Done():
			return identity, ctx.Err()
		case <-time.After(installRetry):
		}
	}
}

var errLogIsSilent = errors.New("before a first installation, JetStream must say whether it carries another database's " +
	"changes, and it does not answer: most of its servers must run")

// mayInstall runs inside the installation's transaction, so it gives up before Postgres would end that for being idle.
func mayInstall(ctx context.Context, check func(ctx context.Context, database string) error) func(string) error {
	const patience = 5 * time.Second
	return func(database string) error {
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := check(brief, database); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		return errLogIsSilent
	}
}

func endsStart(err error) bool {
	return errors.As(err, new(rulesError)) || slices.ContainsFunc(
		[]error{pg.ErrSetup, errNotAlone, follow.ErrWrongDatabase, changelog.ErrWrongLog, changelog.ErrUnfit},
		func(kind error) bool { return errors.Is(err, kind) })
}

// tryLog fails if the log is unfit, before anything is installed in Postgres. If it cannot tell yet, the start goes on, since
// live batches need no JetStream, and one of the workers finds out.
func tryLog(ctx context.Context, log *changelog.Log, workers *workerGroup) error {
	err := log.Try(ctx)
	if errors.Is(err, changelog.ErrUnfit) {
		return err
	} else if err != nil {
		workers.start(log.AwaitFit)
	}
	return nil
}

var errNotAlone = errors.New("another process is serving this database under other tables or rules, or an earlier " +
	"release, and nothing was changed: stop it first, or give this node its --log; levada apply changes the rules of running nodes")

// alone makes a change if no other process serves the database.
func alone(ctx context.Context, in *install.Installation, change func() error) error {
	err := in.Alone(ctx, predecessorPatience, change)
	if errors.Is(err, pg.ErrSlotBusy) || errors.Is(err, install.ErrInUse) {
		return fmt.Errorf("%w (%w)", errNotAlone, err)
	}
	return err
}

// upgradeAlone is Install for a node with its own log. The earlier release can sync nothing after an upgrade, so that
// must not still be serving, and this node must not then exit over a mistake in its file.
func (s Shared) upgradeAlone(ctx context.Context, in *install.Installation) (identity install.Identity, _ error) {
	err := alone(ctx, in, func() (err error) {
		if err = in.CheckBeforeUpgrade(ctx, s.checkRules); err == nil {
			identity, err = in.Install(ctx)
		}
		return err
	})
	return identity, err
}

// rulesError is a mistake in the configuration's rules.
type rulesError struct{ error }

func (s Shared) checkRules(schema *row.Schema) error {
	if err := s.Config.CheckRules(schema); err != nil {
		return rulesError{err}
	}
	return nil
}

// configure settles whose tables and rules hold. A node with its own log must be the only process, and then applies its
// file, unless that could undo a levada apply. In a cluster the stored ones always stay, or nodes with old and new files
// would take turns.
func (s Shared) configure(ctx context.Context, in *install.Installation, identity install.Identity) error {
	if err := in.TakeStartReassigns(ctx); err != nil {
		return err
	}
	answers := len(in.Reassign.Names) > 0
	if len(in.Reassign.Names) < len(s.Reassign) {
		s.Logger.Warn("a --reassign that the last start had too says nothing more; take it out, and answer with levada apply --reassign")
	}
	switch {
	case identity.Schema != nil:
		return s.checkRules(identity.Schema)
	case !identity.Differs && !answers:
		return nil
	case s.Log == "" && (identity.Newer || !identity.Differs):
		return alone(ctx, in, func() error { return s.applyFile(ctx, in, identity.Database) })
	case s.Log == "": // it may have strayed beside others, whose slot it must not take
		if err := alone(ctx, in, func() error { return nil }); err != nil {
			return err
		}
	}
	s.Logger.Warn("this process's tables or rules are NOT in force, since Postgres has others; " +
		"if these are the right ones, run levada apply")
	return nil
}

// applyFile does nothing once Postgres has gone back to earlier rules. Nobody may have judged the file against the
// restored data, even if it has changed.
func (s Shared) applyFile(ctx context.Context, in *install.Installation, database string) error {
	var had *row.Schema
	if in.Had != nil {
		had = in.Had(database)
	}
	if err := in.CloseIfGoneBack(ctx, database, had); err != nil && !errors.Is(err, pg.ErrEpochEnded) {
		return err
	}
	closed, err := in.Closed(ctx)
	if err != nil {
		return err
	}
	if len(closed) > 0 {
		s.Logger.Warn("this process's tables and rules are NOT applied, since some are closed until you run levada apply",
			"closed", closed)
		return nil
	}
	applied, err := in.Apply(ctx, s.checkRules)
	if err != nil {
		return err
	}
	s.Logger.Info("applied the configuration's tables and rules", "changed", applied.Tables)
	for _, k := range applied.Dated {
		s.Logger.Warn("a query that the file changes or lacks is kept for older apps; levada apply --withdraw ends that",
			"query", k.Label, "until", k.End())
	}
	return nil
}

// lockFolder comes before anything in the folder is opened, because the embedded log has no lock of its own.
func lockFolder(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w: give --data a folder that this user may write", err)
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%w: give --data a folder that this user may write", err)
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another node is using the folder %s (%w): give each its own --data", dir, err)
	}
	// The folder has every synced row, and by default it is in the working directory, where git would add it.
	if ignore := filepath.Join(dir, ".gitignore"); !exists(ignore) && filepath.Clean(dir) != "." {
		if err := os.WriteFile(ignore, []byte("*\n"), 0o600); err != nil {
			lock.Close()
			return nil, err
		}
	}
	return func() { lock.Close() }, nil
}

// watchFolder fails once the folder has been emptied. Its locks are then gone, and the copy and the log can
// save nothing, while a new process starts afresh by itself.
func watchFolder(ctx context.Context, dir string) error {
	lock := filepath.Join(dir, "lock")
	for ticks := time.Tick(time.Second); ; {
		if _, err := os.Stat(lock); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the data folder %s was emptied while this node ran: start it again", dir)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// workerGroup is goroutines that are stopped together. It reports the first error from before that.
type workerGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	failure chan<- error
}

func newWorkerGroup(failure chan<- error) *workerGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &workerGroup{ctx: ctx, cancel: cancel, failure: failure}
}

func (s *workerGroup) start(run func(context.Context) error) {
	s.running.Go(func() {
		if err := run(s.ctx); err != nil && s.ctx.Err() == nil {
			select {
			case s.failure <- err:
			default:
			}
		}
	})
}

func (s *workerGroup) stop() {
	s.cancel()
	s.running.Wait()
}
