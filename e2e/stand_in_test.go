package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestANullThatStoodInForAnUnknownValueErasesNothing(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE task (id serial PRIMARY KEY, title text NOT NULL, owner int4);
			INSERT INTO task VALUES (100, 'unheld', 7), (101, 'unheld', 7);
			CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.owner = 8; RETURN NEW; END $$;
			CREATE TRIGGER assign BEFORE INSERT ON task FOR EACH ROW WHEN (NEW.title = 'assigned') EXECUTE FUNCTION assign()`,
		config: `{"tables": {"task": {}}, "rules": {"task": {"read": true, "write": true, ` + allColumns + `}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	opened, err := u.OpenAll([]client.Spec{{Query: `{"from": "task", "where": ["title", "!=", "unheld"]}`, Knows: &client.Knows{
		Columns: []client.KnownColumn{{Name: "id"}, {Name: "title"}, {Name: "owner", Null: true}},
	}}})
	w.must(err)
	_, err = opened[0].Complete(w.ctx())
	w.must(err)

	u.Pause()
	assigned, assignedID := client.InsertNew("task", "id", client.Values{"title": "assigned"})
	plain, plainID := client.InsertNew("task", "id", client.Values{"title": "plain"})
	u.write(assigned, plain, client.Upsert("task", client.Values{"id": 100, "title": "met"}))
	if rows := opened[0].Result().Rows; len(rows) != 3 {
		t.Fatalf("the app is given %d of its 3 pending rows", len(rows))
	}
	u.write(client.Upsert("task", client.Values{"id": 101, "title": "unheld"}))
	want := map[*client.Write]protocol.Code{}
	for id, code := range map[any]protocol.Code{assignedID: protocol.Changed, 100: protocol.Changed, plainID: "", 101: ""} {
		want[u.write(client.Update("task", client.Values{"id": id, "owner": nil}))] = code
	}
	u.Resume()
	for write, code := range want {
		if err := write.Wait(w.ctx()); codeOf(err) != code {
			t.Errorf("a write ended with %v, want %q", err, code)
		}
	}
	const owners = "SELECT string_agg(title || ' ' || coalesce(owner::text, '-'), ', ' ORDER BY id) FROM task"
	w.until("only the owner that was never read is cleared", func() bool {
		return w.value(owners) == "assigned 8, plain -, met 7, unheld -"
	})
}
