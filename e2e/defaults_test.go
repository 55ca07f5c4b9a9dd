package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The rule allows each of these inserts, since the column that it reads has a default that passes.
func TestAnInsertThatLeavesOutWhatItsRuleReadsIsToldOfItsConstraint(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: "CREATE TABLE post (id int PRIMARY KEY, draft bool NOT NULL DEFAULT true, title text CHECK (title <> ''))",
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true, "write": ["draft", "=", true],
			"insert": {"columns": ["draft", "title"]}, "update": {"columns": ["title"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1, "title": "good"}))
	u.refuse(protocol.Constraint, "", client.Insert("post", client.Values{"id": 2, "title": "", "draft": true}))
	if err := u.write(client.Insert("post", client.Values{"id": 3, "title": ""})).Wait(w.ctx()); codeOf(err) != protocol.Constraint {
		t.Errorf("an allowed insert that breaks a constraint is told %v", err)
	}
}

// Each write breaks a constraint. Only a user whom the rule lets in may learn that.
func TestAConstraintIsToldOnlyIfTheRuleHoldsForWhatPostgresMakes(t *testing.T) {
	t.Parallel()
	const notBarred = `{"not": {"exists": {"from": "bar", "on": {"id": "room"}}}}`
	rule := `{"write": ` + notBarred + `, "insert": {"columns": ["id", "n"]}, "update": {"columns": ["n"]}}`
	w := start(t, app{`
		CREATE TABLE bar (id int PRIMARY KEY); INSERT INTO bar VALUES (2);
		CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT min(id) - 1 FROM bar';
		CREATE DOMAIN barred AS int NOT NULL DEFAULT 2;
		CREATE TABLE free (id int PRIMARY KEY, n int UNIQUE, room int DEFAULT one());
		CREATE TABLE shut (id int PRIMARY KEY, n int UNIQUE, room barred);
		CREATE TABLE moved (id int PRIMARY KEY, n int UNIQUE, room int);
		CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.room := 2; RETURN NEW; END $$;
		CREATE TRIGGER move BEFORE INSERT ON moved FOR EACH ROW EXECUTE FUNCTION move();
		CREATE TABLE made (id int PRIMARY KEY, n int UNIQUE, room int GENERATED ALWAYS AS (n / 10) STORED);
		INSERT INTO free VALUES (1, 1); INSERT INTO shut VALUES (1, 1); INSERT INTO moved VALUES (1, 1);
		INSERT INTO made VALUES (1, 10), (2, 20), (3, 30)`,
		`{"tables": {"bar": {}, "free": {}, "shut": {}, "moved": {}, "made": {}},
			"rules": {"free": ` + rule + `, "shut": ` + rule + `, "moved": ` + rule + `, "made": ` + rule + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, op := range []func(string, client.Values) client.Op{client.Insert, client.Upsert} {
		u.refuse(protocol.Constraint, "free_n_key", op("free", client.Values{"id": 9, "n": 1}))
		u.refuse(protocol.Forbidden, "", op("shut", client.Values{"id": 9, "n": 1}))
		u.refuse(protocol.Forbidden, "", op("moved", client.Values{"id": 9, "n": 1}))
		u.refuse(protocol.Constraint, "made_n_key", op("made", client.Values{"id": 9, "n": 10}))
		u.refuse(protocol.Forbidden, "", op("made", client.Values{"id": 9, "n": 20}))
	}
	for _, op := range []func(string, client.Values) client.Op{client.Update, client.Upsert} {
		u.refuse(protocol.Constraint, "made_n_key", op("made", client.Values{"id": 3, "n": 10}))
		u.refuse(protocol.Forbidden, "", op("made", client.Values{"id": 3, "n": 20}))
	}
}

// A trigger puts a post in the room of its topic, and counts it. The user may write only in room 1.
func TestAnInsertThatATriggerMakesAllowedIsToldOfItsConstraint(t *testing.T) {
	t.Parallel()
	rule := `{"write": ["room", "=", 1], "insert": {"columns": ["id", "topic", "n", "tags"]}, "update": false}`
	w := start(t, app{`
		CREATE TABLE topic (id int PRIMARY KEY, room int, posts int DEFAULT 0); INSERT INTO topic VALUES (1, 1), (2, 2);
		CREATE TABLE post (id int PRIMARY KEY, gone int NOT NULL, topic int, tags char(2)[], room int NOT NULL,
			n int NOT NULL CONSTRAINT small CHECK (n < 9) CONSTRAINT known REFERENCES topic,
			place int GENERATED ALWAYS AS IDENTITY) PARTITION BY HASH (id);
		ALTER TABLE post DROP gone; CREATE TABLE posts PARTITION OF post FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE topic SET posts = posts + 1 WHERE id = NEW.topic AND NEW.place > 0 AND NEW.tags = '{ab}' RETURNING room INTO NEW.room;
			RETURN NEW; END $$;
		CREATE TRIGGER place BEFORE INSERT ON post FOR EACH ROW WHEN (NEW.topic > 0) EXECUTE FUNCTION place();
		CREATE TABLE named (id int PRIMARY KEY, topic int, n int UNIQUE, tags text[], room int); INSERT INTO named VALUES (1, 1, 1);
		CREATE FUNCTION by_name() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN NEW.room := 1 + (TG_TABLE_NAME = 'named')::int; RETURN NEW; END $$;
		CREATE TRIGGER by_name BEFORE INSERT ON named FOR EACH ROW EXECUTE FUNCTION by_name()`,
		`{"tables": {"post": {}, "named": {}}, "rules": {"post": ` + rule + `, "named": ` + rule + `}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	post := func(id, topic int, n any) client.Values {
		return client.Values{"id": id, "topic": topic, "n": n, "tags": []string{"ab"}}
	}
	u.save(client.Insert("post", post(1, 1, 1)))
	u.refuse(protocol.Constraint, "pkey", client.Insert("post", post(1, 1, 2)))
	u.refuse(protocol.Forbidden, "", client.Insert("post", post(1, 2, 2)))
	for _, op := range []func(string, client.Values) client.Op{client.Insert, client.Upsert} {
		for constraint, n := range map[string]any{"small": 9, "known": 3, "needs a value": nil} {
			u.refuse(protocol.Constraint, constraint, op("post", post(2, 1, 1)), op("post", post(3, 1, n)))
			for _, topic := range []int{0, 2, 3} { // none, a hidden one, and a missing one
				u.refuse(protocol.Forbidden, "", op("post", post(2, topic, n)))
			}
		}
		u.refuse(protocol.Forbidden, "", op("named", post(2, 1, 1)))
	}
	w.until("only the saved post is counted", func() bool { return w.value("SELECT sum(posts) FROM topic") == "1" })

	w.apply(app{config: `{"tables": {"post": {}}, "rules": {"post": ` + strings.Replace(rule, `"n"`, `"n", "room"`, 1) + `}}`})
	u.refuse(protocol.Constraint, "small", client.Insert("post", post(2, 1, 9))) // although it could have given the room
}
