package sqlgen

import (
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// VerdictLapsed says that a rule which held for an operation no longer holds at the end of the write.
const VerdictLapsed = "lapsed"

// While the snapshot is the one that was noted, nobody has committed since, and so nobody has revoked anything.
const (
	snapshotSetting = "'levada.snapshot'"
	snapshot        = "pg_catalog.pg_current_snapshot()::text"
	undisturbed     = snapshot + eq + "pg_catalog.current_setting(" + snapshotSetting + ")"
)

// end returns all the statements. The last one gives the bytes that the rows have taken, unless all are short.
//
// The app's code can use any table, and a restore may have replaced that since the claim. So a write that can have run such code
// checks every seal after all of it. Only a change's lock keeps out a new trigger, so the catalog is asked after the changes too.
func (t *transaction) end() []Statement {
	g, statements := &t.grants, t.statements
	var questions []string
	for _, u := range t.uses {
		if g.Hopeful {
			statements = append(statements, u.confirmInert())
		} else {
			questions = append(questions, u.ask("levada.may_use_others"))
		}
	}
	last := Statement{SQL: "SELECT" + mark + "pg_catalog.current_setting('levada.written', true)"}
	if len(questions) == 0 {
		return append(g.appendEnd(statements), last)
	}
	ifCodeRan := "CASE WHEN " + strings.Join(questions, " OR ") + " THEN "
	if !g.AtCommit {
		last.SQL, last.Early = last.SQL+", "+ifCodeRan+"levada.finish_sealed() END", true
		if len(t.traces) > 0 {
			deferred := "levada.run_deferred(" + strconv.FormatBool(len(g.relied) > 0) + ") END"
			statements = append(append(statements, Statement{SQL: "SELECT" + mark + ifCodeRan + deferred, Early: true}), t.trails()...)
		}
		return append(g.appendEnd(statements), last)
	}
	sealed := Statement{SQL: "SELECT" + mark + ifCodeRan + "levada.expect_tables(true) END"}
	return append(g.appendEnd(statements, append(t.trails(), sealed)...), last)
}

// appendEnd adds the statements that judge the rules again. Under Manner.AtCommit, the commit also runs some more.
//
// The deferred triggers and constraints come first, and a revocation of a locked row waits for those. After them
// nothing is left that takes time, and a last look sees the revocations that no lock keeps out. The triggers are run
// early for that, unless they have failed so. The last look is then left to the commit, which costs planning it each time.
func (g *grants) appendEnd(statements []Statement, more ...Statement) []Statement {
	return g.appendLastLook(slices.Insert(statements, 1, g.beginning()...), more...) // after the claim
}

// beginning returns the statements that the end needs before the first operation.
func (g *grants) beginning() (statements []Statement) {
	if slices.ContainsFunc(g.relied, g.looksBack) {
		statements = append(statements, Statement{SQL: "SELECT" + mark + "levada.look_back()"})
	}
	if slices.ContainsFunc(g.relied, g.doubtsOwn) {
		statements = append(statements, Statement{SQL: "SELECT" + mark + "pg_catalog.set_config(" + snapshotSetting + ", " + snapshot + ", true)"})
	}
	return statements
}

func (g *grants) appendLastLook(statements []Statement, more ...Statement) []Statement {
	if len(g.relied)+len(more) == 0 {
		return statements
	}
	var last []Statement
	for place := range g.relied {
		last = append(last, g.judge(place))
	}
	revokes := strconv.FormatBool(g.revokes)
	turn := Statement{SQL: "SELECT" + mark + "levada.take_turn(" + revokes + ")"}
	switch {
	case g.looksAtCommit():
		return append(statements, g.leaveToCommit(slices.Concat([]Statement{turn}, last, more)))
	case g.AtCommit:
		return append(append(statements, turn), last...)
	}
	finish := Statement{SQL: "SELECT" + mark + "levada.finish(" + revokes + ")", Early: true}
	return append(append(statements, finish), last...)
}

func (g *grants) looksAtCommit() bool { return g.AtCommit && !g.locksBans }

// leaveToCommit returns a statement that has the commit run others, which have no arguments, as the last of its work.
func (g *grants) leaveToCommit(statements []Statement) Statement {
	var texts []row.Cell
	for _, s := range statements {
		texts = append(texts, row.Cell(s.SQL))
	}
	call := "levada.finish_at_commit($1)"
	if g.ofBackend {
		call = "levada.look_at_commit($1)"
	}
	return Statement{SQL: "SELECT" + mark + call, Args: [][]byte{arrayText(&row.Type{Kind: row.Text}, texts)}}
}

// judge returns the statement that tests a rule again for each row that was noted.
func (g *grants) judge(place int) Statement {
	r, b := g.relied[place], sqlBuilder{grants: g, othersOnly: g.BansItself, inline: g.looksAtCommit()}
	defer b.returnText(b.borrowText())
	b.doubtsOwn, b.looksBack = g.doubtsOwn(r), g.looksBack(r)
	b.add("SELECT", mark, "levada.expect(CASE WHEN EXISTS (SELECT")
	s := b.fromPacked(r.table, "levada.relied("+b.arg(g.noteName(strconv.Itoa(place)))+")", columnsRead(r.rule, r.table)...)
	b.add(" WHERE ")
	b.cond(r.rule, s)
	b.add(" IS NOT TRUE) THEN '", VerdictLapsed, "' ELSE ", sqlOK, " END)")
	return Statement{SQL: string(b.text), Args: b.args, Op: r.op}
}
