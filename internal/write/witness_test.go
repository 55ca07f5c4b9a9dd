package write

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Anybody may ban another, unless banned. Under joinedBan a pardon outweighs a ban.
const (
	bansDDL = `CREATE TABLE ban (person int8 PRIMARY KEY); CREATE TABLE pardon (person int8 PRIMARY KEY)`

	isBanned  = `["person", "=", {"auth": "sub"}]`
	plainBan  = isBanned
	joinedBan = `{"and": [` + isBanned + `, {"not": {"exists": {"from": "pardon", "on": {"person": "person"}}}}]}`

	turnsTaken = `SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = x'6166696e'::int AND objsubid = 1
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
)

// banWitnessed has one person ban another in a witnessed run. It calls meanwhile when the witness has looked.
func (f *fixture) banWitnessed(ban string, atCommit bool, by, whom string, meanwhile func()) outcome {
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("ban", 1, "person int8"), table("pardon", 1, "person int8")})
	schema.Rules = json.RawMessage(`{"ban": {` + allColumns + `,
		"write": {"not": {"exists": {"from": "ban", "on": {}, "where": ` + ban + `}}}}}`)
	w := f.node(Config{})
	policy, err := w.policyFor(schema)
	if err != nil {
		f.Fatal(err)
	}
	t := ticket{client: by, issued: time.Now(), id: 1}
	t.manner = manner{firm: true, witnessed: true, atCommit: atCommit}
	t.witness = &witness{ask: func(statements []statement) result {
		r := w.pool.runBeside(f.Context(), attempt{statements: statements})
		meanwhile()
		meanwhile = func() {}
		return r
	}}
	statements, rejection := policy.compile(t, ops(1, `{"insert": "ban", "row": {"person": `+whom+`}}`), query.Values{"sub": json.RawMessage(by)})
	if rejection != nil {
		f.Fatal(rejection)
	}
	return judge(statements, w.pool.run(f.Context(), attempt{statements: statements}))
}

func TestAWriteThatWaitsForItsWitnessHoldsUpNoOther(t *testing.T) {
	f := newFixture(t, bansDDL)
	for _, atCommit := range []bool{false, true} {
		f.exec("DELETE FROM ban; DELETE FROM levada.ledger")
		o := f.banWitnessed(plainBan, atCommit, "1", "2", func() { f.want(turnsTaken, "0") })
		if o != (outcome{}) {
			t.Errorf("at the commit: %v; the write gave %v", atCommit, o)
		}
	}
}

func TestOfTwoWhoBanEachOtherBehindTheWitnessOneIsStopped(t *testing.T) {
	f := newFixture(t, bansDDL)
	for _, ban := range []string{plainBan, joinedBan} {
		for _, atCommit := range []bool{false, true} {
			f.exec("DELETE FROM ban; DELETE FROM levada.ledger")
			var second outcome
			first := f.banWitnessed(ban, atCommit, "1", "2", func() { second = f.banWitnessed(ban, atCommit, "2", "1", func() {}) })
			if bans := f.value("SELECT count(*) FROM ban"); bans != "1" {
				t.Errorf("under %s, at the commit: %v; %s bans were saved, by %v and %v", ban, atCommit, bans, first, second)
			}
		}
	}
}
