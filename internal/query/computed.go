package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query/expr"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
)

// A query's field "computed" is {NAME: {"expr": EXPRESSION, "zone": VALUE}}. Each name is then a column of that query's table
// (row/computed.go), but none can be joined by or searched.
//
// A column's number depends on its time zone, which may be a param. And a table keeps each number for good, so none may be taken
// for a query that has yet to be found among the declared ones. Parse therefore numbers the columns in a draft of the table, and
// a Binding parses the query once more, with the real numbers.

// MaxComputed bounds the computed columns of a query and all its subqueries.
const MaxComputed = 16

const maxNameBytes = 63

// parseComputed gives q its computed columns, and returns the table by which the rest of q is to be parsed.
func (p *parser) parseComputed(tree any, q *queryTemplate) (*row.Table, error) {
	fields, err := Object(tree, "it")
	if p.computed += len(fields); err != nil {
		return nil, err
	} else if p.rule {
		return nil, errors.New("a rule has no computed columns; use a generated column")
	} else if p.computed > MaxComputed {
		return nil, fmt.Errorf("%w: over %d computed columns", ErrShape, MaxComputed)
	}
	t := q.Table
	if p.binder == nil {
		t = t.Draft()
	}
	for _, name := range sortedNames(fields) {
		c, err := p.computedColumn(name, fields[name], t)
		if err != nil {
			return nil, fmt.Errorf("%.60q: %w", name, err)
		}
		column, err := t.Compute(c)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrShape, err)
		}
		q.Computed, q.computedFrom = append(q.Computed, column), append(q.computedFrom, c.From...)
	}
	return t.Naming(q.Computed), nil
}

func (p *parser) computedColumn(name string, tree any, t *row.Table) (*row.Computed, error) {
	// A migration may add a column of that name while older apps live, so the computed one takes its place.
	if column := t.Column(name); column >= 0 {
		if p.shadowing = fmt.Errorf("%s has a column of that name", t.Name); slices.Contains(t.Key, column) {
			return nil, p.shadowing
		}
		p.shadowing = fmt.Errorf("computed: %q: %w", name, p.shadowing)
	}
	if name == "" || len(name) > maxNameBytes || strings.Contains(name, ".") {
		return nil, fmt.Errorf("a name has from 1 to %d bytes, and no dot", maxNameBytes)
	}
	fields, err := Object(tree, "a computed column", "expr", "zone")
	if err != nil {
		return nil, err
	}
	e, err := expr.Parse(fields["expr"], t, func(name any) (int, error) { return FindColumn(t, name, nil) })
	_, hasZone := fields["zone"]
	switch p.operands += e.Parts; {
	case errors.Is(err, expr.ErrTooLarge):
		return nil, fmt.Errorf("%w: %w", ErrShape, err)
	case err != nil:
		return nil, err
	case e.NeedZone && !hasZone:
		return nil, errors.New(`the day of a timestamptz depends on the time zone: give one, such as "UTC"`)
	case hasZone && !e.NeedZone:
		return nil, errors.New("only the day, week, month, quarter or year of a timestamptz takes a time zone")
	case !hasZone:
		return e.Column(name, nil), nil
	}
	p.namesZone = true
	given, err := p.operand(fields["zone"], textType)
	if err == nil && given.literal != nil {
		err = zone.CheckName(string(given.literal))
	}
	if err != nil || p.binder == nil {
		return e.Column(name, nil), err
	}
	rules, err := p.binder.zone(given)
	c := e.Column(name, rules)
	if err == nil && e.HasTwin(rules) {
		c.Twin, _ = t.Compute(e.Column(name, zone.UTC)) // if the table has no room for that, it has none for c
	}
	return c, err
}

// zone returns nil for NULL.
func (b *binder) zone(given operand) (rules *zone.Rules, err error) {
	if b.Examples && given.source != fromLiteral {
		return zone.UTC, nil
	}
	name := b.value(given, textType)
	if traced.Is(traced.HasNull{}, name) {
		return nil, b.err
	}
	question := zoneNumber{b.Zones}
	if b.Zones == nil {
		question.Finder = zone.Local{}
	}
	if number := traced.Ask(question, name); number >= 0 {
		rules = zone.Numbered(number)
	} else if rules, err = question.find(name.Bytes()); err != nil {
		return nil, err
	}
	if !slices.Contains(b.NamedZones, rules) {
		b.NamedZones = append(b.NamedZones, rules)
	}
	return rules, nil
}

// zoneNumber asks for the number of the rules that a name leads to. The answer is -1 until there are some.
type zoneNumber struct{ zone.Finder }

func (z zoneNumber) Answer(name, _ row.Row) int {
	rules, err := z.find(name)
	if err != nil {
		return -1
	}
	return rules.Number
}

func (z zoneNumber) find(cells row.Row) (*zone.Rules, error) {
	name := string(cells.Cell(0))
	if err := zone.CheckName(name); err != nil {
		return nil, err
	}
	return z.Find(name)
}

// numbered returns the root of a template, with the real numbers of its computed columns.
func (b *binder) numbered(t *Template) (*queryTemplate, error) {
	if t.schema == nil {
		return t.root, nil
	}
	p := parser{schema: t.schema, binder: b}
	root, err := p.root(t.Text)
	for i, rank := range p.ranks {
		rank.Columns = t.ranks[i].Columns // a trace knows a type by its address
	}
	return root, err
}

// cellOf is Table.Cell for a test, which pays for a computed one.
func cellOf(t *row.Table, r *row.Split, column int, steps *Steps) row.Cell {
	if row.IsComputed(column) {
		return steps.Cell(t, r.Row, column)
	}
	return r.Cell(column)
}

// findStored is FindColumn for a use that no computed column can have.
func findStored(t *row.Table, name any, check func(*row.Type) error) (int, error) {
	column, err := FindColumn(t, name, check)
	if row.IsComputed(column) {
		return 0, fmt.Errorf("%s is computed, so it cannot be joined by or searched", name)
	}
	return column, err
}
