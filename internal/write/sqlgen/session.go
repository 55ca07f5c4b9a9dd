package sqlgen

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// VerdictNoSession says that the session rule does not hold for a write's claims.
const VerdictNoSession = "no_session"

// guardSessions opens a transaction with the test of each user's session.
func (t *transaction) guardSessions(writes []Write) {
	for i, w := range writes {
		if i == 0 || t.guarded && !sameClaims(w, writes[i-1]) {
			t.guardSession(w.Claims)
		}
	}
}

func sameClaims(a, b Write) bool { return maps.EqualFunc(a.Claims, b.Claims, slices.Equal) }

// guardSession adds the test of the session rule, which must then hold to the end as a write rule must (granted.go).
func (t *transaction) guardSession(claims query.Values) {
	if t.guarded = t.policy.rules.HasSessionRule(); !t.guarded {
		return
	}
	rule, _ := t.policy.rules.Session(claims) // a broken one denies, and Awaits has told of it
	var table *row.Table
	if tables := appendTablesRead(nil, rule); len(tables) > 0 {
		if table = tables[0]; !t.inSession || !slices.Equal(tables, t.entered) {
			enter := Statement{SQL: t.policy.entrySQL(tables, entry{first: t.entered == nil}), Guards: true}
			t.statements, t.entered, t.inSession = append(t.statements, enter), tables, true
		}
	}
	b := sqlBuilder{grants: &t.grants, checking: true}
	b.add("SELECT", mark, "levada.expect(CASE")
	b.whenGranted(rule, subject{table: table}, func() { b.add(sqlOK) })
	b.add(" ELSE '", VerdictNoSession, "' END)")
	t.statements = append(t.statements, Statement{SQL: string(b.text), Args: b.args, Guards: true})
}

// SessionTables returns the names in SQL of the tables that the session rule reads.
func (p *Policy) SessionTables() []string {
	names := []string{}
	for _, t := range p.rules.SessionTables() {
		names = append(names, tableName(t))
	}
	return names
}

// LocksSession reports whether a session that has passed its test cannot end before the transaction does. If it can, a mutator
// that shared the transaction could start after a ban, which the snapshot hides.
func (p *Policy) LocksSession(claims query.Values) bool {
	rule, err := p.rules.Session(claims)
	return err == nil && !escapesLocks(rule)
}

// SessionTest is the session rule for levada.has_session, by which levada.claim guards a mutator. A ticket passes through the
// app's backend, which must not be able to run SQL as Levada. So Postgres stores the Text, and a ticket has only the Call.
type SessionTest struct {
	Name   string // the hash of the Text
	Text   string // a query, as a pattern for Postgres's format()
	Tables []byte // as levada.enter takes them, or nil
	Call   []byte // an array of the Name and the arguments

	// If no lock holds off a ban, Again is the Text without its locks, and Read lists its tables in JSON.
	// Others fails only for a ban that is another transaction's row.
	Again, Read, Others string
}

// SessionTest returns nil if a token needs no test, and fails if its writes must wait for a later schema.
func (p *Policy) SessionTest(claims query.Values) (*SessionTest, error) {
	rule, err := p.rules.Session(claims)
	if err != nil || rule.Op == query.True {
		return nil, err
	}
	test := new(SessionTest)
	b := sqlBuilder{grants: new(grants), checking: true, pattern: true, args: [][]byte{nil}}
	tables := appendTablesRead(nil, rule)
	if len(tables) > 0 {
		test.Tables = namesOf(tables)
		b.add(probe(tables), " IS NULL AND ")
	} else {
		b.add("SELECT ")
	}
	start := string(b.text)
	b.add("CASE WHEN ")
	b.lockingCond(rule, subject{})
	b.add(" THEN true WHEN ") // as in whenGranted, another row may have come in the place of one that has just gone
	b.cond(rule, subject{})
	b.add(" THEN levada.wait_for_session() IS NULL END")
	test.Text = patternEscapes.Replace(string(b.text))
	if end := len(b.text); escapesLocks(rule) {
		b.cond(rule, subject{})
		var names []string
		for _, t := range tables {
			names = append(names, tableName(t))
		}
		read, _ := json.Marshal(names) // cannot fail
		test.Again, test.Read = patternEscapes.Replace(start+string(b.text[end:])), string(read)
		end, b.othersOnly = len(b.text), true
		if rule.Op == query.NotExists && !hasSubquery(rule.Query.Where) {
			b.cond(rule, subject{})
		} else { // the transaction may have removed a row, and so made a ban of another's
			b.add("true")
		}
		test.Others = patternEscapes.Replace(start + string(b.text[end:]))
	}
	test.Name = fmt.Sprintf("%.12x", sha256.Sum256(b.text))
	call := []row.Cell{row.Cell(test.Name)}
	for _, arg := range b.args[1:] {
		call = append(call, arg)
	}
	test.Call = arrayText(&row.Type{Kind: row.Text}, call)
	return test, nil
}

// patternMark stands for the % of an argument until the others have been doubled. No name or literal can have it.
const patternMark = "\x00"

var patternEscapes = strings.NewReplacer("%", "%%", patternMark, "%")
