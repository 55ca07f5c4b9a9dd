package traced

import "github.com/levada-sync/levada/internal/row"

// Most Values are lists of cells. These are the questions that are asked of them everywhere.

// Single returns a constant of one cell.
func Single(c row.Cell) Value { return Constant(row.Row{}.Append(c)) }

// Derived is Derive for a derivation that cannot fail.
func Derived(d Derivation, of Value) Value {
	v, _ := Derive(d, of)
	return v
}

// Truth is the answer to a question of yes or no.
func Truth(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// Is asks a question of yes or no.
func Is(q Question, v Value) bool { return Ask(q, v) != 0 }

// Empty asks whether a Value has no bytes.
type Empty struct{}

// Answer implements Question.
func (Empty) Answer(v, _ row.Row) int { return Truth(len(v) == 0) }

// Several asks whether a Value has more than one cell.
type Several struct{}

// Answer implements Question.
func (Several) Answer(cells, _ row.Row) int {
	_, rest := cells.Next()
	return Truth(len(rest) > 0)
}

// HasNull asks whether any cell of a Value is NULL.
type HasNull struct{}

// Answer implements Question.
func (HasNull) Answer(cells, _ row.Row) int {
	for c := range cells.All() {
		if c == nil {
			return 1
		}
	}
	return 0
}
