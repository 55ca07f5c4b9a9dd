package row

import (
	"encoding/binary"
	"math"

	"github.com/tidwall/gjson"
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
		dst = appendPathKey(dst, key)
	}
	return append(append(dst, 0), member...)
}

func appendPathKey(dst []byte, key string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(key)+1)), key...)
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

// A path into a jsonb value may have so many keys, each of so many bytes.
const MaxPath, MaxKeyBytes = 16, 256

// EachToken visits those tokens of a cell that a query can ask for. A path can be long, and be shared by a great many
// tokens, so each token comes in two parts: visitEnd gets what follows the start that visitStart last got.
// The bytes of a part last only until its function returns.
func (t *Type) EachToken(c Cell, visitStart, visitEnd func(part []byte)) {
	var end []byte
	visitAll := func(start []byte, members Row) {
		if len(members) > 0 {
			visitStart(start)
		}
		for len(members) > 0 {
			var member Cell
			if member, members = members.Next(); member != nil {
				end = t.AppendToken(end[:0], nil, member)
				visitEnd(end)
			}
		}
	}
	if t.Kind == Array {
		visitAll(nil, t.Members(c, nil, math.MaxInt))
		return
	}
	var path []byte
	var walk func(p Part, depth int)
	walk = func(p Part, depth int) {
		if text := p.value; text.Type == gjson.String { // most are, and this makes no garbage
			visitStart(path)
			end = append(append(end[:0], 0, '"'), text.Str...)
			visitEnd(end)
			return
		}
		visitAll(path, p.members(math.MaxInt))
		length := len(path)
		for key, field := range p.Fields {
			if depth < MaxPath && len(key) <= MaxKeyBytes {
				path = appendPathKey(path[:length], key)
				walk(field, depth+1)
			}
		}
	}
	walk(c.At(nil), 0)
}
