package translate

import (
	"fmt"
	"slices"
	"strings"
)

// This file is "Which rows a replica holds" of protocol/README.md, as SQL. Evidence is an array of rows' tags.

const noEvidence = "'{}'::text[]"

// mayNeed says whether any row can need evidence that a condition is true, or that it is not.
func mayNeed(c *condition, truth bool) bool {
	switch c.form {
	case formExists:
		return !c.query.empty() && (truth != c.negated || mayNeed(c.query.filter(), false))
	case formAnd, formOr:
		return slices.ContainsFunc(c.branches, func(branch *condition) bool { return mayNeed(branch, truth) })
	}
	return false
}

// evidence is what a row needs, given that the condition is true for it, or that it is not.
func (x *Translation) evidence(c *condition, s Source, truth bool) string {
	switch {
	case !mayNeed(c, truth):
		return noEvidence
	case c.form == formExists && truth != c.negated:
		witness := x.rows(c.query, false)
		return fmt.Sprintf("(SELECT ARRAY[%s] || %s || %s FROM %s WHERE %s %s LIMIT 1)",
			witness.Tag(), x.pieces(witness, x.uses(c.query)), x.evidence(c.query.filter(), witness, true), x.From(witness),
			x.matching(c.query, witness, s), orderBy(x.order(&Query{}, witness)))
	case c.form == formExists:
		row := x.rows(c.query, false)
		return "ARRAY(" + x.failures(c.query, row, s, "true") + ")"
	case len(c.branches) == 1:
		return x.evidence(c.branches[0], s, truth)
	}
	oneIsEnough := truth == (c.form == formOr)
	var parts, free []string
	for _, branch := range c.branches {
		evidence := x.evidence(branch, s, truth)
		if oneIsEnough {
			agrees := x.Condition(branch, s) + " IS TRUE"
			if !truth {
				agrees = "NOT (" + agrees + ")"
			}
			free = append(free, fmt.Sprintf("WHEN %s AND cardinality(%s) = 0 THEN %s", agrees, evidence, noEvidence))
			evidence = fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", agrees, evidence, noEvidence)
		}
		parts = append(parts, evidence)
	}
	if oneIsEnough {
		return fmt.Sprintf("CASE %s ELSE %s END", strings.Join(free, " "), strings.Join(parts, " || "))
	}
	return "(" + strings.Join(parts, " || ") + ")"
}

// failures selects the evidence of the joined rows that are within some bound and do not pass the filter. A row that
// fails a branch which never needs evidence needs none, and leaving those out lets Postgres use an index.
func (x *Translation) failures(q *Query, row, parent Source, within string) string {
	filter := q.filter()
	conditions := []string{x.joined(q, row, parent), within}
	for _, branch := range filter.branches {
		if !mayNeed(branch, false) {
			conditions = append(conditions, x.Condition(branch, row))
		}
	}
	return fmt.Sprintf("SELECT unnest(%s) FROM %s WHERE %s AND %s IS NOT TRUE", x.evidence(filter, row, false),
		x.From(row), strings.Join(conditions, " AND "), x.Condition(filter, row))
}

// exclusions is the evidence that keeps other rows out of a window of results.
func (x *Translation) exclusions(q *Query, parent Source, window string) string {
	if q.empty() || !mayNeed(q.filter(), false) {
		return noEvidence
	}
	if q.Limit == nil {
		return "ARRAY(" + x.failures(q, x.rows(q, false), parent, "true") + ")"
	}
	notFull := fmt.Sprintf("(SELECT count(*) FROM %s) < %d", window, *q.Limit)
	ranked, edge, row := x.rows(q, false), x.rows(q, false), x.rows(q, false)
	var edgeValues []string
	for _, t := range x.order(q, edge) {
		edgeValues = append(edgeValues, t.ordered)
	}
	// OFFSET 0 keeps the scan inside the loop over the one edge, where the edge can bound it.
	beforeEdge := fmt.Sprintf("SELECT e.* FROM (SELECT * FROM %s %s %s OFFSET %d) %s, LATERAL (%s OFFSET 0) e",
		window, ranked.Alias, orderBy(x.order(q, ranked)), *q.Limit-1, edge.Alias,
		x.failures(q, row, parent, x.beyond(x.order(q, row), edgeValues, true, false, true)))
	return fmt.Sprintf("ARRAY(%s UNION ALL %s)", x.failures(q, x.rows(q, false), parent, notFull), beforeEdge)
}

// Answer is a query's result in order, with the evidence that keeps other rows out of it.
type Answer struct {
	Rows     []AnswerRow
	Evidence []string
	Totals   []Total // of an aggregate, which has no Rows; or the assertions of a list
	Held     *Answer // for a many-to-many relation, the answer with its junction
}

type AnswerRow struct {
	Tag      string
	Evidence []string
	Related  []*Answer // in the order of their names
}

// Needs notes, for each row that the answer needs, that this query is a reason.
func (a *Answer) Needs(needed map[string]*Asked, reason *Asked) {
	if a.Held != nil {
		a = a.Held
	}
	for _, tag := range a.Evidence {
		needed[tag] = reason
	}
	for _, row := range a.Rows {
		needed[row.Tag] = reason
		for _, tag := range row.Evidence {
			needed[tag] = reason
		}
		for _, related := range row.Related {
			related.Needs(needed, reason)
		}
	}
}

// Difference returns the tags at the first place where two answers differ. One is empty if its list ends there.
func (a *Answer) Difference(b *Answer) (inA, inB string) {
	for i := range max(len(a.Rows), len(b.Rows)) {
		inA, inB = "", ""
		if i < len(a.Rows) {
			inA = a.Rows[i].Tag
		}
		if i < len(b.Rows) {
			inB = b.Rows[i].Tag
		}
		if inA != inB {
			return inA, inB
		}
		for k, related := range a.Rows[i].Related {
			if inA, inB = related.Difference(b.Rows[i].Related[k]); inA != inB {
				return inA, inB
			}
		}
	}
	return "", ""
}
