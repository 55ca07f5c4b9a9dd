package oracle

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/node"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/threshold"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/draw"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
	"github.com/levada-sync/levada/lab/oracle/sim"
)

var (
	nodeSeeds    = flag.Uint64("node-seeds", 24, "how many seeds to run through a whole node")
	loadRounds   = flag.Uint64("load-rounds", 1, "how many nodes to run under load, one after another")
	reindexEvery = flag.Duration("reindex-every", 0, "how often an index is made or dropped under such a node")
)

const casesForEachNode = 24

var testAuth = auth.Config{Secret: "a secret of at least thirty-two bytes"}

// TestWholeNode runs cases with nothing simulated: Postgres, slot, log, copy, engine, records, writes and sockets.
// The cases of one node run at the same time, each in tables of its own.
func TestWholeNode(t *testing.T) {
	total := sim.Counts{}
	for first := uint64(0); first < *nodeSeeds; first += casesForEachNode {
		t.Run(fmt.Sprint(*firstSeed+first), func(t *testing.T) {
			var batch []*cases.Case
			for seed := first; seed < min(first+casesForEachNode, *nodeSeeds); seed++ {
				batch = append(batch, withClock(draw.Case(*firstSeed+seed)))
			}
			runOnNode(t, batch, total)
		})
	}
	logCounts(t, total)
}

// TestWholeNodeUnderLoad runs long cases on such a node, with 120 clients and several workers. Commits do not wait for the clients,
// and the node keeps hardly any ticks, so views start over all the time. That is where workers race to free and reuse memory.
// Whether a view falls that far behind depends on time. So a round in which none did is checked, but does not count.
func TestWholeNodeUnderLoad(t *testing.T) {
	const casesAtOnce, users, leastWorkers, mostInVain = 6, 20, 4, 12
	const restarts = "views that start over"
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), leastWorkers)))
	left, inVain := *loadRounds, 0
	for first := *firstSeed; left > 0 && !t.Failed(); first += casesAtOnce {
		if inVain++; inVain > mostInVain {
			t.Fatalf("no view started over in %d rounds", mostInVain)
		}
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			lowered := first
			for !threshold.Lowers(lowered, "changes in kept ticks") {
				lowered++
			}
			t.Cleanup(threshold.Lower(lowered))
			var batch []*cases.Case
			for n := range uint64(casesAtOnce) {
				c := draw.Long(draw.FirstLongSeed+first+n, users)
				for i := range c.Steps {
					c.Steps[i].Noise = uint32((i + 1) % 40) // at 0, all clients must catch up
				}
				batch = append(batch, withClock(c))
			}
			total, taken := sim.Counts{}, pathsFromNow()
			runOnNode(t, batch, total)
			total[restarts] = taken()[restarts]
			if logCounts(t, total); total[restarts] > 0 || !invariants.Enabled {
				left, inVain = left-1, 0
			}
		})
	}
}

// withClock adds a table whose one row counts the case's commits. Each client syncs it, which tells the test how many
// commits a patch has: Postgres does not tell a transaction its own version.
func withClock(c *cases.Case) *cases.Case {
	clock := &cases.Table{Name: fmt.Sprint("clock", c.Seed), Key: []string{"id"},
		Columns: []cases.Column{{Name: "id", Type: "int4"}, {Name: "commits", Type: "int4"}}}
	c.Tables, c.Rules[clock.Name] = append(c.Tables, clock), true
	c.Queries = append(c.Queries, object{"from": clock.Name})
	return c
}

func runOnNode(t *testing.T, batch []*cases.Case, total sim.Counts) {
	all := &cases.Case{Rules: object{}, Families: map[string][]cases.Family{}}
	for _, c := range batch {
		all.Tables, all.Queries = append(all.Tables, c.Tables...), append(all.Queries, c.Queries...)
		for name, rule := range c.Rules {
			all.Rules[name] = rule
		}
		maps.Copy(all.Families, c.Families)
	}
	url := pgtest.DatabaseWith(t, localpg.ByteOrder, pgsql.CitextSQL,
		strings.Join(slices.Concat(pgsql.CreateSQL(all.Tables, ""), indexSQL(all.Tables)), ";"))
	runs := make([]*liveRun, len(batch))
	for i, c := range batch {
		runs[i] = &liveRun{t: t, History: sim.NewHistory(c), conn: pgtest.Connect(t, url)}
		if i%2 == 0 { // these rows come by the first copy, and the others through the log
			runs[i].commit(c.Steps[0].Ops, nil)
			c.Steps = c.Steps[1:]
		}
	}
	n := startNode(t, url, all)
	var running sync.WaitGroup
	for _, r := range runs {
		running.Go(func() { r.run(n.Addr()) })
	}
	if *reindexEvery > 0 {
		defer reindex(t, n, url, all.Tables, total)()
	}
	running.Wait()
	pg := openPostgres(t, pgtest.DatabaseWith(t, localpg.ByteOrder))
	for _, r := range runs {
		if failure := (&sim.Report{Counts: r.Counts, History: r.History}).Verify(t.Context(), pg); failure != nil {
			t.Errorf("seed %d: %v", r.Seed, failure)
		}
		total.Add(r.Counts)
	}
}

// reindex makes and drops indexes until it is stopped. That changes no answer, but each is a migration, and a simulated
// node cannot have one built.
func reindex(t *testing.T, n *node.Node, url string, tables []*cases.Table, total sim.Counts) (stop func()) {
	conn, g := pgtest.Connect(t, url), draw.BlankGenerator(*firstSeed, 2)
	stopping, made := make(chan struct{}), 0
	var running sync.WaitGroup
	running.Go(func() {
		for clock := time.Tick(*reindexEvery); ; {
			select {
			case <-stopping:
				return
			case <-clock:
			}
			if n.Stats()["groups"] == 0 { // each migration would start the first epoch again
				continue
			}
			made++
			table, name := draw.Pick(g, tables...), fmt.Sprint("passing", g.IntN(len(tables)))
			column, other := draw.Pick(g, table.Columns...).Name, draw.Pick(g, table.Columns...).Name
			on := draw.Pick(g, "USING hash ("+column+")", "("+column+" DESC)", "("+other+", "+column+")")
			sql := fmt.Sprintf("DROP INDEX IF EXISTS %s; CREATE INDEX %[1]s ON %s %s", name, table.Name, on)
			if _, err := conn.Exec(t.Context(), sql); err != nil {
				t.Log(err) // it may lose a deadlock
			}
		}
	})
	return func() { close(stopping); running.Wait(); total["indexes made"] += made }
}

func indexSQL(tables []*cases.Table) (statements []string) {
	for _, t := range tables {
		for _, index := range t.Indexes {
			text := fmt.Sprintf("CREATE INDEX ON %s (%s)", t.Name, cases.JoinMapped(index.Order, func(pair []string) string {
				return strings.Join(pair, " ")
			}))
			for i, test := range index.Only {
				term := new(pgsql.Translator).Test(test[0].(string), t.Column(test[0]), test[1].(string), test[2])
				text += []string{" WHERE ", " AND "}[min(i, 1)] + term
			}
			statements = append(statements, text)
		}
	}
	return statements
}

// startNode declares the case's queries, and the node serves no others.
func startNode(t *testing.T, url string, c *cases.Case) *node.Node {
	tables, declared := object{}, object{}
	for i, q := range c.Queries {
		declared[fmt.Sprint("q", i)] = q
	}
	for _, table := range c.Tables {
		var columns []string
		for _, column := range table.Columns {
			columns = append(columns, column.Name)
		}
		tables[table.Name] = object{"columns": columns, "exclude": []string{strings.Trim(pgsql.LabelColumn, `"`)}}
	}
	settings, err := config.Parse("test", cases.Encode(object{
		"auth": object{"secret": testAuth.Secret}, "tables": tables, "rules": c.RulesJSON(), "grace_s": 0.2,
		"text_order": "levada", "queries": declared,
	}), os.LookupEnv)
	if err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	n, err := node.Open(node.Options{
		Shared: node.Shared{Upstream: url, Config: settings, Logger: logger}, Data: t.TempDir(), Listen: "127.0.0.1:0",
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(context.Background(), 10*time.Minute)
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { stop(); running.Wait() })
	return n
}
