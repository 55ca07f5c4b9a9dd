package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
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
