package query

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// The compiler never sees a param, a claim or a fact. It has them as traced.Values, and all that it does with one is a
// question or a derivation, most of which are in this file. That is what lets one compilation serve many users (package compile).
//
// Once it has been parsed, a Value is a list of cells: one cell for a single value, and any number for a list or a cursor.

// Inputs is the traced.Source of one user's params and claims. One goroutine may use it.
type Inputs struct {
	Params row.Row // the JSON of each of Template.Params
	claims claimReader
}

// InputsOf returns Inputs that have no params yet.
func InputsOf(claims Values) Inputs { return Inputs{claims: claimReader{claims: claims}} }

// The names of the inputs. Each is its JSON, or empty if it is missing.
type (
	paramNumber int
	claimName   string
)

// Append implements traced.Source.
func (in *Inputs) Append(dst []byte, name any) []byte {
	if number, ok := name.(paramNumber); ok {
		return append(dst, in.Params.Cell(int(number))...)
	}
	return append(dst, in.claims.find(string(name.(claimName)))...)
}

var null = traced.Single(nil)

func appendCells(dst row.Row, cells []row.Cell) row.Row {
	for _, c := range cells {
		dst = dst.Append(c)
	}
	return dst
}

// byBytes asks how two lists sort, cell by cell.
type byBytes struct{}

func (byBytes) Answer(a, b row.Row) int {
	for len(a) > 0 && len(b) > 0 {
		var x, y row.Cell
		x, a = a.Next()
		y, b = b.Next()
		if order := cmp.Or(bytes.Compare(x, y), compareBools(x == nil, y == nil)); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(a), len(b))
}

func compareValues(a, b traced.Value) int {
	if traced.Same(a, b) {
		return 0
	}
	return traced.Compare(byBytes{}, a, b)
}

// passes asks whether a single value passes a test with some values.
type passes struct {
	of *row.Type
	op Op
}

func (p passes) Answer(value, values row.Row) int {
	test := Cond{Op: p.op, Operands: traced.Constant(values)}
	return traced.Truth(test.testCell(p.of, value.Cell(0), nil, &Steps{Left: math.MaxInt}))
}

// parsed derives a list from the JSON of a param or a claim.
type parsed struct {
	as      *row.Type
	list    bool // an array is a list of values, and a single value is a list of one
	claim   bool // what is not of the type is NULL, and no error
	subject bool // and so is a value in any but its one spelling
}

func (p parsed) Append(dst []byte, text row.Row) ([]byte, error) {
	items := []json.RawMessage{json.RawMessage(text)}
	if p.list && bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
		var list []json.RawMessage
		if json.Unmarshal(text, &list) == nil {
			items = list
		}
	}
	var reader operandReader
	for _, item := range items {
		value, err := reader.parse(p.as, item)
		if err != nil && (!p.claim || reader.exhausted()) {
			return dst, err
		} else if p.subject && value != nil && !spellsExactly(item, p.as, value) {
			value = nil
		}
		dst = row.Row(dst).Append(value)
	}
	return dst, nil
}

// sortedSet derives a list that is sorted and has no repeats. A NULL comes last.
type sortedSet struct{ *row.Type }

func (t sortedSet) Append(dst []byte, list row.Row) ([]byte, error) {
	values := slices.AppendSeq(make([]row.Cell, 0, 16), list.All())
	if len(values) > MaxListLength {
		return dst, fmt.Errorf("%w: a list has over %d values", ErrShape, MaxListLength)
	}
	slices.SortFunc(values, t.Compare)
	return appendCells(dst, slices.CompactFunc(values, t.Equal)), nil
}

// withoutNull derives a list that has none.
type withoutNull struct{}

func (withoutNull) Append(dst []byte, list row.Row) ([]byte, error) {
	for c := range list.All() {
		if c != nil {
			dst = row.Row(dst).Append(c)
		}
	}
	return dst, nil
}

// checkedPattern derives a single value that is the same, if it is a valid pattern.
type checkedPattern struct{}

func (checkedPattern) Append(dst []byte, cells row.Row) ([]byte, error) {
	if endsInEscape(cells.Cell(0)) {
		return dst, errors.New("a pattern must not end with a backslash")
	}
	return append(dst, cells...), nil
}

// firstWildcard asks where a pattern has its first: -1 for nowhere, 0 for at its start, and 1 for later.
type firstWildcard struct{}

func (firstWildcard) Answer(cells, _ row.Row) int { return min(wildcardIn(cells.Cell(0)), 1) }

func wildcardIn(pattern row.Cell) int { return bytes.IndexAny(pattern, `%_\`) }

// prefixBound derives one end of the range of the texts that start as a pattern does.
type prefixBound struct {
	of   *row.Type
	high bool
}

func (p prefixBound) Append(dst []byte, cells row.Row) ([]byte, error) {
	pattern := cells.Cell(0)
	bound, high := p.of.PrefixRange(pattern[:wildcardIn(pattern)])
	if p.high {
		bound = high
	}
	return row.Row(dst).Append(bound), nil
}

// PassedBy reports whether a test is true of a row in which its column has a value.
func (c *Cond) PassedBy(t *row.Type, value traced.Value) bool {
	if c.Op == Nested { // which is too rare to be worth a question
		return c.testCell(t, value.Bytes().Cell(0), nil, &Steps{Left: math.MaxInt})
	}
	return traced.Compare(passes{t, c.Op}, value, c.Operands) != 0
}
