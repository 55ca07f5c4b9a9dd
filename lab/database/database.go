// Package database gives a run its Postgres: a private server that holds a workload's seeded rows.
//
// Seeded databases can be kept in a folder, the shelf. A run only ever gets a copy of one, so every run starts from the
// same rows, and any number of processes may share a shelf.
package database

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/workload"
)

// Name is the database that holds the workload.
const Name = "app"

// EngineRole is for Levada alone, so that Postgres's statistics tell its statements from the lab's. It is not named
// after Levada's schema, which would put that schema first on its search path.
const EngineRole = "levada_engine"

// DemoteSQL leaves EngineRole only what docs/postgres.md asks for, with which it cannot create the event trigger.
const DemoteSQL = "ALTER ROLE " + EngineRole + " NOSUPERUSER REPLICATION BYPASSRLS; GRANT postgres TO " + EngineRole

const library = "pg_stat_statements"

// Disposable has the settings for a server that the checker replays into.
var Disposable = map[string]string{
	"fsync": "off", "full_page_writes": "off", "wal_level": "replica", "max_wal_size": "1GB",
}

// While seeding, a crash costs only the seeding.
var seeding = map[string]string{
	"wal_level": "minimal", "max_wal_senders": "0", "fsync": "off", "full_page_writes": "off", "autovacuum": "off",
	"max_wal_size": "1GB", "min_wal_size": "32MB", "wal_recycle": "off", "wal_buffers": "64MB",
	"shared_buffers": "2GB", "max_parallel_maintenance_workers": "6",
}

// Commits are durable, as a user's are. WAL is kept small only because test machines have small disks.
var serving = map[string]string{
	"shared_buffers": "4GB", "max_connections": "1000", "max_wal_size": "4GB", "wal_compression": "lz4",
	"wal_buffers": "64MB", "jit": "off", "random_page_cost": "1.1",
}

// Source says which rows a database starts with.
type Source struct {
	Workload *workload.Workload
	Data     workload.Data
	Shelf    string // if empty, nothing is kept
	Log      *slog.Logger
}

// Start returns a server in options.Dir whose database Name is as the seed left it.
func (s Source) Start(ctx context.Context, options localpg.Options) (server *localpg.Server, err error) {
	settings := s.sized(serving)
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	if s.Shelf == "" {
		err = s.seed(ctx, options.Dir)
	} else {
		err = s.copyFromShelf(ctx, options.Dir)
	}
	if err != nil {
		return nil, err
	}
	settings["shared_preload_libraries"], settings[library+".track"] = library, "none"
	if server, err = start(ctx, options); err != nil {
		return nil, err
	}
	err = server.Exec(ctx, "postgres",
		fmt.Sprintf("CREATE ROLE %[1]s SUPERUSER LOGIN; ALTER ROLE %[1]s SET %s.track = 'top'", EngineRole, library))
	if err != nil {
		return nil, errors.Join(err, server.Stop())
	}
	return server, nil
}

// StartRecords returns an empty server, set up as for a workload.
func StartRecords(ctx context.Context, options localpg.Options) (*localpg.Server, error) {
	settings := maps.Clone(serving)
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	return start(ctx, options)
}

// start does without a setting that the installation refuses, if it is one that not every build of Postgres has.
func start(ctx context.Context, options localpg.Options) (*localpg.Server, error) {
	server, err := localpg.Start(ctx, options)
	for _, name := range []string{"wal_compression", "shared_preload_libraries"} {
		if value, set := options.Settings[name]; set && err != nil && strings.Contains(err.Error(), `"`+value+`"`) {
			slog.Warn("this build of Postgres lacks a feature, so the run is without it", name, value)
			delete(options.Settings, name)
			server, err = localpg.Start(ctx, options)
		}
	}
	return server, err
}

// EngineURL turns the URL of a server's own superuser into the one for Levada.
func EngineURL(url string) string { return strings.Replace(url, "//postgres@", "//"+EngineRole+"@", 1) }

func (s Source) copyFromShelf(ctx context.Context, dir string) error {
	seeded, err := s.Stock(ctx)
	if err != nil {
		return err
	}
	s.Log.Info("copying the seeded database", "to", dir)
	if err := copyCluster(ctx, seeded, dir); err != nil {
		return fmt.Errorf("copying the seeded database: %w", err)
	}
	return nil
}

// sized keeps a tiny run from taking the memory of a large one.
func (s Source) sized(settings map[string]string) map[string]string {
	settings = maps.Clone(settings)
	if s.Data.Scale < 0.05 {
		settings["shared_buffers"] = "512MB"
	}
	return settings
}

// Stock seeds the database unless the shelf has it, and returns its folder there.
func (s Source) Stock(ctx context.Context) (string, error) {
	dir := filepath.Join(s.Shelf, s.Workload.Fingerprint(s.Data))
	if err := os.MkdirAll(s.Shelf, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Create(dir + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	for waited := false; syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil; waited = true {
		if !waited {
			s.Log.Info("waiting for another process that is seeding", "dir", dir)
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
	}
	whole := filepath.Join(dir, "seeded")
	if _, err := os.Stat(whole); err == nil {
		return dir, nil
	}
	if err := errors.Join(os.RemoveAll(dir), s.seed(ctx, dir)); err != nil {
		return "", err
	}
	return dir, os.WriteFile(whole, nil, 0o644)
}

func (s Source) seed(ctx context.Context, dir string) error {
	start := time.Now()
	s.Log.Info("seeding", "scale", s.Data.Scale, "seed", s.Data.Seed)
	server, err := localpg.Start(ctx, localpg.Options{Dir: dir, Settings: s.sized(seeding)})
	if err != nil {
		return err
	}
	order := localpg.ByteOrder
	if s.Workload.HumanOrder {
		order = localpg.HumanOrder
	}
	url, err := server.CreateDatabase(ctx, Name, order)
	if err == nil {
		err = s.Workload.Seed(ctx, url, s.Data, s.Log)
	}
	if err != nil {
		return errors.Join(err, server.Remove())
	}
	s.Log.Info("seeded", "after", time.Since(start).Round(100*time.Millisecond))
	return server.Stop()
}

// copyCluster lets localpg make an empty cluster first, which shows where the data has to go and who must own it.
func copyCluster(ctx context.Context, seeded, dir string) error {
	empty, err := localpg.Start(ctx, localpg.Options{Dir: dir, Settings: Disposable})
	if err != nil {
		return err
	}
	empty.Kill()
	from, to := filepath.Join(seeded, "data"), empty.DataDir()
	if _, err := os.Stat(from); err != nil {
		from = filepath.Join(seeded, "moved", "data")
	}
	info, err := os.Stat(to)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	own := func(path string) error { return os.Chown(path, int(owner.Uid), int(owner.Gid)) }
	var files errgroup.Group
	files.SetLimit(8)
	err = fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, path)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		} else if entry.IsDir() {
			return errors.Join(os.Mkdir(target, 0o700), own(target))
		}
		files.Go(func() error { return errors.Join(copyFile(filepath.Join(from, path), target), own(target)) })
		return nil
	})
	return errors.Join(err, files.Wait())
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
