package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// Ranking is an order that has columns of other tables. Each of those is read from the one row that a subquery finds, and is NULL
// if there is none. Those subqueries are among the conjuncts of the query's Where, and each has its number as its Column. It may
// have totals too (measure.go).
type Ranking struct {
	// Table has a column for each part of the order, under the name that a cursor gives it, and then for each other total that
	// is tested. A row's values in these are its rank.
	Table   *row.Table
	Order   []row.Sort
	Sources []RankSource // of each column
	Bounds  *Cond        // the query's cursors and its "having", as a condition on a rank
}

// RankSource is a column of the row that a subquery finds. The subqueries count from 1, and 0 is the ranked row itself.
type RankSource struct {
	Subquery, Column int
	of               *row.Table
	// Relation, if set, is the name of an aggregate, whose answer is the row that is found. Counts says that it is a count.
	Relation string
	Counts   bool
}

func (p *parser) newRankTable(of *row.Table) *row.Table {
	p.ranks = append(p.ranks, &row.Table{Name: of.Name})
	return p.ranks[len(p.ranks)-1]
}

func (r *Ranking) add(name string, of *row.Table, subquery int, by row.Sort) {
	if r.Table.Column(name) >= 0 {
		return
	}
	column := *of.ColumnAt(by.Column)
	column.Nullable = column.Nullable || subquery > 0
	by.Column = r.addColumn(name, column, RankSource{Subquery: subquery, Column: by.Column, of: of})
	r.Order = append(r.Order, by)
}

func (r *Ranking) addColumn(name string, column row.Column, source RankSource) int {
	column.Name = name
	r.Table.Columns, r.Sources = append(r.Table.Columns, column), append(r.Sources, source)
	return len(r.Sources) - 1
}

func (r *Ranking) nextSubquery() (number int) {
	for _, source := range r.Sources {
		number = max(number, source.Subquery)
	}
	return number + 1
}

// Leading returns the first part of the order as an order of the table that it is read from, and what the Bounds imply of that column.
func (r *Ranking) Leading() (row.Sort, *Cond) {
	first, by := r.Order[0], r.Order[0]
	by.Column = r.Sources[first.Column].Column
	var relax func(c *Cond) *Cond
	relax = func(c *Cond) *Cond {
		out := *c
		switch {
		case c.Op == After:
			out.Order, out.Inclusive = []row.Sort{by}, true
		case c.Op == And || c.Op == Or:
			out.Parts = nil
			for _, part := range c.Parts {
				out.Parts = append(out.Parts, relax(part))
			}
		case c.Op == False:
		case c.Op != True && c.Column == first.Column:
			out.Column = by.Column
		default:
			return Always
		}
		return &out
	}
	return by, relax(r.Bounds)
}

// OwnStart returns the parts at the start of the order that are of the ranked row itself, as an order of its table.
func (r *Ranking) OwnStart() (own []row.Sort) {
	for _, by := range r.Order {
		source := r.Sources[by.Column]
		if source.Subquery != 0 {
			break
		}
		by.Column = source.Column
		own = append(own, by)
	}
	return own
}

// AppendRank adds a rank to dst. Found gives the row that a source reads, or nil.
func (r *Ranking) AppendRank(dst row.Row, found func(RankSource) row.Row) row.Row {
	for _, source := range r.Sources {
		dst = dst.Append(source.Value(found(source)))
	}
	return dst
}

// Table returns the one whose rows the source reads.
func (s RankSource) Table() *row.Table { return s.of }

// Value takes the row that the source has found, or nil.
func (s RankSource) Value(found row.Row) row.Cell {
	if found != nil {
		return s.of.Cell(found, s.Column)
	} else if s.Counts {
		return row.AppendInt(nil, 0)
	}
	return nil
}

// AppendSortKey adds to dst bytes that are in the order of the ranks.
func (r *Ranking) AppendSortKey(dst []byte, rank row.Row) []byte {
	return (&row.Index{Table: r.Table, Order: r.Order}).AppendSortKey(dst, rank)
}

// ranking returns an Exists or a Lookup that is one of a Ranking's subqueries. It keeps the order, which has the columns read.
func ranking(op Op, number int, q *Query, where *Cond) *Cond {
	c := NewExists(op, false, q, q.On, where)
	if c.Query != nil {
		c.Column, c.Query.Order = number, q.Order
		if q.Aggregate != nil {
			c.Query.Aggregate, c.Query.Limit = q.Aggregate, NoLimit
		}
	}
	return c
}

// IsRankedJunction reports whether q is a junction of which a client gets only the rows that lead to the first few beyond it.
func (q *Query) IsRankedJunction() bool {
	return q.Junction && q.Related[0].Query.Assertion != nil && q.Related[0].Query.Limit != NoLimit
}

// RankedJunction returns such a junction as a node runs it: with the rows that lead to some row beyond it, in the order of those.
func (q *Query) RankedJunction() *Query {
	out, beyond := *q, q.Related[0].Query
	out.Where, out.Limit = ranking(Exists, 1, beyond, beyond.Where), beyond.Limit
	out.Ranking = &Ranking{Table: new(row.Table), Bounds: Always}
	for _, by := range beyond.Order {
		out.Ranking.add(beyond.Table.ColumnAt(by.Column).Name, beyond.Table, 1, by)
	}
	return &out
}

// RelatedSort splits a name in an order, if it is RELATION.COLUMN for one of the query's relations.
func RelatedSort(fields map[string]any, name any) (relation, column string, ok bool) {
	text, _ := name.(string)
	related, _ := fields["related"].(map[string]any)
	relation, column, ok = strings.Cut(text, ".")
	return relation, column, ok && related[relation] != nil
}

func ordersByRelation(fields map[string]any) bool {
	sorts, _ := fields["order"].([]any)
	return slices.ContainsFunc(sorts, func(sort any) bool {
		words, _ := sort.([]any)
		if len(words) == 0 {
			return false
		}
		_, _, ok := RelatedSort(fields, words[0])
		return ok
	})
}

// parseRanking reads an order that may have columns of relations. It gives q the Ranking, and the own columns as its Order, and
// returns the Lookups.
func (p *parser) parseRanking(fields map[string]any, q *queryTemplate, depth int) (lookups []*condTemplate, err error) {
	sorts, isList := fields["order"].([]any)
	if !isList && fields["order"] != nil {
		return nil, errors.New("it must be a list")
	}
	byRelation := map[string]*condTemplate{}
	q.Ranking = &Ranking{Table: p.newRankTable(q.Table)}
	for _, sort := range sorts {
		words, err := sortWords(sort)
		if err != nil {
			return nil, err
		} else if namesMeasure(fields, words[0]) {
			if err := p.sortByMeasure(fields, q, words, depth); err != nil {
				return nil, err
			}
			continue
		}
		sorted, number := &q.Query, 0
		relation, column, isRelated := RelatedSort(fields, words[0])
		if !isRelated {
			column, _ = words[0].(string)
		} else if byRelation[relation] == nil {
			far, err := p.toOne(fields["related"].(map[string]any)[relation], q.Table, depth)
			if err != nil {
				return nil, fmt.Errorf("%.60q: %w", relation, err)
			}
			byRelation[relation] = &condTemplate{op: Lookup, column: q.Ranking.nextSubquery(), query: far}
			lookups = append(lookups, byRelation[relation])
		}
		if isRelated {
			sorted, number = &byRelation[relation].query.Query, byRelation[relation].column
		}
		by, err := parseSort(words, column, sorted.Table)
		if err != nil {
			return nil, err
		}
		sorted.Order = append(sorted.Order, by)
		q.Ranking.add(words[0].(string), sorted.Table, number, by)
	}
	for _, column := range q.Table.Key {
		q.Ranking.add(q.Table.Columns[column].Name, q.Table, 0, row.Sort{Column: column})
	}
	for _, lookup := range lookups {
		lookup.query.Order = lookup.query.Table.TotalOrder(lookup.query.Order)
	}
	q.Order = q.Table.TotalOrder(q.Order)
	return lookups, nil
}

// toOne returns the subquery by which an order reads a relation, with no Order yet.
func (p *parser) toOne(relation any, parent *row.Table, depth int) (*queryTemplate, error) {
	fields, _ := relation.(map[string]any)
	far, err := p.query(map[string]any{"from": fields["from"], "on": fields["on"]}, parent, depth+1)
	if err != nil {
		return nil, err
	}
	narrows := func(field string) bool { return fields[field] != nil }
	lacks := func(column int) bool {
		return !slices.ContainsFunc(far.On, func(j Join) bool { return j.Child == column })
	}
	if fields["via"] != nil || slices.ContainsFunc(far.Table.Key, lacks) {
		return nil, errors.New("an order can use only a relation that is joined by its whole key, and so has at most one row")
	} else if slices.ContainsFunc([]string{"where", "after", "start", "through", "limit", "having"}, narrows) {
		return nil, errors.New("an order can use only a relation without a filter, a cursor or a limit")
	}
	far.Order = nil
	return far, nil
}

// checkRanking takes a query that has been parsed but for its relations.
func (p *parser) checkRanking(q *queryTemplate) error {
	switch {
	case q.Ranking == nil:
	case q.Aggregate != nil:
		return errors.New(`having: an aggregate has its own in "top"`)
	case p.inExists > 0:
		return errors.New("order: the subquery of an exists cannot be ordered by a relation, or filtered by a total")
	case q.Assertion == nil && (q.Limit != NoLimit || len(q.bounds.parts) > 0):
		return errors.New(`order: a list with "having", or with a limit or a cursor that is ordered by a relation, needs "assert": true`)
	}
	return nil
}

// IsBounded reports whether it depends on a query's Ranking which rows the query has.
func (q *Query) IsBounded() bool { return q.Limit != NoLimit || q.Ranking.Bounds.Op != True }

func (e *encoder) ranking(r *Ranking) {
	if r == nil {
		e.ints(0)
		return
	}
	e.order(r.Order)
	e.ints(len(r.Sources))
	for _, source := range r.Sources {
		e.ints(source.Subquery, source.Column, int(bit(source.IsMeasure())|bit(source.Counts)<<1))
	}
	e.cond(r.Bounds)
}

// withBounds returns a Ranking with what a function makes of its Bounds, or nil for nil.
func (r *Ranking) withBounds(f func(*Cond) *Cond) *Ranking {
	if r == nil {
		return nil
	}
	out := *r
	out.Bounds = f(r.Bounds)
	return &out
}
