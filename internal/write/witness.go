package write

import (
	"cmp"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A ban, here, is any row that a not exists looks for. If one commits during a write, and that write or its trigger then
// deletes or changes it, no statement of the write's transaction can see it any more. Another transaction still can.
//
// So a write that has changed a table of bans while others have committed runs again, firmly and witnessed: before its
// last look it waits, and a second connection looks for its bans among the committed rows.
// If the write's own lock keeps that witness out, it runs once more, and locks its tables of bans before it tests a rule.

// verdictLifted says that the write may have lifted a ban which committed after its rule was tested.
const verdictLifted = "lifted"

// verdictUnreadable says that the write has locked a table of bans against all readers.
const verdictUnreadable = "unreadable"

// witnessPatience is how long Postgres lets a write wait for its witness, in case its node has fallen silent.
const witnessPatience = "'5s'"

const changesSetting = "'levada.changes'"

// banTables are those that the rules of a write read under a not exists.
type banTables struct {
	names  []row.Cell
	nested bool // there is a not exists under another, so a new row may lift a ban too
	joined bool // there is any subquery under a not exists, so the write's changes can hide a ban that comes after them
}

func (g *grants) bans() (bans banTables) {
	for _, r := range g.relied {
		bans.add(r.rule, false)
	}
	return bans
}

func (bans *banTables) add(c *query.Cond, negated bool) {
	for _, part := range c.Parts {
		bans.add(part, negated)
	}
	if c.Op != query.Exists && c.Op != query.NotExists {
		return
	}
	bans.nested = bans.nested || negated && c.Op == query.NotExists
	bans.joined = bans.joined || negated
	if negated = negated || c.Op == query.NotExists; negated {
		bans.names = append(bans.names, row.Cell(tableName(c.Query.Table)))
	}
	bans.add(c.Query.Where, negated)
}

func (bans banTables) array(b *sqlBuilder) string {
	return b.arg(arrayText(&row.Type{Kind: row.Text}, bans.names))
}

// lock returns the statement that keeps new bans out until the write has ended.
func (bans banTables) lock() statement {
	var b sqlBuilder
	b.add("SELECT", mark, "levada.lock_bans(", bans.array(&b), ")")
	return statement{sql: string(b.text), args: b.args}
}

// changes returns the SQL of a text that changes when this transaction may have lifted a ban.
func (bans banTables) changes(b *sqlBuilder) string {
	return "levada.changes(" + bans.array(b) + ", " + strconv.FormatBool(bans.nested) + ")"
}

// noteStart returns the statement that notes the snapshot and that text, with which the last look compares its own.
func (bans banTables) noteStart() statement {
	var b sqlBuilder
	b.add("SELECT", mark, "pg_catalog.set_config(", snapshotSetting, ", ", snapshot, ", true)")
	if bans.names != nil {
		b.add(", pg_catalog.set_config(", changesSetting, ", ", bans.changes(&b), ", true)")
	}
	return statement{sql: string(b.text), args: b.args}
}

func (bans banTables) expectUnlifted(b sqlBuilder) statement {
	b.add("SELECT", mark, "levada.expect(CASE WHEN ", undisturbed, " OR ", bans.changes(&b), eq,
		"pg_catalog.current_setting(", changesSetting, ") THEN ", sqlOK, " ELSE '", verdictLifted, "' END)")
	return statement{sql: string(b.text), args: b.args}
}

// witness looks for a write's bans from another transaction. Only the goroutine that runs the write may use it.
//
// A write may lift an old ban by one operation, and rely on that in the next. The witness finds that ban as well. But if
// it has found the same versions of the same rows during an earlier run, they were there before this run tested its rules.
type witness struct {
	ask func([]statement) result

	found string // the bans that it last found
	err   error  // why it could not look
}

// statements returns those with which a firm write waits for the witness.
func (w *witness) statements(g *grants, bans banTables) []statement {
	b := sqlBuilder{inline: g.atCommit}
	b.add("SELECT", mark, "levada.expect_readable(", bans.array(&b), ")")
	readable := statement{sql: string(b.text), args: b.args}

	notes := "pg_catalog.jsonb_build_array(pg_catalog.current_setting('search_path'), pg_catalog.to_jsonb(ARRAY["
	for place := range g.relied {
		if place > 0 {
			notes += ", "
		}
		notes += "(SELECT coalesce(pg_catalog.jsonb_agg(packed), '[]') FROM levada.relied('" + strconv.Itoa(place) + "') packed)"
	}
	notes += "]::jsonb[]))"
	if g.atCommit {
		return []statement{readable, {
			sql:    "SELECT" + mark + "levada.await_witness(" + notes + ", " + witnessPatience + ")",
			answer: func(question, notes string) { w.testify(question, w.verdict(g, notes)) },
		}}
	}
	return []statement{
		readable,
		{sql: "BEGIN" + mark},
		{sql: "SELECT" + mark + notes + ", pg_catalog.set_config('idle_in_transaction_session_timeout', " + witnessPatience + ", true)"},
		{sql: "SELECT" + mark + "levada.expect($1)", decide: func(notes string) []byte { return []byte(w.verdict(g, notes)) }},
	}
}

// testify gives a verdict to the commit that waits for it.
func (w *witness) testify(question, verdict string) {
	r := w.ask([]statement{{sql: "SELECT levada.testify($1, $2)", args: [][]byte{[]byte(question), []byte(verdict)}}})
	w.err = cmp.Or(w.err, r.err)
}

func (w *witness) verdict(g *grants, notes string) string {
	r := w.ask(g.findBans([]byte(notes)))
	if w.err = r.err; r.err != nil {
		return verdictLifted
	}
	if r.verdict == "" || r.verdict == w.found {
		return verdictOK
	}
	w.found = r.verdict
	return verdictLifted
}

// findBans returns the witness's statements. Their verdict lists the rows that a firm write's subqueries must not find.
func (g *grants) findBans(notes []byte) []statement {
	b := sqlBuilder{grants: g}
	rows := "(" + b.arg(notes) + "::jsonb" + builtin("->") + "1)"
	b.add("SELECT", mark, "pg_catalog.string_agg(ban, ' ' ORDER BY ban) FROM (SELECT NULL::text WHERE false")
	for place, r := range g.relied {
		b.add(" UNION SELECT found.ban")
		s := b.fromPacked(r.table, "pg_catalog.jsonb_array_elements("+rows+builtin("->")+strconv.Itoa(place)+")")
		b.add(", LATERAL (")
		b.subquery(" ROW(tableoid, ctid, xmin)::text", r.rule.Query, s)
		b.add(") found (ban)")
	}
	b.add(") bans (ban)")
	path := statement{ // a domain's constraint may need the app's
		sql:  "SELECT" + mark + "pg_catalog.set_config('search_path', $1::jsonb" + builtin("->>") + "0, true)",
		args: [][]byte{notes},
	}
	return []statement{path, {sql: string(b.text), args: b.args}}
}
