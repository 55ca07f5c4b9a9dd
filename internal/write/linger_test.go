package write

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Eight sessions take turns at one row, so each gets it about every 2 s.
func TestAWriteGetsARowForWhichOthersAlwaysQueue(t *testing.T) {
	f := newFixture(t, "INSERT INTO event VALUES (1, 0)")
	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for range 8 {
		conn := pgtest.Connect(t, f.url)
		workers.Go(func() {
			for ctx.Err() == nil {
				_, _ = conn.Exec(t.Context(), "SELECT FROM event FOR UPDATE; SELECT pg_sleep(0.25)")
			}
		})
	}
	f.until("they queue", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "7"
	})
	limited, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	write := pending{write: ops(1, `{"update": "event", "row": {"id": 1, "n": 1}}`), schema: ruled}
	w := f.node(Config{})
	go w.Run(ctx)
	_ = w.settle(limited, ticket{Client: "a", Issued: time.Now(), ID: 1}, write)
	if f.value("SELECT n FROM event") != "1" {
		t.Error("the write never got its row")
	}
}

func TestAWriteThatLingersGivesWayToAMigration(t *testing.T) {
	f := newFixture(t, "INSERT INTO event VALUES (1, 0)")
	migration := pgtest.Connect(t, f.url)
	w := f.node(Config{})
	go w.Run(t.Context())
	if _, err := migration.Exec(t.Context(), "BEGIN; UPDATE event SET n = 5"); err != nil {
		t.Fatal(err)
	}
	q, _ := f.open(w, "a")
	q.Submit(ops(1, `{"update": "event", "row": {"id": 1, "n": 1}}`), personOne)
	f.until("Postgres has looked for a deadlock of the write's", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' "+
			"AND xact_start < now() - interval '2.1 s'") == "1"
	})
	if _, err := migration.Exec(t.Context(), "ALTER TABLE event ADD more int; COMMIT"); err != nil {
		t.Fatal(err)
	}
	f.untilLast("a", "1")
	f.want("SELECT n FROM event", "1")
}
