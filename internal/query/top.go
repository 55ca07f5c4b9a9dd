package query

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// The answer of an aggregate is a table too: it has the grouping columns, and then one that is named after the function. The field
// "top" of an aggregate with groups is a query of that table, with "having", "order", cursors and "limit".

// Top chooses some of an aggregate's groups, and orders them. Its Sources are columns of the Answer.
type Top struct {
	Ranking
	Limit int
}

// Answer describes the rows of an aggregate's answer.
func (q *Query) Answer() *row.Table {
	a, answer := q.Aggregate, new(row.Table)
	for i, column := range a.Group {
		answer.Columns, answer.Key = append(answer.Columns, *q.Table.ColumnAt(column)), append(answer.Key, i)
	}
	value := row.Column{Name: a.Function.String(), Type: *q.Table.Type(a.Column), Nullable: a.Function != Count}
	switch f := a.Function; {
	case f == Count:
		value.Type = row.Type{Kind: row.Int, Name: "int8"}
	case f == Sum, f == Avg && isWide(&value.Type):
		value.Type = row.Type{Kind: row.Numeric, Name: "numeric"}
	case f == Avg:
		value.Type = row.Type{Kind: row.Float, Name: "float8"}
	}
	answer.Columns = append(answer.Columns, value)
	return answer
}

// isWide reports whether a float cannot hold the type's values, so that their average is a numeric.
func isWide(t *row.Type) bool { return t.Kind == row.Numeric || t.Name == "int8" }

// Result returns the last cell of a group's row in the Answer. It takes how many rows and values the group has, their sum if the
// function needs that, and otherwise their least or greatest.
func (q *Query) Result(rows, values int64, sum *row.Sum, best row.Cell) row.Cell {
	switch f := q.Aggregate.Function; {
	case f == Count && q.Limit != NoLimit:
		return row.AppendInt(nil, min(max(rows, 0), int64(q.Limit)))
	case f == Count:
		return row.AppendInt(nil, max(rows, 0))
	case values <= 0:
		return nil
	case f == Sum:
		return sum.Numeric()
	case f == Avg && isWide(q.Table.Type(q.Aggregate.Column)):
		return sum.Average(values)
	case f == Avg:
		exact, _ := new(big.Rat).SetString(string(sum.Numeric())) // which may be more than a float holds
		average, _ := exact.Quo(exact, big.NewRat(values, 1)).Float64()
		return row.AppendFloat(nil, average)
	}
	return best
}

// RankOf returns the rank of a row of the Answer.
func (t *Top) RankOf(dst, answer row.Row) row.Row {
	return t.AppendRank(dst, func(RankSource) row.Row { return answer })
}

// parseTop gives an aggregate its Top, and q the bounds of that.
func (p *parser) parseTop(tree any, q *queryTemplate, depth int) error {
	fields, err := Object(tree, "it", "having", "order", "after", "start", "through", "limit")
	if err != nil {
		return err
	} else if q.Aggregate == nil || q.Aggregate.Group == nil {
		return errors.New("only an aggregate with groups has one")
	}
	answer, top := q.answer, &Top{Ranking: Ranking{Table: p.newRankTable(q.Table)}}
	answer.Name = "the answer"
	order, err := parseOrder(fields["order"], answer)
	if err != nil {
		return fmt.Errorf("order: %w", err)
	}
	for _, by := range order {
		top.add(answer.Columns[by.Column].Name, answer, 0, by)
	}
	if top.Limit, err = parseLimit(fields["limit"]); err != nil {
		return err
	}
	q.Aggregate.Top, q.bounds = top, &condTemplate{op: And}
	if q.bounds.parts, err = p.cursors(fields, &Query{Table: top.Table, Order: top.Order}); err != nil || fields["having"] == nil {
		return err
	}
	value := len(answer.Columns) - 1
	having, err := p.parseHaving(fields["having"], top.Table, func(name string) error {
		if name != answer.Columns[value].Name {
			return fmt.Errorf("it can test only %q; filter by %.60q in where", answer.Columns[value].Name, name)
		} else if !slices.ContainsFunc(top.Sources, func(s RankSource) bool { return s.Column == value }) {
			top.addColumn(name, answer.Columns[value], RankSource{Column: value, of: answer})
		}
		return nil
	}, depth)
	if q.bounds.parts = append(q.bounds.parts, having); err != nil {
		return fmt.Errorf("having: %w", err)
	}
	return nil
}

// withTopBounds returns an aggregate, which may be nil, with what a function makes of the Bounds of its Top.
func (a *Aggregate) withTopBounds(f func(*Cond) *Cond) *Aggregate {
	if a == nil || a.Top == nil {
		return a
	}
	out := *a
	out.Top = &Top{*a.Top.withBounds(f), a.Top.Limit}
	return &out
}

func (e *encoder) top(t *Top) {
	if t == nil {
		e.ranking(nil)
		return
	}
	e.ranking(&t.Ranking)
	e.ints(t.Limit)
}
