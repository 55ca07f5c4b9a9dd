package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Rule is a checked condition on the rows of one table, whose claims are not yet filled in. Package permit says what it grants.
type Rule struct {
	Own        []int        // the columns that it reads of the row that it is about
	Tables     []*row.Table // of its subqueries
	Lookups    []Column     // what those read
	Absent     []*row.Table // those that it reads under a "not exists"
	UserTables []*row.Table // those whose whole key it compares with a claim
	Claims     []ClaimUse
	Parts      []ComparedPart

	cond *condTemplate
}

// Column names a column of any table.
type Column struct {
	Table  *row.Table
	Number int
}

// ParseRule checks a decoded condition against the schema.
func ParseRule(schema *row.Schema, t *row.Table, tree any) (*Rule, error) {
	p := parser{schema: schema, rule: true}
	c, err := p.cond(tree, t, false, 0)
	if err != nil {
		return nil, err
	}
	r := &Rule{Tables: p.tables, cond: c}
	c.ownColumns(func(column int) { r.Own = append(r.Own, column) })
	r.survey(c, false)
	return r, nil
}

// survey notes what a part of the rule reads. That part is negated if it is under a "not exists".
func (r *Rule) survey(c *condTemplate, negated bool) {
	for _, part := range c.parts {
		r.survey(part, negated)
	}
	if q := c.query; q != nil {
		if negated = negated || c.op == NotExists; negated {
			r.Absent = append(r.Absent, q.Table)
		}
		note := func(column int) { r.Lookups = append(r.Lookups, Column{q.Table, column}) }
		for _, join := range q.On {
			note(join.Child)
		}
		q.where.ownColumns(note)
		r.survey(q.where, negated)
	}
	if test := c.claim; test != nil {
		r.Claims = append(r.Claims, ClaimUse{test.claim.name, test.operandType(), test.contains})
	}
	for i, v := range c.operands {
		if v.source != fromClaim {
			continue
		}
		r.Claims = append(r.Claims, ClaimUse{v.name, c.typeOfOperand(i), c.list})
		if c.typeOfOperand(i) == row.Scalar {
			r.Parts = append(r.Parts, ComparedPart{test: c, claim: v})
		}
		if slices.Equal(c.table.Key, []int{c.column}) {
			r.UserTables = append(r.UserTables, c.table)
		}
	}
}

// IsFalse reports whether the rule is the word false, or nil.
func (r *Rule) IsFalse() bool { return r == nil || r.cond.op == False }

// Rule fills in the claims of a rule. One that is nil grants nothing.
func (b *Binding) Rule(r *Rule) *Cond {
	if r == nil {
		return Never
	}
	binder := b.binder()
	binder.rule = true
	if c := binder.cond(r.cond); binder.err == nil {
		return c
	}
	return Never // a claim that is too long, or a broken pattern
}
