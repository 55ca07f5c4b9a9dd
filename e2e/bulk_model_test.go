package e2e

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/levada-sync/levada/client"
)

// ledgers is an app in which each version says what its queries must show. Every transaction ends by updating the one row
// of head, whose lock puts the commits in order, and whose trigger has SQL answer those queries.
var ledgers = app{
	ddl: `
CREATE FUNCTION filler(seed int8, words int) RETURNS text IMMUTABLE LANGUAGE sql AS
  $$ SELECT string_agg(md5((seed + k)::text), ' ') FROM generate_series(1, words) k $$;
CREATE TABLE plain (id int8 PRIMARY KEY, day int NOT NULL, v int8 NOT NULL, body text NOT NULL,
  twice int8 GENERATED ALWAYS AS (v * 2) STORED);
CREATE TABLE parted (id int8, day int, v int8 NOT NULL, body text NOT NULL, twice int8, PRIMARY KEY (id, day))
  PARTITION BY RANGE (day);
CREATE TABLE unsynced (n int);
CREATE TABLE head (id int PRIMARY KEY, n int8 NOT NULL, plain text, parted text);
ALTER TABLE plain ALTER body SET STORAGE EXTERNAL;
ALTER TABLE parted ALTER body SET STORAGE EXTERNAL;
CREATE TABLE parted_rest PARTITION OF parted DEFAULT;
DO $$ BEGIN FOR d IN 0..7 LOOP
  EXECUTE format('CREATE TABLE parted_%s PARTITION OF parted FOR VALUES FROM (%1$s) TO (%s)', d, d + 1);
END LOOP; END $$;
CREATE SEQUENCE ids START 10000;
CREATE FUNCTION refill(t regclass, most int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format($f$ INSERT INTO %s (id, day, v, body)
    SELECT id, id %% 9, id %% 1000, filler(id, CASE WHEN id %% 50 = 0 THEN 90 ELSE 6 END)
    FROM (SELECT nextval('ids') id FROM generate_series(1, least($1, 8000 - (SELECT count(*) FROM %1$s)))) s $f$, t) USING most;
END $$;
CREATE FUNCTION answers(t regclass) RETURNS text LANGUAGE plpgsql AS $$ DECLARE said text; BEGIN
  EXECUTE format($f$ SELECT concat_ws('|',
    (SELECT count(*) || ' ' || coalesce(sum(('x' || left(md5(concat_ws(' ', id, day, v, twice, body)), 8))::bit(32)::int8), 0)
      FROM %s),
    (SELECT coalesce(sum(v), 0) FROM %1$s WHERE day < 5),
    array(SELECT id FROM %1$s ORDER BY v DESC, id DESC LIMIT 10),
    array(SELECT id FROM %1$s WHERE body LIKE '%% marked' ORDER BY id DESC LIMIT 10)) $f$, t) INTO said;
  RETURN said;
END $$;
CREATE FUNCTION answer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.n := OLD.n + 1; NEW.plain := answers('plain'); NEW.parted := answers('parted'); RETURN NEW;
END $$;
CREATE TRIGGER answer BEFORE UPDATE ON head FOR EACH ROW EXECUTE FUNCTION answer();
SELECT refill('plain', 6000), refill('parted', 6000);
INSERT INTO head VALUES (1, 0);
` + sealSQL,
	config: `{"tables": {"plain": {"sync_new_columns": true}, "parted": {"sync_new_columns": true}, "head": {}},
"rules": {"plain": {"read": true, "write": true, ` + allColumns + `}, "parted": {"read": true},
  "head": {"read": true, "write": true, ` + allColumns + `}}}`,
}

// withIdleTables returns the app with so many further tables that a client is told only of those that it uses.
func (a app) withIdleTables() app {
	for i := range 70 {
		a.ddl += fmt.Sprintf("; CREATE TABLE idle%d (id int PRIMARY KEY)", i)
		a.config = strings.Replace(a.config, `"tables": {`, fmt.Sprintf(`"tables": {"idle%d": {}, `, i), 1)
	}
	return a
}

const sealSQL = "UPDATE head SET n = n"

// ledgerQueries are in the order of the parts of the SQL function answers. No index of Postgres's serves the last three.
var ledgerQueries = []struct {
	text string
	say  func([]client.Row) string
}{
	{`{"from": %q, "select": ["id", "day", "v", "twice", "body"]}`, func(rows []client.Row) string {
		var sum uint64
		for _, r := range rows {
			var cells []string
			for _, column := range []string{"id", "day", "v", "twice", "body"} {
				if value := r.Get(column); value != nil {
					cells = append(cells, fmt.Sprint(value))
				}
			}
			hash := md5.Sum([]byte(strings.Join(cells, " ")))
			sum += uint64(binary.BigEndian.Uint32(hash[:]))
		}
		return fmt.Sprint(len(rows), sum)
	}},
	{`{"from": %q, "where": ["day", "<", 5], "aggregate": ["sum", "v"]}`, func(rows []client.Row) string {
		if sum := rows[0].Get(rows[0].Columns()[0]); sum != nil {
			return fmt.Sprint(sum)
		}
		return "0"
	}},
	{`{"from": %q, "order": [["v", "desc"], ["id", "desc"]], "limit": 10}`, sayIDs},
	{`{"from": %q, "where": [["body"], "search", "marked"], "order": [["id", "desc"]], "limit": 10}`, sayIDs},
}

func sayIDs(rows []client.Row) string {
	var ids []string
	for _, r := range rows {
		ids = append(ids, fmt.Sprint(r.Get("id")))
	}
	return "{" + strings.Join(ids, ",") + "}"
}

var ledgerTables = []string{"plain", "parted"}

// auditor compares each version that its client shows with what that version's head says.
type auditor struct {
	*user
	head    *client.Query
	queries [][]*client.Query // by table
	judged  atomic.Int64      // answers
	whole   atomic.Int64      // the latest head with which all the queries were complete
}

func (w *world) audit(person int, options client.Options) *auditor {
	a := &auditor{user: w.connect(person, options)}
	specs := []client.Spec{{Query: `{"from": "head"}`}}
	for _, table := range ledgerTables {
		for _, q := range ledgerQueries {
			specs = append(specs, client.Spec{Query: fmt.Sprintf(q.text, table)})
		}
	}
	all, err := a.OpenAll(specs)
	w.must(err)
	a.head, a.queries = all[0], slices.Collect(slices.Chunk(all[1:], len(ledgerQueries)))
	done := make(chan struct{})
	w.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for s := a.Snapshot(); a.judge(s); s = a.Snapshot() {
			select {
			case <-s.Next():
			case <-w.Context().Done():
				return
			}
		}
	}()
	return a
}

// awaitWhole waits until all the queries have been complete at the latest commit.
func (a *auditor) awaitWhole() {
	w := a.world
	last, _ := strconv.ParseInt(w.value("SELECT n FROM head"), 10, 64)
	if w.until("the last commit is shown whole", func() bool { return w.Failed() || a.whole.Load() >= last }); w.Failed() {
		w.FailNow()
	}
}

func (a *auditor) judge(s *client.Snapshot) bool {
	head := s.Results[a.head.ID()]
	if head.State != client.Complete {
		return true
	}
	n, whole := head.Rows[0].Get("n").(int64), true
	for t, table := range ledgerTables {
		for i, want := range strings.Split(head.Rows[0].Get(table).(string), "|") {
			r := s.Results[a.queries[t][i].ID()]
			if r.State != client.Complete {
				whole = false
			} else if a.judged.Add(1); ledgerQueries[i].say(r.Rows) != want {
				a.world.Errorf("at commit %d, person %d shows %s for "+ledgerQueries[i].text+", and SQL gave %s",
					n, a.person, ledgerQueries[i].say(r.Rows), table, want)
				return false
			}
		}
	}
	if whole {
		a.whole.Store(n)
	}
	return true
}
