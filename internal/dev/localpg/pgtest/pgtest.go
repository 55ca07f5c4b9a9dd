// Package pgtest gives tests a real Postgres: one server for the test binary, and a fresh database for each test.
//
// A package that uses it needs
//
//	func TestMain(m *testing.M) { pgtest.Main(m) }
//
// Any goroutine may call it, so tests can be parallel.
package pgtest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

var (
	inMain    bool
	started   *localpg.Server
	databases atomic.Int64

	shared = sync.OnceValues(func() (_ *localpg.Server, err error) {
		started, err = start(localpg.Options{})
		return started, err
	})
)

// Main runs the tests, removes the shared server if one of them started it, and exits.
func Main(m *testing.M) {
	inMain = true
	code := m.Run()
	if started != nil {
		_ = started.Stop() // at worst a temporary folder stays
	}
	os.Exit(code)
}

// TimeZone is that of the tests' servers. It differs from UTC by hours and minutes, and often by a day, all year round.
const TimeZone = "Pacific/Marquesas"

func start(options localpg.Options) (*localpg.Server, error) {
	settings := map[string]string{"fsync": "off", "full_page_writes": "off", "shared_buffers": "64MB",
		"timezone": TimeZone}
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	return localpg.Start(context.Background(), options)
}

// Database makes an empty database on the shared server, runs the statements in it, and returns its URL.
// The database and its slots are dropped when the test ends.
func Database(t testing.TB, statements ...string) string {
	t.Helper()
	return DatabaseWith(t, "", statements...)
}

// DatabaseWith is Database with options of CREATE DATABASE, such as localpg.ByteOrder.
func DatabaseWith(t testing.TB, options string, statements ...string) string {
	t.Helper()
	if !inMain {
		t.Fatal("pgtest: add `func TestMain(m *testing.M) { pgtest.Main(m) }` to this package")
	}
	server, err := shared()
	if err != nil {
		t.Fatal(err)
	}
	name := fmt.Sprintf("test%d", databases.Add(1))
	tenants.Lock()
	tenants.active++
	tenants.Unlock()
	t.Cleanup(func() { release(server, name) })
	url, err := server.CreateDatabase(t.Context(), name, options)
	if err != nil {
		t.Fatal(err)
	}
	Exec(t, url, statements...)
	return url
}

// tenants are the databases of the shared server.
var tenants struct {
	sync.Mutex
	active int
	left   []string // whose tests are over
}

// release ends a database's sessions and slots, but drops it only once no other is in use. A drop waits for every
// backend of the server to take a signal, which one that is just then giving up on a lock can miss for good; and until
// the drop ends, no test can make a slot. Whatever fails here goes with the server.
func release(server *localpg.Server, name string) {
	exec := func(format, name string) {
		_ = server.Exec(context.Background(), "postgres", fmt.Sprintf(format, name))
	}
	exec("select pg_terminate_backend(pid) from pg_stat_activity where datname = '%s'", name)
	exec("select pg_terminate_backend(active_pid, 5000) from pg_replication_slots where database = '%s'", name)
	exec("select pg_drop_replication_slot(slot_name) from pg_replication_slots where database = '%s'", name)
	tenants.Lock()
	defer tenants.Unlock()
	tenants.left = append(tenants.left, name)
	tenants.active--
	if tenants.active == 0 {
		for _, name := range tenants.left {
			exec("drop database %s with (force)", name)
		}
		tenants.left = nil
	}
}

// Server starts a server for this test alone, which may stop it or need other settings.
func Server(t testing.TB, options localpg.Options) *localpg.Server {
	t.Helper()
	server, err := start(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Remove() })
	return server
}

// Standby starts a standby of a server, for this test alone.
func Standby(t testing.TB, of *localpg.Server, name string, options localpg.Options) *localpg.Server {
	t.Helper()
	standby, err := of.Standby(t.Context(), name, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = standby.Remove() })
	return standby
}

// Connect returns a connection that is closed when the test ends.
func Connect(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// Exec runs each of the statements as its own transaction. One may hold several, separated by semicolons.
func Exec(t testing.TB, url string, statements ...string) {
	t.Helper()
	conn := Connect(t, url)
	defer conn.Close(context.Background())
	for _, sql := range statements {
		if _, err := conn.Exec(context.Background(), sql); err != nil {
			t.Fatalf("%.200s: %v", sql, err)
		}
	}
}
