package follow

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
)

const (
	clusterSecret = "a secret"

	schema = `create table item (id int8 primary key, n int8, body text);
		insert into item values (0, 0);
		create function grow(by int8) returns int8 language sql as $$
			with counted as (update item set n = n + by where id = 0 returning n),
			added as (insert into item select id, 0, md5(id::text) from counted, generate_series(n - by + 1, n) id)
			select n from counted $$;
		select grow(100)`
)

func database(url string) *pg.DB {
	db, err := pg.New(url, []pg.Table{{Name: "item"}}, nil)
	if err != nil {
		panic(err)
	}
	return db
}

// world is a database, a log and tailers.
type world struct {
	t       testing.TB
	url     string
	servers []*process
	urls    string
	tailers []*process
}

func installedWorld(t testing.TB, url string) *world {
	pgtest.Exec(t, url, schema)
	_, err := install.New(database(url)).Install(t.Context())
	must(t, err)
	return &world{t: t, url: url}
}

func newWorld(t *testing.T, servers int) *world {
	t.Parallel()
	return startWorld(t, pgtest.Database(t), servers)
}

// startWorld starts so many log servers, and a tailer.
func startWorld(t testing.TB, url string, servers int) *world {
	w := installedWorld(t, url)
	w.servers, w.urls = startLogServers(t, servers)
	w.addTailer()
	return w
}

func (w *world) addTailer() *process {
	w.tailers = append(w.tailers, startProcess(w.t, role{Upstream: w.url, Log: w.urls}))
	return w.tailers[len(w.tailers)-1]
}

func (w *world) connect() *changelog.Log {
	log, err := changelog.Connect(changelog.Config{URLs: w.urls, Secret: clusterSecret, Logger: testLogger(w.t)})
	must(w.t, err)
	w.t.Cleanup(log.Close)
	return log
}

func (w *world) node() *node { return startNode(w.t, w.url, w.t.TempDir(), w.connect()) }

// current returns a new node that has begun.
func (w *world) current() *node {
	n := w.node()
	n.awaitCount(1)
	return n
}

func (w *world) restart(n *node) *node {
	n.stop()
	return startNode(w.t, w.url, n.dir, w.connect())
}

// alone starts what one process runs when it is given no log.
func (w *world) alone(dir string) (n *node, stop func()) {
	server, err := changelog.StartServer(changelog.ServerConfig{Dir: dir + "/log", Logger: testLogger(w.t)})
	must(w.t, err)
	log, err := changelog.Connect(changelog.Config{Server: server, Logger: testLogger(w.t)})
	must(w.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var tailer sync.WaitGroup
	tailer.Go(func() {
		if err := changelog.RunTailer(ctx, changelog.TailerConfig{Log: log, Installation: install.New(database(w.url))}); err != nil {
			w.t.Error(err)
		}
	})
	n = startNode(w.t, w.url, dir, log)
	stop = sync.OnceFunc(func() {
		n.stop()
		cancel()
		tailer.Wait()
		log.Close()
		server.Close()
	})
	w.t.Cleanup(stop)
	return n, stop
}

func (w *world) number(sql string, args ...any) (n int64) {
	w.t.Helper()
	conn, err := pgx.Connect(w.t.Context(), w.url)
	must(w.t, err)
	defer conn.Close(w.t.Context())
	must(w.t, conn.QueryRow(w.t.Context(), sql, args...).Scan(&n))
	return n
}

// grow adds rows in one commit, and returns how many there are then.
func (w *world) grow(by int) int64 { return w.number("select grow($1)", by) }

// write commits at a steady pace until the test ends.
func (w *world) write(every time.Duration) {
	conn := pgtest.Connect(w.t, w.url)
	var writer sync.WaitGroup
	writer.Go(func() {
		for ticker := time.NewTicker(every); w.t.Context().Err() == nil; <-ticker.C {
			if _, err := conn.Exec(context.Background(), "select grow(1)"); err != nil {
				w.t.Error(err)
				return
			}
		}
	})
	w.t.Cleanup(writer.Wait)
}

// awaitConfirmed waits until the slot can no longer give a node what follows its version.
func (w *world) awaitConfirmed(version uint64) {
	await(w.t, "the slot to move on", func() bool {
		time.Sleep(100 * time.Millisecond)
		return w.number(`select count(*) from pg_replication_slots
			where database = current_database() and not temporary and confirmed_flush_lsn - '0/0' > $1`, version) > 0
	})
}
