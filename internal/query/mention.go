package query

import "github.com/levada-sync/levada/internal/row"

// A Mention stands, in a view that many users share, for a test that depends on who asks. See compile.Common.

// IsMention reports whether the Op is Mention or NotMention.
func (op Op) IsMention() bool { return op == Mention || op == NotMention }

// Mentions reports whether a condition has a Mention or a NotMention, at any depth.
func (c *Cond) Mentions() bool { return c.Anywhere(func(c *Cond) bool { return c.Op.IsMention() }) }

// TokenRoom is memory for TestMention, which would otherwise allocate for each row.
type TokenRoom [2][64]byte

// TestMention decides a Mention or a NotMention for a row. It calls note with each token that would change the answer.
func (c *Cond) TestMention(t *row.Table, r row.Row, args *row.Split, room *TokenRoom, note func(token []byte)) bool {
	cell, of := t.Cell(r, c.Column), t.Type(c.Column)
	if cell == nil {
		return false
	}
	values := row.Row(room[0][:0]).Append(cell)
	if c.Token.OfElements {
		_, values = cell.Array()
		of = of.Elem
	}
	tokens := TokensOf{of, c.Token.Number}.appendTo(room[1][:0], values)
	for token := range tokens.All() {
		if row.Row(args.Cell(0)).Has(token) {
			return c.Op == Mention
		}
	}
	for token := range tokens.All() {
		note(token)
	}
	return c.Op == NotMention
}

// TokenKind says which tokens a Mention is about.
type TokenKind struct {
	Number     uint8 // starts each of them, since team 7 is not user 7
	OfElements bool  // they are the elements of its column, which is an array
}

// TokensOf derives the tokens of a list of values. NULL has none.
type TokensOf struct {
	Of     *row.Type
	Number uint8
}

// Append implements traced.Derivation.
func (t TokensOf) Append(dst []byte, values row.Row) ([]byte, error) {
	return t.appendTo(dst, values), nil
}

func (t TokensOf) appendTo(dst, values row.Row) row.Row {
	token := make([]byte, 0, 64)
	for value := range values.All() {
		if value != nil {
			token = t.Of.AppendJoinKey(append(token[:0], t.Number), value)
			dst = dst.Append(token)
		}
	}
	return dst
}
