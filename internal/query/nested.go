package query

import (
	"cmp"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// NestedTest is what a condition with the Op Nested asks of the inside of an array or of a jsonb value. It is kept apart
// from the condition's own Op, so that nothing can take ["meta", "size"] = 3 for a test of the column itself.
type NestedTest struct {
	Path []string // the keys that lead to a part of a jsonb value; none for an array
	Op   Op       // a test of that part, or of the array
}

// subject reads what a test is about: COLUMN or [COLUMN, KEY...].
func (c *condTemplate) subject(tree any, check func(*row.Type) error) (err error) {
	if c.op.IsSearch() {
		return c.searched(tree)
	}
	path, hasPath := tree.([]any)
	if !hasPath && !c.op.TakesElements() {
		c.column, err = FindColumn(c.table, tree, check)
		return err
	}
	c.nested = true
	if !hasPath {
		c.column, err = FindColumn(c.table, tree, (*row.Type).CheckElements)
		return err
	}
	if len(path) == 0 {
		return errors.New("a path starts with a column")
	} else if c.path, err = row.ParseKeys(path[1:]); err != nil {
		return err
	}
	c.column, err = FindColumn(c.table, path[0], func(t *row.Type) error {
		if t.Name != "jsonb" {
			return errors.New("is of type " + t.Name + ", and a path needs a jsonb column")
		}
		return nil
	})
	return err
}

// TakesElements reports whether the Op is one of the four tests of a list's elements.
func (op Op) TakesElements() bool { return op >= Contains && op <= NotOverlaps }

// ElementType returns the type of what is inside a column that a NestedTest can be about.
func ElementType(column *row.Type) *row.Type { return cmp.Or(column.Elem, row.Scalar) }

// elements binds a test of a list's elements. Its values end with NULL if that was among them, and are never none.
func (b *binder) elements(t *condTemplate) *Cond {
	c := &Cond{Op: t.op, Column: t.column, Operands: b.values(t), Claims: t.claims()}
	if traced.Is(traced.Empty{}, c.Operands) { // every list contains all of these, and overlaps none; and no list overlaps NULL
		c.Op, c.Operands = Choose(t.op == Contains || t.op == NotOverlaps, Overlaps, NotOverlaps), null
	}
	return c
}

// nest turns tests of a column into tests of what the template's path leads to inside it.
func (t *condTemplate) nest(c *Cond) *Cond {
	switch c.Op {
	case True, False:
		return c
	case And, Or:
		return c.MapParts(t.nest)
	}
	nested := *c
	nested.Op, nested.Nested = Nested, &NestedTest{t.path, c.Op}
	if c.Op >= Like && c.Op <= NotILike {
		nested.Operands = traced.Derived(asScalar{}, c.Operands) // so that all its values are of one type
	}
	return &nested
}

// asScalar derives a string of row.Scalar from a text.
type asScalar struct{}

func (asScalar) Append(dst []byte, text row.Row) ([]byte, error) {
	return row.Row(dst).Append(append(row.Cell(`"`), text.Cell(0)...)), nil
}

// NeedsTokens reports whether a row can pass the test only by having tokens (see row.Type.AppendToken) for its values.
// With all set it needs one for each value, and otherwise one for any. The tokens of a Search are the starts of words.
func (c *Cond) NeedsTokens() (needs, all bool) {
	if c.Op != Nested {
		return c.Op == Search, true
	}
	op := c.Nested.Op
	return op == Equal || op == Contains || op == In || op == Overlaps, op == Equal || op == Contains
}

func compareNested(a, b *NestedTest) int {
	if a == nil || b == nil {
		return compareBools(a != nil, b != nil)
	}
	return cmp.Or(cmp.Compare(a.Op, b.Op), slices.Compare(a.Path, b.Path))
}

// jsonBytesPerStep is how fast the text of a JSON cell is passed over.
const jsonBytesPerStep = 2

// testNested decides a Nested condition for its column's cell.
func (c *Cond) testNested(t *row.Type, cell row.Cell, values row.Row, steps *Steps) bool {
	op := c.Nested.Op
	if t.Kind == row.Array {
		if cell == nil {
			return false
		}
		_, elements := cell.Array()
		return testElements(op, t.Elem, elements, values, steps)
	}
	if !steps.take(len(cell) * (1 + len(c.Nested.Path)) / jsonBytesPerStep) {
		return false
	}
	part := cell.At(c.Nested.Path)
	if op == HasType || op == LacksType {
		return hasType(part, values, steps) == (op == HasType)
	}
	if op.TakesElements() {
		elements, isList := part.Elements()
		return isList && testElements(op, row.Scalar, elements, values, steps)
	}
	lower := t.Lower
	t, cell = row.Scalar, part.Scalar()
	// A range or a pattern is unknown unless both sides are numbers, or both are strings.
	if op >= Less && op <= GreaterEqual || op >= Like && op <= NotILike {
		other, value := row.Unwrap(values.Cell(0))
		if t, cell = row.Unwrap(cell); t == nil || t != other {
			return false
		}
		values = row.Row{}.Append(value)
	}
	if op >= Like && op <= NotILike {
		t = &row.Type{Kind: row.Text, Lower: lower}
	}
	test := Cond{Op: op, Operands: traced.Constant(values)}
	return test.testCell(t, cell, nil, steps)
}

// testElements follows Postgres's @> and &&, for which NULL equals nothing and yet is not unknown.
func testElements(op Op, t *row.Type, elements, values row.Row, steps *Steps) bool {
	all := op == Contains || op == NotContains
	if !all && shortList.ExceededBy(len(values)) {
		for element := range elements.All() {
			if element != nil && listed(t, values, element, steps) {
				return op == Overlaps
			}
		}
		return op == NotOverlaps
	}
	for len(values) > 0 {
		var value row.Cell
		if value, values = values.Next(); (value != nil && contains(t, elements, value, steps)) != all {
			return op == NotContains || op == Overlaps
		}
	}
	return op == Contains || op == NotOverlaps
}
