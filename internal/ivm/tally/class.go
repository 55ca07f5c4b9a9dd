package tally

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Class is what is left of an aggregate's condition for one row, once all is decided that is the same for every user, such as
// "a member of project 7, or user 42". Only the Deferred tests of subtotals (compile/subtotals.go) can be left. The class of
// a row that counts for everybody is empty, and any other is one term:
//
//	termAll term... termEnd       termAny term... termEnd       termNot term       termTest number cell
//
// The cell is a row that has the columns which the test of that number reads, and NULL in those before them.
type Class []byte

const (
	termAll byte = iota
	termAny
	termEnd
	termNot
	termTest
)

// AppendTest adds the term for a test of some cells.
func (c Class) AppendTest(number uint8, cells row.Row) Class {
	return Class(row.Row(append(c, termTest, number)).Append(row.Cell(cells)))
}

// Negated negates the last term, which begins at start.
func (c Class) Negated(start int) Class { return slices.Insert(c, start, termNot) }

// Joined makes one term of all from start on. Either one of those is enough, or all are needed.
func (c Class) Joined(start int, oneIsEnough bool) Class {
	kind := termAll
	if oneIsEnough {
		kind = termAny
	}
	return append(slices.Insert(c, start, kind), termEnd)
}

// Counts reports whether the rows of a class count for a user, given that user's way to decide a test.
func (c Class) Counts(passes func(number uint8, cells row.Row) bool) bool {
	if len(c) == 0 {
		return true
	}
	counts, _ := c.decide(passes, true)
	return counts
}

// decide also returns what follows the first term. Unless the term matters, that is all it does.
func (c Class) decide(test func(uint8, row.Row) bool, matters bool) (passes bool, rest Class) {
	switch c[0] {
	case termTest:
		cells, rest := row.Row(c[2:]).Next()
		return matters && test(c[1], row.Row(cells)), Class(rest)
	case termNot:
		passes, rest = c[1:].decide(test, matters)
		return !passes, rest
	}
	enough, decided := c[0] == termAny, false
	for rest = c[1:]; rest[0] != termEnd; {
		passes, rest = rest.decide(test, matters && !decided)
		decided = decided || passes == enough
	}
	return decided == enough, rest[1:]
}
