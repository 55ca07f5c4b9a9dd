package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/protocol"
)

const (
	revenueByMonth = `{"from": "sale", "aggregate": ["sum", "amount"], "group": ["month"], "computed": {
		"amount": {"expr": ["*", ["col", "quantity"], ["col", "price"]]},
		"month": {"expr": ["month", ["col", "sold_at"]], "zone": {"param": "zone"}}}}`
	revenueSQL = `SELECT date_trunc('month', timezone($1, sold_at))::date AS month, trim_scale(sum(quantity * price)) AS sum
		FROM sale GROUP BY 1 ORDER BY 1`
	bestSales = `{"from": "sale", "computed": {"score": {"expr": ["number", ["col", "extra"], "score"]}}, "select": [],
		"order": [["score", "desc", "nulls last"]], "limit": 5}`
	bestSQL = `SELECT id, trim_scale((extra -> 'score')::numeric) AS score FROM sale ORDER BY 2 DESC NULLS LAST, id LIMIT 5`
)

var sales = openTables(`CREATE TABLE sale (id int PRIMARY KEY, note text, quantity int, price numeric, sold_at timestamptz, extra jsonb);
		INSERT INTO sale SELECT n, '', n % 7, n / 100.0, timestamptz '2025-01-01 00:30Z' + n * interval '17 minutes',
			jsonb_build_object('score', n * 7919 % 30011) FROM generate_series(1, 30000) n`, "sale")

func TestComputedColumnsFollowWritesInAnyZone(t *testing.T) {
	t.Parallel()
	w := start(t, sales, devcluster.Options{})
	u := w.connect(1, client.Options{})
	best := u.open(bestSales, nil)
	// Go's own data knows the last only under its proper name, so the client has nothing but the node's rules.
	for i, zone := range []string{"UTC", "America/New_York", "Asia/Kathmandu", "pacific/apia"} {
		revenue := u.open(revenueByMonth, client.Values{"zone": zone})
		u.agree(revenue, revenueSQL, zone)
		write := u.write(client.Insert("sale", client.Values{
			"id": -i, "note": "", "quantity": 2, "price": "0.5", "sold_at": "2030-03-31T12:00:00Z", "extra": map[string]int{"score": 40000 + i},
		}))
		if r := best.Result(); i > 0 && (r.State != client.Complete || fmt.Sprint(r.Rows[0].Get("id")) != fmt.Sprint(-i)) {
			t.Errorf("a pending write left %v %s", r.State, show(r))
		}
		pending := show(revenue.Result())
		w.must(write.Wait(w.ctx()))
		u.untilVisible()
		if u.agree(revenue, revenueSQL, zone); show(revenue.Result()) != pending {
			t.Errorf("in %s a pending write showed %s, and then %s", zone, pending, show(revenue.Result()))
		}
		u.agree(best, bestSQL)
	}
	for _, zone := range []string{"Europe/Atlantis", "+02", "CET", "UTC'; --"} {
		u.refused(u.open(revenueByMonth, client.Values{"zone": zone}), protocol.BadQuery, "not the name of a time zone")
	}
}

func TestAnIndexOfAComputedColumnOutlivesMigrationsAndARestart(t *testing.T) {
	t.Parallel()
	w := start(t, sales, devcluster.Options{})
	u := w.connect(1, client.Options{})
	best, revenue := u.open(bestSales, nil), u.open(revenueByMonth, client.Values{"zone": "Europe/Paris"})
	pages := 0 // it is the reading for these that has the node build the index
	for i, migration := range []string{
		"SELECT 1", "ALTER TABLE sale DROP note", "ALTER TABLE sale ALTER quantity TYPE bigint", "",
		"ALTER TABLE sale ALTER extra TYPE jsonb USING jsonb_build_object('score', -id)", "ALTER TABLE sale ADD more int DEFAULT 1",
	} {
		if migration == "" {
			w.restart(w.Nodes[0])
		} else {
			w.exec(migration)
		}
		w.exec(fmt.Sprintf(`UPDATE sale SET extra = '{"score": -1e9}', quantity = %d WHERE id IN (SELECT id FROM (%s) best)`, i, bestSQL))
		u.agree(best, bestSQL)
		u.agree(revenue, revenueSQL, "Europe/Paris")
		w.until("the index is there", func() bool {
			pages++
			u.complete(strings.Replace(bestSales, `"limit"`, fmt.Sprintf(`"after": {"score": %d}, "limit"`, pages), 1), nil).Close()
			return w.stat("copy_index_bytes") > 0
		})
	}
}

func TestComputedColumnsAreServedOverHTTP(t *testing.T) {
	t.Parallel()
	daily := `{"from": "sale", "computed": {"day": {"expr": ["day", ["col", "sold_at"]], "zone": {"param": "zone"}}}, "select": [],
		"where": ["day", ">=", {"param": "from"}], "order": [["day", "asc"]], "limit": 2, "paged": true}`
	c := start(t, sales.with("queries", `{"revenue": `+revenueByMonth+`, "daily": `+daily+`}`), devcluster.Options{}).caller(1, 0)
	sums := c.value("SELECT string_agg(sum::text, ' ') FROM ("+revenueSQL+") r", "Asia/Tokyo")
	if r := c.get("/query/revenue?zone=Asia/Tokyo"); r.column("sum") != sums {
		t.Errorf("got %s, want %s", r.text, sums)
	}
	const path = "/query/daily?zone=Asia/Tokyo&from=2025-01-02"
	first := c.want(c.get(path), 200, `[{"id":52,"day":"2025-01-02"},{"id":53,`)
	c.want(c.get(path+"&_after="+first.Next), 200, `[{"id":54,`)
	c.want(c.get("/query/revenue?zone=Tokyo"), 400, "not the name of a time zone")
}

// The Postgres on npm has time zone files of its own, so a copy of it can be given others.
func TestNoCommitAfterARestartOfPostgresIsShownByItsFormerTimeZones(t *testing.T) {
	t.Parallel()
	install := t.TempDir()
	if err := exec.Command("cp", "-RL", postgresOfVersion(t, "17-npm")+"/../.", install).Run(); err != nil {
		t.Fatal(err)
	}
	w := start(t, sales, devcluster.Options{Postgres: localpg.Options{Bin: install + "/bin"}})
	u := w.connect(1, client.Options{})
	revenue := u.open(revenueByMonth, client.Values{"zone": "Asia/Tokyo"})
	u.agree(revenue, revenueSQL, "Asia/Tokyo")
	sell := func(id int) (shown string) {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
		w.exec(fmt.Sprintf(`INSERT INTO sale VALUES (-%d, '', 1, 1, '2030-0%[1]d-28 20:00Z')`, id))
		u.await("the sale shows", func(s *client.Snapshot) bool {
			shown = show(s.Results[revenue.ID()])
			return strings.Count(shown, "2030-") == id
		})
		u.agree(revenue, revenueSQL, "Asia/Tokyo")
		return shown
	}
	if sell(1); u.closed() != "[]" {
		t.Errorf("the same rules cost a socket: %s", u.closed())
	}
	zones := w.value("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'") + "/timezone/"
	london, err := os.ReadFile(zones + "Europe/London")
	w.must(err)
	w.must(os.WriteFile(zones+"Asia/Tokyo", london, 0o644))
	if first := sell(2); first != show(revenue.Result()) || !strings.Contains(first, "2030-02") {
		t.Errorf("the sale first showed in %s, and then in %s", first, show(revenue.Result()))
	}
}
