package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestAGoProgramsTextIsNotMisreadInAColumnThatHasBecomeJSON(t *testing.T) {
	t.Parallel()
	w := start(t, openTables("CREATE TABLE profile (id int PRIMARY KEY, settings text)", "profile"), devcluster.Options{})
	insert := func(id int, settings any) client.Op {
		return client.Insert("profile", client.Values{"id": id, "settings": settings})
	}
	const object = `{"theme": "dark"}`
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "profile"}`, nil)
	u.save(insert(1, `"42"`), insert(2, object))
	w.exec("ALTER TABLE profile ALTER settings TYPE jsonb USING settings::jsonb")
	u.agree(all, "SELECT * FROM profile ORDER BY id")
	u.refuse(protocol.BadWrite, "json.RawMessage", insert(3, object))
	u.refuse(protocol.BadWrite, "json.RawMessage", insert(3, "42"))
	u.refuse(protocol.BadWrite, "json.RawMessage", insert(3, "dark"))
	u.save(insert(3, all.Result().Rows[0].Get("settings")), insert(4, json.RawMessage(object)), insert(5, json.RawMessage(`"dark"`)))

	later := w.connect(2, client.Options{})
	type theme string
	for _, text := range []any{object, "42", "dark", "", new("42"), theme("42")} {
		later.refuse(protocol.BadWrite, "json.RawMessage", insert(6, text))
	}
	later.refuse(protocol.BadWrite, "bytea", insert(6, []byte(object)))
	later.save(insert(6, json.RawMessage("42")), insert(7, []string{"42"}), insert(8, map[string]string{"a": "42"}))
	const want = `"42" {"theme": "dark"} "dark" 42 ["42"] {"a": "42"}`
	if got := w.value("SELECT string_agg(settings::text, ' ' ORDER BY id) FROM profile WHERE id > 2"); got != want {
		t.Errorf("Postgres has %s", got)
	}
}

func TestAnOlderGoProgramsValueIsRejectedOrStoredAsByADriver(t *testing.T) {
	t.Parallel()
	midnight, evening := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC), time.Date(2026, 3, 1, 23, 0, 0, 0, time.FixedZone("", -5*3600))
	values := map[string][]any{
		"day": {midnight, "2026-03-01"}, "moment": {midnight, evening}, "local": {midnight, evening},
		"note": {"42", "true", `"a"`}, "tags": {[]string{"42"}, []any{"42"}},
	}
	w := start(t, openTables("CREATE TABLE plan (id int PRIMARY KEY, day date, moment timestamptz, local timestamp, note text, tags text[])", "plan"),
		devcluster.Options{})
	running := w.connect(1, client.Options{})
	plans := running.complete(`{"from": "plan"}`, nil)
	w.exec(`ALTER TABLE plan ALTER day TYPE timestamptz, ALTER moment TYPE date, ALTER local TYPE timestamptz,
		ALTER note TYPE jsonb USING note::jsonb, ALTER tags TYPE jsonb[] USING tags::jsonb[]; INSERT INTO plan VALUES (0)`)
	running.agree(plans, "SELECT * FROM plan")
	w.db.Reset()
	id, saved := 0, 0
	for _, u := range []*user{running, w.connect(2, client.Options{})} {
		for column, list := range values {
			for _, value := range list {
				id++
				err := u.write(client.Insert("plan", client.Values{"id": id, column: value})).Wait(w.ctx())
				if codeOf(err) == protocol.BadWrite {
					continue
				}
				w.must(err)
				u.untilVisible()
				_, err = w.db.Exec(w.ctx(), "INSERT INTO plan (id, "+column+") VALUES ($1, $2)", -id, value)
				w.must(err)
				stored := "SELECT " + column + " FROM plan WHERE id = $1"
				if saved++; w.value(stored, id) != w.value(stored, -id) {
					t.Errorf("for %s, %#v is stored as %s, and by pgx as %s", column, value, w.value(stored, id), w.value(stored, -id))
				}
			}
		}
	}
	if saved == 0 {
		t.Error("every write was rejected")
	}
}

// mutedConn loses what is written to it while muted is set.
type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutedConn) Write(data []byte) (int, error) {
	if c.muted.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAGoProgramsQueuedValuesAreNotReadAsAnotherType(t *testing.T) {
	t.Parallel()
	w := start(t, openTables("CREATE TABLE plan (id int PRIMARY KEY, note text, day date, tags text[], size int, name varchar(9))", "plan"),
		devcluster.Options{})
	var muted atomic.Bool
	outcomes := make(chan client.Outcome, 10)
	options := client.Options{
		Storage: client.File(filepath.Join(t.TempDir(), "state")), Observer: client.Observer{Settled: func(o client.Outcome) { outcomes <- o }},
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return mutedConn{conn, &muted}, err
		},
	}
	u := w.connect(1, options)
	u.complete(`{"from": "plan"}`, nil)
	muted.Store(true)
	queued := []client.Values{
		{"id": 1, "note": "42"},
		{"id": 2, "day": time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)},
		{"id": 3, "tags": []string{"true"}},
		{"id": 4, "note": nil, "size": 7, "name": "same"},
	}
	for _, values := range queued {
		u.write(client.Insert("plan", values))
	}
	u.Close()
	w.exec(`ALTER TABLE plan ALTER note TYPE jsonb USING note::jsonb, ALTER day TYPE timestamptz,
		ALTER tags TYPE jsonb[] USING tags::jsonb[], ALTER size TYPE int8, ALTER name TYPE text`)
	muted.Store(false)
	w.connect(1, options).await("all writes are settled", func(s *client.Snapshot) bool { return s.Pending == 0 })
	for _, values := range queued {
		err := (<-outcomes).Err
		if why, rejected := errors.AsType[*protocol.Error](err); values["id"] == 4 && err != nil || values["id"] != 4 && (!rejected || why.Code != protocol.BadWrite) {
			t.Errorf("the outcome of %v is %v", values, err)
		}
	}
}

func TestAGoProgramWritesBackNoColumnThatItsRowLacks(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: "CREATE TABLE staff (id int PRIMARY KEY, name text, salary int, desk text); INSERT INTO staff VALUES (2, 'Bob', 200, 'left')",
		config: `{"tables": {"staff": {"sync_new_columns": true}}, "rules": {"staff": {"read": true, "write": true, ` + allColumns + `,
			"families": [{"columns": ["salary"], "read": ["id", "=", {"auth": "sub"}]}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	bob := u.complete(`{"from": "staff", "select": ["name", "salary"]}`, nil).Result().Rows[0]
	w.exec("ALTER TABLE staff ADD floor int; UPDATE staff SET floor = 3")
	u.save(client.Update("staff", client.Values{
		"id": bob.Get("id"), "name": "Rob", "salary": bob.Get("salary"), "desk": bob.Get("desk"), "floor": bob.Get("floor"),
	}))
	if got := w.value("SELECT staff::text FROM staff"); got != "(2,Rob,200,left,3)" {
		t.Errorf("Postgres has %s", got)
	}
}

func TestAWriteStoresWhatPostgresWouldForTheSameText(t *testing.T) {
	t.Parallel()
	w := start(t, openTables("CREATE TABLE probe (id int PRIMARY KEY, times timestamptz[], weight real, weights real[], odds jsonb)", "probe"),
		devcluster.Options{})
	u := w.connect(1, client.Options{})
	odds := make([]float64, 100)
	for i := range odds {
		odds[i] = 1e-300
	}
	u.save(client.Insert("probe", client.Values{"id": 1, "odds": odds, "weight": 1e-45, "weights": []string{"0e-99", "-0.0"}}))
	u.save(client.Update("probe", client.Values{"id": 1, "times": []any{"2026-02-01T09:00", nil, "2026-02-01T09:00:00+02:00"}}))
	u.refuse(protocol.BadWrite, "zero", client.Update("probe", client.Values{"id": 1, "weight": 1e-50}))
	u.refuse(protocol.BadWrite, "zero", client.Update("probe", client.Values{"id": 1, "weights": []float64{1, -1e-50}}))
	if w.value(`SELECT (times = '{2026-02-01T09:00, NULL, 2026-02-01T09:00:00+02:00}' AND odds->99 = '1e-300' AND weight = '1e-45')::text FROM probe`) != "true" {
		t.Errorf("Postgres has %.200s", w.value("SELECT probe::text FROM probe"))
	}
}
