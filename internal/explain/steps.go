package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/view"
)

// addSteps adds an operator, after the drivers that it starts from and before its children. A driver has no parent.
func (r *Report) addSteps(w words, trial view.Trial, op, parent *query.Operator, depth int) {
	for _, path := range op.Paths {
		if path.Driver != nil {
			r.addSteps(w, trial, path.Driver, nil, depth)
		}
	}
	tally := trial.Operators[op.ID]
	step := Step{Depth: depth, What: what(op, parent), Read: tally.Reads, Held: tally.Held, Sent: tally.Sent}
	if len(op.Paths) == 0 {
		step.How = []string{"nothing to read: the read rules or the conditions let no row through"}
	} else {
		step.How = w.how(op, parent)
	}
	r.Steps = append(r.Steps, step)
	r.Read, r.Held, r.Sent = r.Read+step.Read, r.Held+step.Held, r.Sent+step.Sent

	unrouted := slices.ContainsFunc(op.Routed, func(p *query.Path) bool { return len(p.Terms) == 0 })
	if unrouted && !slices.Contains(r.Unrouted, op.Table.Name) {
		r.Unrouted = append(r.Unrouted, op.Table.Name)
	}
	for _, child := range op.Children {
		r.addSteps(w, trial, child, op, depth+1)
	}
}

func what(op, parent *query.Operator) string {
	switch name := op.Table.Name; {
	case parent == nil && op.Hidden:
		return name + ", to start from"
	case parent == nil:
		return name
	case op.Hidden:
		return fmt.Sprintf("%s, to check the read rule of each %s", name, parent.Table.Name)
	case op.Witness:
		return fmt.Sprintf("%s, to see if one exists for each %s", name, parent.Table.Name)
	default:
		return fmt.Sprintf("%s, related to each %s", name, parent.Table.Name)
	}
}

func (w words) how(op, parent *query.Operator) (lines []string) {
	for i, path := range op.Paths {
		lines = append(lines, w.path(op, parent, path))
		if i > 0 {
			lines[i] = "and " + lines[i]
		}
	}
	tested := slices.DeleteFunc(op.Conjuncts(), func(c *query.Cond) bool {
		return slices.Contains(op.Filter, c) &&
			!slices.ContainsFunc(op.Paths, func(p *query.Path) bool { return slices.Contains(p.Rest, c) })
	})
	if len(tested) > 0 {
		lines = append(lines, "keep those where "+w.join(op.Table, tested, " and "))
	}
	if op.Limit == query.NoLimit || op.Witness {
		return lines
	}
	order := sorts(op.Table, op.Sorting())
	if op.Ranking != nil ||
		slices.ContainsFunc(op.Paths, func(p *query.Path) bool { return p.Driver != nil || p.Sorted < len(op.Order) }) {
		return append(lines, fmt.Sprintf("sort them by %s, and keep the first %d", order, op.Limit))
	}
	return append(lines, fmt.Sprintf("stop after %d, as they come in order of %s", op.Limit, order))
}

func (w words) path(op, parent *query.Operator, p *query.Path) string {
	var tests []string
	for _, i := range p.Prefix {
		term, other := p.Terms[i], parent
		if term.Cond != nil {
			tests = append(tests, w.cond(op.Table, term.Cond))
			continue
		}
		if term.From == query.FromDriver {
			other = p.Driver
		}
		tests = append(tests, fmt.Sprintf("%s = %s.%s",
			op.Table.Columns[term.Column].Name, other.Table.Name, other.Table.Columns[term.Other].Name))
	}
	for _, bound := range []*query.Cond{p.Lower, p.Upper} {
		if bound != nil {
			tests = append(tests, w.cond(op.Table, bound))
		}
	}
	index := "the index (" + sorts(op.Table, p.Index.Order) + ")"
	switch {
	case p.Index.Number == 0:
		index = "the primary key"
	case p.Index.Only != nil:
		index = strings.Replace(index, "index", "partial index", 1)
	}
	switch {
	case p.Unique:
		return "fetch " + strings.Join(tests, " and ") + " by " + index
	case tests == nil:
		return "scan the table, along " + index
	}
	return "seek " + strings.Join(tests, " and ") + " in " + index
}
