package localpg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// Standby starts a physical standby of the running server, with its settings unless the options have others. The name
// is the standby's in synchronous_standby_names, and that of its slot on the server.
func (s *Server) Standby(ctx context.Context, name string, options Options) (*Server, error) {
	settings := map[string]string{}
	maps.Copy(settings, s.options.Settings)
	delete(settings, "synchronous_standby_names") // once promoted, it must not wait for itself
	settings["primary_conninfo"] = s.URL("postgres") + "&application_name=" + name
	settings["primary_slot_name"] = name
	settings["hot_standby_feedback"] = "on"
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	if options.Bin == "" {
		options.Bin = s.options.Bin
	}
	standby, err := prepare(options)
	if err != nil {
		return nil, err
	}
	if err = s.backUp(ctx, name, standby); err == nil {
		err = standby.launch(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, standby.Stop())
	}
	return standby, nil
}

// backUp does the work of pg_basebackup, which not every installation has. The slot keeps the WAL for it.
func (s *Server) backUp(ctx context.Context, slot string, to *Server) error {
	conn, err := pgx.Connect(ctx, s.URL("postgres"))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx,
		"select pg_create_physical_replication_slot($1, true), pg_backup_start('standby', true)", slot)
	if err != nil {
		return err
	}
	leftEmpty := []string{"pg_wal", "pg_replslot", "pg_dynshmem"}
	leftOut := []string{"postmaster.pid", "postgresql.auto.conf"}
	if err := to.copyTree(s.DataDir(), to.DataDir(), leftEmpty, leftOut); err != nil {
		return fmt.Errorf("copying the data for a standby: %w", err)
	}
	var label string
	if err := conn.QueryRow(ctx, "select labelfile from pg_backup_stop(false)").Scan(&label); err != nil {
		return err
	}
	return errors.Join(to.writeFile("backup_label", label), to.writeFile("standby.signal", ""))
}

// copyTree makes a copy that belongs to the server's owner.
func (s *Server) copyTree(from, to string, leftEmpty, leftOut []string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(to, name)
		switch {
		case err != nil || slices.Contains(leftOut, name):
		case entry.IsDir():
			err = errors.Join(os.MkdirAll(path, 0o700), s.own(path))
		default:
			if err = copyFile(filepath.Join(from, name), path); err == nil {
				err = s.own(path)
			}
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // the server removed it meanwhile, and so will the replay of its WAL
			return nil
		case err == nil && slices.Contains(leftEmpty, name):
			return fs.SkipDir
		}
		return err
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// Promote turns a standby into a primary on a new timeline, and returns once it takes writes.
func (s *Server) Promote(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	// Waiting inside pg_promote holds a snapshot, which the replay that comes before the promotion may have to cancel.
	if err := s.Exec(ctx, "postgres", "select pg_promote(false)"); err != nil {
		return err
	}
	for {
		err := s.Exec(ctx, "postgres", "do $$ begin assert not pg_is_in_recovery(), 'still a standby'; end $$")
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("the promotion timed out: %w", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// TakeOver promotes a stopped standby, and moves it to the port of its stopped primary. It first takes from the
// primary's disk the slots whose names match a pattern, which need the standby to have kept their WAL.
func (s *Server) TakeOver(ctx context.Context, primary *Server, slots string) error {
	const folder = "pg_replslot"
	found, err := filepath.Glob(filepath.Join(primary.DataDir(), folder, slots))
	for _, from := range found {
		to := filepath.Join(s.DataDir(), folder, filepath.Base(from))
		state := filepath.Join(to, "state")
		err = errors.Join(err, os.Mkdir(to, 0o700), s.own(to),
			copyFile(filepath.Join(from, "state"), state), s.own(state))
	}
	// Without these a slot must wait for a quiet moment in the WAL, and silently skips every commit until then.
	snapshots, _ := filepath.Glob(filepath.Join(primary.DataDir(), "pg_logical", "snapshots", "*.snap"))
	for _, from := range snapshots {
		to := filepath.Join(s.DataDir(), "pg_logical", "snapshots", filepath.Base(from))
		err = errors.Join(err, os.RemoveAll(to), copyFile(from, to), s.own(to))
	}
	for _, step := range []func(context.Context) error{s.Restart, s.Promote} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err != nil {
		return err
	}
	s.Shutdown()
	s.options.Port = primary.options.Port
	return s.launch(ctx)
}
