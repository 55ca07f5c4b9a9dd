package reference

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// compareScalars reports false unless both are strings, or both are numbers.
func compareScalars(a, b any) (order int, ok bool) {
	if x, ok := a.(json.Number); ok {
		if y, ok := b.(json.Number); ok {
			p, _ := new(big.Rat).SetString(string(x))
			q, _ := new(big.Rat).SetString(string(y))
			return p.Cmp(q), true
		}
	}
	x, isText := a.(string)
	y, alsoText := b.(string)
	return strings.Compare(x, y), isText && alsoText
}

func sameScalar(have, want any) bool {
	order, ok := compareScalars(have, want)
	_, isBool := want.(bool)
	return ok && order == 0 || isBool && have == want
}

func (r *Evaluator) testInside(column *cases.Column, have any, path []any, op string, operand any) truth {
	for _, key := range path {
		have = cases.Fields(have)[key.(string)]
	}
	switch elements, isList := have.([]any); {
	case op == cases.HasOtherType:
		return truthOf(column.Type == "jsonb" && r.hasOtherType(have, operand))
	case op == "in":
		some := no
		for _, v := range r.List(operand) {
			some = max(some, r.testInside(column, have, nil, "=", v))
		}
		return some
	case cases.TakesElements(op) && !isList:
		return unknown
	case cases.TakesElements(op):
		found := 0
		for _, v := range r.List(operand) {
			if slices.ContainsFunc(elements, func(e any) bool {
				return column.Type == "jsonb" && sameScalar(e, v) || column.Type != "jsonb" && r.test(column.Element(), e, "=", v) == yes
			}) {
				found++
			}
		}
		return truthOf(op == "contains" && found == len(r.List(operand)) || op == "overlaps" && found > 0)
	}
	want := r.Value(operand)
	order, comparable := compareScalars(have, want)
	switch {
	case op == "is" || op == "is not":
		return truthOf((sameScalar(have, want) || have == nil && want == nil) == (op == "is"))
	case have == nil || want == nil:
		return unknown
	case op == "=" || op == "!=":
		return truthOf(sameScalar(have, want) == (op == "="))
	case !comparable:
		return unknown
	case strings.HasSuffix(op, "like"):
		return r.test(column, have, op, want)
	}
	return truthOf(strings.Contains(op, [...]string{"<", "=", ">"}[order+1]))
}
