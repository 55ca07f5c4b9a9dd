package traced

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/mapped"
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

// node is the rest of one trace, from where it parted from an earlier one. Nothing in it ever changes.
//
// Most inputs take the way of an early trace, and so read only a node or two, each of which lies in one piece of memory.
type node[T any] struct {
	steps   []step
	forks   []fork[T]
	outcome T
	bound   bound
}

// fork is the way on from one of a node's questions, for another answer than the step has.
type fork[T any] struct {
	step, answer int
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
nodes:
	for n := t.root.Load(); n != nil; {
		mapped.PrefetchAll(n.steps)
		for i := range n.steps {
			if s := &n.steps[i]; s.kind != asks {
				if f.take(s, from) != nil || len(f.room) > mostBytes {
					return outcome, false
				}
			} else if answer := s.op.(Question).Answer(f.values[s.of[0]], f.values[s.of[1]]); answer != s.answer {
				n = n.next(i, answer)
				continue nodes
			}
		}
		if n.bound.allows(f) {
			return n.outcome, true
		}
		break
	}
	return outcome, false
}

func (n *node[T]) next(step, answer int) *node[T] {
	for _, f := range n.forks {
		if f.step == step && f.answer == answer {
			return f.node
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
	t.root.Store(t.root.Load().with(trace.steps, leaf, &bytes))
	return bytes
}

// with returns a copy of a node, which may be nil, that also has the way to a leaf.
func (n *node[T]) with(steps []step, leaf node[T], bytes *int) *node[T] {
	if n == nil {
		leaf.steps, *bytes = packed(steps), sizeOf(steps)
		return &leaf
	}
	for i, had := range n.steps {
		if i == len(steps) || had.key() != steps[i].key() {
			break
		} else if answer := steps[i].answer; answer != had.answer {
			out, next := *n, n.next(i, answer).with(steps[i+1:], leaf, bytes)
			out.forks = slices.DeleteFunc(slices.Clone(n.forks), func(f fork[T]) bool { return f.step == i && f.answer == answer })
			out.forks = append(out.forks, fork[T]{i, answer, next})
			return &out
		}
	}
	if invariants.Enabled && !slices.EqualFunc(n.steps, steps, func(a, b step) bool { return a.key() == b.key() }) {
		panic("traced: the same answers have led to other steps, so the computation depends on something else")
	}
	return n
}

// packed returns a copy of some steps whose operands lie together.
func packed(steps []step) []step {
	steps = slices.Clone(steps)
	var all []Place
	for _, s := range steps {
		all = append(all, s.of...)
	}
	for i := range steps {
		n := len(steps[i].of)
		steps[i].of, all = all[:n:n], all[n:]
	}
	return steps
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
