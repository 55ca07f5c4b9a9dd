package query

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// The compiler never sees a param, a claim or a fact. It has them as traced.Values, and all that it does with one is a
// question or a derivation, most of which are in this file. That is what lets one compilation serve many users (prepared.go).
//
// Once it has been parsed, a Value is a run of cells: one cell for a single value, and any number for a list or a cursor.

// inputs is the traced.Source of one compilation.
type inputs struct {
	params row.Row // the JSON of each
	claims *claimReader
	facts  []Fact
}

// The names of the inputs. A param or a claim is its JSON, or empty if it is missing.
type (
	paramNumber int
	claimName   string
	factNumber  int
	anyFacts    struct{} // is empty unless there are facts
)

// Append implements traced.Source.
func (in *inputs) Append(dst []byte, name any) []byte {
	switch name := name.(type) {
	case paramNumber:
		return append(dst, in.params.Cell(int(name))...)
	case claimName:
		return append(dst, in.claims.find(string(name))...)
	case factNumber:
		return append(dst, in.facts[name]...)
	}
	return append(dst, "1"[:min(len(in.facts), 1)]...)
}

var null = single(nil)

func single(c row.Cell) traced.Value { return traced.Constant(row.Row{}.Append(c)) }

func cellsOf(run row.Row) iter.Seq[row.Cell] {
	return func(yield func(row.Cell) bool) {
		for len(run) > 0 {
			var c row.Cell
			if c, run = run.Next(); !yield(c) {
				return
			}
		}
	}
}

func appendCells(dst row.Row, cells []row.Cell) row.Row {
	for _, c := range cells {
		dst = dst.Append(c)
	}
	return dst
}

// derive is traced.Derive for a derivation that cannot fail.
func derive(d traced.Derivation, of traced.Value) traced.Value {
	v, _ := traced.Derive(d, of)
	return v
}

func is(q traced.Question, v traced.Value) bool { return traced.Ask(q, v) != 0 }

// empty asks whether a Value has no bytes.
type empty struct{}

func (empty) Answer(v, _ row.Row) int { return int(bit(len(v) == 0)) }

// several asks whether a run has more than one cell.
type several struct{}

func (several) Answer(run, _ row.Row) int {
	_, rest := run.Next()
	return int(bit(len(rest) > 0))
}

// hasNull asks whether any cell of a run is NULL.
type hasNull struct{}

func (hasNull) Answer(run, _ row.Row) int {
	for c := range cellsOf(run) {
		if c == nil {
			return 1
		}
	}
	return 0
}

// byBytes asks how two runs sort, cell by cell.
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

// equalAs asks whether two single values are equal.
type equalAs struct{ *row.Type }

func (t equalAs) Answer(a, b row.Row) int { return int(bit(t.Equal(a.Cell(0), b.Cell(0)))) }

// passes asks whether a single value passes a test with some values.
type passes struct {
	of *row.Type
	op Op
}

func (p passes) Answer(value, values row.Row) int {
	test := Cond{Op: p.op, values: traced.Constant(values)}
	return int(bit(test.testCell(p.of, value.Cell(0), nil, &Steps{Left: math.MaxInt})))
}

// parsed derives a run from the JSON of a param or a claim.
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
	values := slices.AppendSeq(make([]row.Cell, 0, 16), cellsOf(list))
	if len(values) > MaxListLength {
		return dst, fmt.Errorf("%w: a list has over %d values", ErrShape, MaxListLength)
	}
	slices.SortFunc(values, t.Compare)
	return appendCells(dst, slices.CompactFunc(values, t.Equal)), nil
}

// withoutNull derives a list that has none.
type withoutNull struct{}

func (withoutNull) Append(dst []byte, list row.Row) ([]byte, error) {
	for c := range cellsOf(list) {
		if c != nil {
			dst = row.Row(dst).Append(c)
		}
	}
	return dst, nil
}

// checkedPattern derives a single value that is the same, if it is a valid pattern.
type checkedPattern struct{}

func (checkedPattern) Append(dst []byte, run row.Row) ([]byte, error) {
	if endsInEscape(run.Cell(0)) {
		return dst, errors.New("a pattern must not end with a backslash")
	}
	return append(dst, run...), nil
}

// firstWildcard asks where a pattern has its first: -1 for nowhere, 0 for at its start, and 1 for later.
type firstWildcard struct{}

func (firstWildcard) Answer(run, _ row.Row) int { return min(wildcardIn(run.Cell(0)), 1) }

func wildcardIn(pattern row.Cell) int { return bytes.IndexAny(pattern, `%_\`) }

// prefixBound derives one end of the range of the texts that start as a pattern does.
type prefixBound struct {
	of   *row.Type
	high bool
}

func (p prefixBound) Append(dst []byte, run row.Row) ([]byte, error) {
	pattern := run.Cell(0)
	bound, high := p.of.PrefixRange(pattern[:wildcardIn(pattern)])
	if p.high {
		bound = high
	}
	return row.Row(dst).Append(bound), nil
}
