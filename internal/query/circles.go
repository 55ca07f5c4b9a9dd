package query

import (
	"iter"

	"github.com/levada-sync/levada/internal/row"
)

// Membership is a table by which a rule grants rows, as in "I am a member of the row's project".
type Membership struct {
	Table  *row.Table
	Claim  string // that names the user
	User   int    // the column that equals the claim
	Circle int    // the column by which the rule joins
}

// Grounds calls its functions for each membership by which a rule grants rows, and for each claim but the sub that it
// compares with a column to that end.
func (r *Rule) Grounds(membership func(Membership), claim func(ClaimUse)) {
	var walk func(c *condTemplate)
	walk = func(c *condTemplate) {
		for _, part := range c.parts {
			walk(part)
		}
		if use, ok := c.matchedClaim(); ok && use.Name != SubjectClaim {
			claim(use)
		}
		if c.op != Exists {
			return
		}
		walk(c.query.where)
		tests := []*condTemplate{c.query.where}
		if c.query.where.op == And {
			tests = c.query.where.parts
		}
		for _, test := range tests {
			if use, ok := test.matchedClaim(); ok && !use.List && len(c.query.On) == 1 {
				membership(Membership{c.query.Table, use.Name, test.column, c.query.On[0].Child})
			}
		}
	}
	walk(r.cond)
}

// matchedClaim returns the claim that a test wants its whole column to be, or to be in.
func (c *condTemplate) matchedClaim() (ClaimUse, bool) {
	if c.op != Equal && c.op != In || c.nested || len(c.operands) != 1 || c.operands[0].source != fromClaim {
		return ClaimUse{}, false
	}
	return ClaimUse{c.operands[0].name, c.typeOfOperand(0), c.list}, true
}

// Of returns the claim's values in a token. An unusable one is NULL.
func (use ClaimUse) Of(claims Values) iter.Seq[row.Cell] {
	b := ForClaims(claims).binder()
	return b.operand(operand{source: fromClaim, name: use.Name}, use.Type, use.List).Bytes().All()
}
