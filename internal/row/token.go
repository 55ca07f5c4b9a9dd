package row

import (
	"encoding/binary"
	"math"
)

// Arrays and jsonb values are indexed and routed by their tokens, much as Postgres's GIN indexes do it. A token stands for
// one element of an array, or for one scalar of a jsonb value with the keys that lead to it. The elements of a JSON list
// have the keys of the list. So {"tags": ["a", "b"], "size": 3} has three tokens.

// HasTokens reports whether the type is an array or JSON.
func (t *Type) HasTokens() bool { return !t.Ordered() }

// AppendToken adds to dst the token for an element of an array, or for a Scalar at a path. Equal values give equal bytes.
func (t *Type) AppendToken(dst []byte, path []string, member Cell) []byte {
	if t.Kind == Array {
		return t.Elem.AppendSortKey(dst, member, false)
	}
	for _, key := range path {
		dst = append(binary.AppendUvarint(dst, uint64(len(key)+1)), key...)
	}
	return append(append(dst, 0), member...)
}

// Members returns the values that have a token at one path of a cell, as a run of cells. Some of them may be NULL.
// If there are more than most, it may leave out all but one of the further ones.
func (t *Type) Members(c Cell, path []string, most int) Row {
	if c != nil && t.Kind == Array {
		_, elements := c.Array()
		return elements
	}
	return c.At(path).members(most)
}

func (p Part) members(most int) Row {
	if elements, isList := p.elements(most); isList || p.value.IsObject() {
		return elements
	}
	return Row(nil).Append(p.Scalar())
}

// MaxPath is the most keys that a path into a jsonb value may have.
const MaxPath = 16

// EachToken visits all the tokens of a cell. A token's bytes last only until visit returns.
func (t *Type) EachToken(c Cell, visit func(token []byte)) {
	var token []byte
	visitAll := func(path []string, members Row) {
		for len(members) > 0 {
			var member Cell
			if member, members = members.Next(); member != nil {
				token = t.AppendToken(token[:0], path, member)
				visit(token)
			}
		}
	}
	if t.Kind == Array {
		visitAll(nil, t.Members(c, nil, math.MaxInt))
		return
	}
	var walk func(path []string, p Part)
	walk = func(path []string, p Part) {
		visitAll(path, p.members(math.MaxInt))
		for key, field := range p.Fields {
			if len(path) < MaxPath {
				walk(append(path, key), field)
			}
		}
	}
	walk(nil, c.At(nil))
}
