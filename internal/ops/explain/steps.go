package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Step is one operator of a view.
type Step struct {
	Depth   int      `json:"depth"`
	What    string   `json:"what"`
	How     []string `json:"how"`
	Lookups int      `json:"lookups"`
	Read    int      `json:"read"` // rows and seeks, with those of its subqueries
	Found   int      `json:"found"`
}

// trial is one view that has been hydrated.
type trial struct {
	ivm.Output
	plan    *ivm.Plan
	words   words
	size    int
	tallies map[*access.Source]*tally
}

// tally sums up the lookups of one operator.
type tally struct {
	lookups, work, accepted int
	costliest               access.Path
}

// An operator is wasteful if it reads this many times the rows that it finds and the seeks that it must make, and more
// than a few.
const (
	wasteFactor = 8
	fewRows     = 128
)

func (r *Report) try(env *ivm.Env, reader store.Reader, form compile.Form, feeds []rows.Set) *trial {
	t := &trial{plan: ivm.NewPlan(form), words: words{form.Key.ArgsRow()}, tallies: map[*access.Source]*tally{}}
	var sources []*access.Source
	view := ivm.NewView(t.plan, form.Key.ArgsRow())
	env.Trace = func(s *access.Source, p access.Path) {
		sum := t.tallies[s]
		if sum == nil {
			sum = &tally{costliest: p}
			t.tallies[s], sources = sum, append(sources, s)
		}
		if sum.lookups, sum.work, sum.accepted = sum.lookups+1, sum.work+p.Work, sum.accepted+p.Accepted; p.Work > sum.costliest.Work {
			sum.costliest = p
		}
	}
	t.Output = view.Hydrate(env, ivm.Input{Snapshot: reader, Feeds: feeds})
	t.size, r.Read = view.Size(), r.Read+t.Work

	lookups := &access.Reader{Store: reader, Args: new(row.Split)}
	lookups.Args.Reset(form.Key.ArgsRow())
	for _, s := range sources {
		if sum := t.tallies[s]; sum.work > wasteFactor*(sum.accepted+sum.lookups)+fewRows {
			for _, spec := range s.Missing(lookups) {
				if !slices.Contains(r.Indexes, spec.String()) {
					r.Indexes = append(r.Indexes, spec.String())
				}
			}
		}
	}
	return t
}

func (t *trial) steps() (steps []Step) {
	var add func(n *ivm.Node, depth int)
	add = func(n *ivm.Node, depth int) {
		step := Step{Depth: depth, What: what(n)}
		if sum := t.tallies[n.Source]; sum != nil {
			step.How, step.Lookups, step.Read, step.Found = t.words.how(n, sum.costliest), sum.lookups, sum.work, sum.accepted
		}
		if n.Walk != nil && t.tallies[n.Walk.Far] != nil {
			far := n.Walk.Far
			step.How = append(step.How, fmt.Sprintf("in turns with that, walk %s in order of %s for its rows, and go by whichever ends first",
				far.Table.Name, sorts(far.Table, far.Order[:1])))
			step.Read += t.tallies[far].work
		}
		if a := n.Query.Aggregate; a != nil && a.Top != nil {
			step.How = append(step.How, "keep a total for every group, "+t.words.ranking(n, &a.Top.Ranking, a.Top.Limit))
		}
		if n.Query.Assertion != nil {
			step.How = append(step.How, "tell the client which rows those are, and send nothing about the others")
		}
		steps = append(steps, step)
		for _, child := range slices.Concat(n.Subqueries, n.Related) {
			add(child, depth+1)
		}
	}
	for _, n := range t.plan.Lists {
		if n.Parent == nil {
			add(n, 0)
		}
	}
	return steps
}

func what(n *ivm.Node) string {
	switch name := n.Query.Table.Name; {
	case n.Query.Is(query.Sums):
		return fmt.Sprintf("the subtotals of %s, for a %s of those that the user may read", name, n.Query.Aggregate.Function)
	case n.Query.Is(query.Subtotals):
		return name + ", for subtotals that all users share"
	case n.Query.Aggregate != nil && n.Ranks > 0:
		return fmt.Sprintf("%s, for a %s that is kept for each %s", name, n.Query.Aggregate.Function, n.Parent.Query.Table.Name)
	case n.Query.Aggregate != nil:
		return fmt.Sprintf("%s, for a %s that is sent without its rows", name, n.Query.Aggregate.Function)
	case n.Query.Families > row.BaseFamily && !n.Query.Families.Several():
		return fmt.Sprintf("%s, for the column family of %s in each row", name, familyColumns(n.Query))
	case n.Hidden && n.Parent != nil && n.Parent.Query.Aggregate != nil:
		return fmt.Sprintf("%s, to see if each %s counts", name, n.Parent.Query.Table.Name)
	case n.Ranks > 0:
		return fmt.Sprintf("%s, to find the place of each %s", name, n.Parent.Query.Table.Name)
	case n.Parent == nil && len(n.Query.On) > 0:
		return name + ", related to the shared rows"
	case n.Parent == nil:
		return name
	case n.Hidden:
		return fmt.Sprintf("%s, to check the read rule of each %s", name, n.Parent.Query.Table.Name)
	case slices.Contains(n.Parent.Subqueries, n):
		return fmt.Sprintf("%s, to see if one exists for each %s", name, n.Parent.Query.Table.Name)
	default:
		return fmt.Sprintf("%s, related to each %s", name, n.Parent.Query.Table.Name)
	}
}

func familyColumns(q *query.Query) string {
	var names []string
	for i, c := range q.Table.Columns {
		if q.Table.FamilyOf(i) == q.Families {
			names = append(names, c.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (w words) how(n *ivm.Node, path access.Path) (lines []string) {
	q := n.Query
	if path.Legs == nil {
		return []string{"look among the rows that were read for it at once, which are those where " + w.cond(q.Table, q.Where)}
	}
	for i, leg := range path.Legs {
		if lines = append(lines, w.leg(q.Table, leg)); i > 0 {
			lines[i] = "and " + lines[i]
		}
	}
	tested := slices.DeleteFunc(slices.Clone(q.Where.Conjuncts()), func(c *query.Cond) bool {
		return c.Op == query.Lookup || !slices.ContainsFunc(path.Legs, func(leg access.Leg) bool {
			return !slices.ContainsFunc(leg.Prefix, func(t access.Term) bool { return t.Test == c })
		})
	})
	if len(tested) > 0 {
		lines = append(lines, "keep those where "+w.join(q.Table, tested, " and "))
	}
	switch order := sorts(q.Table, q.Order); {
	case q.Ranking != nil:
		return append(lines, w.ranking(n, q.Ranking, q.Limit))
	case q.Limit == query.NoLimit || n.Hidden || n.Parent != nil && slices.Contains(n.Parent.Subqueries, n):
		return lines
	case slices.ContainsFunc(path.Legs, func(leg access.Leg) bool { return leg.Sorts }):
		return append(lines, fmt.Sprintf("sort them by %s, and keep the first %d", order, q.Limit))
	default:
		return append(lines, fmt.Sprintf("stop after %d, as they come in order of %s", q.Limit, order))
	}
}

func (w words) ranking(n *ivm.Node, by *query.Ranking, limit int) string {
	text, kept := "sort them by "+sorts(by.Table, by.Order), ""
	if i := slices.IndexFunc(n.Subqueries, func(sub *ivm.Node) bool { return sub.Ranks > 0 && sub.Hidden && sub.Query.Aggregate == nil }); i >= 0 {
		text, kept = text+" of their "+n.Subqueries[i].Query.Table.Name, "those that lead to "
	}
	if by.Bounds.Op != query.True {
		text += ", where " + w.cond(by.Table, by.Bounds)
	}
	if limit != query.NoLimit {
		text += fmt.Sprintf(", and keep %sthe first %d", kept, limit)
	}
	return text
}

func (w words) leg(t *row.Table, leg access.Leg) string {
	if leg.Search != nil && leg.Search.Op == query.Search {
		return "look up " + w.cond(t, leg.Search) + " in an index of words"
	} else if leg.Search != nil {
		return "look up " + w.cond(t, leg.Search) + " in a trigram index"
	}
	var tests []string
	for _, term := range leg.Prefix {
		switch name := nameOf(t, term.Column); term.From {
		case access.FromParent:
			tests = append(tests, name+" = that of its parent")
		case access.FromDriver:
			tests = append(tests, fmt.Sprintf("%s = %s.%s", name, leg.Driver.Table.Name, leg.Driver.Table.Columns[term.Other].Name))
		default:
			tests = append(tests, w.cond(t, term.Test))
		}
	}
	index := "index (" + sorts(t, leg.Index.Order) + ")"
	switch {
	case leg.Index.Number == 0:
		index = "the primary key"
	case leg.Index.Number >= len(t.Indexes):
		index = "the node's own " + index
	case leg.Index.Only != nil:
		index = "the partial " + index
	default:
		index = "the " + index
	}
	if tests == nil {
		return "scan the table, along " + index
	}
	return "seek " + strings.Join(tests, " and ") + " in " + index
}
