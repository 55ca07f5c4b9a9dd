//go:build knownbugs

package e2e

import (
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

var costlySales = app{
	ddl: `
CREATE TABLE sale (id int8 PRIMARY KEY, amount int8 NOT NULL);
INSERT INTO sale SELECT n, n % 100 FROM generate_series(1, 300000) n;`,
	config: `{"tables": {"sale": {}}, "rules": {"sale": {"read": true}}}`,
}

// costlySalesSince is within every budget, and costs some 30 ms once. Keeping it current costs nothing.
const costlySalesSince = `{"from": "sale", "where": ["id", ">", {"param": "since"}], "aggregate": ["sum", "amount"]}`

// A crowd arrives at a node, as after a restart or the death of another. Its queries are about a minute's work, once.
// The node may take its time, and may refuse some for now, but it must get through them. All settings are the defaults.
func TestACrowdOfCostlyQueriesIsAnswered(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil))) // each client logs each refusal
	w := start(t, costlySales, devcluster.Options{Tune: func(p *devcluster.Process) { p.Env = append(p.Env, "GOMAXPROCS=1") }})
	next := 0
	arrive := func(n int) (answered func() int) {
		var queries []*client.Query
		for range n {
			next++
			queries = append(queries, w.connect(next, client.Options{}).open(costlySalesSince, client.Values{"since": next}))
		}
		return func() (n int) {
			for _, q := range queries {
				if q.Result().State == client.Complete {
					n++
				}
			}
			return n
		}
	}

	// The control: a small crowd is served, and shows what one query costs on this machine.
	const few = 150
	control := arrive(few)
	each := w.until("the small crowd is served", func() bool { return control() == few }) / few
	people := min(int(time.Minute/each), 6000)
	t.Logf("%d clients were served at %v each", few, each)

	answered, began := arrive(people), time.Now()
	for answered() < people {
		time.Sleep(time.Second)
		passed := time.Since(began)
		if passed > 100*time.Second && answered() < people/4 || passed > 4*time.Minute {
			t.Fatalf("after %v only %d of %d clients have an answer, though all the work is %v (%v each)",
				passed.Round(time.Second), answered(), people, (time.Duration(people) * each).Round(time.Second), each)
		}
	}
	t.Log(fmt.Sprintf("all %d clients had their answers after %v", people, time.Since(began).Round(time.Second)))
}
