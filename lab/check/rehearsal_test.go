package check

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

const shopSQL = `
CREATE TABLE shop (id int PRIMARY KEY, name varchar(3) UNIQUE, price numeric(4,1) CHECK (abs(price) < 50));
CREATE TABLE item (id int PRIMARY KEY, shop int REFERENCES shop DEFERRABLE INITIALLY DEFERRED,
	made timestamptz DEFAULT now());
CREATE TABLE sale (id int PRIMARY KEY, n serial UNIQUE, at timestamptz);
CREATE TABLE offer (id int PRIMARY KEY, ends timestamptz CHECK (ends < now()));
INSERT INTO shop VALUES (1, 'a'), (2, 'b'); INSERT INTO item VALUES (1, 1)`

const shopRules = `{"shop": {"write": true}, "item": {"write": true},
	"sale": {"write": true}, "offer": {"write": true}}`

type ruling int

const (
	undecided ruling = iota
	caused
	needless
)

func (v ruling) require(t *testing.T, r *verdict.Result, judged int) {
	t.Helper()
	if r.ViolationCount != r.ByPromise[verdict.NoNeedlessNo] || ruling(judged+r.ViolationCount) != v {
		t.Error(r)
	}
}

func (f *forger) reject(code protocol.Code, ops string, meanwhile ...string) *verdict.Result {
	f.code = code
	f.write(false, "["+ops+"]")
	for _, sql := range meanwhile {
		f.commit(sql)
	}
	f.commit(f.claim(true))
	f.settle(true, nil)
	return f.finish()
}

func TestARejectionIsNeedlessIfTheWriteRanThroughout(t *testing.T) {
	t.Parallel()
	const (
		bad, broke = protocol.BadWrite, protocol.Constraint
		item       = `{"insert": "item", "row": {"id": 2, "shop": 2}}`
		trigger    = `CREATE TRIGGER same BEFORE UPDATE ON item FOR EACH ROW
			EXECUTE FUNCTION suppress_redundant_updates_trigger()`
	)
	edit := func(values string) string { return `{"update": "shop", "row": {"id": 1, ` + values + `}}` }
	for name, c := range map[string]struct {
		code        protocol.Code
		ops, schema string
		meanwhile   []string
		want        ruling
	}{
		"a good write":          {code: bad, ops: edit(`"name": "c", "price": 1.5`) + "," + item, want: needless},
		"no such column":        {code: bad, ops: edit(`"colour": "c"`), want: caused},
		"no key":                {code: bad, ops: `{"delete": "shop", "row": {"name": "a"}}`, want: caused},
		"too long":              {code: bad, ops: edit(`"name": "long"`), want: caused},
		"a value to be rounded": {code: bad, ops: edit(`"price": 1.55`)},
		"a number for a text":   {code: bad, ops: edit(`"name": 1`)},

		"no constraint": {code: broke, want: needless, ops: item + `, {"upsert": "shop", "row": {"id": 1, "price": 9}}`,
			meanwhile: []string{`UPDATE shop SET price = 1`}},
		"a check":         {code: broke, ops: edit(`"price": -60`), want: caused},
		"a deferred key":  {code: broke, ops: `{"delete": "shop", "row": {"id": 1}}`, want: caused},
		"a drawn value":   {code: broke, ops: `{"insert": "sale", "row": {"id": 1}}`},
		"the clock":       {code: broke, ops: `{"insert": "offer", "row": {"id": 1}}`},
		"a child trigger": {code: broke, ops: edit(`"price": 1`), schema: trigger},
		"a parent that went and came back": {code: broke, ops: item, want: caused,
			meanwhile: []string{`DELETE FROM shop WHERE id = 2`, `INSERT INTO shop VALUES (2)`}},
		"a child that came and went": {code: broke, ops: `{"delete": "shop", "row": {"id": 2}}`, want: caused,
			meanwhile: []string{`UPDATE item SET shop = 2`, `UPDATE item SET shop = 1`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, shopSQL+";"+c.schema), shopRules)
			f.connect(`{}`)
			f.commit(`UPDATE item SET made = NULL`)
			f.patch(protocol.Patch{}, nil)
			r := f.reject(c.code, c.ops, c.meanwhile...)
			c.want.require(t, r, r.CheckedRejections)
		})
	}
}

// The node has heard of neither migration, and rejects a write for the name that the first gave to its column.
func TestABadWriteIsNeedlessOnceItsColumnIsBack(t *testing.T) {
	t.Parallel()
	for sentAfter, want := range map[time.Duration]ruling{-time.Millisecond: caused, 25 * time.Millisecond: needless} {
		s := story{newForger(t, pgtest.Database(t, ledgerSQL, triggerSQL, shopSQL), shopRules), "untold"}
		s.config.Replay = pgtest.Database(t, shopSQL)
		s.connect(`{}`)
		s.patch(protocol.Patch{}, nil)
		s.migrate("ALTER TABLE shop RENAME name TO other", s.flaw)
		s.migrate("ALTER TABLE shop RENAME other TO name", s.flaw)
		s.now = s.marked.Time.Add(sentAfter)
		r := s.reject(protocol.BadWrite, `{"update": "shop", "row": {"id": 1, "name": "c"}}`)
		want.require(t, r, r.CheckedRejections)
	}
}

func TestARejectionByARuleIsJudgedAcrossMigrations(t *testing.T) {
	t.Parallel()
	for using, want := range map[string]ruling{"name": needless, "reverse(name || 'z')": caused} {
		const rules = `{"shop": {"write": ["name", "=", "a"]}}`
		s := story{newForger(t, pgtest.Database(t, ledgerSQL, triggerSQL, shopSQL), rules), "untold"}
		s.config.Replay = pgtest.Database(t, shopSQL)
		s.connect(`{}`)
		s.patch(protocol.Patch{}, nil)
		s.migrate("ALTER TABLE shop ALTER name TYPE text USING "+using, s.flaw)
		s.migrate("ALTER TABLE shop ALTER name TYPE text USING right(name, 1)", s.flaw)
		s.now = s.marked.Time.Add(-time.Hour)
		r := s.reject(protocol.Forbidden, `{"update": "shop", "row": {"id": 1, "price": 1}}`)
		want.require(t, r, r.CheckedRejections)
	}
}

func TestAWriteThatIsSentAfterNewRulesGoesByThem(t *testing.T) {
	t.Parallel()
	for sentAfter, wrong := range map[time.Duration]int{-time.Millisecond: 0, 25 * time.Millisecond: 1} {
		f := newForger(t, pgtest.Database(t, ledgerSQL, settingsSQL, shopSQL), shopRules)
		f.connect(`{}`)
		f.patch(protocol.Patch{}, nil)
		f.commit(`INSERT INTO levada.synced VALUES ('item', '{"wanted": {"rules": {"write": false}}}')`)
		f.now = f.commit(capture.VisibleSQL).Time.Add(sentAfter)
		f.write(false, `[{"delete": "item", "row": {"id": 1}}]`)
		f.commit(f.claim(false) + "DELETE FROM item")
		f.settle(false, nil)
		if r := f.finish(); r.ViolationCount != wrong || r.ByPromise[verdict.WriteRulesHold] != wrong {
			t.Error(r)
		}
	}
}

func TestARefusalNeedsACause(t *testing.T) {
	t.Parallel()
	const (
		retypeOrder = `ALTER TABLE "Note" ALTER "order" TYPE int8`
		retypeWho   = `ALTER TABLE "Team Member" ALTER who TYPE varchar`
		retypeTitle = `ALTER TABLE "Note" ALTER title TYPE varchar`
		thereBack   = `ALTER TABLE "Note" RENAME "order" TO o; ALTER TABLE "Note" RENAME o TO "order"`
	)
	for name, c := range map[string]struct {
		code       protocol.Code
		query, ddl string // a query to open, if topNotes is not the one refused
		message    string
		after      time.Duration
		want       ruling
	}{
		"a bug":                       {code: protocol.Internal, want: needless},
		"a budget":                    {code: protocol.OverBudget},
		"a good query":                {code: protocol.BadQuery, ddl: retypeTitle, want: needless},
		"one that was answered":       {code: protocol.BadQuery, query: string(topNotes.Query), want: needless},
		"one that never was":          {code: protocol.BadQuery, query: `{"from": "Note", "where": ["id", "like", 1]}`},
		"an overload at its deadline": {code: protocol.Overloaded, after: 30 * time.Second, want: caused},
		"an overload before that":     {code: protocol.Overloaded, after: 28 * time.Second, want: needless},
		"one of a later query":        {code: protocol.Overloaded, query: string(topNotes.Query), after: time.Minute, want: needless},
		"a lack of memory":            {code: protocol.Overloaded, message: "its queries hold more memory than budget.node_mib allows"},
		"one that is declared":        {code: protocol.Undeclared, query: string(topNotes.Query), want: needless},
		"one that is not":             {code: protocol.Undeclared, query: `{"from": "Note"}`},
		"no such table":               {code: protocol.BadQuery, query: `{"from": "Nought"}`, want: caused},
		"a name that came back":       {code: protocol.BadQuery, ddl: thereBack, want: caused},
		"a fill of its column":        {code: protocol.Migrating, ddl: retypeOrder, want: caused},
		"a fill of a rule's column":   {code: protocol.Migrating, ddl: retypeWho, want: caused},
		"a fill of another":           {code: protocol.Migrating, ddl: retypeTitle, want: needless},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story{newForger(t, pgtest.Database(t, ledgerSQL, triggerSQL, notesSQL), notesRules), ""}
			s.config.Replay = pgtest.Database(t, notesSQL)
			s.connect(`{"sub": "bob"}`, topNotes)
			s.patch(states(protocol.Complete, 1), s.notes("9", nil))
			s.now = s.now.Add(c.after)
			id, rows := uint32(1), map[string]*replica.Row(nil)
			if c.query != "" {
				id, rows = 2, s.held
				s.send(&protocol.Open{Queries: []protocol.Query{{ID: id, Query: []byte(c.query)}}})
			} else if c.ddl != "" {
				s.migrate(c.ddl, "-")
			}
			refusal := states(protocol.Refused, id)
			refusal.Queries[0].Code, refusal.Queries[0].Message = c.code, c.message
			s.patch(refusal, rows)
			s.send(&protocol.Close{IDs: []uint32{id}})
			r := s.finish()
			c.want.require(t, r, r.CheckedRefusals)
		})
	}
}

func TestAMutatorsEffectsAreCheckedIfTheyAreKnown(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, shopSQL), shopRules)
	f.connect(`{}`)
	f.patch(protocol.Patch{}, nil)
	five := oneNote.Params
	for _, ops := range [][]protocol.Op{nil, {{Delete: "item", Row: five}}, {{Insert: "item", Row: five}}} {
		f.last++
		f.recorder.Wrote(f.last, "m", ops, false)
		f.send(&protocol.Write{ID: f.last, Mutator: "m"})
		f.commit(f.claim(false))
		f.settle(false, nil)
	}
	r := f.finish()
	if r.ViolationCount != 1 || r.Violations[0].Promise != verdict.NoneLost || r.Violations[0].Row != "item(5)" {
		t.Error(r)
	}
}
