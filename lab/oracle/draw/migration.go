package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// migrations adds some steps to a case that is otherwise whole.
func (g *generator) migrations() {
	first := g.c.Rules
	defer func() { g.c.Rules = first }()
	for _, t := range g.c.Tables {
		if g.chance(60) {
			g.c.Knobs.Extra = append(g.c.Knobs.Extra, t.Name)
		}
	}
	g.c.Knobs.Indexed, g.c.Knobs.Linger = g.chance(30), g.chance(50)
	if g.c.Knobs.Linger && g.chance(50) {
		g.migrateEarly()
	}
	for range Pick(g, 1, 2, 4, 8) {
		m := &cases.Migration{Table: Pick(g, g.c.Tables...).Name, After: Pick(g, 0, 0, 1, 3)}
		m.Does = Pick(g, cases.AddColumn, cases.DropColumn, cases.DropColumn, cases.RenameColumn,
			cases.SetRule, cases.SetRule, cases.TieRule, cases.RetireIndex, cases.HideTable)
		g.rules()
		if m.Does == cases.SetRule {
			m.Rule = g.c.Rules[m.Table]
		}
		for range Pick(g, 1, 2) { // the second time undoes some
			at := 1 + g.IntN(len(g.c.Steps))
			if at == len(g.c.Steps) || g.c.Steps[at].Do != cases.DoCommit || g.c.Steps[at].Migration != nil {
				g.c.Steps = slices.Insert(g.c.Steps, at, cases.Step{Do: cases.DoCommit, Noise: g.c.Steps[at-1].Noise})
			}
			g.c.Steps[at].Migration = m
		}
	}
}

// migrateEarly changes each table once the first queries are open, so that most of the case runs on former tables.
func (g *generator) migrateEarly() {
	at := 1 + slices.IndexFunc(g.c.Steps[1:], func(s cases.Step) bool { return s.Do != cases.DoOpen })
	for _, t := range g.c.Tables {
		m := &cases.Migration{Table: t.Name, Does: Pick(g, cases.AddColumn, cases.RenameColumn, cases.RenameColumn, cases.RetireIndex)}
		g.c.Steps = slices.Insert(g.c.Steps, max(at, 1), cases.Step{Do: cases.DoCommit, Migration: m})
	}
}
