package reference

import (
	"maps"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file is "Which rows a replica holds" of protocol/README.md, sentence by sentence.

// Needs is what a replica has for one query. Some of it may be listed more than once.
type Needs struct {
	Rows       []*cases.Record
	Assertions []Assertion
}

// Needs returns what a query needs.
func (r *Evaluator) Needs(q object) (all Needs) {
	var visit func(q object, path string, parent *cases.Record)
	visit = func(q object, path string, parent *cases.Record) {
		asserted := isAsserted(q)
		if q["aggregate"] != nil {
			return
		} else if q["via"] != nil {
			junction := JunctionOf(q)
			target, links := cases.Fields(cases.Fields(junction["related"])[""]), r.joined(junction, parent, nil)
			if target["assert"] = asserted; asserted && q["limit"] != nil {
				links = r.leadingRows(q, parent)
			}
			for _, link := range links {
				all.Rows = append(all.Rows, r.sentAsResult(junction, link)...)
				visit(target, path, link)
			}
			return
		}
		found := 0
		for _, candidate := range r.inOrder(q, parent) {
			if found == cases.Limit(q) {
				break
			}
			match, evidence := r.judgeRow(q, candidate)
			if match || !asserted {
				all.Rows = append(all.Rows, evidence...)
			}
			if !match {
				continue
			}
			if found++; asserted {
				all.Assertions = append(all.Assertions, Assertion{path, candidate})
			}
			all.Rows = append(all.Rows, r.sentAsResult(q, candidate)...)
			for _, lookup := range cases.Lookups(q) {
				_, witness := r.judgeExists(lookup, candidate)
				all.Rows = append(all.Rows, witness...)
			}
			for name, related := range cases.Fields(q["related"]) {
				visit(cases.Fields(related), path+"\x00"+name, candidate)
			}
		}
	}
	visit(q, "", nil)
	return all
}

// splitJunction returns the two halves of a many-to-many relation, as new objects.
func splitJunction(q object) (junction, target object) {
	target = maps.Clone(q)
	delete(target, "via")
	return maps.Clone(cases.Fields(q["via"])), target
}

// judgeRow returns whether a row passes a query's cursor and where, and the evidence of that.
func (r *Evaluator) judgeRow(q object, candidate *cases.Record) (bool, []*cases.Record) {
	if !r.pastCursor(q, candidate) || !r.passesHaving(q, candidate) {
		return false, nil
	}
	return r.judge(cases.Where(q), r.Widened(q, candidate), false)
}

// judge returns whether a condition, or its negation, is true, and the evidence of that.
func (r *Evaluator) judge(cond any, on *cases.Record, negated bool) (bool, []*cases.Record) {
	c, ok := cond.(object)
	switch {
	case !ok:
		return r.eval(cond, on) == truthOf(!negated), nil
	case c["not"] != nil:
		return r.judge(c["not"], on, !negated)
	case c["exists"] != nil:
		found, evidence := r.judgeExists(cases.Fields(c["exists"]), on)
		return found != negated, evidence
	case c["and"] != nil:
		return r.judgeParts(cases.Items(c["and"]), on, negated, negated)
	}
	return r.judgeParts(cases.Items(c["or"]), on, negated, !negated)
}

func (r *Evaluator) judgeExists(q object, parent *cases.Record) (bool, []*cases.Record) {
	if q["via"] != nil {
		junction, target := splitJunction(q)
		q, junction["where"] = junction, object{"exists": target}
	}
	if cases.Limit(q) == 0 {
		return false, nil
	}
	var against []*cases.Record
	for _, candidate := range r.joined(q, parent, r.Table(q["from"]).Order(nil)) {
		match, evidence := r.judgeRow(q, candidate)
		if match {
			return true, append(evidence, r.sent(candidate, r.UsedFamilies(q))...)
		}
		against = append(against, evidence...)
	}
	return false, against
}

// judgeParts judges an "or", for which one true branch is enough, or an "and", for which one false branch is.
func (r *Evaluator) judgeParts(parts []any, on *cases.Record, negated, enough bool) (bool, []*cases.Record) {
	var deciding, others []*cases.Record
	for _, part := range parts {
		switch is, evidence := r.judge(part, on, negated); {
		case is != enough:
			others = append(others, evidence...)
		case len(evidence) == 0:
			return enough, nil
		default:
			deciding = append(deciding, evidence...)
		}
	}
	if deciding != nil {
		return enough, deciding
	}
	return !enough, others
}
