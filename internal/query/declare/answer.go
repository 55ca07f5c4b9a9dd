package declare

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Answer describes the rows that a query gives, or one of its relations. Generated types are made of it.
type Answer struct {
	Table     *row.Table // nil for an aggregate
	Fields    []Field
	Relations []Relation // sorted by name
	// Whole says that the Fields begin with all the table's columns.
	Whole bool
}

// Field is a stored or a computed column of an answer, or an aggregate's value.
type Field struct {
	*row.Column
	Key, Computed bool
}

// Relation is a list of rows within each row of an answer.
type Relation struct {
	Name string
	*Answer
	Count Count
}

// Count says how many rows a relation has.
type Count int

// The counts.
const (
	Many       Count = iota
	AtMostOne        // it is joined by its whole key
	ExactlyOne       // it is an aggregate without groups
)

// Answer describes what all the instances of a declaration give. An order adds its own columns to a "select", so with a
// choice of orders, a row may have more.
func (s *Signature) Answer() (common *Answer, _ error) {
	tree, _ := decode(s.Text) // the signature was made of it
	for order := range s.choices {
		template, err := parseWhole(s.schema, tree, order)
		if err != nil {
			return nil, err
		}
		nulls := query.InputsOf(nil)
		nulls.Params = make(row.Row, len(template.Params))
		q, err := (&query.Binding{Source: &nulls, Examples: true}).Query(template)
		if err != nil {
			return nil, err
		}
		if order == 0 {
			common = answerOf(q)
		} else {
			common.narrow(answerOf(q))
		}
	}
	return common, nil
}

// narrow drops the fields that another answer to the same declaration lacks.
func (a *Answer) narrow(other *Answer) {
	a.Fields = slices.DeleteFunc(a.Fields, func(f Field) bool {
		return !slices.ContainsFunc(other.Fields, func(g Field) bool { return g.Name == f.Name })
	})
	for i, r := range a.Relations {
		r.narrow(other.Relations[i].Answer)
	}
}

// AnswerOfTable describes a table's own rows.
func AnswerOfTable(t *row.Table) *Answer { return answerOf(&query.Query{Table: t}) }

func answerOf(q *query.Query) *Answer {
	a, t := &Answer{Table: q.Table, Whole: q.Select == nil}, q.Table
	if q.Aggregate != nil {
		a, t = new(Answer), q.Answer()
	}
	for i := range t.Columns {
		if c := &t.Columns[i]; c.Name != "" && (a.Table == nil || a.Whole || slices.Contains(q.Select, i)) {
			a.Fields = append(a.Fields, Field{Column: c, Key: a.Table != nil && slices.Contains(t.Key, i)})
		}
	}
	if q.Aggregate != nil {
		return a
	}
	hide := func(name string) {
		if i := slices.IndexFunc(a.Fields, func(f Field) bool { return f.Name == name }); i >= 0 {
			a.Fields, a.Whole = slices.Delete(a.Fields, i, i+1), false
		}
	}
	for _, column := range q.Computed {
		hide(t.ColumnAt(column).Name)
		a.Fields = append(a.Fields, Field{Column: t.ColumnAt(column), Computed: true})
	}
	for _, related := range q.Related {
		a.Relations = append(a.Relations, relationOf(related))
		hide(related.Name)
	}
	return a
}

func relationOf(related query.Related) Relation {
	q, count := related.Query, AtMostOne
	if q.Junction {
		q, count = q.Related[0].Query, Many
	}
	for _, column := range q.Table.Key {
		isJoined := slices.ContainsFunc(q.On, func(join query.Join) bool { return join.Child == column })
		if !isJoined && q.Table.Columns[column].Name != "" {
			count = Many
		}
	}
	if q.Aggregate != nil && q.Aggregate.Group == nil {
		count = ExactlyOne
	} else if q.Aggregate != nil {
		count = Many
	}
	return Relation{related.Name, answerOf(q), count}
}
