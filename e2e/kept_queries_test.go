package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

const itemsSQL = `CREATE TABLE item (id int PRIMARY KEY, n int, m int); INSERT INTO item VALUES (1, 5, 0), (2, 3, 0), (3, 4, 0)`

func TestEachFormerURLOfAQueryAnswersUntilItsDate(t *testing.T) {
	t.Parallel()
	over := func(name, param string, limit int) app {
		const text = `{%q: {"from": "item", "where": ["n", ">", {"param": %q}], "limit": %d}, "since %[1]s %[2]s %[3]d": {"from": "item", "limit": 1}}`
		return openTables(itemsSQL, "item").with("queries", fmt.Sprintf(text, name, param, limit))
	}
	w := start(t, over("items", "a", 9), devcluster.Options{})
	service, urls := w.caller(1, 0), []string{"/query/items?a=3&_limit=9"}
	for _, next := range []struct {
		name, param string
		limit       int
		flags       []string
	}{
		{"large", "a", 9, []string{"--keep-until", "2099-01-01"}},
		{"large", "b", 9, nil},
		{"large", "b", 2, []string{"--keep-until", "2099-01-01"}},
		{"last", "c", 5, nil},
	} {
		w.release(over(next.name, next.param, next.limit), next.flags...).want(0, "Older apps may open")
		marker := strings.ReplaceAll(fmt.Sprintf("/query/since %s %s %d", next.name, next.param, next.limit), " ", "%20")
		w.until("the release is served", func() bool { return service.get(marker).status == 200 })
		urls = append(urls, fmt.Sprintf("/query/%s?%s=3&_limit=%d", next.name, next.param, next.limit))
		for _, url := range urls {
			if r := service.get(url); r.status != 200 || len(r.Rows) != 2 {
				t.Errorf("after %v, %s answers %d %s", next, url, r.status, r.text)
			}
		}
	}
	service.want(service.get("/query/large?z=3"), 400, "but only b")
}

func TestAKeptQueryIsServedThoughAColumnHasTakenItsComputedName(t *testing.T) {
	t.Parallel()
	const computing = `{"from": "item", "computed": {"twice": {"expr": ["+", ["col", "n"], ["+", ["col", "n"], ["col", "m"]]]}},
		"where": {"and": [["twice", ">", 6], ["m", "=", 0]]}, "order": [["twice", "asc"]]}`
	const reading = `{"from": "item", "order": [["twice", "desc"]]}`
	for _, migration := range []string{"ADD twice int DEFAULT 1", "RENAME m TO twice"} {
		a := openTables(itemsSQL, "item").syncingNewColumns("item")
		w := start(t, a.with("queries", `{"items": `+computing+`}`), devcluster.Options{})
		u := w.connect(1, client.Options{})
		open := u.complete(computing, nil)
		w.exec("ALTER TABLE item " + migration)
		w.release(a.with("queries", `{"items": `+computing+`}`)).want(1, "queries.items")
		w.release(a.with("queries", `{"sorted": `+reading+`}`), "--keep-until", "2099-01-01").want(0, "Older apps may open")
		service, later := w.caller(1, 0), w.connect(2, client.Options{})
		w.until("the release is served", func() bool { return service.get("/query/sorted").status == 200 })
		w.exec("INSERT INTO item (id, n) VALUES (4, 1)")
		for _, q := range []*client.Query{open, later.complete(computing, nil)} {
			result, err := q.Complete(w.ctx())
			w.must(err)
			if text := jsonText(result.Rows); len(result.Rows) != 2 || strings.Count(text, `"twice":`) != 2 ||
				!strings.Contains(text, `"twice":"8"},`) || !strings.HasSuffix(text, `"twice":"10"}]`) {
				t.Errorf("after %s, the kept query has %s", migration, text)
			}
		}
		if r := service.get("/query/items"); len(r.Rows) != 2 || strings.Count(r.text, `"twice"`) != 2 || string(r.Rows[0]["twice"]) != `"8"` {
			t.Errorf("after %s, its URL answers %s", migration, r.text)
		}
	}
}

func TestApplySaysWhichKeptQueriesCannotRun(t *testing.T) {
	t.Parallel()
	a := openTables(itemsSQL, "item")
	w := start(t, a.with("queries", `{"byN": {"from": "item", "where": ["n", "=", 1]}, "byM": {"from": "item", "where": ["m", "=", 1]}}`),
		devcluster.Options{})
	w.exec("ALTER TABLE item DROP m; ALTER TABLE item RENAME n TO amount")
	w.release(a.with("queries", `{"one": {"from": "item", "limit": 1}}`), "--keep-until", "2099-01-01").
		want(0, "Older apps may open the former byN", "Older apps are refused the former byM")
}

func TestAQueryByHTTPIsMigratingWhileANameWaits(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(itemsSQL, "item").with("queries", `{"byN": {"from": "item", "where": ["n", "=", 1]}}`), devcluster.Options{})
	service := w.caller(1, 0)
	w.exec("ALTER TABLE item RENAME n TO was; ALTER TABLE item RENAME m TO n")
	w.until("the query stops", func() bool { return service.get("/query/byN").status != 200 })
	service.want(service.get("/query/byN"), 503, "migrating")
}

func jsonText(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}
