package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteStoresNoLostKeyThatATableOfAnotherKindHas(t *testing.T) {
	t.Parallel()
	for name, declare := range map[string]func(table string) string{
		"from the targets": func(table string) string {
			return `{"from": "` + table + `", "related": {"notes": {"from": "note", "on": {"about": "id"}, "where": ["kind", "=", "` + table + `"]}}}`
		},
		"from the notes": func(table string) string {
			return `{"from": "note", "where": {"or": [["id", "=", 0],
				{"and": [["kind", "=", "` + table + `"], {"exists": {"from": "` + table + `", "on": {"id": "about"}}}]}]}}`
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &billing{t: t}
			b.world, b.run = startWithSQLMutators(t, app{
				ddl: `CREATE SEQUENCE s; CREATE TABLE bill (id text PRIMARY KEY DEFAULT '2027/' || nextval('s'), body text);
					CREATE TABLE offer (id text PRIMARY KEY); CREATE TABLE task (id int PRIMARY KEY, code text); INSERT INTO task VALUES (-1, 'T');
					CREATE TABLE note (id int PRIMARY KEY, kind text, about text); INSERT INTO bill VALUES ('2027/0');
					INSERT INTO offer VALUES ('2027/1'), ('2027/2'); INSERT INTO note VALUES (0, 'offer', '2027/1'), (-1, 'offer', 'deleted')`,
				config: `{"tables": {"task": {"columns": ["id", "code"]}, "bill": {"columns": ["id"]}, "offer": {"columns": ["id"]},
						"note": {"columns": ["id", "kind", "about"]}},
					"queries": {"tasks": {"from": "task"}, "any": {"from": "note", "related": {"tasks": {"from": "task", "on": {"code": "about"}}}},
						"bills": ` + declare("bill") + `, "offers": ` + declare("offer") + `},
					"rules": {"task": {"read": true}, "bill": {"read": true}, "offer": {"read": true}, "note": ` + anybody + `}}`,
			})
			b.untilKeyed("2027/0")
			lost, restore := b.backUp("files")
			note := func(id int, kind any, about string) *client.Write {
				return b.u.write(client.Insert("note", client.Values{"id": id, "kind": kind, "about": about}))
			}
			sound := []*client.Write{
				note(1, "bill", "2027/0"), note(2, "offer", lost), note(3, "offer", "deleted"), note(4, nil, "2027/2"), note(5, "other", "2027/2"),
				note(6, "bill", "T"),
			}
			astray := []*client.Write{note(10, "bill", lost)}
			restore("DELETE FROM bill WHERE body = 'new'") // the notes come before the next bill
			b.expect(sound, astray)
		})
	}
}
