package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// anyColumn lets users write the rows that they own. The names of the table's columns follow.
func anyColumn(columns ...string) string {
	list, mine := `["`+strings.Join(columns, `", "`)+`"]`, `["owner", "=", {"auth": "sub"}]`
	return `{"read": ` + mine + `, "write": ` + mine + `, "delete": ` + mine +
		`, "insert": {"columns": ` + list + `}, "update": {"columns": ["n"]}}`
}

// racedBy makes a write while another transaction has run some SQL, and commits that once the write has met its lock.
func (w *world) racedBy(sql string, u *user, op client.Op) error {
	other, err := pgtest.Connect(w, w.Upstream).Begin(w.ctx())
	w.must(err)
	_, err = other.Exec(w.ctx(), sql)
	w.must(err)
	write := u.write(op)
	w.until("the write waits", func() bool {
		return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()") != "0"
	})
	w.must(other.Commit(w.ctx()))
	return write.Wait(w.ctx())
}

func TestAWriteThatMeetsAnotherIsJudgedByTheRowThatThisLeaves(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		`CREATE TABLE seat (id int PRIMARY KEY, owner int NOT NULL, n int); INSERT INTO seat VALUES (7, 1, 0), (8, 1, 0), (9, 1, 0)`,
		`{"tables": {"seat": {}}, "rules": {"seat": ` + anyColumn("id", "owner", "n") + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const replace = "DELETE FROM seat WHERE id = %d; INSERT INTO seat VALUES (%[1]d, 1, 1)"
	for _, c := range []struct {
		other string
		op    func(string, client.Values) client.Op
		row   client.Values
		code  protocol.Code
		left  string
	}{
		{"INSERT INTO seat VALUES (1, 2, 1)", client.Upsert, client.Values{"id": 1, "owner": 1}, protocol.Forbidden, "(1,2,1)"},
		{"INSERT INTO seat VALUES (2, 2, 1)", client.Upsert, client.Values{"id": 2, "owner": 1, "n": 5}, protocol.Forbidden, "(2,2,1)"},
		{"INSERT INTO seat VALUES (3, 1, 1)", client.Upsert, client.Values{"id": 3, "owner": 1}, "", "(3,1,1)"},
		{"INSERT INTO seat VALUES (4, 1, 1)", client.Upsert, client.Values{"id": 4, "owner": 1, "n": 5}, "", "(4,1,5)"},
		{fmt.Sprintf(replace, 7), client.Update, client.Values{"id": 7, "n": 5}, "", "(7,1,5)"},
		{fmt.Sprintf(replace, 8), client.Delete, client.Values{"id": 8}, "", ""},
		{"DELETE FROM seat WHERE id = 9", client.Update, client.Values{"id": 9, "n": 5}, protocol.NotFound, ""},
	} {
		err := w.racedBy(c.other, u, c.op("seat", c.row))
		u.untilVisible()
		left := w.value(fmt.Sprint("SELECT coalesce(min(s::text), '') FROM seat s WHERE id = ", c.row["id"]))
		if codeOf(err) != c.code || left != c.left {
			t.Errorf("after %s, a write of %v gave %v and left %s; want %q and %s", c.other, c.row, err, left, c.code, c.left)
		}
	}

	// No transaction is held open here, so the race falls between any two statements of the write.
	users := []*user{u, w.connect(2, client.Options{})}
	for seat := 100; seat < 300; seat++ {
		var writes []*client.Write
		for _, u := range users {
			writes = append(writes, u.write(client.Upsert("seat", client.Values{"id": seat, "owner": u.person})))
		}
		if a, b := writes[0].Wait(w.ctx()), writes[1].Wait(w.ctx()); (a == nil) == (b == nil) {
			t.Fatalf("two upserts of seat %d gave %v and %v", seat, a, b)
		}
	}
}

func TestAnOperationThatATriggerSkipsIsSavedOnlyIfItsRowShowsIt(t *testing.T) {
	t.Parallel()
	triggers := map[string]string{
		"merged":  "INSERT ON merged FOR EACH ROW EXECUTE FUNCTION add_up()",
		"refused": "INSERT OR UPDATE OR DELETE ON refused FOR EACH ROW EXECUTE FUNCTION refuse()",
		"soft":    "DELETE ON soft FOR EACH ROW EXECUTE FUNCTION soften()",
		"quiet":   "UPDATE ON quiet FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
	}
	ddl, tables, rules := `
		CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE merged SET n = n + NEW.n WHERE id = NEW.id; RETURN CASE WHEN NOT FOUND THEN NEW END; END $$;
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE soft SET n = 0 WHERE id = OLD.id; RETURN NULL; END $$;`, "", ""
	for table, trigger := range triggers {
		ddl += fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, owner int NOT NULL, n int NOT NULL);
			INSERT INTO %[1]s VALUES (1, 1, 1), (2, 2, 1); CREATE TRIGGER it BEFORE %s;`, table, trigger)
		tables += fmt.Sprintf(", %q: {}", table)
		rules += fmt.Sprintf(", %q: %s", table, anyColumn("id", "owner", "n"))
	}
	w := start(t, app{ddl, `{"tables": {` + tables[1:] + `}, "rules": {` + rules[1:] + `}}`}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const untouched = "(1,1,1)(2,2,1)"
	for _, c := range []struct {
		op    func(string, client.Values) client.Op
		table string
		row   client.Values
		code  protocol.Code
		left  string
	}{
		{client.Insert, "merged", client.Values{"id": 2, "n": 100}, protocol.Forbidden, untouched},
		{client.Insert, "merged", client.Values{"id": 2, "owner": 1, "n": 100}, codeOf(client.ErrSkipped), untouched},
		{client.Insert, "merged", client.Values{"id": 1, "owner": 1, "n": 100}, "", "(1,1,101)(2,2,1)"},
		{client.Insert, "refused", client.Values{"id": 3, "owner": 1, "n": 5}, protocol.Constraint, untouched},
		{client.Insert, "refused", client.Values{"id": 1, "owner": 1, "n": 5}, protocol.Constraint, untouched},
		{client.Insert, "refused", client.Values{"id": 1, "owner": 1, "n": 1}, "", untouched},
		{client.Upsert, "refused", client.Values{"id": 3, "owner": 1, "n": 5}, protocol.Constraint, untouched},
		{client.Upsert, "refused", client.Values{"id": 1, "n": 5}, protocol.Constraint, untouched},
		{client.Update, "refused", client.Values{"id": 1, "n": 5}, protocol.Constraint, untouched},
		{client.Delete, "refused", client.Values{"id": 1}, protocol.Constraint, untouched},
		{client.Delete, "soft", client.Values{"id": 1}, "", "(1,1,0)(2,2,1)"},
		{client.Update, "quiet", client.Values{"id": 1, "n": 1}, "", untouched},
		{client.Upsert, "quiet", client.Values{"id": 1, "n": 1}, "", untouched},
	} {
		err := u.write(c.op(c.table, c.row)).Wait(w.ctx())
		u.untilVisible()
		left := w.value("SELECT string_agg(r::text, '' ORDER BY id) FROM " + c.table + " r")
		if codeOf(err) != c.code || left != c.left {
			t.Errorf("%+v gave %v and left %s; want %q and %s", c.op(c.table, c.row), err, left, c.code, c.left)
		}
	}
}

func TestWritesBesideGeneratedColumns(t *testing.T) {
	t.Parallel()
	w := start(t, app{`
		CREATE TABLE always (id int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner int, n int);
		CREATE TABLE unlisted (LIKE always INCLUDING ALL);
		CREATE TABLE line (id int PRIMARY KEY, n int, total int GENERATED ALWAYS AS (n * 10) STORED);
		INSERT INTO always (owner) VALUES (1); INSERT INTO unlisted (owner) VALUES (1); INSERT INTO line VALUES (1, 15)`,
		`{"tables": {"always": {}, "unlisted": {}, "line": {}}, "rules": {
			"always": ` + anyColumn("id", "owner", "n") + `, "unlisted": ` + anyColumn("owner", "n") + `,
			"line": {"read": true, "update": {"before": true, "after": ["total", "<=", 100], "columns": ["n"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, c := range []struct {
		op   client.Op
		code protocol.Code
	}{
		{client.Upsert("always", client.Values{"id": 1, "n": 1}), ""},
		{client.Upsert("unlisted", client.Values{"id": 1, "n": 1}), ""},
		{client.Upsert("always", client.Values{"id": 2, "owner": 1}), protocol.BadWrite},
		{client.Upsert("unlisted", client.Values{"id": 2, "owner": 1}), protocol.Forbidden},
		{client.Update("line", client.Values{"id": 1, "n": 5}), ""},
		{client.Upsert("line", client.Values{"id": 1, "n": 6}), ""},
		{client.Update("line", client.Values{"id": 1, "n": 11}), protocol.Forbidden},
		{client.Upsert("line", client.Values{"id": 1, "n": 11}), protocol.Forbidden},
	} {
		if err := u.write(c.op).Wait(w.ctx()); codeOf(err) != c.code {
			t.Errorf("%+v gave %v, want %q", c.op, err, c.code)
		}
	}
	u.untilVisible()
	if got := w.value("SELECT (a, u, l) FROM always a, unlisted u, line l"); got != `("(1,1,1)","(1,1,1)","(1,6,60)")` {
		t.Errorf("Postgres has %s", got)
	}
}

func TestARuleMayHaveAPrefixPattern(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ collation, prefix string }{{"en-x-icu", "draft/"}, {"C", "тип"}} {
		matches := fmt.Sprintf(`["path", "like", "%s%%"]`, c.prefix)
		w := start(t, app{
			fmt.Sprintf("CREATE TABLE page (id int PRIMARY KEY, path text COLLATE %q, n int)", c.collation),
			`{"tables": {"page": {}}, "rules": {"page": {"read": ` + matches + `, "write": ` + matches + `,
				"insert": {"columns": ["id", "path"]}, "update": {"columns": ["n"]}}}}`,
		}, devcluster.Options{})
		u := w.connect(1, client.Options{})
		u.save(client.Insert("page", client.Values{"id": 1, "path": c.prefix + "1"}), client.Update("page", client.Values{"id": 1, "n": 1}))
		if err := u.write(client.Insert("page", client.Values{"id": 2, "path": "other"})).Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
			t.Errorf("a path that does not begin with %q gave %v", c.prefix, err)
		}
	}
}

func TestARuleMayLookIntoAnArrayOfAnExtensionsType(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		"CREATE EXTENSION ltree; CREATE TABLE page (id int PRIMARY KEY, paths ltree[])",
		`{"tables": {"page": {}}, "rules": {"page": {"write": ["paths", "contains", ["a.b"]],
			"insert": {"columns": ["id", "paths"]}, "update": false}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("page", client.Values{"id": 1, "paths": []any{"a.b", "c"}}))
	if err := u.write(client.Insert("page", client.Values{"id": 2, "paths": []any{"a"}})).Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Errorf("an array without the element gave %v", err)
	}
}

func TestDefaultsAndArraysAreReadAsTheAppMeansThem(t *testing.T) {
	t.Parallel()
	w := start(t, app{`
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''Pacific/Kiritimati'';
			ALTER DATABASE %1$I SET array_nulls = off', current_database()); END $$;
		CREATE TABLE entry (id int PRIMARY KEY, owner int, n text[], at timestamptz, zone text DEFAULT to_char(now(), 'OF'))`,
		`{"tables": {"entry": {}}, "rules": {"entry": ` + anyColumn("id", "owner", "n", "at") + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("entry", client.Values{"id": 1, "owner": 1, "n": []any{nil}, "at": "2020-01-01T00:00:00Z"}))
	u.untilVisible()
	if got := w.value("SELECT (zone, n[1] IS NULL, at = '2020-01-01Z') FROM entry"); got != "(+14,t,t)" {
		t.Errorf("Postgres has %s", got)
	}
}

func TestAWriteWaitsForItsNodeToHearOfAnotherType(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		`CREATE DOMAIN share AS real; CREATE DOMAIN exact AS float8;
		CREATE TABLE file (id int PRIMARY KEY, size int4, ratio share, at timestamp, parts share[], more real[]);
		INSERT INTO file VALUES (1, 0, 0)`,
		`{"tables": {"file": {}}, "rules": {"file": {"read": true, "write": true, "insert": false,
			"update": {"columns": ["size", "ratio", "at", "parts", "more"]}}}}`,
	}, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1})
	u := w.connect(1, client.Options{})
	for _, c := range []struct {
		column, retyped, want string
		before, after         any
	}{
		{"size", "int8", "5000000000", 1, 5_000_000_000},
		{"ratio", "float8", "0.123456789012", 1, 0.123456789012},
		{"parts", "exact[]", "{0.123456789012}", []any{1}, []any{0.123456789012}},
		{"more", "exact[]", "{0.123456789012}", []any{1}, []any{0.123456789012}},
		{"at", "timestamptz", "2020-01-01 00:00:00Z", "2019-01-01T00:00:00Z", "2020-01-01T02:00:00+02:00"},
	} {
		u.save(client.Update("file", client.Values{"id": 1, c.column: c.before}))
		w.Tailers[0].Pause()
		w.exec("ALTER TABLE file ALTER " + c.column + " TYPE " + c.retyped)
		attempts := func() int64 {
			return int64(w.stat("write_retries") + w.stat("writes_saved") + w.stat("writes_rejected"))
		}
		before := attempts()
		write := u.write(client.Update("file", client.Values{"id": 1, c.column: c.after}))
		w.until("the write has been tried", func() bool { return attempts() > before })
		w.Tailers[0].Resume()
		err := write.Wait(w.ctx())
		u.untilVisible()
		if err != nil || w.value("SELECT "+c.column+" = '"+c.want+"' FROM file") != "true" {
			t.Errorf("%v gave %v, and Postgres has %s", c.after, err, w.value("SELECT "+c.column+" FROM file"))
		}
	}
}

func TestAWriteWaitsWhileRowSecurityWouldHideRowsFromIt(t *testing.T) {
	t.Parallel()
	asApp, asLevada := asTheGuideSays(t, `CREATE TABLE ban (owner int PRIMARY KEY); INSERT INTO ban VALUES (1);
		CREATE TABLE post (id int PRIMARY KEY, owner int); CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1)`)
	w := start(t, app{config: `{"tables": {"ban": {}, "post": {}, "note": {}}, "rules": {
		"post": {"write": {"not": {"exists": {"from": "ban", "on": {"owner": "owner"}}}},
			"insert": {"columns": ["id", "owner"]}, "update": false},
		"note": {"delete": true}}}`}, devcluster.Options{Upstream: asLevada})
	u := w.connect(1, client.Options{})
	for _, c := range []struct {
		table string
		op    client.Op
		code  protocol.Code
	}{
		{"ban", client.Insert("post", client.Values{"id": 1, "owner": 1}), protocol.Forbidden},
		{"note", client.Delete("note", client.Values{"id": 1}), ""},
	} {
		pgtest.Exec(t, asApp, "ALTER TABLE "+c.table+" ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
		attempts := func() int64 { return int64(w.stat("write_retries") + w.stat("writes_saved")) }
		before := attempts()
		write := u.write(c.op)
		w.until("the write has been tried", func() bool { return attempts() > before })
		pgtest.Exec(t, asApp, "ALTER TABLE "+c.table+" NO FORCE ROW LEVEL SECURITY")
		if err := write.Wait(w.ctx()); codeOf(err) != c.code {
			t.Errorf("%+v gave %v, want %q", c.op, err, c.code)
		}
	}
	u.untilVisible()
	if w.value("SELECT count(*) FROM note") != "0" {
		t.Error("a delete was reported saved, and its row is still there")
	}
}

// The app's triggers name the app's tables without a schema, as nearly all do.
func TestTriggersOfAClientsWriteFindWhatTheyFindInTheApp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, setup, table, log string }{
		{"a name that Levada uses too", "", "public.item", "public.meta"},
		{"a schema with the role's name", "CREATE SCHEMA app", "app.item", "app.history"},
		{"the role's own path", `CREATE SCHEMA "Logs, old"; ALTER ROLE app SET search_path = "Logs, old", public`,
			"public.item", `"Logs, old".ledger`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			bare, item := c.log[strings.LastIndex(c.log, ".")+1:], strings.TrimPrefix(c.table, "public.")
			_, asLevada := asTheGuideSays(t, c.setup+`; CREATE TABLE `+c.table+` (id int PRIMARY KEY);
				CREATE TABLE `+c.log+` (version int); INSERT INTO `+c.log+` VALUES (0);
				CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					UPDATE `+bare+` SET version = version + 1; RETURN NULL; END $$;
				CREATE TRIGGER at_once AFTER INSERT ON `+c.table+` FOR EACH ROW EXECUTE FUNCTION keep();
				CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON `+c.table+` INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION keep()`)
			w := start(t, app{config: strings.ReplaceAll(openItems.config, "item", item)}, devcluster.Options{Upstream: asLevada})
			u := w.connect(1, client.Options{})
			u.save(client.Insert(item, client.Values{"id": 1}))
			u.save(client.Insert(item, client.Values{"id": 2}))
			u.untilVisible()
			if got := w.value("SELECT version FROM " + c.log); got != "4" {
				t.Errorf("the triggers of two writes changed %s %s times", c.log, got)
			}
		})
	}
}

func TestASkippedOperationTakesNoOtherChangeForItsTriggers(t *testing.T) {
	t.Parallel()
	w := start(t, app{`
		CREATE TABLE cart (id int PRIMARY KEY, owner int NOT NULL, n numeric(4, 1)); INSERT INTO cart VALUES (1, 1, 1), (2, 1, 1);
		CREATE FUNCTION first_wins() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(NEW.id); RETURN CASE WHEN NOT EXISTS (SELECT FROM cart WHERE id = NEW.id) THEN NEW END; END $$;
		CREATE FUNCTION drop_empty() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			DELETE FROM cart WHERE id = OLD.id; RETURN NULL; END $$;
		CREATE TRIGGER first_wins BEFORE INSERT ON cart FOR EACH ROW EXECUTE FUNCTION first_wins();
		CREATE TRIGGER drop_empty BEFORE UPDATE ON cart FOR EACH ROW WHEN (NEW.n = 0) EXECUTE FUNCTION drop_empty();
		CREATE TRIGGER quiet BEFORE UPDATE ON cart FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
		`{"tables": {"cart": {}}, "rules": {"cart": ` + anyColumn("id", "owner", "n") + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	item := func(id int, n string) client.Values { return client.Values{"id": id, "owner": 1, "n": n} }
	want := func(what string, err error, code protocol.Code, left string) {
		u.untilVisible()
		if got := w.value("SELECT coalesce(string_agg(c::text, '' ORDER BY id), '') FROM cart c"); codeOf(err) != code || got != left {
			t.Errorf("%s gave %v and left %s; want %q and %s", what, err, got, code, left)
		}
	}
	try := func(ops ...client.Op) error { return u.write(ops...).Wait(w.ctx()) }
	want("a value that is rounded to the stored one", try(client.Update("cart", item(1, "1.04"))), "", "(1,1,1.0)(2,1,1.0)")
	want("an update that a trigger makes a delete", try(client.Update("cart", item(1, "0"))), "", "(2,1,1.0)")
	want("such an upsert", try(client.Upsert("cart", item(2, "0"))), "", "")
	want("a second insert in one write", try(client.Insert("cart", item(3, "1")), client.Insert("cart", item(3, "2"))),
		protocol.Constraint, "")

	// The other transaction gets its id after the write has, and commits first.
	loseRace := func(op client.Op, owner int) error {
		w.exec("DELETE FROM cart")
		other, err := pgtest.Connect(w, w.Upstream).Begin(w.ctx())
		w.must(err)
		_, err = other.Exec(w.ctx(), "SELECT pg_advisory_xact_lock(4)")
		w.must(err)
		write := u.write(op)
		w.until("the write waits", func() bool {
			return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()") != "0"
		})
		_, err = other.Exec(w.ctx(), "INSERT INTO cart VALUES (4, $1, 1)", owner)
		w.must(errors.Join(err, other.Commit(w.ctx())))
		return write.Wait(w.ctx())
	}
	// If the winner's row passed for the trigger's work, the first two would be saved, and the third forbidden.
	want("an upsert that lost a race", loseRace(client.Upsert("cart", item(4, "2")), 1), protocol.Constraint, "(4,1,1.0)")
	want("an insert that lost a race", loseRace(client.Insert("cart", item(4, "2")), 1), protocol.Constraint, "(4,1,1.0)")
	want("an insert that lost to a hidden row", loseRace(client.Insert("cart", item(4, "2")), 2), codeOf(client.ErrSkipped), "(4,2,1.0)")
}
