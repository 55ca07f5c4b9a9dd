package check

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/verdict"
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
			if r := f.finish(); r.ViolationCount != c.needless || r.ByPromise[verdict.NoNeedlessNo] != c.needless ||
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
			if r.ViolationCount != c.wrong || r.ByPromise[verdict.WriteRulesHold] != c.wrong || r.CheckedSaves != 1 {
				t.Error(r)
			}
		})
	}
}

func TestEachWriteOfASharedCommitIsJudgedInItsTurn(t *testing.T) {
	t.Parallel()
	type step struct{ op, sql string }
	insert := step{`{"insert": "Note", "row": {"id": 7, "team": 1}}`, `INSERT INTO "Note" (id, team) VALUES (7, 1);`}
	set := func(id int, column string, value int) step {
		return step{fmt.Sprintf(`{"update": "Note", "row": {"id": %d, %q: %d}}`, id, column, value),
			fmt.Sprintf(`UPDATE "Note" SET %q = %d WHERE id = %d;`, column, value, id)}
	}
	remove := func(id int) step {
		return step{fmt.Sprintf(`{"delete": "Note", "row": {"id": %d}}`, id), fmt.Sprintf(`DELETE FROM "Note" WHERE id = %d;`, id)}
	}
	lose := func(s step) step { return step{op: s.op} }
	join := step{`{"insert": "Team Member", "row": {"team": 2, "who": "ann"}}`, `INSERT INTO "Team Member" VALUES (2, 'ann');`}
	for name, c := range map[string]struct {
		steps           []step
		forbidden, lost int
	}{
		"it rests on an insert":       {steps: []step{insert, set(7, "order", 1)}},
		"it rests on a grant":         {steps: []step{join, set(9, "order", 1), remove(9)}},
		"a row comes and goes":        {steps: []step{remove(7), insert, set(1, "order", 1), remove(7), remove(7), insert}},
		"another's row":               {steps: []step{insert, set(9, "order", 1)}, forbidden: 1},
		"another's row twice":         {steps: []step{set(9, "order", 1), set(9, "order", 2)}, forbidden: 2},
		"the grant comes later":       {steps: []step{set(9, "order", 1), join}, forbidden: 1},
		"it grants itself, twice":     {steps: []step{set(9, "team", 1), set(9, "team", 1)}, forbidden: 1},
		"another's row is deleted":    {steps: []step{remove(9), remove(9), insert}, forbidden: 1},
		"a delete is lost":            {steps: []step{insert, lose(remove(7))}, lost: 1},
		"a second delete is lost":     {steps: []step{insert, remove(7), insert, lose(remove(7))}, lost: 1},
		"a value's return is lost":    {steps: []step{set(1, "order", 1), set(1, "order", 2), lose(set(1, "order", 1))}, lost: 1},
		"two updates are out of turn": {steps: []step{{set(1, "order", 1).op, set(1, "order", 2).sql}, {set(1, "order", 2).op, set(1, "order", 1).sql}}, lost: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, notesSQL), `{"Team Member": {"read": true, "write": true}, `+writtenRules[1:])
			f.connect(`{"sub": "ann"}`)
			f.patch(protocol.Patch{}, nil)
			sql := ""
			for _, s := range c.steps {
				f.write(false, "["+s.op+"]")
				sql += s.sql
			}
			f.commit(f.claim(false) + sql)
			f.settle(false, nil)
			for id := uint64(1); id < f.last; id++ {
				f.recorder.Reported(id, history.Saved, "", nil)
			}
			r := f.finish()
			if r.ViolationCount != c.forbidden+c.lost ||
				r.ByPromise[verdict.WriteRulesHold] != c.forbidden || r.ByPromise[verdict.NoneLost] != c.lost ||
				r.CheckedSaves != len(c.steps) {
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
		k := &checker{findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}}
		client := &client{checker: k}
		client.current = client.emptyState()
		client.socket = &socket{epoch: "e", content: c.content,
			offer: &protocol.Hello{Held: c.held, Position: protocol.Position{Epoch: c.epoch}}}
		client.checkReset(&protocol.Patch{First: true, Reset: true})
		client.checkError(&protocol.Error{Code: protocol.BadResume})
		if got := k.findings.Result.ByPromise[verdict.NoNeedlessNo]; got != c.needless {
			t.Errorf("%s: %d are needless", name, got)
		}
	}
}
