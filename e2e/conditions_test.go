package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestAConditionUsesEachTypesOwnEquality(t *testing.T) {
	t.Parallel()
	cases := []struct{ kind, seen, equal, other string }{
		{"text", "NULL", "NULL", "''"},
		{"text", "'a'", "'a'", "'A'"},
		{"citext", "'Ann'", "'ANN'", "'Anne'"},
		{"char(4)", "'a'", "'a  '", "NULL"},
		{"numeric", "1.50", "1.500", "1.5000000000000000000001"},
		{"float8", "'NaN'", "'NaN'", "0"},
		{"float4", "0.1", "0.1", "0.10000001"},
		{"timestamptz", "'2026-01-01 00:00:00.000001Z'", "'2026-01-01 02:00:00.000001+02'", "'2026-01-01Z'"},
		{"json", `'{"a": 1, "b": 2}'`, `'{"b":2,"a":1.0}'`, `'{"a": 1}'`},
		{"jsonb", "'null'", "'null'", "NULL"},
		{"jsonb", "NULL", "NULL", "'null'"},
		{"jsonb[]", "ARRAY['null', NULL]::jsonb[]", "ARRAY['null', NULL]::jsonb[]", "ARRAY[NULL, NULL]::jsonb[]"},
		{"int[]", "'[0:1]={1,2}'", "'[0:1]={1,2}'", "'{2,1}'"},
		{"bytea", `'\x00ff'`, `'\x00ff'`, `'\x00'`},
		{"point", "'(1,2)'", "'(1.0,2.0)'", "'(2,1)'"},
		{"xml", `'<?xml version="1.0"?><a/>'`, `'<?xml version="1.0"?><a/>'`, "'<b/>'"},
		{"interval", "'1 day'", "'P1D'", "'2 days'"},
	}
	ddl := "CREATE EXTENSION citext; CREATE TABLE sample (id int PRIMARY KEY, n int"
	for i, c := range cases {
		ddl += fmt.Sprintf(", c%d %s DEFAULT %s", i, c.kind, c.seen)
	}
	w := start(t, openTables(ddl+"); INSERT INTO sample VALUES (1)", "sample"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(`{"from": "sample"}`, nil)
	// Each change is uncommitted while the write is made, so the client has not seen it.
	for i, c := range cases {
		for _, next := range []struct {
			value string
			want  protocol.Code
		}{{c.equal, ""}, {c.other, protocol.Changed}} {
			column := fmt.Sprint("c", i)
			w.exec("UPDATE sample SET " + column + " = DEFAULT")
			w.must(u.CatchUp(w.ctx()))
			other, err := w.db.Begin(w.ctx())
			w.must(err)
			_, err = other.Exec(w.ctx(), "UPDATE sample SET "+column+" = "+next.value)
			w.must(err)
			write := u.write(client.Update("sample", client.Values{"id": 1, "n": i}).IfUnchanged(column))
			if !u.IsPending("sample", client.Values{"id": 1}) || u.IsPending("sample", client.Values{"id": 2}) {
				t.Error("just the written row should be pending")
			}
			w.must(other.Commit(w.ctx()))
			if err := write.Wait(w.ctx()); codeOf(err) != next.want {
				t.Errorf("a %s went from %s to %s, and the write got %v", c.kind, c.seen, next.value, err)
			}
		}
	}
	if kept := u.KeptWrites(); len(kept) != len(cases) || kept[0].Ops[0].Update != "sample" || u.IsPending("sample", client.Values{"id": 1}) {
		t.Errorf("it keeps %d writes", len(kept))
	}
}

func TestAConditionNeedsWhatTheUserSees(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE staff (id serial PRIMARY KEY, name text DEFAULT 'new', salary numeric(6, 2), hired timestamptz DEFAULT now());
			INSERT INTO staff (name, salary) VALUES ('Ann', 100), ('Bob', 200)`,
		config: `{"tables": {"staff": {}}, "rules": {"staff": {"read": true, ` + allColumns + `, "write": true` + ownSalary + `}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(allStaff, nil)
	rename := func(id any, columns ...string) client.Op {
		return client.Update("staff", client.Values{"id": id, "name": "x"}).IfUnchanged(columns...)
	}

	lock, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = lock.Exec(w.ctx(), "LOCK staff")
	w.must(err)
	insert, id := client.InsertNew("staff", "id", nil)
	own := []*client.Write{
		u.write(insert), u.write(rename(id, "name")),
		u.write(client.Update("staff", client.Values{"id": 1, "salary": 1.005})), u.write(rename(1, "salary", "name")),
	}
	for _, op := range []client.Op{rename(2, "salary"), rename(9, "name"), rename(1, "nmae"), rename(id, "hired")} {
		if _, err := u.Write(op); !errors.Is(err, client.ErrNotSeen) {
			t.Errorf("a condition on what was not seen gives %v", err)
		}
	}
	w.must(lock.Commit(w.ctx()))
	for _, write := range own {
		w.must(write.Wait(w.ctx()))
	}
	u.save(client.Delete("staff", client.Values{"id": id}).IfUnchanged("name", "hired"))

	c := w.caller(1, 0)
	guess := func(key, values string) reply {
		return c.post("/write", key, `{"ops": [{"update": "staff", "row": {"id": 2, "name": "Rob"}}, {"expect": "staff", "row": {"id": 2, `+values+`}}]}`)
	}
	if right, wrong := c.want(guess("a", `"salary": 200`), 403, "may not read"), guess("b", `"salary": 201`); right.text != wrong.text {
		t.Errorf("a right guess gets %s, and a wrong one %s", right.text, wrong.text)
	}
	c.want(guess("c", `"name": "Bobby"`), 409, "changed")
	c.want(guess("d", `"name": "Bob"`), 200, "position")
}

func TestAnEditOnTopOfADoomedOneFailsItsConditionToo(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(`CREATE TABLE gate (id int PRIMARY KEY);
		CREATE TABLE doc (id int PRIMARY KEY, body text, version int NOT NULL DEFAULT 0);
		CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END';
		CREATE TRIGGER bump BEFORE UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION bump();
		INSERT INTO doc VALUES (1), (2)`, "doc", "gate"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	docs := u.complete(`{"from": "doc"}`, nil)
	edit := func(id int, body string) *client.Write {
		return u.write(client.Update("doc", client.Values{"id": id, "body": body}).IfUnchanged("version"))
	}
	lock, err := w.db.Begin(w.ctx())
	w.must(err)
	_, err = lock.Exec(w.ctx(), "INSERT INTO gate VALUES (1)")
	w.must(err)
	u.write(client.Insert("gate", client.Values{"id": 1}))
	writes := []*client.Write{edit(1, "mine"), edit(2, "mine")}
	w.exec("UPDATE doc SET body = 'theirs' WHERE id = 1")
	w.until("the new version has come", func() bool { return docs.Result().Rows[0].Get("version") == int64(1) })
	writes = append(writes, edit(1, "more"), edit(2, "more"))
	w.must(lock.Rollback(w.ctx()))
	for i, want := range []protocol.Code{protocol.Changed, "", protocol.Changed, ""} {
		if err := writes[i].Wait(w.ctx()); codeOf(err) != want {
			t.Errorf("write %d got %v", i, err)
		}
	}
	docs.Result()
	w.must(edit(1, "seen").Wait(w.ctx()))
}

func TestAConditionKeepsTheTypeInWhichItsValueWasRead(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(`CREATE TABLE visit (id int PRIMARY KEY, at timestamptz, doc jsonb);
		INSERT INTO visit VALUES (1, '2026-01-01Z', '"a"'), (2, NULL, '{"a": 1}')`, "visit"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(`{"from": "visit"}`, nil)
	u.save(client.RawOp(protocol.Op{
		Update: "visit", Types: map[string]string{"at": "timestamp"}, // as an app from before the column had a zone
		Row: map[string]json.RawMessage{"id": []byte("1"), "at": []byte(`"2026-02-01T00:00:00+02:00"`)},
	}).IfUnchanged("at"))

	u.Pause()
	queued := u.write(client.Update("visit", client.Values{"id": 2, "at": nil}).IfUnchanged("doc"))
	w.exec("ALTER TABLE visit ALTER doc TYPE text")
	u.Resume()
	w.must(queued.Wait(w.ctx()))
}
