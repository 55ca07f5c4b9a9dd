package query

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Compiling looks at a value only to see whether it is NULL, how a pattern starts, and how it compares with other values
// of its kind: those of the query, of the rules, and of partial indexes. A signature has the outcome of every such test
// that it could make. Two requests for one template with the same signature therefore compile alike, and differ only
// in the values that are copied into their forms. Whatever is added to the compiler must keep that true.

// Requests beyond these have no signature.
const (
	maxVariables   = 16
	maxValues      = 24
	maxValueLength = 128
	maxLiterals    = 256
)

// inputs are all the values that compiling a template can meet.
type inputs struct {
	variables []variable
	literals  []value
	unsigned  bool // none of its requests has a signature
}

// variable is a param or a claim, read as one type.
type variable struct {
	source        operandSource
	name          string
	of            *row.Type
	list, pattern bool
}

type value struct {
	of   *row.Type
	cell row.Cell
}

func sameKind(a, b *row.Type) bool { return a.ComparesAs(b) && a.Collated == b.Collated }

func (in *inputs) find(v operand, of *row.Type, list bool) int {
	return slices.IndexFunc(in.variables, func(x variable) bool {
		return x.source == v.source && x.name == v.name && x.list == list && x.pattern == (of == patternType) &&
			x.of.Name == of.Name && sameKind(x.of, of)
	})
}

func (r *Rules) inputsOf(t *Template) *inputs {
	in := new(inputs)
	in.addQuery(t.root, r, map[*row.Table]bool{})
	in.unsigned = in.unsigned || len(in.variables) > maxVariables || len(in.literals) > maxLiterals
	return in
}

// addQuery takes no rules for a subquery of a rule, which sees the whole database.
func (in *inputs) addQuery(q *queryTemplate, rules *Rules, ruled map[*row.Table]bool) {
	in.addCond(q.where, rules, ruled)
	for _, r := range q.related {
		in.addQuery(r.query, rules, ruled)
	}
	for _, index := range q.Table.Indexes {
		for _, only := range index.Only {
			for _, r := range only.Ranges {
				in.addLiteral(q.Table.Type(only.Column), r.Low)
				in.addLiteral(q.Table.Type(only.Column), r.High)
			}
		}
	}
	if rules != nil && !ruled[q.Table] && rules.read[q.Table.ID] != nil {
		ruled[q.Table] = true
		in.addCond(rules.read[q.Table.ID], nil, nil)
	}
}

func (in *inputs) addCond(c *condTemplate, rules *Rules, ruled map[*row.Table]bool) {
	for _, p := range c.parts {
		in.addCond(p, rules, ruled)
	}
	if c.query != nil {
		in.addQuery(c.query, rules, ruled)
	}
	if test := c.claim; test != nil {
		in.addOperand(test.claim, test.operandType(), test.contains)
		in.addCond(test.test, nil, nil)
	}
	if c.isPattern() && (rules == nil || c.fixed != nil && c.fixed.Op == And) {
		in.unsigned = true // a rule's pattern is matched against pinned values, and a prefix makes values of its own
	}
	in.unsigned = in.unsigned || c.fixed != nil && c.operands == nil
	for i, v := range c.operands {
		in.addOperand(v, c.typeOfOperand(i), c.list)
	}
}

func (in *inputs) addOperand(v operand, of *row.Type, list bool) {
	if v.source == fromLiteral {
		in.addLiteral(of, v.literal)
	} else if len(in.variables) <= maxVariables && in.find(v, of, list) < 0 {
		in.variables = append(in.variables, variable{v.source, v.name, of, list, of == patternType})
	}
}

func (in *inputs) addLiteral(of *row.Type, cell row.Cell) {
	same := func(v value) bool { return sameKind(v.of, of) && bytes.Equal(v.cell, cell) }
	if cell != nil && len(in.literals) <= maxLiterals && !slices.ContainsFunc(in.literals, same) {
		in.literals = append(in.literals, value{of, cell})
	}
}

// values are those of a request's variables, in turn.
type values struct {
	cells []row.Cell
	ends  [maxVariables]uint8
}

func (v *values) of(variable int) []row.Cell {
	if variable == 0 {
		return v.cells[:v.ends[0]]
	}
	return v.cells[v.ends[variable-1]:v.ends[variable]]
}

// valuesRead stand in for the params and claims of a binder.
type valuesRead struct {
	*inputs
	values
}

func (r *valuesRead) cellsOf(v operand, of *row.Type, list bool) []row.Cell {
	return r.of(r.find(v, of, list))
}

// read parses the variables. It reports false if the request has no signature.
func (in *inputs) read(b *binder, out *values) bool {
	if in.unsigned {
		return false
	}
	out.cells = make([]row.Cell, 0, len(in.variables)+1)
	for i, v := range in.variables {
		from := operand{source: v.source, name: v.name}
		if len(b.text(from)) > maxValues*maxValueLength {
			return false
		}
		if v.list {
			out.cells = append(out.cells, b.list(from, v.of)...)
		} else {
			out.cells = append(out.cells, b.value(from, v.of))
		}
		if b.err != nil || len(out.cells) > maxValues {
			return false
		}
		out.ends[i] = uint8(len(out.cells))
		for _, c := range out.of(i) {
			// An empty value has no address by which a recipe could know it.
			if c != nil && (len(c) == 0 || len(c) > maxValueLength || v.pattern && (c[0] != '%' || endsInEscape(c))) {
				return false
			}
		}
	}
	return true
}

func (in *inputs) appendSignature(dst []byte, v *values) []byte {
	dst = append(dst, v.ends[:len(in.variables)]...)
	all := make([]value, 0, maxValues)
	for i, variable := range in.variables {
		for _, c := range v.of(i) {
			dst = append(dst, bit(c == nil))
			if c == nil {
				continue
			}
			next := value{variable.of, c}
			for _, earlier := range all {
				dst = append(dst, next.relation(earlier))
			}
			for _, literal := range in.literals {
				dst = append(dst, next.relation(literal))
			}
			all = append(all, next)
		}
	}
	return dst
}

func (a value) relation(b value) byte {
	if !sameKind(a.of, b.of) {
		return bit(bytes.Equal(a.cell, b.cell))
	}
	return byte(3*(a.of.Compare(a.cell, b.cell)+1) + bytes.Compare(a.cell, b.cell) + 1)
}
