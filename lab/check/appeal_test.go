package check

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

const writtenRules = `{"Note": {"read": true, "write":
	{"exists": {"from": "Team Member", "on": {"team": "team"}, "where": ["who", "=", {"auth": "sub"}]}}}}`

func TestARejectionIsNeedlessOnlyIfTheRuleHeldThroughout(t *testing.T) {
	t.Parallel()
	const (
		edit    = `{"update": "Note", "row": {"id": 1, "title": "x"}}`
		trigger = `CREATE TRIGGER same BEFORE UPDATE ON "Note" FOR EACH ROW
			EXECUTE FUNCTION suppress_redundant_updates_trigger()`
	)
	leaveAndJoin := []string{`DELETE FROM "Team Member"`, `INSERT INTO "Team Member" VALUES (1, 'ann')`}
	for name, c := range map[string]struct {
		ops, schema      string
		meanwhile        []string
		needless, judged int
	}{
		"an update":  {ops: edit, meanwhile: []string{`UPDATE "Note" SET title = 'y'`}, needless: 1, judged: 1},
		"two ops":    {ops: edit + `, {"delete": "Note", "row": {"id": 2}}`, needless: 1, judged: 1},
		"an insert":  {ops: `{"insert": "Note", "row": {"id": 7, "team": 1}}`, needless: 1, judged: 1},
		"an upsert":  {ops: `{"upsert": "Note", "row": {"id": 7, "team": 1}}`, needless: 1, judged: 1},
		"a takeover": {ops: `{"upsert": "Note", "row": {"id": 9, "team": 1}}`, judged: 1},
		"a gift":     {ops: `{"update": "Note", "row": {"id": 1, "team": 2}}`, judged: 1},
		"no row":     {ops: edit + `, {"delete": "Note", "row": {"id": 8}}`, judged: 1},
		"no rule":    {ops: `{"delete": "Team Member", "row": {"team": 1, "who": "ann"}}`, judged: 1},
		"a default":  {ops: `{"insert": "Note", "row": {"id": 7}}`},
		"a trigger":  {ops: edit, schema: trigger},

		"a right that went and came back": {ops: edit, meanwhile: leaveAndJoin, judged: 1},
		"a row that went and came back": {ops: edit, judged: 1,
			meanwhile: []string{`UPDATE "Note" SET id = 11 WHERE id = 1`, `UPDATE "Note" SET id = 1 WHERE id = 11`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL+";"+c.schema), writtenRules)
			f.connect(`{"sub": "ann"}`)
			f.commit(`UPDATE "Note" SET title = 'z'`)
			f.patch(protocol.Patch{}, nil)
			f.write(false, "["+c.ops+"]")
			for _, sql := range c.meanwhile {
				f.commit(sql)
			}
			f.commit(f.claim(true))
			f.settle(true, nil)
			if r := f.finish(); r.ViolationCount != c.needless || r.ByPromise[NoNeedlessNo] != c.needless ||
				r.CheckedRejections != c.judged {
				t.Error(r)
			}
		})
	}
}

func TestASavedWriteIsWrongOnlyIfItsRuleNeverHeld(t *testing.T) {
	t.Parallel()
	const (
		own             = `{"update": "Note", "row": {"id": 1, "title": "x"}}`
		ownSQL          = `UPDATE "Note" SET title = 'x' WHERE id = 1;`
		other, otherSQL = `{"delete": "Note", "row": {"id": 9}}`, `DELETE FROM "Note" WHERE id = 9;`
	)
	for name, c := range map[string]struct {
		ops, sql  string
		meanwhile []string
		wrong     int
	}{
		"its own":              {ops: own, sql: ownSQL},
		"and another's":        {ops: own + "," + other, sql: ownSQL + otherSQL, wrong: 1},
		"a row that is absent": {ops: `{"delete": "Note", "row": {"id": 8}}`},
		"each right in its turn": {ops: own + "," + other, sql: ownSQL + otherSQL,
			meanwhile: []string{`UPDATE "Team Member" SET team = 2`, `DELETE FROM "Team Member"`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), writtenRules)
			f.connect(`{"sub": "ann"}`)
			f.patch(protocol.Patch{}, nil)
			f.write(false, "["+c.ops+"]")
			for _, sql := range c.meanwhile {
				f.commit(sql)
			}
			f.commit(f.claim(false) + c.sql)
			f.settle(false, nil)
			r := f.finish()
			if r.ViolationCount != c.wrong || r.ByPromise[WriteRulesHold] != c.wrong || r.CheckedSaves != 1 {
				t.Error(r)
			}
		})
	}
}

func TestAWriteMayRestOnAnEarlierOneOfItsCommit(t *testing.T) {
	t.Parallel()
	const insertSQL = `INSERT INTO "Note" (id, team) VALUES (7, 1);`
	for id, wrong := range map[string]int{"7": 0, "9": 1} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), writtenRules)
			f.connect(`{"sub": "ann"}`)
			f.patch(protocol.Patch{}, nil)
			f.write(false, `[{"insert": "Note", "row": {"id": 7, "team": 1}}]`)
			f.write(false, `[{"update": "Note", "row": {"id": `+id+`, "title": "x"}}]`)
			f.commit(f.claim(false) + insertSQL + `UPDATE "Note" SET title = 'x' WHERE id = ` + id)
			f.settle(false, nil)
			f.recorder.Reported(1, history.Saved, "", nil)
			if r := f.finish(); r.ViolationCount != wrong || r.ByPromise[WriteRulesHold] != wrong {
				t.Error(r)
			}
		})
	}
}

func TestAResyncNeedsACause(t *testing.T) {
	t.Parallel()
	held, content := new(protocol.Held), protocol.NewContent([]uint64{1}, false)
	for name, c := range map[string]struct {
		held     *protocol.Held
		content  protocol.Content
		epoch    string
		needless int
	}{
		"keys": {held, nil, "e", 2}, "content": {nil, content, "e", 2}, "no offer": {nil, nil, "e", 0},
		"another epoch": {held, nil, "d", 2}, "malformed content": {held, content[1:], "e", 0},
	} {
		k := &checker{findings: findings{result: Result{ByPromise: map[Promise]int{}}}}
		client := &client{checker: k}
		client.current = client.emptyState()
		client.socket = &socket{epoch: "e", content: c.content,
			offer: &protocol.Hello{Held: c.held, Position: protocol.Position{Epoch: c.epoch}}}
		client.checkReset(&protocol.Patch{First: true, Reset: true})
		client.checkError(&protocol.Error{Code: protocol.BadResume})
		if got := k.findings.result.ByPromise[NoNeedlessNo]; got != c.needless {
			t.Errorf("%s: %d are needless", name, got)
		}
	}
}
