//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteStoresNoLostKeyThatAnotherJoinedTableHas(t *testing.T) {
	b := &billing{t: t}
	b.world, b.run = startWithSQLMutators(t, app{
		ddl: `CREATE SEQUENCE s; CREATE TABLE bill (id text PRIMARY KEY DEFAULT '2027/' || nextval('s'), body text);
			CREATE TABLE offer (id text PRIMARY KEY); CREATE TABLE task (id int PRIMARY KEY);
			CREATE TABLE note (id int PRIMARY KEY, about text);
			INSERT INTO bill VALUES ('2027/0'); INSERT INTO offer VALUES ('2027/1')`,
		config: `{"tables": {"task": {"columns": ["id"]}, "bill": {"columns": ["id"]}, "offer": {"columns": ["id"]}, "note": {"columns": ["id", "about"]}},
			"queries": {"tasks": {"from": "task"}, "notes": {"from": "note", "related": {
				"bills": {"from": "bill", "on": {"id": "about"}}, "offers": {"from": "offer", "on": {"id": "about"}}}}},
			"rules": {"task": {"read": true}, "bill": {"read": true}, "offer": {"read": true}, "note": ` + anybody + `}}`,
	})
	b.untilKeyed("2027/0")
	lost, restore := b.backUp("files")
	note := b.u.write(client.Insert("note", client.Values{"id": 1, "about": lost}))
	restore("DELETE FROM bill WHERE body = 'new'") // the note comes before the next bill
	if note.Wait(b.ctx()) == nil {
		t.Error("a note on a lost bill was saved")
	}
}
