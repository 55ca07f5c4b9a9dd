package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestPlainReadsPageByAnyKindOfOrder(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE customer (id int8 PRIMARY KEY, name text, grade int4);
CREATE TABLE sale (id int8 PRIMARY KEY, customer_id int8, cents int4, at timestamptz);
INSERT INTO customer SELECT n, nullif('c' || n % 4, 'c0'), n % 3 FROM generate_series(1, 9) n;
INSERT INTO sale SELECT n, nullif(n % 8, 0), nullif(n % 5, 0), timestamptz '2026-01-01Z' + n * interval '5 h' FROM generate_series(1, 40) n;`,
		config: `{"tables": {"customer": {}, "sale": {}}, "rules": {"sale": {"read": true},
  "customer": {"read": true, "families": [{"columns": ["grade"], "read": ["id", ">", 2]}]}}, "queries": {
  "by_cents": {"from": "sale", "order": [["cents", "desc", "nulls last"], ["id", "desc"]], "limit": 3, "paged": true, "select": ["at"]},
  "by_name": {"from": "sale", "related": {"customer": {"from": "customer", "on": {"id": "customer_id"}}},
    "order": [["customer.name", "asc"]], "limit": 3, "paged": true},
  "by_unselected": {"from": "sale", "related": {"customer": {"from": "customer", "on": {"id": "customer_id"}, "select": ["id"]}},
    "order": [["customer.grade", "asc"], ["customer.name", "desc"]], "limit": 3, "paged": true},
  "groups": {"from": "sale", "computed": {"id2": {"expr": ["*", ["col", "id"], 2]}}, "aggregate": ["sum", "cents"], "group": ["id", "id2"],
    "top": {"order": [["sum", "desc"]], "limit": 3, "paged": true}},
  "by_day": {"from": "sale", "computed": {"day": {"expr": ["day", ["col", "at"]], "zone": {"param": "zone"}}},
    "order": [["day", "desc"]], "limit": 3, "paged": true},
  "by_total": {"from": "customer", "related": {"sold": {"from": "sale", "on": {"customer_id": "id"}, "aggregate": ["sum", "cents"]}},
    "order": [["sold.sum", "desc"]], "limit": 2, "paged": true}}}`,
	}, devcluster.Options{})
	c := w.caller(1, 0)
	for path, sql := range map[string]string{
		"by_cents?": "id FROM sale ORDER BY cents DESC NULLS LAST, id DESC",
		"by_name?":  "s.id FROM sale s LEFT JOIN customer c ON c.id = customer_id ORDER BY name, s.id",
		"by_unselected?": `s.id FROM sale s LEFT JOIN customer c ON c.id = customer_id AND c.id > 2
			ORDER BY grade, name DESC, s.id`,
		"groups?":                "id FROM sale ORDER BY cents DESC, id",
		"by_day?zone=Asia/Tokyo": "id FROM sale ORDER BY (at AT TIME ZONE 'Asia/Tokyo')::date DESC, id",
		"by_total?":              "id FROM customer c ORDER BY (SELECT sum(cents) FROM sale WHERE customer_id = c.id) DESC, id",
	} {
		var ids []string
		for r := (reply{Next: " "}); r.Next != "" && len(ids) < 100; ids = append(ids, strings.Fields(r.column("id"))...) {
			r = c.want(c.get("/query/"+path+"&_after="+strings.TrimSpace(r.Next)), 200, "")
		}
		w.expect("SELECT array_to_string(ARRAY(SELECT "+sql+"), ' ')", strings.Join(ids, " "))
	}
}

// Random values of each kind share starts that are longer than a cursor may be. An owner is shown without a name, since
// the relation needs a column that is hidden.
func TestPlainPagesNeitherMissNorRepeatARowWhateverItsValuesAndRelations(t *testing.T) {
	t.Parallel()
	const owner = `"related": {"owner": {"from": "person", "on": {"id": "owner"},
		"related": {"boss": {"from": "person", "on": {"id": "boss"}}}}}`
	orders := map[string]string{
		"title": "title", "data": "data", "amount": "amount", "owner": "owner", "owner.name": "(SELECT name FROM person WHERE id = owner)",
	}
	var queries []string
	for name := range orders {
		queries = append(queries, fmt.Sprintf(`%q: {"from": "task", %s, "limit": 3, "paged": true,
			"orders": [[[%[1]q, "asc"]], [[%[1]q, "desc"]], [["kind", "asc"], [%[1]q, "desc"]]]}`, name, owner))
	}
	w := start(t, app{
		ddl: `CREATE TABLE person (id int4 PRIMARY KEY, name text, boss int4);
CREATE TABLE task (id int4 PRIMARY KEY, kind int4, title text, data bytea, amount numeric, owner int4);
CREATE FUNCTION digits() RETURNS text LANGUAGE sql AS
  $$SELECT (1 + floor(random() * 4)) || repeat('9', (ARRAY[0, 2000, 9000])[1 + floor(random() * 3)]) || floor(random() * 3)$$;
SELECT setseed(0.5);
INSERT INTO person SELECT n, 'é' || digits(), 1 FROM generate_series(1, 8) n;
INSERT INTO task SELECT n, n % 2, digits(), digits()::bytea, ((ARRAY['', '-', '0.', '-0.0'])[1 + n % 4] || digits())::numeric,
  nullif(n % 9, 0) FROM generate_series(1, 24) n;`,
		config: `{"tables": {"person": {}, "task": {}}, "rules": {"task": {"read": true},
			"person": {"read": true, "families": [{"columns": ["boss"], "read": ["id", "=", {"auth": "sub"}]}]}},
			"queries": {` + strings.Join(queries, ",") + `}}`,
	}, devcluster.Options{})
	person := 0
	for name, value := range orders {
		for order, sql := range []string{value, value + " DESC", "kind, " + value + " DESC"} {
			person++
			c, ids := w.caller(person, 0), []string{}
			for r := (reply{Next: " "}); r.Next != "" && len(ids) < 100; ids = append(ids, strings.Fields(r.column("id"))...) {
				path := fmt.Sprintf("/query/%s?_order=%d&_limit=%d&_after=%s", name, order, 1+len(ids)%3, strings.TrimSpace(r.Next))
				if r = c.want(c.get(path), 200, ""); len(ids)%4 == 0 {
					if live := c.follow(path + "&_live")(); live.column("id") != r.column("id") || live.Next != r.Next {
						t.Errorf("by %s, a stream has the rows %s, and a read %s", sql, live.column("id"), r.column("id"))
					}
				}
			}
			w.expect("SELECT array_to_string(ARRAY(SELECT id FROM task ORDER BY "+sql+", id), ' ')", strings.Join(ids, " "))
		}
	}
}

func TestALimitNeverLeavesRowsOutOfATotal(t *testing.T) {
	c := startTracker(t, devcluster.Options{}).caller(1, 0)
	c.want(c.get("/query/counts?_limit=1"), 400, "takes no limit")
	c.want(c.get("/query/most?_limit=1"), 200, `"rows":[{"id":"2","max":"2"}]`)
}

func TestAPlainWriteMayBeMostlyMarkup(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	c := w.caller(1, 0)
	c.want(c.post("/write", "page", insertIssue(7, strings.Repeat("<b>&", 200_000))), 200, "")
	w.expect("SELECT max(length(title)) FROM issue", "800000")
}

func TestAVisitorFollowsOnFromAPositionOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    `CREATE TABLE post (id int4 PRIMARY KEY); INSERT INTO post VALUES (1)`,
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true, "public": true}}, "queries": {"posts": {"from": "post"}}}`,
	}, devcluster.Options{})
	c := w.caller(1, 0)
	c.token = ""
	_, basis, _ := strings.Cut(c.want(c.get("/query/posts"), 200, `"id":1`).Position, "~")
	c.want(c.follow("/query/posts", "Last-Event-ID", "earlier~"+basis)(), 200, `"id":1`)
	c.want(c.get("/query/posts?_position=now"), 401, "needs a token")
	c.want(c.do("GET", "/query/posts?_position=x", "", "Last-Event-ID", "earlier~"+basis), 400, "not the position")
}

func TestPlainRequestsGoOnBehindHAProxyWhenANodeDies(t *testing.T) {
	w := startTracker(t, devcluster.Options{Nodes: 3, LogServers: 1, Tailers: 1})
	c := w.caller(1, 0)
	c.node = "http://" + w.startHAProxy()
	last := ""
	for _, node := range w.Nodes[:2] {
		var next func() reply
		before := w.stat("http_following", node)
		w.until("a stream is on the node", func() bool {
			next = c.follow("/query/issues?project=7", "Last-Event-ID", last)
			return next().Rows != nil && w.stat("http_following", node) > before
		})
		node.Kill()
		if r := next(); r.Rows != nil {
			t.Errorf("a dead node has sent %s", r.text)
		}
		w.until("the write is saved", func() bool {
			r := c.post("/write", node.Name, insertIssue(7, node.Name))
			last = r.Position
			return r.status == 200
		})
	}
	c.want(c.follow("/query/issues?project=7", "Last-Event-ID", last)(), 200, "node1")
	c.want(c.do("POST", "/mutate/close", ""), 200, "closed")
	w.expect("SELECT count(*) FROM issue", "4")
}
