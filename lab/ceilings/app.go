//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/client"
)

const (
	tenants   = 10_000
	listLimit = 50
)

// shape is one kind of the table item. A tenant's rows are scattered over it, as they are when many insert at once.
type shape struct {
	columns, values string
	indexes         []string
}

var shapes = map[string]shape{
	"narrow": {"id bigint, title text, state int", "g, md5(g::text), g % 5", []string{"tenant, n desc", "tenant, state"}},
	// Its pages have room, and no index has state, so Postgres updates that faster than it can decode the updates.
	"roomy": {"id bigint, title text, state int", "g, repeat(md5(g::text), 3), g % 5", []string{"tenant, n desc", "n"}},
	"wide": {
		"id bigint, title text, state int, owner int, parent bigint, due timestamptz, body text, props jsonb",
		`g, md5(g::text), g % 5, g % 50021, g / 10, now() + g * interval '1 s', repeat(md5(g::text), 12),
		jsonb_build_object('labels', array[g % 7, g % 11, g % 13], 'source', md5(g::text), 'points', g % 13,
			'custom', jsonb_build_object('note', repeat(md5((-g)::text), 8), 'region', g % 40, 'flag', true))`,
		[]string{"tenant, n desc", "tenant, state, n", "owner, n", "parent", "tenant, due"},
	},
	"history": {
		"id uuid, owner uuid, body text", "md5(g::text)::uuid, md5((g % 50021)::text)::uuid, repeat(md5(g::text), 31)",
		[]string{"tenant, n desc", "owner, n"},
	},
	"uuid": {
		"id uuid, owner uuid, parent uuid, body text",
		"gen_random_uuid(), md5((g % 50021)::text)::uuid, md5((g / 10)::text)::uuid, repeat(md5(g::text), 16)",
		[]string{"tenant, n desc", "owner, n", "parent"},
	},
}

// listOf is the query of a tenant's latest 50 rows.
func listOf(table string) string {
	return latestOf(table, listLimit)
}

func latestOf(table string, limit int) string {
	return fmt.Sprintf(`{"from": %q, "where": ["tenant", "=", {"param": "t"}], "order": [["n", "desc"]], "limit": %d}`,
		table, limit)
}

// syncTable lets each user read and write the rows of the tenant with that user's number.
func (s *stack) syncTable(table string) {
	own, all := json.RawMessage(`["tenant", "=", {"auth": "sub"}]`), object{"columns": "all"}
	s.config["tables"].(object)[table] = object{}
	s.config["rules"].(object)[table] = object{"read": own, "write": own, "insert": all, "update": object{"columns": []string{"n"}}}
	s.config["queries"].(object)[table] = json.RawMessage(listOf(table))
}

// seed makes the tables item and probe.
func (s *stack) seed() {
	shape := shapes[*shapeName]
	s.sql("create table probe (id int primary key, tenant int not null, n bigint not null); insert into probe values (1, 1, 0)")
	s.sql("create table item (tenant int not null, n bigint not null, " + strings.Replace(shape.columns, ",", " not null,", 1) + ")")
	s.sql("alter table item set (autovacuum_enabled = off)")
	if *shapeName == "roomy" {
		s.sql("alter table item set (fillfactor = 45)")
	}
	const workers = 4
	tenant := fmt.Sprint("g % ", tenants)
	if *shapeName == "history" {
		tenant = fmt.Sprintf("case when g %% 3 = 0 then %d else %s end", giantTenant, tenant)
	}
	parallel(workers, func(i int) {
		db := connect()
		defer db.Close(ctx)
		must(db.Exec(ctx, fmt.Sprintf("insert into item select %s, g, %s from (select generate_series(%d, %d) g) s",
			tenant, shape.values, i**rowCount/workers+1, (i+1)**rowCount/workers)))
	})
	s.sql("set maintenance_work_mem = '1GB'; set max_parallel_maintenance_workers = 3")
	took := timed(func() {
		s.sql("alter table item add primary key (id)")
		for _, columns := range shape.indexes {
			s.sql("create index on item (" + columns + ")")
		}
	})
	s.sql("vacuum analyze item")
	fmt.Printf("%d %s rows; Postgres built their %d indexes in %.1f s\n", *rowCount, *shapeName, len(shape.indexes)+1, took)
	s.syncTable("item")
	s.syncTable("probe")
	s.config["queries"].(object)["check"] = json.RawMessage(latestOf("item", checkLimit))
}

func dial(node *process, user int) *client.Client { return dialObserved(node, user, client.Observer{}) }

func tokenOf(user int) string {
	claims := jwt.MapClaims{"sub": strconv.Itoa(user), "exp": time.Now().Add(time.Hour).Unix()}
	return must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(secret)))
}

func dialObserved(node *process, user int, observer client.Observer) *client.Client {
	token := tokenOf(user)
	return must(client.New(client.Options{Addrs: []string{addr(node.port)}, Token: client.StaticToken(token), Observer: observer}))
}

func open(c *client.Client, table string, tenant int) *client.Query {
	q := must(c.Open(listOf(table), client.Values{"t": tenant}))
	must(q.Complete(ctx))
	return q
}

// readers connects n clients, each with its own tenant's list.
func readers(node *process, n int) []*client.Client {
	clients := make([]*client.Client, n)
	parallel(n, func(i int) {
		clients[i] = dial(node, i+1)
		open(clients[i], "item", i+1)
	})
	return clients
}

// waits collects durations from any goroutine.
type waits struct {
	mu  sync.Mutex
	all []time.Duration

	last    time.Time
	silence time.Duration // the longest between two
}

func (w *waits) add(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.last.IsZero() {
		w.silence = max(w.silence, time.Since(w.last))
	}
	w.all, w.last = append(w.all, d), time.Now()
}

func (w *waits) ms(quantile float64) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.all) == 0 {
		return 0
	}
	slices.Sort(w.all)
	return w.all[int(quantile*float64(len(w.all)-1))].Seconds() * 1000
}

func (w *waits) String() string {
	return fmt.Sprintf("p50 %.1f p99 %.1f max %.1f ms", w.ms(0.5), w.ms(0.99), w.ms(1))
}

// probe commits to its own table 100 times a second, and times each commit from Postgres's answer to a client that reads
// nothing else. The function that it returns stops committing, and waits for the last commit to arrive.
func probe(node *process) (finish func() *waits) {
	type commit struct {
		n  int64
		at time.Time
	}
	c, db, w := dial(node, 1), connect(), new(waits)
	q, commits, done := open(c, "probe", 1), make(chan commit, 1<<16), make(chan struct{})
	stop := repeat(10*time.Millisecond, func() {
		var n int64
		check(db.QueryRow(ctx, "update probe set n = n + 1 returning n").Scan(&n))
		commits <- commit{n, time.Now()}
	})
	go func() {
		defer close(done)
		for commit := range commits {
			must(q.Wait(ctx, func(r client.Result) bool { return shown(r) >= commit.n }))
			w.add(time.Since(commit.at))
		}
	}()
	return func() *waits {
		stop()
		close(commits)
		<-done
		c.Close()
		db.Close(ctx)
		return w
	}
}

func shown(r client.Result) int64 {
	var row struct{ N json.Number }
	if len(r.Rows) == 0 {
		return -1
	}
	check(json.Unmarshal(must(json.Marshal(r.Rows[0])), &row))
	return must(row.N.Int64())
}
