package mutator

import (
	"slices"
	"sync"
	"time"
)

// MostShapes is how many kinds of operation one run of a mutator may make as its user.
const MostShapes = 128

// Each shape costs every write of its mutator, and a client's arguments can choose new ones. So only a few are kept for long.
const (
	lastingShapes = 16
	shapeTime     = time.Minute
)

// Shapes remembers which kinds of operation each mutator has made as its user. Any goroutine may use it.
type Shapes struct {
	mu    sync.Mutex
	known map[string][]neededShape // by mutator, the latest last
}

type neededShape struct {
	shape string
	at    time.Time
}

// Of returns a mutator's shapes.
func (s *Shapes) Of(mutator string, now time.Time) (shapes []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.known[mutator]
	for i, one := range known {
		if len(known)-i <= lastingShapes || now.Sub(one.at) < shapeTime {
			shapes = append(shapes, one.shape)
		}
	}
	return shapes
}

// Add notes a shape that a backend has asked for.
func (s *Shapes) Add(mutator, shape string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = map[string][]neededShape{}
	}
	known := slices.DeleteFunc(s.known[mutator], func(one neededShape) bool { return one.shape == shape })
	s.known[mutator] = append(known[max(len(known)+1-MostShapes/2, 0):], neededShape{shape, now})
}

// Referral is a backend's answer that the node must go on from. It has one of its fields.
type Referral struct {
	Needs  string   `json:"needs"` // a shape that the request's guard lacks
	Lost   bool     `json:"lost"`  // Postgres lacks a statement of the guard
	Names  bool     `json:"names"` // the backend lacks a table of the guessed rows, which may have been renamed
	Failed *Failure `json:"failed"`
	// Columns are those that the backend's schema lacks, and for which its ORM has left out or refused a field.
	Columns []NamedColumn `json:"columns"`

	Inflates bool `json:"inflates"` // goes with any of those, and says that the backend reads Request.Deflated
}

// NamedColumn has Postgres's names.
type NamedColumn struct {
	Table  string `json:"table"`
	Column string `json:"column"`
}

func (*Referral) Error() string { return "the backend has referred the write to the node" }

// Failure is how far the steps of one operation got, or those of a guard's end.
type Failure struct {
	Shape    string   `json:"shape"`
	Verdicts []string `json:"verdicts"` // of the steps that passed

	Code, Message, Routine, Where     string
	Schema, Table, Column, Constraint string
}
