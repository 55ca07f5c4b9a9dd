package query

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/words"
)

// MaxSearched bounds the columns of one search.
const MaxSearched = 8

// searched reads what a search is about: COLUMN or [COLUMN...]. Their order does not matter, so they are sorted.
func (c *condTemplate) searched(tree any) error {
	names, isList := tree.([]any)
	if !isList {
		names = []any{tree}
	}
	if len(names) == 0 || len(names) > MaxSearched {
		return fmt.Errorf("a search takes from 1 to %d columns", MaxSearched)
	}
	for _, name := range names {
		column, err := findStored(c.table, name, func(t *row.Type) error {
			if t.Kind != row.Text {
				return errors.New("is of type " + t.Name + ", and a search needs text columns")
			}
			return nil
		})
		if err != nil {
			return err
		}
		c.order = append(c.order, row.Sort{Column: column})
	}
	slices.SortFunc(c.order, func(a, b row.Sort) int { return a.Column - b.Column })
	c.order = slices.Compact(c.order)
	c.column = c.order[0].Column
	return nil
}

// IsSearch reports whether the Op is a search by words, or the negation of one.
func (op Op) IsSearch() bool { return op == Search || op == NotSearch }

// search binds a search by words. Every row has all the words of a text that has none.
func (b *binder) search(t *condTemplate) *Cond {
	text := b.value(t.operands[0], patternType)
	if traced.Is(traced.HasNull{}, text) {
		return Never
	}
	needles := b.derive(needlesOf{}, text)
	if traced.Is(traced.Empty{}, needles) {
		return Constant(t.op == Search)
	}
	return &Cond{Op: t.op, Column: t.column, Order: t.order, Operands: needles, Claims: t.claims()}
}

// needlesOf derives the words.Needles of a text.
type needlesOf struct{}

func (needlesOf) Append(dst []byte, cells row.Row) ([]byte, error) {
	text := cells.Cell(0)
	if len(text) > MaxSearch {
		return dst, fmt.Errorf("%w: the text of a search is over %d bytes", ErrShape, MaxSearch)
	}
	return appendCells(dst, words.Needles(text)), nil
}

// These say how fast a text is split into words, and how fast those are passed over for one needle.
const foldedPerStep, soughtPerStep = 2, 16

// hasWords reports whether a row has all the needles of a search.
func (c *Cond) hasWords(r *row.Split, needles row.Row, steps *Steps) bool {
	var room [1024]byte
	list := words.List(room[:0])
	for _, s := range c.Order {
		cell := r.Cell(s.Column)
		if !steps.take(len(cell) / foldedPerStep) {
			return false
		}
		list = list.Append(cell)
	}
	for len(needles) > 0 {
		var needle row.Cell
		if needle, needles = needles.Next(); !steps.take(len(list)/soughtPerStep) || !bytes.Contains(list, needle) {
			return false
		}
	}
	return true
}
