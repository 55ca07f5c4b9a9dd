package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The trigger reads the real table by that name, which a temporary stand-in would hide.
func TestAnInsertThatATriggerAllowsByItsTablesNameIsToldOfItsConstraint(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE post (id int PRIMARY KEY, n int UNIQUE, room int);
			CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$ BEGIN
				NEW.room := (TG_TABLE_NAME = 'post' AND NOT EXISTS (SELECT FROM post WHERE id = -NEW.id))::int; RETURN NEW; END $$;
			CREATE TRIGGER place BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION place()`,
		config: `{"tables": {"post": {}},
			"rules": {"post": {"write": ["room", "=", 1], "insert": {"columns": ["id", "n"]}, "update": false}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.must(u.write(client.Insert("post", client.Values{"id": 1, "n": 1})).Wait(w.ctx()))
	err := u.write(client.Insert("post", client.Values{"id": 2, "n": 1})).Wait(w.ctx())
	if code := codeOf(err); code != protocol.Constraint {
		t.Errorf("an allowed insert that broke a constraint was told %s", code)
	}
	u.refuse(protocol.Forbidden, "", client.Insert("post", client.Values{"id": -1, "n": 1}))
}
