package draw

import "github.com/levada-sync/levada/lab/oracle/cases"

// stalls makes some commits of a case stall, and most of its migrations.
func (g *generator) stalls() {
	for i := range g.c.Steps {
		if s := &g.c.Steps[i]; s.Do == cases.DoCommit && (g.chance(5) || s.Migration != nil && g.chance(40)) {
			s.Stall = &cases.Stall{Partway: g.chance(30), Shut: g.chance(70), Rough: g.chance(50)}
		}
	}
}
