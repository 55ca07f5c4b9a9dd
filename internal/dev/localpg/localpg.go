// Package localpg runs a private Postgres, for development, tests and the lab.
//
// The server is a child of this process and, on Linux, does not outlive it. It needs only initdb and postgres. It
// trusts every connection, so it listens on loopback unless told otherwise. URL and CreateDatabase may be called from
// any goroutine; the methods that start and stop a Server, from one at a time.
package localpg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/ports"
)

// Options are the choices for a Server. The zero value is a throwaway server on a free loopback port.
type Options struct {
	Dir      string            // for the data and the log, reused if it has them; by default a new temporary folder
	Bin      string            // the folder of initdb and postgres; by default, what FindBinaries gives
	Listen   string            // the one address to listen on; whoever can reach it is trusted
	Port     int               // by default a free one, which Restart keeps
	Settings map[string]string // as in postgresql.conf
}

// Server is a private Postgres, whose superuser is "postgres".
type Server struct {
	options Options
	owner   *syscall.Credential // nil unless we are root, as whom Postgres refuses to run
	dir     string              // options.Dir, or a stand-in for it that the owner can reach
	lock    *os.File            // on dir, if that is temporary
	pid     atomic.Int64
	ports   ports.Reservation
	process *process
}

const loopback = "127.0.0.1"

var defaultSettings = map[string]string{
	"wal_level":               "logical",
	"max_connections":         "300",
	"max_wal_senders":         "100",
	"max_replication_slots":   "100",
	"track_commit_timestamp":  "on",
	"max_slot_wal_keep_size":  "20GB",
	"unix_socket_directories": "",
	"timezone":                "UTC",
}

// Start makes a database cluster if there is none, and returns once it accepts connections.
func Start(ctx context.Context, options Options) (*Server, error) {
	s, err := prepare(options)
	if err != nil {
		return nil, err
	}
	if _, err = os.Stat(filepath.Join(s.DataDir(), "PG_VERSION")); err != nil {
		err = s.initialize(ctx)
	}
	if err == nil {
		err = s.launch(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	return s, nil
}

func (s *Server) launch(ctx context.Context) (err error) {
	if s.options.Port == 0 {
		if s.options.Port, err = s.ports.Port(); err != nil {
			return err
		}
	}
	settings := maps.Clone(defaultSettings)
	maps.Copy(settings, s.options.Settings)
	settings["listen_addresses"], settings["port"] = s.options.Listen, strconv.Itoa(s.options.Port)
	var conf strings.Builder
	for name, value := range settings {
		fmt.Fprintf(&conf, "%s = '%s'\n", name, strings.ReplaceAll(value, "'", "''"))
	}
	err = errors.Join(
		s.writeFile("postgresql.conf", conf.String()),
		s.writeFile("pg_hba.conf", "host all all all trust\nhost replication all all trust\n"))
	if err != nil {
		return err
	}
	if s.process, err = spawn(s.command(context.Background(), "postgres", "-D", s.DataDir()), s.LogFile()); err != nil {
		return err
	}
	s.pid.Store(int64(s.process.pid))
	for !s.accepting(ctx) {
		select {
		case <-s.process.exited:
			log, _ := os.ReadFile(s.LogFile())
			return fmt.Errorf("postgres stopped while starting; its log ends:\n%s", log[max(0, len(log)-2000):])
		case <-ctx.Done():
			return fmt.Errorf("waiting for postgres: %w", ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// accepting also checks that the server on our port is ours.
func (s *Server) accepting(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, s.URL("postgres"))
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	var dir string
	return conn.QueryRow(ctx, "show data_directory").Scan(&dir) == nil && dir == s.DataDir()
}

// URL returns the superuser's address for a database. The database "postgres" always exists.
func (s *Server) URL(database string) string {
	host := s.options.Listen
	if host == "*" || host == "0.0.0.0" {
		host = loopback
	}
	address := url.URL{Scheme: "postgres", User: url.User("postgres"), Path: "/" + database,
		RawQuery: "sslmode=disable", Host: net.JoinHostPort(host, strconv.Itoa(s.options.Port))}
	return address.String()
}

// Port returns the port that the server listens on.
func (s *Server) Port() int { return s.options.Port }

// PID returns the id of the postmaster, the parent of the server's other processes. Any goroutine may call it.
func (s *Server) PID() int { return int(s.pid.Load()) }

// DataDir returns the folder of the database cluster.
func (s *Server) DataDir() string { return filepath.Join(s.dir, "data") }

// LogFile returns the path of the server's log.
func (s *Server) LogFile() string { return filepath.Join(s.dir, "postgres.log") }

// Exec runs statements in a database as the superuser, on a connection of their own.
func (s *Server) Exec(ctx context.Context, database, sql string) error {
	conn, err := pgx.Connect(ctx, s.URL(database))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql)
	return err
}

// CreateDatabase makes a database unless it exists, and returns its URL. The options are those of CREATE DATABASE.
func (s *Server) CreateDatabase(ctx context.Context, name string, options ...string) (string, error) {
	const duplicateDatabase = "42P04"
	err := s.Exec(ctx, "postgres", "create database "+pgx.Identifier{name}.Sanitize()+" "+strings.Join(options, " "))
	if failure := (interface{ SQLState() string })(nil); errors.As(err, &failure) &&
		failure.SQLState() == duplicateDatabase {
		err = nil
	}
	return s.URL(name), err
}

// Options of CreateDatabase for a default collation other than the server's, which is ICU's en-US.
const (
	HumanOrder = "template template0 locale_provider icu icu_locale 'und'"
	ByteOrder  = "template template0 locale_provider libc locale 'C'"
)

// Stop ends the server for good. A temporary folder is removed; Options.Dir is left, cleanly shut down.
func (s *Server) Stop() error {
	if s.options.Dir == "" {
		return s.Remove()
	}
	s.Shutdown()
	s.ports.Release()
	return nil
}

// Remove ends the server and deletes its data, also from Options.Dir.
func (s *Server) Remove() error {
	s.Kill()
	s.ports.Release()
	defer s.lock.Close()
	return errors.Join(os.RemoveAll(s.dir), os.RemoveAll(cmp.Or(s.options.Dir, s.dir)))
}

// Shutdown stops the server cleanly, and leaves its data for Restart.
func (s *Server) Shutdown() {
	if !s.process.end(syscall.SIGINT, time.Minute) {
		s.Kill()
	}
}

// Kill stops every process of the server at once, with no checkpoint, so that Restart has to recover from a crash.
func (s *Server) Kill() {
	if !s.process.end(syscall.SIGQUIT, 10*time.Second) {
		s.process.end(syscall.SIGKILL, time.Minute)
	}
}

// Restart starts the server again on the same port and data, after a Shutdown if it is still running.
func (s *Server) Restart(ctx context.Context) error {
	s.Shutdown()
	return s.launch(ctx)
}
