// Package traced lets a computation be done once, and reused for all inputs that it would have treated alike.
//
// The computation gets its inputs as Values, whose bytes it cannot see. It can make further Values from them, and it can
// ask Questions about them. A Trace notes each of those steps, with each answer. Since the computation knows nothing else of
// its inputs, it does exactly the same for any inputs that give the same answers. A Tree keeps the outcomes of many traces,
// and finds the one for new inputs by taking the noted steps again, which is far less work than the computation.
//
// There is one way to see a Value's bytes, and it spoils the trace, so that its outcome is never reused. Code that forgets to
// ask a Question is therefore slow, and not wrong.
//
// One goroutine at a time may use a Trace, its Values, or a Frame. Any goroutine may use a constant or a Tree.
package traced

import (
	"encoding/binary"

	"github.com/levada-sync/levada/internal/row"
)

// Value is some bytes: a constant, an input, or what has been derived from those. The zero Value is an empty constant.
type Value struct {
	bytes []byte
	trace *Trace // nil for a constant
	place Place
}

// Place is where a Frame has a Value.
type Place int32

// Source supplies inputs, by names that are comparable.
type Source interface {
	Append(dst []byte, name any) []byte
}

// Derivation makes a Value of another. It must be comparable, and its result must depend on nothing but its fields and
// its argument.
type Derivation interface {
	Append(dst []byte, of row.Row) ([]byte, error)
}

// Question tells something about one or two Values. It is as pure as a Derivation.
type Question interface {
	Answer(a, b row.Row) int
}

// Trace is the steps of one computation. With a nil Trace, inputs are constants and nothing is noted.
type Trace struct {
	frame   Frame
	steps   []step
	known   map[stepKey]int
	spoiled bool
	bound   bound
}

// New returns an empty trace.
func New() *Trace { return &Trace{known: map[stepKey]int{}} }

// Constant returns a Value that is the same for all inputs.
func Constant(bytes []byte) Value { return Value{bytes: bytes} }

// Read returns an input.
func (t *Trace) Read(from Source, name any) Value {
	v, _ := derive(t, step{kind: reads, op: name}, from, nil)
	return v
}

// Derive returns what a Derivation makes of a Value. An error spoils the trace, since its text may tell anything.
func Derive(d Derivation, of Value) (Value, error) {
	return derive(of.trace, step{kind: derives, op: d}, nil, []Value{of})
}

// Concat returns the bytes of some Values, one after the other.
func Concat(values ...Value) Value {
	if len(values) == 1 {
		return values[0]
	}
	v, _ := derive(traceOf(values...), step{kind: concatenates}, nil, values)
	return v
}

// Cells returns a row that has each of some Values as a cell. None of those is NULL.
func Cells(values ...Value) Value {
	v, _ := derive(traceOf(values...), step{kind: wraps}, nil, values)
	return v
}

// Ask returns the answer to a Question about one Value.
func Ask(q Question, of Value) int { return Compare(q, of, Value{}) }

// Compare returns the answer to a Question about two Values.
func Compare(q Question, a, b Value) int {
	t := traceOf(a, b)
	if t == nil {
		return q.Answer(a.bytes, b.bytes)
	}
	s := step{kind: asks, op: q, of: []Place{t.Keep(a), t.Keep(b)}}
	answer, known := t.known[s.key()]
	if !known {
		answer = q.Answer(a.bytes, b.bytes)
		s.answer = answer
		t.steps, t.known[s.key()] = append(t.steps, s), answer
	}
	return answer
}

// Same reports whether two Values were made in the same way, and so are equal for all inputs.
func Same(a, b Value) bool { return a.trace != nil && a.trace == b.trace && a.place == b.place }

// Bytes returns what a Value is, and spoils its trace. Nothing may write to the result.
func (v Value) Bytes() row.Row {
	if v.trace != nil {
		v.trace.spoiled = true
	}
	return v.bytes
}

// Keep returns the place at which a Frame will have a Value.
func (t *Trace) Keep(v Value) Place {
	if v.trace == nil {
		v, _ = derive(t, step{kind: loads, op: string(v.bytes)}, nil, nil)
	} else if v.trace != t {
		panic("traced: a value is used in another trace than its own")
	}
	return v.place
}

func traceOf(values ...Value) *Trace {
	for _, v := range values {
		if v.trace != nil {
			return v.trace
		}
	}
	return nil
}

func derive(t *Trace, s step, from Source, operands []Value) (Value, error) {
	if t == nil {
		bytes, err := s.append(nil, from, len(operands), func(i int) []byte { return operands[i].bytes })
		return Constant(bytes), err
	}
	for _, v := range operands {
		s.of = append(s.of, t.Keep(v))
	}
	place, known := t.known[s.key()]
	if !known {
		if err := t.frame.take(&s, from); err != nil {
			t.spoiled = true
			return Value{}, err
		}
		place = len(t.frame.values) - 1
		t.steps, t.known[s.key()] = append(t.steps, s), place
	}
	return Value{t.frame.values[place], t, Place(place)}, nil
}

// step makes the next Value of a Frame, unless it asks.
type step struct {
	kind   stepKind
	op     any
	of     []Place
	answer int // if it asks
}

type stepKind uint8

const (
	loads stepKind = iota
	reads
	derives
	concatenates
	wraps
	asks
)

type stepKey struct {
	kind stepKind
	op   any
	of   string
}

func (s *step) key() stepKey {
	of := make([]byte, 0, 16)
	for _, place := range s.of {
		of = binary.AppendUvarint(of, uint64(place))
	}
	return stepKey{s.kind, s.op, string(of)}
}

func (s *step) append(dst []byte, from Source, operands int, operand func(int) []byte) ([]byte, error) {
	switch s.kind {
	case loads:
		return append(dst, s.op.(string)...), nil
	case reads:
		return from.Append(dst, s.op), nil
	case derives:
		return s.op.(Derivation).Append(dst, operand(0))
	}
	for i := range operands {
		if s.kind == wraps {
			dst = binary.AppendUvarint(dst, uint64(len(operand(i)))+1)
		}
		dst = append(dst, operand(i)...)
	}
	return dst, nil
}

// Meter adds up the sizes of Values, to tell whether they pass a limit. A size is no answer to a Question, or few inputs
// would be treated alike. Instead, a trace that passes the limit is spoiled, and one that does not is reused only for inputs
// that do not either.
type Meter struct {
	trace *Trace
	left  int
}

// bound stands for all the Meters of a trace: if the sum of everything that any of them has counted is within the least of
// their limits, then each is within its own.
type bound struct {
	places    []Place
	constants int // bytes
	limit     int
}

// Meter returns a Meter with a limit, in bytes.
func (t *Trace) Meter(limit int) Meter {
	if t != nil && (t.bound.limit == 0 || limit < t.bound.limit) {
		t.bound.limit = limit
	}
	return Meter{t, limit}
}

// Add counts a Value.
func (m *Meter) Add(v Value) {
	m.left -= len(v.bytes)
	switch t := m.trace; {
	case t == nil:
		v.Bytes()
	case m.Over():
		t.spoiled = true
	case v.trace == nil:
		t.bound.constants += len(v.bytes)
	default:
		t.bound.places = append(t.bound.places, t.Keep(v))
	}
}

// Over reports whether the limit has been passed.
func (m *Meter) Over() bool { return m.left < 0 }

func (b *bound) allows(f *Frame) bool {
	sum := b.constants
	if sum+len(b.places)*len(f.room) <= b.limit {
		return true
	}
	for _, place := range b.places {
		sum += len(f.values[place])
	}
	return sum <= b.limit
}
