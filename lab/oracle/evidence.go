package oracle

import "maps"

// This file is "Which rows a replica holds" of protocol/README.md, sentence by sentence.

// needs returns the rows that a query needs for one parent, some of them more than once.
func (r *reference) needs(q object, parent *record) (rows []*record) {
	if q["aggregate"] != nil {
		return nil
	} else if q["via"] != nil {
		q = junctionOf(q)
	}
	found := 0
	for _, candidate := range r.joined(q, parent, r.table(q["from"]).order(q)) {
		if found == limit(q) {
			break
		}
		match, evidence := r.judgeRow(q, candidate)
		rows = append(rows, evidence...)
		if !match {
			continue
		}
		found++
		rows = append(rows, r.sentAsResult(q, candidate)...)
		for _, related := range fields(q["related"]) {
			rows = append(rows, r.needs(fields(related), candidate)...)
		}
	}
	return rows
}

// splitJunction returns the two halves of a many-to-many relation, as new objects.
func splitJunction(q object) (junction, target object) {
	target = maps.Clone(q)
	delete(target, "via")
	return maps.Clone(fields(q["via"])), target
}

// judgeRow returns whether a row passes a query's cursor and where, and the evidence of that.
func (r *reference) judgeRow(q object, candidate *record) (bool, []*record) {
	if !r.pastCursor(q, candidate) {
		return false, nil
	}
	return r.judge(where(q), candidate, false)
}

// judge returns whether a condition, or its negation, is true, and the evidence of that.
func (r *reference) judge(cond any, on *record, negated bool) (bool, []*record) {
	c, ok := cond.(object)
	switch {
	case !ok:
		return r.eval(cond, on) == truthOf(!negated), nil
	case c["not"] != nil:
		return r.judge(c["not"], on, !negated)
	case c["exists"] != nil:
		found, evidence := r.judgeExists(fields(c["exists"]), on)
		return found != negated, evidence
	case c["and"] != nil:
		return r.judgeParts(items(c["and"]), on, negated, negated)
	}
	return r.judgeParts(items(c["or"]), on, negated, !negated)
}

func (r *reference) judgeExists(q object, parent *record) (bool, []*record) {
	if q["via"] != nil {
		junction, target := splitJunction(q)
		q, junction["where"] = junction, object{"exists": target}
	}
	if limit(q) == 0 {
		return false, nil
	}
	var against []*record
	for _, candidate := range r.joined(q, parent, r.table(q["from"]).order(nil)) {
		match, evidence := r.judgeRow(q, candidate)
		if match {
			return true, append(evidence, r.sent(candidate, r.usedFamilies(q))...)
		}
		against = append(against, evidence...)
	}
	return false, against
}

// judgeParts judges an "or", for which one true branch is enough, or an "and", for which one false branch is.
func (r *reference) judgeParts(parts []any, on *record, negated, enough bool) (bool, []*record) {
	var deciding, others []*record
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
