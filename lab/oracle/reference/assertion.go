package reference

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file is "Assertions" of protocol/README.md.

// isAsserted reports whether a client asks for an assertion of a list.
func isAsserted(q object) bool {
	if asked, given := q["assert"].(bool); given {
		return asked
	}
	if len(cases.Lookups(q))+len(cases.Measures(q)) > 0 {
		return q["having"] != nil || q["limit"] != nil || q["after"] != nil || q["start"] != nil
	}
	return q["limit"] != nil && q["aggregate"] == nil && (q["via"] != nil || hasNegatedExists(q["where"], false))
}

func hasNegatedExists(cond any, negated bool) bool {
	switch c := cases.Fields(cond); {
	case c["not"] != nil:
		return hasNegatedExists(c["not"], !negated)
	case c["exists"] != nil:
		return negated || hasNegatedExists(cases.Fields(c["exists"])["where"], false)
	default:
		return slices.ContainsFunc(slices.Concat(cases.Items(c["and"]), cases.Items(c["or"])), func(part any) bool {
			return hasNegatedExists(part, negated)
		})
	}
}

// HasAssertion reports whether a query or any of its relations is asserted.
func HasAssertion(q object) bool {
	related := cases.Fields(q["related"])
	return isAsserted(q) || slices.ContainsFunc(cases.Names(related), func(name string) bool { return HasAssertion(cases.Fields(related[name])) })
}

// Assertion says that the list at a path has a row.
type Assertion struct {
	Path   string
	Listed *cases.Record
}

// leadingRows returns the junction rows that a many-to-many relation needs if it is asserted and has a limit.
func (r *Evaluator) leadingRows(q object, parent *cases.Record) (rows []*cases.Record) {
	junction := JunctionOf(q)
	target := cases.Fields(cases.Fields(junction["related"])[""])
	order, all := r.Order(q), r.joined(junction, parent, nil)
	var firsts []*cases.Record
	for _, link := range all {
		if far := r.Results(target, link); len(far) > 0 && !slices.Contains(firsts, far[0]) {
			firsts = append(firsts, far[0])
		}
	}
	slices.SortFunc(firsts, func(a, b *cases.Record) int { return compareBy(order, r.sortValues(q, a), r.sortValues(q, b)) })
	firsts = firsts[:min(len(firsts), cases.Limit(q))]
	return slices.DeleteFunc(all, func(link *cases.Record) bool {
		far := r.Results(target, link)
		return len(far) == 0 || !slices.Contains(firsts, far[0])
	})
}

// IsRanked reports whether a query or any of its relations is ordered by a relation.
func IsRanked(q object) bool {
	related := cases.Fields(q["related"])
	return len(cases.Lookups(q)) > 0 || slices.ContainsFunc(cases.Names(related), func(name string) bool { return IsRanked(cases.Fields(related[name])) })
}
