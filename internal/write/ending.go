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
	var last []statement
	turnFirst := true
	switch {
	case g.locksBans && bans.names != nil:
		statements = slices.Insert(statements, 1, bans.lock()) // after the claim
	case g.witnessed || g.firm && bans.nested:
		// All nodes share the turn, so a write waits for its witness before that, if the last look will see any later ban.
		last, turnFirst = w.statements(g, bans), bans.joined
	case bans.names != nil:
		last = []statement{bans.expectUnlifted(sqlBuilder{inline: g.atCommit})}
		fallthrough
	case slices.ContainsFunc(g.relied, g.doubtsOwn):
		statements = slices.Insert(statements, 1, bans.noteStart())
	}
	if !turnFirst {
		last = append(last, takeTurn(g.revokes))
	}
	for place := range g.relied {
		last = append(last, g.judge(place))
	}
	if g.atCommit {
		return append(statements, leaveToCommit(slices.Insert(last, 0, takeTurn(g.revokes && turnFirst))))
	}
	finish := statement{sql: "SELECT" + mark + "levada.finish(" + strconv.FormatBool(g.revokes && turnFirst) + ")", early: true}
	return append(append(statements, finish), last...)
}

func takeTurn(revokes bool) statement {
	return statement{sql: "SELECT" + mark + "levada.take_turn(" + strconv.FormatBool(revokes) + ")"}
}

// leaveToCommit returns a statement that has the commit run others, which have no arguments, as the last of its work.
func leaveToCommit(statements []statement) statement {
	var texts []row.Cell
	all := statement{sql: "SELECT" + mark + "levada.finish_at_commit($1)"}
	for _, s := range statements {
		texts = append(texts, row.Cell(s.sql))
		if s.answer != nil {
			all.answer = s.answer
		}
	}
	all.args = [][]byte{arrayText(&row.Type{Kind: row.Text}, texts)}
	return all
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
