package explain

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
)

// personal says what keeps other users from a view. A form does not remember where its values came from, so each claim
// is changed in turn, and the tests that change with it are the reasons.
func personal(compiler *query.Compiler, request query.Request, claims query.Values, facts []query.Fact) []string {
	var reasons []string
	mine, err := compiler.For(claims).Compile(request)
	if err != nil {
		return nil
	}
	form := mine.Form(facts)
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		changed := maps.Clone(claims)
		changed[name] = another(claims[name])
		theirs := form // so that no test is blamed if the two cannot be compared
		if other, err := compiler.For(changed).Compile(request); err == nil && len(other.Gates) == len(facts) {
			if theirs = other.Form(facts); theirs.Key == form.Key {
				continue
			}
		}
		before, same := len(reasons), tests(theirs)
		for _, t := range tests(form) {
			differs := !slices.ContainsFunc(same, func(u test) bool { return u.text == t.text })
			if reason := t.reason(name); differs && !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
		if len(reasons) == before {
			reasons = append(reasons, fmt.Sprintf("a read rule depends on the claim %q", name))
		}
	}
	return reasons
}

// another returns a different value that most likely has the same type: it changes the last digit or letter.
func another(value json.RawMessage) json.RawMessage {
	switch string(value) {
	case "true":
		return []byte("false")
	case "false":
		return []byte("true")
	}
	value = bytes.Clone(value)
	for i, c := range slices.Backward(value) {
		switch {
		case c == '1' || c == 'a':
			value[i]++
		case '0' <= c && c <= '9':
			value[i] = '1'
		case 'a' <= c|' ' && c|' ' <= 'z':
			value[i] = 'a'
		default:
			continue
		}
		break
	}
	return value
}

// test is one comparison in a form.
type test struct {
	text        string
	rule, owner *query.Operator // the outermost subquery of a rule that it is in, if any, and whose rule that is
}

func tests(form query.Form) (all []test) {
	var walk func(op *query.Operator, within test)
	walk = func(op *query.Operator, within test) {
		var add func(conds ...*query.Cond)
		add = func(conds ...*query.Cond) {
			for _, c := range conds {
				add(c.Parts...)
				if c.Parts == nil && c.Query == nil {
					within.text = op.Table.Name + "." + words{form.Args}.cond(op.Table, c)
					all = append(all, within)
				}
			}
		}
		add(op.Conjuncts()...)
		for _, child := range op.Children {
			if child.Hidden && within.rule == nil {
				walk(child, test{rule: child, owner: op})
			} else {
				walk(child, within)
			}
		}
	}
	walk(form.Plan.Roots[0], test{})
	return all
}

func (t test) reason(claim string) string {
	if t.rule == nil || len(t.rule.On) == 0 {
		return fmt.Sprintf("%s comes from the claim %q", t.text, claim)
	}
	var columns []string
	for _, j := range t.rule.On {
		columns = append(columns, t.owner.Table.Name+"."+t.owner.Table.Columns[j.Parent].Name)
	}
	return fmt.Sprintf("the read rule of %s asks about %s, from the claim %q, row by row; "+
		"an = test on %s would make that one gate", t.owner.Table.Name, t.text, claim, strings.Join(columns, " and "))
}
