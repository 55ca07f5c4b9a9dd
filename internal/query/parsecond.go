package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// condTemplate is a condition with its negations pushed down and its values still open.
type condTemplate struct {
	op        Op
	table     *row.Table
	column    int
	operands  []operand
	list      bool // the one operand is a param or claim that is a whole list
	is        bool // an Equal or NotEqual for which NULL is a value like any other
	nested    bool // it tests the inside of its column: its elements, or what path leads to
	denying   bool // see parser.denying
	path      []string
	order     []row.Sort
	inclusive bool
	through   bool // an After that keeps just the rows which it would otherwise leave out
	parts     []*condTemplate
	query     *queryTemplate
	rule      bool
	fixed     *Cond // what a test with only literals always binds to
	claim     *claimTest
}

// operand is a literal, a param or a claim.
type operand struct {
	source  operandSource
	name    string
	literal row.Cell
}

type operandSource uint8

const (
	fromLiteral operandSource = iota
	fromParam
	fromClaim
)

// tests gives each test's Op, and that of its negation.
var tests = map[string][2]Op{
	"=": {Equal, NotEqual}, "!=": {NotEqual, Equal}, "is": {Equal, NotEqual}, "is not": {NotEqual, Equal},
	"<": {Less, GreaterEqual}, "<=": {LessEqual, Greater}, ">": {Greater, LessEqual}, ">=": {GreaterEqual, Less},
	"in": {In, NotIn}, "like": {Like, NotLike}, "ilike": {ILike, NotILike},
	"contains": {Contains, NotContains}, "overlaps": {Overlaps, NotOverlaps}, "search": {Search, NotSearch},
}

// Choose returns an Op, or its negation.
func Choose(negated bool, plain, negation Op) Op {
	if negated {
		return negation
	}
	return plain
}

func (p *parser) cond(tree any, t *row.Table, negated bool, depth int) (*condTemplate, error) {
	p.tests++
	if p.tests > MaxTests || depth > MaxDepth {
		return nil, fmt.Errorf("%w: over %d conditions, or nested over %d deep", ErrShape, MaxTests, MaxDepth)
	}
	switch tree := tree.(type) {
	case bool:
		return &condTemplate{op: Constant(tree != negated).Op}, nil
	case []any:
		return p.test(tree, t, negated)
	case map[string]any:
		switch {
		case len(tree) != 1:
		case tree["not"] != nil:
			return p.cond(tree["not"], t, !negated, depth+1)
		case tree["and"] != nil:
			return p.parts(Choose(negated, And, Or), tree["and"], t, negated, depth)
		case tree["or"] != nil:
			return p.parts(Choose(negated, Or, And), tree["or"], t, negated, depth)
		case tree["exists"] != nil:
			outer := p.denying
			p.denying, p.inExists = outer != negated, p.inExists+1
			q, err := p.query(tree["exists"], t, depth)
			p.denying, p.inExists = outer, p.inExists-1
			if err != nil {
				return nil, fmt.Errorf("exists: %w", err)
			} else if q.Aggregate != nil {
				return nil, errAggregateInExists
			}
			if q.Junction {
				q.where, q.related = &condTemplate{op: Exists, query: q.related[0].query, rule: p.rule}, nil
			}
			return &condTemplate{op: Choose(negated, Exists, NotExists), query: q, rule: p.rule}, nil
		}
	}
	return nil, errors.New("a condition is true, false, [COLUMN, TEST, VALUE], or an object with one of and, or, not, exists")
}

func (p *parser) parts(op Op, tree any, t *row.Table, negated bool, depth int) (*condTemplate, error) {
	list, ok := tree.([]any)
	if !ok {
		return nil, errors.New("and and or take a list")
	}
	c := &condTemplate{op: op}
	for _, item := range list {
		part, err := p.cond(item, t, negated, depth+1)
		if err != nil {
			return nil, err
		}
		c.parts = append(c.parts, part)
	}
	return c, nil
}

func (p *parser) test(triple []any, t *row.Table, negated bool) (*condTemplate, error) {
	if len(triple) != 3 {
		return nil, errors.New("a test is [COLUMN, TEST, VALUE]")
	}
	if _, ok := triple[0].(map[string]any); ok {
		return p.claimTest(triple, negated)
	}
	name, _ := triple[1].(string)
	ops, ok := tests[name]
	if !ok {
		return nil, fmt.Errorf("there is no test %.60q", name)
	}
	c := &condTemplate{op: Choose(negated, ops[0], ops[1]), table: t, is: name == "is" || name == "is not"}
	if c.op.IsSearch() && p.rule {
		return nil, errors.New(`a rule cannot search by words; use "like" or "ilike"`)
	}
	if c.denying = p.denying; IsExpression(triple[2]) {
		return p.compareColumns(c, triple)
	}
	if err := c.subject(triple[0], c.typeCheck(triple[2], p.rule)); err != nil {
		return nil, err
	}
	if err := t.Type(c.column).CheckIgnoringCase(); err != nil && c.op.IgnoresCase() {
		return nil, fmt.Errorf("%s.%s %w", t.Name, t.ColumnAt(c.column).Name, err)
	}
	values, takesList := triple[2:], name == "in" || c.op.TakesElements()
	if list, ok := triple[2].([]any); ok && takesList {
		values = list
	} else {
		c.list = takesList
	}
	c.operands = make([]operand, 0, len(values))
	for _, value := range values {
		v, err := p.operand(value, c.operandType())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", triple[0], err)
		}
		if c.list && v.source == fromLiteral && v.literal != nil {
			return nil, fmt.Errorf("%s: %s takes a list", triple[0], name)
		} else if c.list && v.source == fromParam {
			p.types[slices.Index(p.params, v.name)].List = true
		}
		c.operands = append(c.operands, v)
	}
	if !slices.ContainsFunc(c.operands, func(v operand) bool { return v.source != fromLiteral }) {
		b := ForClaims(nil).binder()
		b.rule = p.rule
		c.fixed = b.cond(c)
		c.operands = nil // they are most of what a long list would keep
		return c, b.err
	}
	return c, nil
}

// typeCheck returns what the type of a test's column must pass. Any column can be tested for NULL.
func (c *condTemplate) typeCheck(value any, inRule bool) func(*row.Type) error {
	switch {
	case c.is && value == nil:
		return nil
	case c.isPattern():
		return (*row.Type).CheckLike
	case c.op >= Less && c.op <= GreaterEqual && inRule:
		return (*row.Type).CheckRangeInRule
	case c.op >= Less && c.op <= GreaterEqual:
		return (*row.Type).CheckRange
	}
	return (*row.Type).CheckEquality
}

func (c *condTemplate) isPattern() bool { return c.op >= Like && c.op <= NotILike }

// IgnoresCase reports whether the Op is ILike or NotILike.
func (op Op) IgnoresCase() bool { return op == ILike || op == NotILike }

var patternType = &row.Type{Kind: row.Text, Name: "text"}

func (c *condTemplate) operandType() *row.Type {
	if c.isPattern() || c.op.IsSearch() {
		return patternType
	} else if c.nested {
		return ElementType(c.table.Type(c.column))
	}
	return c.table.Type(c.column)
}

// typeOfOperand is operandType, but also for a cursor, whose operands each have their own.
func (c *condTemplate) typeOfOperand(i int) *row.Type {
	if c.op == After {
		return c.table.Type(c.order[i].Column)
	}
	return c.operandType()
}

func (p *parser) operand(tree any, t *row.Type) (operand, error) {
	p.operands++
	if fields, ok := tree.(map[string]any); ok && len(fields) == 1 {
		if name, ok := fields["auth"].(string); ok {
			if name == "" || len(name) > maxClaimName {
				return operand{}, fmt.Errorf("the name of a claim must have 1 to %d bytes", maxClaimName)
			}
			return operand{source: fromClaim, name: name}, nil
		}
		if name, ok := fields["param"].(string); ok {
			if p.rule {
				return operand{}, errors.New("a rule has no params")
			}
			if !slices.Contains(p.params, name) {
				p.params, p.uses, p.types = append(p.params, name), append(p.uses, 0), append(p.types, ParamType{Type: t})
			}
			p.uses[slices.Index(p.params, name)]++
			return operand{source: fromParam, name: name}, nil
		}
	}
	text, err := json.Marshal(tree)
	if err != nil {
		return operand{}, err
	}
	literal, err := p.literals.parse(t, text)
	return operand{literal: literal}, err
}
