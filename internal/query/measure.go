package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A measure is an aggregate of a relation by which a list is ordered or filtered, as in "the ten customers who were billed most".
// Its name is RELATION.FUNCTION, such as "billed.sum". It is a column of the list's Ranking, and its value is the one that the
// answer shows. The field "having" has the tests of measures, which join the cursors in the Ranking's Bounds.

// IsMeasure reports whether the value is that of an aggregate.
func (s RankSource) IsMeasure() bool { return s.Relation != "" }

// HasMeasure reports whether a query is ordered or filtered by an aggregate of a relation.
func (q *Query) HasMeasure() bool {
	return q.Ranking != nil && slices.ContainsFunc(q.Ranking.Sources, RankSource.IsMeasure)
}

// Measure returns the relation whose aggregate is a source of the query's Ranking.
func (q *Query) Measure(source RankSource) *Query {
	return q.Related[slices.IndexFunc(q.Related, func(r Related) bool { return r.Name == source.Relation })].Query
}

// Measured returns a list that has measures as a node runs it. If those decide which rows it has, each is a Lookup in the place of
// a relation: it finds a total for every candidate, and that is the evidence of a listed one.
func (q *Query) Measured() *Query {
	if !q.IsBounded() {
		return q
	}
	out := *q
	for _, source := range q.Ranking.Sources {
		if source.IsMeasure() {
			of := q.Measure(source)
			out.Where = Combine(And, out.Where, ranking(Lookup, source.Subquery, of, of.Where))
			out.Related = slices.DeleteFunc(slices.Clone(out.Related), func(r Related) bool { return r.Query == of })
		}
	}
	return &out
}

// isRanked reports whether the JSON of a query needs a Ranking.
func isRanked(fields map[string]any) bool { return fields["having"] != nil || ordersByRelation(fields) }

// namesMeasure reports whether a name is that of a column of one of a query's relations, and that relation is an aggregate.
func namesMeasure(fields map[string]any, name any) bool {
	relation, _, ok := RelatedSort(fields, name)
	if !ok {
		return false
	}
	child, _ := fields["related"].(map[string]any)[relation].(map[string]any)
	return child["aggregate"] != nil
}

// measure adds a measure to the columns of q's Ranking, unless it is there. It parses the relation ahead of the others.
func (p *parser) measure(fields map[string]any, q *queryTemplate, name string, depth int) error {
	if q.Ranking.Table.Column(name) >= 0 {
		return nil
	}
	relation, function, _ := RelatedSort(fields, name)
	of, err := p.related(fields, q, relation, depth)
	switch {
	case err != nil:
		return err
	case function != of.Aggregate.Function.String():
		return fmt.Errorf("%.60q is an aggregate, whose value is called %.60q", relation, relation+"."+of.Aggregate.Function.String())
	case of.Aggregate.Group != nil || of.Limit != NoLimit:
		return fmt.Errorf("%.60q has groups or a limit, so a list cannot be ordered or filtered by it", relation)
	}
	source := RankSource{Subquery: q.Ranking.nextSubquery(), Relation: relation, Counts: of.Aggregate.Function == Count, of: of.answer}
	q.Ranking.addColumn(name, of.answer.Columns[0], source)
	return nil
}

func (p *parser) sortByMeasure(fields map[string]any, q *queryTemplate, words []any, depth int) error {
	r := q.Ranking
	if err := p.measure(fields, q, words[0].(string), depth); err != nil || len(r.Order) == len(r.Sources) { // as it is for a repeat
		return err
	}
	by, err := parseSort(words, words[0], r.Table)
	r.Order = append(r.Order, by)
	return err
}

// parseHaving reads the tests of some totals, as a condition on a rank. Add is given each name, to make it a column of the rank.
func (p *parser) parseHaving(tree any, rank *row.Table, add func(name string) error, depth int) (*condTemplate, error) {
	if err := eachTotalIn(tree, add, depth); err != nil {
		return nil, err
	}
	return p.cond(tree, rank, false, depth+1)
}

var errHaving = errors.New("it can only compare a total with a value, by =, !=, <, <=, >, >=, in, is or is not; put other tests in where")

// eachTotalIn visits the subject of each test in the JSON of a "having". It leaves most mistakes for parser.cond to find.
func eachTotalIn(tree any, visit func(name string) error, depth int) error {
	fields, _ := tree.(map[string]any)
	if test, _ := tree.([]any); len(test) == 3 {
		name, isName := test[0].(string)
		if !isName || IsExpression(test[2]) || !slices.Contains([]any{"=", "!=", "<", "<=", ">", ">=", "in", "is", "is not"}, test[1]) {
			return errHaving
		}
		return visit(name)
	} else if fields["exists"] != nil {
		return errHaving
	} else if fields == nil || depth > MaxDepth {
		return nil
	}
	and, _ := fields["and"].([]any)
	or, _ := fields["or"].([]any)
	for _, part := range slices.Concat(and, or, []any{fields["not"]}) {
		if err := eachTotalIn(part, visit, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// havingMeasures is parseHaving for a list.
func (p *parser) havingMeasures(fields map[string]any, q *queryTemplate, depth int) (*condTemplate, error) {
	return p.parseHaving(fields["having"], q.Ranking.Table, func(name string) error {
		if !namesMeasure(fields, name) {
			return fmt.Errorf(`%.60q is no aggregate of one of the query's relations, as "billed.sum" would be`, name)
		}
		return p.measure(fields, q, name, depth)
	}, depth)
}
