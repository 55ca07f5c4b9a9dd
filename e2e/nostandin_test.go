package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The trigger would behave otherwise on a stand-in for its table, so nothing shows that the refused row met its rule.
func TestAnInsertThatATriggerAllowsByItsTablesIDIsForbiddenIfItBreaksAConstraint(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE post (id int PRIMARY KEY, n int UNIQUE, room int);
			CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.room := (TG_RELID = 'post'::regclass)::int; RETURN NEW; END $$;
			CREATE TRIGGER place BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION place()`,
		config: `{"tables": {"post": {}},
			"rules": {"post": {"write": ["room", "=", 1], "insert": {"columns": ["id", "n"]}, "update": false}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	w.must(u.write(client.Insert("post", client.Values{"id": 1, "n": 1})).Wait(w.ctx()))
	err := u.write(client.Insert("post", client.Values{"id": 2, "n": 1})).Wait(w.ctx())
	if code := codeOf(err); code != protocol.Forbidden || w.value("SELECT count(*) FROM post") != "1" {
		t.Errorf("an allowed insert that broke a constraint was told %s", code)
	}
}
