package query

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unicode"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row"
)

// Test decides a Local condition for a row of the table.
func (c *Cond) Test(t *row.Table, r row.Row) bool { return c.TestAmongMany(t, r, nil) }

// TestAmongMany is Test for one of many rows, all of which are given the same Lists.
func (c *Cond) TestAmongMany(t *row.Table, r row.Row, lists *Lists) bool {
	var split row.Split
	split.Reset(r)
	return c.TestWith(t, &split, nil, &Steps{Left: math.MaxInt, Lists: lists})
}

// TestWith is Test for a condition in a plan, whose values are in the args of a Form. It counts down a step for
// each value or character that it looks at. If none is left, its answer means nothing.
func (c *Cond) TestWith(t *row.Table, r, args *row.Split, steps *Steps) bool {
	if !steps.take(1) {
		return false
	}
	switch c.Op {
	case True, False:
		return c.Op == True
	case And, Or:
		for _, p := range c.Parts {
			if p.TestWith(t, r, args, steps) == (c.Op == Or) {
				return c.Op == Or
			}
		}
		return c.Op == And
	case After:
		return c.follows(t, r, c.Args(args), steps)
	case Compare:
		return c.testColumns(t, r, steps)
	case Search, NotSearch:
		return c.hasWords(r, c.Args(args), steps) == (c.Op == Search)
	}
	return c.testCell(t.Type(c.Column), cellOf(t, r, c.Column, steps), args, steps)
}

// Args returns the values of a test, as a list of cells.
func (c *Cond) Args(args *row.Split) row.Row {
	if args != nil {
		return row.Row(args.Cell(int(c.slot)))
	}
	return c.Operands.Bytes()
}

func (c *Cond) testCell(t *row.Type, cell row.Cell, args *row.Split, steps *Steps) bool {
	switch {
	case c.Op == Nested && (c.Nested.Op == IsNull || c.Nested.Op == NotNull):
		return c.testNested(t, cell, nil, steps)
	case c.Op == Nested:
		return c.testNested(t, cell, c.Args(args), steps)
	case c.Op == IsNull || c.Op == NotNull:
		return (cell == nil) == (c.Op == IsNull)
	case cell == nil:
		return false
	case c.Op == In || c.Op == NotIn:
		return listed(t, c.Args(args), cell, steps) == (c.Op == In)
	}
	value := c.Args(args).Cell(0)
	if !steps.take(t.CompareCost(cell, value)) {
		return false
	} else if c.Op <= GreaterEqual {
		return c.Op.compare(t, cell, value)
	}
	steps.Left -= t.Width / 8
	if t.Lower == row.FoldBytes {
		cell, value = bytewise(cell, steps), bytewise(value, steps)
	}
	text, pattern, fold := t.ForLike(cell), t.Fold.Apply(value), false
	if c.Op.IgnoresCase() && t.Fold == "" {
		text, pattern, fold = lowered(t.IgnoringCase(), text, pattern, steps)
	}
	return like(text, pattern, fold, steps) == (c.Op == Like || c.Op == ILike)
}

// compare decides one of Equal to GreaterEqual, for two cells that are not NULL.
func (op Op) compare(t *row.Type, a, b row.Cell) bool {
	switch op {
	case Equal, NotEqual:
		return t.Equal(a, b) == (op == Equal)
	case Less, GreaterEqual:
		return (t.Compare(a, b) < 0) == (op == Less)
	}
	return (t.Compare(a, b) > 0) == (op == Greater)
}

// bytewise makes each byte of a text one character. Those beyond ASCII become private ones, which have no case.
func bytewise(text row.Cell, steps *Steps) row.Cell {
	const privateUse = 0xe000
	steps.Left -= len(text)
	spread := make(row.Cell, 0, len(text))
	for _, b := range text {
		if b < utf8.RuneSelf {
			spread = append(spread, b)
		} else {
			spread = utf8.AppendRune(spread, privateUse+rune(b))
		}
	}
	return spread
}

// lowered prepares the two sides of an ilike. The function like can apply Unicode's simple mapping as it goes, so they
// are copied in lower case only where that mapping would be the wrong one. Otherwise fold says to apply it.
func lowered(by row.Fold, text, pattern row.Cell, steps *Steps) (_, _ row.Cell, fold bool) {
	if by == row.FoldSimple {
		return text, pattern, true
	}
	steps.Left -= (len(text) + len(pattern)) / scannedPerStep
	if by.IsSimpleFor(text) && by.IsSimpleFor(pattern) {
		return text, pattern, true
	}
	steps.Left -= (len(text) + len(pattern)) * runeSteps
	return by.Apply(text), by.Apply(pattern), false
}

func contains(t *row.Type, list row.Row, cell row.Cell, steps *Steps) bool {
	for len(list) > 0 {
		var value row.Cell
		value, list = list.Next()
		if !steps.take(1 + t.CompareCost(cell, value)) {
			return false
		} else if t.Equal(cell, value) {
			return true
		}
	}
	return false
}

func (c *Cond) follows(t *row.Table, r *row.Split, cursor row.Row, steps *Steps) bool {
	for _, s := range c.Order {
		var value row.Cell
		value, cursor = cursor.Next()
		cell := cellOf(t, r, s.Column, steps)
		steps.Left -= t.Type(s.Column).CompareCost(cell, value)
		if order := s.Compare(t, cell, value); order != 0 {
			return order > 0
		}
	}
	return c.Inclusive
}

const runeSteps, skipsPerStep, scannedPerStep = 4, 4, 64

// like matches a pattern that does not end in an escape. On a mismatch only the latest % takes more text, which is
// enough, and bounds the work by the product of the lengths.
func like(text, pattern []byte, fold bool, steps *Steps) bool {
	var retryText, retryPattern []byte
	for len(text) > 0 && steps.take(runeSteps) {
		if len(pattern) > 0 && pattern[0] == '%' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true
			}
			retryText, retryPattern = text, pattern
			continue
		}
		if retryPattern != nil && len(pattern) == len(retryPattern) {
			rest := skipTo(text, pattern, fold)
			text, steps.Left = rest, steps.Left-(len(text)-len(rest))/skipsPerStep
			retryText = text
			if len(text) == 0 {
				break
			}
		}
		got, size := utf8.DecodeRune(text)
		if rest, ok := matchRune(pattern, got, fold); ok {
			text, pattern = text[size:], rest
			continue
		}
		if retryPattern == nil {
			return false
		}
		_, size = utf8.DecodeRune(retryText)
		retryText = retryText[size:]
		text, pattern = retryText, retryPattern
	}
	return len(bytes.TrimLeft(pattern, "%")) == 0
}

// skipTo passes over ASCII that cannot start a match of what follows a %, which is nearly all the work of a search.
// It looks for two characters, eight places at a time.
func skipTo(text, pattern []byte, fold bool) []byte {
	if !plainAt(pattern, 0) {
		return text
	}
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	caseBit := bit(fold) << 5 // ignoring it on other than letters only skips less
	if plainAt(pattern, 1) {
		cases, first, second := ones*uint64(caseBit), ones*uint64(pattern[0]|caseBit), ones*uint64(pattern[1]|caseBit)
		for ; len(text) > 8; text = text[8:] {
			here, next := binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[1:])
			unlike := (here | cases ^ first) | (next | cases ^ second)
			if stops := ((unlike-ones)&^unlike | here | next) & highs; stops != 0 {
				return text[bits.TrailingZeros64(stops)/8:]
			}
		}
	}
	for len(text) > 0 && text[0] < utf8.RuneSelf && text[0]|caseBit != pattern[0]|caseBit {
		text = text[1:]
	}
	return text
}

// plainAt reports whether a pattern has, at a place that no escape precedes, ASCII that stands for itself.
func plainAt(pattern []byte, i int) bool {
	return i < len(pattern) && pattern[i] < utf8.RuneSelf && pattern[i] != '_' && pattern[i] != '%' && pattern[i] != '\\'
}

func matchRune(pattern []byte, got rune, fold bool) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '_':
		return pattern[1:], true
	case pattern[0] == '\\':
		pattern = pattern[1:]
	}
	if want := rune(pattern[0]); want|got < utf8.RuneSelf {
		const caseBit = 'a' - 'A'
		return pattern[1:], got == want || fold && got^want == caseBit && 'a' <= got|caseBit && got|caseBit <= 'z'
	}
	want, size := utf8.DecodeRune(pattern)
	return pattern[size:], got == want || fold && unicode.ToLower(got) == unicode.ToLower(want)
}

func endsInEscape(pattern []byte) bool {
	return (len(pattern)-len(bytes.TrimRight(pattern, `\`)))%2 == 1
}
