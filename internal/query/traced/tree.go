package traced

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Frame has the Values for one set of inputs, by their places. It can be used again and again.
type Frame struct {
	values [][]byte
	room   []byte
}

// At returns the bytes of a Value, which are valid until the Frame's next use.
func (f *Frame) At(p Place) []byte { return f.values[p] }

func (f *Frame) take(s *step, from Source) error {
	room, err := s.append(f.room, from, len(s.of), func(i int) []byte { return f.values[s.of[i]] })
	if err == nil {
		f.values, f.room = append(f.values, slices.Clip(room[len(f.room):])), room
	}
	return err
}

// Finish ends a trace, and returns its Values. It is for after the computation, which must not see them.
func (t *Trace) Finish() *Frame {
	t.known = nil // so that any further step panics
	return &t.frame
}

// Tree has the outcomes of one computation, by the answers that led to them. An outcome refers to Values only by their places.
type Tree[T any] struct {
	adding sync.Mutex
	root   atomic.Pointer[node[T]]
}

// node is the steps that follow some answers, up to and including the next question. Nothing in it ever changes.
type node[T any] struct {
	steps    []step
	branches []branch[T] // none at a leaf
	outcome  T
	bound    bound
}

type branch[T any] struct {
	answer int
	*node[T]
}

// mostBytes bounds the Values of a Frame, and so the work of a Find, which looks at the Meters only at its end.
// Beside larger Values, the computation itself costs little.
const mostBytes = 64 << 10

// Find returns the outcome for some inputs, if the tree has it, and leaves their Values in a Frame.
func (t *Tree[T]) Find(f *Frame, from Source) (outcome T, found bool) {
	if f.values, f.room = f.values[:0], f.room[:0]; cap(f.room) > 2*mostBytes {
		*f = Frame{}
	}
	for n := t.root.Load(); n != nil; {
		answer := 0
		for i := range n.steps {
			if s := &n.steps[i]; s.kind == asks {
				answer = s.op.(Question).Answer(f.values[s.of[0]], f.values[s.of[1]])
			} else if f.take(s, from) != nil || len(f.room) > mostBytes {
				return outcome, false
			}
		}
		if n.branches == nil && n.bound.allows(f) {
			return n.outcome, true
		}
		n = n.next(answer)
	}
	return outcome, false
}

func (n *node[T]) next(answer int) *node[T] {
	for _, b := range n.branches {
		if b.answer == answer {
			return b.node
		}
	}
	return nil
}

// Add keeps the outcome of a trace, unless that is spoiled or the tree has it. It returns about the bytes that it has kept.
func (t *Tree[T]) Add(trace *Trace, outcome T) (bytes int) {
	if trace.spoiled || len(trace.frame.room) > mostBytes {
		return 0
	}
	t.adding.Lock()
	defer t.adding.Unlock()
	leaf := node[T]{outcome: outcome, bound: trace.bound}
	t.root.Store(t.root.Load().with(trace.steps, trace.answers, &leaf, &bytes))
	return bytes
}

// with returns a copy of a node, which may be nil, that also has the way to a leaf.
func (n *node[T]) with(steps []step, answers []int, leaf *node[T], bytes *int) *node[T] {
	own := steps
	if len(answers) > 0 {
		own = steps[:1+slices.IndexFunc(steps, func(s step) bool { return s.kind == asks })]
	}
	var out node[T]
	switch {
	case n == nil && len(answers) == 0:
		out = *leaf
		fallthrough
	case n == nil:
		out.steps, *bytes = slices.Clone(own), *bytes+sizeOf(own)
	case !slices.EqualFunc(n.steps, own, func(a, b step) bool { return a.key() == b.key() }):
		if invariants.Enabled {
			panic("traced: the same answers have led to other steps, so the computation depends on something else")
		}
		return n
	default:
		out = *n
	}
	if len(answers) > 0 {
		next := out.next(answers[0]).with(steps[len(own):], answers[1:], leaf, bytes)
		others := slices.DeleteFunc(slices.Clone(out.branches), func(b branch[T]) bool { return b.answer == answers[0] })
		out.branches = append(others, branch[T]{answers[0], next})
	}
	return &out
}

func sizeOf(steps []step) int {
	const perNode, perStep, perPlace = 128, 80, 4
	size := perNode
	for _, s := range steps {
		constant, _ := s.op.(string)
		size += perStep + perPlace*len(s.of) + len(constant)
	}
	return size
}
