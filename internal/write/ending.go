package write

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/row"
)

// verdictLapsed says that a rule which held for an operation no longer holds at the end of the write.
const verdictLapsed = "lapsed"

// While the snapshot is the one that was noted, nobody has committed since, and so nobody has revoked anything.
const (
	snapshotSetting = "'levada.snapshot'"
	snapshot        = "pg_catalog.pg_current_snapshot()::text"
	undisturbed     = snapshot + eq + "pg_catalog.current_setting(" + snapshotSetting + ")"
)

// appendEnd adds the statements that judge the rules again.
//
// The deferred triggers and constraints come first, and a revocation of a locked row waits for those. After them
// nothing is left that takes time, and a last look sees the revocations that no lock keeps out. The triggers are run
// early for that, unless they have failed so. The last look is then left to the commit, which costs planning it each time.
func (g *grants) appendEnd(statements []statement, w *witness) []statement {
	if len(g.relied) == 0 {
		return statements
	}
	bans := g.bans()
	witnessed := g.witnessed || g.firm && bans.nested
	revokes := strconv.FormatBool(g.revokes)
	if !g.atCommit {
		statements = append(statements, statement{sql: "SELECT" + mark + "levada.finish(" + revokes + ")", early: true})
	}
	switch {
	case witnessed && g.atCommit: // the witness answers for the time until now, but not for the deferred triggers
		statements = append(append(statements, bans.noteStart()), w.statements(g)...)
	case witnessed:
		statements, bans = append(statements, w.statements(g)...), banTables{}
	case bans.names != nil || slices.ContainsFunc(g.relied, g.doubtsOwn):
		statements = slices.Insert(statements, 1, bans.noteStart()) // after the claim
	}
	last := g.lastLook(bans)
	if g.atCommit {
		return append(statements, leaveToCommit(slices.Insert(last, 0, statement{sql: "SELECT levada.take_turn(" + revokes + ")"})))
	}
	return append(statements, last...)
}

func (g *grants) lastLook(bans banTables) (statements []statement) {
	if bans.names != nil {
		statements = append(statements, bans.expectUnlifted(sqlBuilder{inline: g.atCommit}))
	}
	for place := range g.relied {
		statements = append(statements, g.judge(place))
	}
	return statements
}

// leaveToCommit returns a statement that has the commit run others, which have no arguments, as the last of its work.
func leaveToCommit(statements []statement) statement {
	var texts []row.Cell
	for _, s := range statements {
		texts = append(texts, row.Cell(s.sql))
	}
	return statement{
		sql: "SELECT" + mark + "levada.finish_at_commit($1)", args: [][]byte{arrayText(&row.Type{Kind: row.Text}, texts)},
	}
}

// judge returns the statement that tests a rule again for each row that was noted.
func (g *grants) judge(place int) statement {
	r, b := g.relied[place], sqlBuilder{grants: g, othersOnly: g.firm, inline: g.atCommit}
	b.doubtsOwn = g.doubtsOwn(r)
	b.add("SELECT", mark, "levada.expect(CASE WHEN EXISTS (SELECT")
	s := b.fromPacked(r.table, "levada.relied("+b.arg([]byte(strconv.Itoa(place)))+")")
	b.add(" WHERE ")
	b.cond(r.rule, s)
	b.add(" IS NOT TRUE) THEN '", verdictLapsed, "' ELSE ", sqlOK, " END)")
	return statement{sql: string(b.text), args: b.args, op: r.op}
}
