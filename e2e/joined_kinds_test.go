package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

// startNotesOfTwoKinds has notes whose kind says whether they are about a bill or an offer. An offer has the next bill's key.
func startNotesOfTwoKinds(t *testing.T) *billing {
	declare := func(table string) string {
		return `{"from": "` + table + `", "related": {"notes": {"from": "note", "on": {"about": "id"}, "where": ["kind", "=", "` + table + `"]}}}`
	}
	b := &billing{t: t}
	b.world, b.run = startWithSQLMutators(t, app{
		ddl: `CREATE SEQUENCE s; CREATE TABLE bill (id text PRIMARY KEY DEFAULT '2027/' || nextval('s'), body text);
			CREATE TABLE offer (id text PRIMARY KEY); CREATE TABLE task (id int PRIMARY KEY);
			CREATE TABLE note (id int PRIMARY KEY, kind text, about text);
			INSERT INTO bill VALUES ('2027/0'); INSERT INTO offer VALUES ('2027/1'); INSERT INTO note VALUES (0, 'bill', 'none')`,
		config: `{"tables": {"task": {"columns": ["id"]}, "bill": {"columns": ["id"]}, "offer": {"columns": ["id"]},
				"note": {"columns": ["id", "kind", "about"]}},
			"queries": {"tasks": {"from": "task"}, "bills": ` + declare("bill") + `, "offers": ` + declare("offer") + `},
			"rules": {"task": {"read": true}, "bill": {"read": true}, "offer": {"read": true}, "note": ` + anybody + `}}`,
	})
	b.untilKeyed("2027/0")
	return b
}

func (b *billing) note(id int, kind, about string) *client.Write {
	return b.u.write(client.Insert("note", client.Values{"id": id, "kind": kind, "about": about}))
}

func TestAQueuedWriteMayRepeatTheKindAndTargetOfABackupsRow(t *testing.T) {
	t.Parallel()
	b := startNotesOfTwoKinds(t)
	lost, restore := b.backUp("files")
	sound := []*client.Write{
		b.u.write(client.Update("note", client.Values{"id": 0, "kind": "bill", "about": "none"})),
		b.note(1, "bill", "none"), b.note(2, "bill", "2027/0"), b.note(3, "offer", lost),
	}
	restore("DELETE FROM bill WHERE body = 'new'") // the notes come before the next bill
	b.expect(sound, nil)
}
