package httpapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// meaningOf returns a hash that is the same for a repeat whose JSON has other spaces, or its fields in another order.
// The body must be valid, or nil. Postgres keeps these hashes, so the text that is hashed must stay what json.Marshal
// makes of the path and the decoded body, with its numbers as they were written. A decoded tree would take a hundred
// times the body.
func meaningOf(path string, body json.RawMessage) string {
	hash := sha256.New()
	quoted, _ := json.Marshal(path) // a string always can be
	if body == nil {
		body = json.RawMessage("null")
	}
	c := canonical{from: tokensOf(body), pieces: make([]piece, 1)}
	c.text.Grow(len(quoted) + len(body) + len("[,]"))
	c.text.WriteString("[" + string(quoted) + ",")
	c.value()
	c.text.WriteByte(']')
	c.cut()
	for i := int32(0); int(i) < len(c.pieces)-1; i = c.pieces[i].next {
		hash.Write(c.text.Bytes()[c.pieces[i].start:c.pieces[i].end])
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

// canonical writes each token once, in the order of the body. It sorts an object's fields by linking the pieces of that
// text anew, so that nothing is copied again for each object around it.
type canonical struct {
	from   *jsontext.Decoder
	text   bytes.Buffer
	pieces []piece // the last is being written

	fields        []field // of the objects that are open
	names         []byte  // of those
	plain, quoted []byte
}

type piece struct{ start, end, next int32 }

// field has its name as a range of canonical.names, and its text as a chain of pieces that begins with a comma.
type field struct{ nameStart, nameEnd, first, last int32 }

// cut ends the piece that is being written, and returns its number. The next one follows it.
func (c *canonical) cut() int32 {
	last, at := int32(len(c.pieces)-1), int32(c.text.Len())
	c.pieces[last].end, c.pieces[last].next = at, last+1
	c.pieces = appendDoubling(c.pieces, piece{start: at})
	return last
}

// appendDoubling leaves less garbage than append, which grows a long list by a quarter.
func appendDoubling[T any](list []T, item T) []T {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list))
	}
	return append(list, item)
}

func (c *canonical) value() {
	switch c.from.PeekKind() {
	case '{':
		c.object()
	case '[':
		c.delimiter('[')
		for first := true; c.hasMore(']'); first = false {
			if !first {
				c.text.WriteByte(',')
			}
			c.value()
		}
		c.delimiter(']')
	case '"':
		c.string()
	default:
		token, _ := c.from.ReadValue()
		c.text.Write(token)
	}
}

func (c *canonical) hasMore(end jsontext.Kind) bool {
	next := c.from.PeekKind()
	return next != end && next != 0
}

func (c *canonical) delimiter(text byte) {
	_, _ = c.from.ReadToken()
	c.text.WriteByte(text)
}

// string leaves the string's value in c.plain.
func (c *canonical) string() {
	token, _ := c.from.ReadValue()
	c.plain, _ = jsontext.AppendUnquote(c.plain[:0], token) // half a surrogate pair becomes U+FFFD
	c.quoted, _ = jsontext.AppendQuote(c.quoted[:0], c.plain)
	json.HTMLEscape(&c.text, c.quoted)
}

func (c *canonical) object() {
	defer c.delimiter('}')
	if c.delimiter('{'); !c.hasMore('}') {
		return
	}
	last, outer, outerNames := c.cut(), len(c.fields), len(c.names)
	for c.hasMore('}') {
		f := field{nameStart: int32(len(c.names)), first: int32(len(c.pieces) - 1)}
		c.text.WriteByte(',')
		c.string()
		c.names = append(c.names, c.plain...)
		f.nameEnd = int32(len(c.names))
		c.text.WriteByte(':')
		c.value()
		f.last = c.cut()
		c.fields = appendDoubling(c.fields, f)
	}
	byName := func(a, b field) int {
		return bytes.Compare(c.names[a.nameStart:a.nameEnd], c.names[b.nameStart:b.nameEnd])
	}
	own := c.fields[outer:]
	slices.SortFunc(own, func(a, b field) int { return cmp.Or(byName(a, b), cmp.Compare(b.first, a.first)) })
	own = slices.CompactFunc(own, func(a, b field) bool { return byName(a, b) == 0 }) // the last of a name counts
	c.pieces[own[0].first].start += int32(len(","))
	for _, f := range own {
		c.pieces[last].next, last = f.first, f.last
	}
	c.pieces[last].next = int32(len(c.pieces) - 1)
	c.fields, c.names = c.fields[:outer], c.names[:outerNames]
}
