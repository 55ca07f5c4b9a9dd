package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

const (
	secret   = "a secret for the end-to-end tests"
	patience = 90 * time.Second // for anything whose time is not what a test is about
)

// app is a database and its configuration, which gets "auth" and whatever else a test adds.
type app struct{ ddl, config string }

// bank has an invariant that any mixing of versions would break: each team's balances add up to zero.
// The table audit, which is not synced, has a row for each time that a write to tally was applied.
var bank = app{
	ddl: `
CREATE TABLE member (team int8, person int8, PRIMARY KEY (team, person));
CREATE TABLE account (id int8 PRIMARY KEY, team int8 NOT NULL, balance int8 NOT NULL DEFAULT 0, pin text);
CREATE TABLE note (id int8 PRIMARY KEY, team int8 NOT NULL, body text NOT NULL CHECK (body <> 'bad'));
CREATE TABLE tally (person int8 PRIMARY KEY, n int8 NOT NULL);
CREATE TABLE sealed (id int8 PRIMARY KEY);
CREATE TABLE audit (id serial, person int8, n int8);
CREATE INDEX ON account (team, balance);
CREATE INDEX ON note (team, id);
CREATE INDEX ON member (person);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
  $$ BEGIN INSERT INTO audit (person, n) VALUES (NEW.person, NEW.n); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE ON tally FOR EACH ROW EXECUTE FUNCTION audit();
INSERT INTO member SELECT n % 4, n FROM generate_series(1, 1000) n;
INSERT INTO account SELECT n, n % 4, 0, 'pin' FROM generate_series(0, 79) n;
INSERT INTO note SELECT n, n % 4, 'note ' || n FROM generate_series(1, 400) n;
INSERT INTO sealed VALUES (1);`,
	config: `{
"tables": {"member": {}, "account": {"columns": ["id", "team", "balance"]}, "note": {}, "tally": {}, "sealed": {}},
"rules": {
  "account": {"read": ` + inTeam + `},
  "note": {"read": {"or": [["team", "in", {"auth": "guest"}], ` + inTeam + `]}, ` + allColumns + `, "write": ` + inTeam + `},
  "tally": {"read": ["person", "=", {"auth": "sub"}], ` + allColumns + `, "write": ["person", "=", {"auth": "sub"}]}}}`,
}

const (
	inTeam       = `{"exists": {"from": "member", "on": {"team": "team"}, "where": ["person", "=", {"auth": "sub"}]}}`
	teamAccounts = `{"from": "account", "where": ["team", "=", {"param": "team"}]}`
	teamNotes    = `{"from": "note", "where": ["team", "=", {"param": "team"}]}`
	richest      = `{"from": "account", "where": ["team", "=", {"param": "team"}],
		"order": [["balance", "desc"]], "limit": 3}`
	myTally = `{"from": "tally", "where": ["person", "=", {"auth": "sub"}]}`
)

// allColumns is the part of a table's rules that lets inserts and updates set every column.
const allColumns = `"insert": {"columns": "all"}, "update": {"columns": "all"}`

// with returns the app with one more setting.
func (a app) with(name, value string) app {
	a.config = fmt.Sprintf("{%q: %s, %s", name, value, strings.TrimPrefix(a.config, "{"))
	return a
}

func (a app) configText() []byte {
	if !strings.Contains(a.config, `"text_order"`) { // as levada init writes it
		a = a.with("text_order", `"levada"`)
	}
	return []byte(a.with("auth", fmt.Sprintf(`{"secret": %q}`, secret)).config)
}

// world is a running cluster, and a test's ways to look at it.
type world struct {
	*testing.T
	*devcluster.Cluster
	db *pgxpool.Pool

	hasCards bool // the sequence of lending, about which levada resume asks
}

func start(t *testing.T, a app, options devcluster.Options) *world {
	t.Helper()
	settings := map[string]string{"fsync": "off", "shared_buffers": "32MB"}
	maps.Copy(settings, options.Postgres.Settings)
	options.Postgres.Settings, options.Config = settings, a.configText()
	options.Prepare = func(ctx context.Context, url string) error {
		conn, err := pgx.Connect(ctx, url)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, a.ddl)
		return err
	}
	w := &world{T: t, Cluster: clustertest.Start(t, options), hasCards: strings.Contains(a.ddl, "SEQUENCE cards")}
	var err error
	w.db, err = pgxpool.New(t.Context(), w.Upstream+"&target_session_attrs=primary")
	w.must(err)
	t.Cleanup(w.db.Close)
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) exec(sql string) {
	w.Helper()
	_, err := w.db.Exec(w.ctx(), sql)
	w.must(err)
}

// value returns the text of a query's one cell, or "" if it has none.
func (w *world) value(sql string, args ...any) (text string) {
	w.Helper()
	w.must(w.db.QueryRow(w.ctx(), "SELECT coalesce(("+sql+")::text, '')", args...).Scan(&text))
	return text
}

// until waits for a condition that no event announces, and returns how long that took.
func (w *world) until(what string, holds func() bool) time.Duration {
	w.Helper()
	began := time.Now()
	for poll := time.Tick(20 * time.Millisecond); !holds(); <-poll {
		if time.Since(began) > patience {
			w.Fatalf("gave up waiting until %s", what)
		}
	}
	return time.Since(began)
}

// stat sums a counter over nodes; by default, over all that are running.
func (w *world) stat(name string, nodes ...*devcluster.Process) (sum int64) {
	w.Helper()
	if len(nodes) == 0 {
		nodes = w.Nodes
	}
	for _, node := range nodes {
		if node.Running() {
			stats, err := node.Stats(w.ctx())
			w.must(err)
			sum += stats[name]
		}
	}
	return sum
}

func (w *world) restart(p *devcluster.Process) {
	w.Helper()
	w.must(p.Restart(w.ctx()))
}

func sign(person int, lifetime time.Duration, claims query.Values) string {
	all := query.Values{"sub": fmt.Append(nil, person)}
	maps.Copy(all, claims)
	token, err := auth.Sign(auth.Config{Secret: secret}, all, time.Now().Add(lifetime))
	if err != nil {
		panic(err)
	}
	return token
}

// user is a client, with an account of what it was sent.
type user struct {
	*client.Client
	world  *world
	person int

	mu            sync.Mutex
	puts, deletes int
	resent        int     // the most puts in the first patch of a later socket
	closes        []error // why each socket ended
}

// connect starts a client, which checks at the end that it never got a wrong patch. Person n is in team n % 4.
func (w *world) connect(person int, options client.Options) *user {
	w.Helper()
	u := &user{world: w, person: person}
	if options.Addrs == nil {
		options.Addrs = w.Addrs()
	}
	if options.Token == nil {
		options.Token = client.StaticToken(sign(person, time.Hour, nil))
	}
	options.Observer.Stepwise = true
	options.Observer.Applied = func(patch *protocol.Patch, _ protocol.Position) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.puts, u.deletes = u.puts+patch.PutCount, u.deletes+patch.DeleteCount
		if patch.First && patch.FromStep > 0 {
			u.resent = max(u.resent, patch.PutCount)
		}
	}
	options.Observer.Disconnected = func(_ string, reason error) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.closes = append(u.closes, reason)
	}
	var err error
	u.Client, err = client.New(options)
	w.must(err)
	w.Cleanup(func() {
		u.Close()
		if u.Stats().BadPatches > 0 {
			w.Errorf("person %d got %d wrong patches: %v", person, u.Stats().BadPatches, u.closed())
		}
	})
	return u
}

// received returns the rows put and deleted since it was last called.
func (u *user) received() (puts, deletes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	puts, deletes, u.puts, u.deletes = u.puts, u.deletes, 0, 0
	return puts, deletes
}

func (u *user) mostResent() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.resent
}

func (u *user) closed() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return fmt.Sprint(u.closes)
}

func (u *user) team() client.Values { return client.Values{"team": u.person % 4} }

func (u *user) open(text string, params client.Values) *client.Query {
	u.world.Helper()
	q, err := u.Open(text, params)
	u.world.must(err)
	return q
}

func (u *user) complete(text string, params client.Values) *client.Query {
	u.world.Helper()
	q := u.open(text, params)
	if _, err := q.Complete(u.world.ctx()); err != nil {
		u.world.Fatalf("%s: %v; its sockets ended with %s", text, err, u.closed())
	}
	return q
}

func (u *user) write(ops ...client.Op) *client.Write {
	u.world.Helper()
	write, err := u.Write(ops...)
	u.world.must(err)
	return write
}

func (u *user) save(ops ...client.Op) {
	u.world.Helper()
	u.world.must(u.write(ops...).Wait(u.world.ctx()))
	u.untilVisible()
}

// untilVisible must come between a write's being settled and a look at Postgres, which streams a commit a moment
// before its queries see it.
func (u *user) untilVisible() {
	u.world.Helper()
	const sql = "SELECT coalesce(max(last), 0) >= $2 FROM levada.ledger WHERE client = $1"
	s := u.Snapshot()
	u.world.until("Postgres shows the settled writes", func() bool {
		return u.world.value(sql, s.Client, s.LastWrite-uint64(s.Pending)) == "true"
	})
}

func (u *user) await(what string, holds func(*client.Snapshot) bool) {
	u.world.Helper()
	if _, err := u.Wait(u.world.ctx(), holds); err != nil {
		u.world.Fatalf("person %d, waiting until %s: %v; its sockets ended with %s", u.person, what, err, u.closed())
	}
}

// agree waits until a query is complete, and has the rows that Postgres gives for sql, as JSON and in order.
func (u *user) agree(q *client.Query, sql string, args ...any) {
	u.world.Helper()
	want := canonical([]byte(u.world.value("SELECT coalesce(json_agg(r), '[]') FROM ("+sql+") r", args...)))
	var err error
	_, ended := u.Wait(u.world.ctx(), func(s *client.Snapshot) bool {
		r := s.Results[q.ID()]
		if r.State == client.Refused && r.Reason.Code != protocol.Migrating {
			err = r.Reason
		}
		return err != nil || r.State == client.Complete && show(r) == want
	})
	err = cmp.Or(err, ended)
	if err != nil {
		u.world.Fatalf("person %d: %v\nhas  %.2000s\nwant %.2000s\nits sockets ended with %s",
			u.person, err, show(q.Result()), want, u.closed())
	}
}

// show spells rows by their present names alone.
func show(r client.Result) string {
	rows := make([]string, len(r.Rows))
	for i, shown := range r.Rows {
		rows[i] = string(shown.AppendJSON(nil, (*row.Type).AppendJSON))
	}
	return canonical([]byte("[" + strings.Join(rows, ",") + "]"))
}

// canonical makes JSON comparable, whatever its spacing and whether its numbers are quoted.
func canonical(text []byte) string {
	var value any
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		return err.Error()
	}
	return fmt.Sprint(value)
}

func codeOf(err error) protocol.Code {
	if e, ok := err.(*protocol.Error); ok {
		return e.Code
	}
	if err != nil {
		return protocol.Code(err.Error())
	}
	return ""
}
