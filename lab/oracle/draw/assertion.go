package draw

import (
	"github.com/levada-sync/levada/lab/oracle/cases"
)

// FirstAssertedSeed is the first seed whose lists are mostly asserted.
const FirstAssertedSeed = 7 << 32

// assert gives a list a limit, and a negated exists unless it is a many-to-many relation. A few are left without an assertion,
// as an older client's are, and a few have one that no client would ask for.
func (a *author) assert(q object, t *cases.Table, depth int) {
	if q["via"] == nil && a.chance(70) || a.chance(30) {
		denial := object{"not": object{"exists": a.query(Pick(a.generator, a.c.Tables...), t, min(depth-1, a.IntN(2)), false)}}
		q["where"] = Pick[any](a.generator, denial, object{"and": []any{cases.Where(q), denial}}, object{"or": []any{a.cond(t, 0), denial}})
	}
	if a.chance(85) {
		q["limit"] = cases.Number(Pick(a.generator, 1, 1, 2, 2, 3, 5))
	}
	if a.chance(15) {
		q["assert"] = a.chance(50)
	}
}
