package follow

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/row"
)

// alsoSync adds the table extra, whose first two columns are numbers.
func (w *world) alsoSync(ddl string) {
	pgtest.Exec(w.t, w.url, ddl)
	db, err := pg.New(w.url, []pg.Table{{Name: "item"}, {Name: "extra"}}, nil)
	must(w.t, err)
	_, err = install.New(db).Apply(w.t.Context(), func(*row.Schema) error { return nil })
	must(w.t, err)
}

// sumOfExtra returns that of the table's second column, and the count of the same version.
func (n *node) sumOfExtra() (sum, count int64) {
	snapshot, schema := n.copy.Snapshot(), n.copy.Origin().Epoch.Schema
	defer snapshot.Release()
	reader := snapshot.Reader()
	cursor := reader.Scan(schema.Table("extra").Indexes[0], nil, []byte{0xff}, false)
	for r, ok := cursor.Next(); ok; r, ok = cursor.Next() {
		sum += r.Row.Cell(1).Int()
	}
	cursor.Close()
	item := schema.Table("item")
	counter, _ := reader.Get(item, item.AppendKeySortKey(nil, row.Row{}.Append(row.AppendInt(nil, 0))))
	count = counter.Row.Cell(1).Int()
	must(n.t, reader.Close())
	return sum, count
}

// Each turn also changes the rows that it then truncates, which a copy without them could not apply.
func TestACopyIsMadeWhileAJobKeepsTruncatingATable(t *testing.T) {
	t.Parallel()
	const plain = "create table extra (id int8 primary key, n int8)"
	for name, c := range map[string]struct{ ddl, truncated string }{
		"table":  {plain, "extra"},
		"polled": {plain + "; " + dropEventTriggers, "extra"},
		"partition": {plain + ` partition by list (id); create table top partition of extra for values in (1);
			create table rest partition of extra default; insert into rest values (2, 0)`, "top"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := installedWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres")) // the job would slow others' slots
			w.alsoSync(c.ddl)
			conn := pgtest.Connect(t, w.url)
			var job sync.WaitGroup
			t.Cleanup(job.Wait)
			job.Go(func() {
				for t.Context().Err() == nil {
					if _, err := conn.Exec(context.Background(), fmt.Sprintf(`lock %s; update %[1]s set n = 0; delete from %[1]s;
						truncate %[1]s; insert into %[1]s select 1, grow(1); select pg_sleep(0.7)`, c.truncated)); err != nil {
						t.Error(err)
						return
					}
				}
			})
			n, _ := w.alone(t.TempDir())
			n.awaitCount(101)
			if sum, count := n.sumOfExtra(); sum != count {
				t.Errorf("the truncated table is of turn %d, and the other of turn %d", sum, count)
			}
			n.awaitCount(n.state().count + 1)
			n.want(0, 1, 0)
		})
	}
}

const dropEventTriggers = `do $$ declare name text; begin
	for name in select evtname from pg_event_trigger loop execute format('drop event trigger %I', name); end loop; end $$`

// The first try fails at the last row of extra, which is too long. By then the rows before it have filled a batch, so item
// has been saved. Some rows change between the two tries, and so move within their table.
func TestAFirstCopyGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	w := installedWorld(t, pgtest.Server(t, localpg.Options{Settings: map[string]string{"max_connections": "25"}}).URL("postgres")) // one worker
	w.alsoSync(`create table extra (id int8 primary key, n int8, long text);
		insert into extra select i, 1, repeat('y', case i when 3 then 33 else 25 end << 20) from generate_series(1, 3) i;
		insert into extra select generate_series(4, 2000); delete from extra where id > 3 -- the larger table is read last`)
	w.servers, w.urls = startLogServers(t, 1)
	w.addTailer()
	f, err := Open(Config{Dir: t.TempDir(), Upstream: database(w.url), Log: w.connect(), Logger: testLogger(t)})
	must(t, err)
	current, err := f.awaitPostgres(t.Context())
	must(t, err)
	if _, err := f.fetcher.Replace(t.Context(), current.origin, current.secret, ErrNewEpoch); err == nil {
		t.Fatal("the first try succeeded")
	}
	must(t, f.Close())
	w.number("with gone as (delete from item where id > 90) update item set n = 90 where id = 0 returning n")
	count := w.grow(5)

	n := startNode(t, w.url, f.config.Dir, w.connect())
	n.awaitCount(count)
	n.want(0, 1, 0)
	if sum, _ := n.sumOfExtra(); sum != 3 || n.state().count != count {
		t.Errorf("it has the sum %d and the count %d; want 3 and %d", sum, n.state().count, count)
	}
	const extra, shadow = 3, 2 // the backfill may have begun, and waits at the third row
	if read, scans := n.Stats()["postgres_rows"], n.Stats()["postgres_scans"]; scans == 0 || read > extra+shadow+scans*(count+1+extra+shadow) {
		t.Errorf("it read %d rows and keys, in a copy and %d scans", read, scans)
	}
}
