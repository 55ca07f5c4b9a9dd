package sqlgen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A message is bounded as it is sent, but Postgres stores and prints values in its own way: the JSON number 1e131071
// becomes 131,072 digits, and char(n) is padded. So a write is bounded twice more.
const (
	// Before anything is sent to Postgres, its numbers written out in full may add this much, plus its own size.
	spareGrowth = 4 << 10
	// Those that a double can hold are any program's floats. They may add as much as a message could have carried.
	doublesGrowth  = protocol.MaxMessageBytes
	doubleExponent = 324
	// In Postgres, the rows that it leaves behind may take this much together, as text. That covers padding, defaults,
	// triggers, and a short update of a long row. It is half of the longest value that can be synced.
	MaxWrittenBytes = 16 << 20
	// A client can pad a write until it is rejected, and so learn exactly what its rows weigh. Any value that an operation
	// does not give may be hidden, if only with its row. It therefore weighs the power of two below its length, and at
	// least leastUngiven, also if it is NULL. So does any value that its column's own rule may hide, from leastGuarded.
	leastUngiven = 32
	leastGuarded = 1 << 10

	VerdictTooLarge = "too_large"
)

// growth returns at most how many digits the numbers in some JSON gain when their exponents are written out,
// and how many of those are gained by numbers in the range of a double.
func growth(text []byte) (digits, ofDoubles int) {
	const most = 1 << 20 // for one number, which is more than Postgres takes
	for i := 0; i < len(text); i++ {
		switch b := text[i]; {
		case b == '"':
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case b == 'e' || b == 'E': // of a number, or of true or false, which no digit follows
			exponent := 0
			for ; i+1 < len(text) && strings.IndexByte("+-0123456789", text[i+1]) >= 0; i++ {
				if text[i+1] >= '0' {
					exponent = min(10*exponent+int(text[i+1]-'0'), most)
				}
			}
			if digits += exponent; exponent <= doubleExponent {
				ofDoubles += exponent
			}
		}
	}
	return digits, ofDoubles
}

// expansion adds up what a write's values take as they were sent, and what Postgres will add to that.
// A mutator's values never pass a node, so packages/server/src/expansion.ts does the same for those.
type expansion struct{ sent, grown, ofDoubles, padded int }

func (e *expansion) addJSON(text []byte) {
	digits, ofDoubles := growth(text)
	e.grown, e.ofDoubles = e.grown+digits, e.ofDoubles+ofDoubles
}

// unwrapped returns a literal as Postgres will parse it, so that no exponent hides in the string of a {"$json": TEXT}.
func unwrapped(t *row.Type, literal []byte, cell row.Cell) []byte {
	switch {
	case cell != nil && t.Kind == row.JSON:
		return cell
	case cell != nil && t.Kind == row.Array && t.Elem.Kind == row.JSON:
		var texts []byte
		for _, elements := cell.Array(); len(elements) > 0; {
			var element row.Cell
			element, elements = elements.Next()
			texts = append(append(texts, element...), ',')
		}
		return texts
	}
	return literal
}

// add counts a value, given as JSON and as the text that Postgres gets.
func (e *expansion) add(t *row.Type, sent, text []byte) {
	if t.ElemWidth > 0 { // one char(n) cannot be much over the bound, but an array of them can be gigabytes
		e.padded += t.ElemWidth * max(countStrings(sent), countStrings(text)) // a spelled list is one string
	}
	if t.Kind == row.Array {
		t = t.Elem
	}
	e.sent += len(sent)
	switch t.Kind {
	case row.JSON:
		e.addJSON(sent)
	case row.Numeric:
		e.grown += max(0, len(text)-2*len(sent)) // the text of an array quotes each element
	case row.Other:
		if t.Namespace == "" && t.Compares == "" && t.Name != "xml" && t.Name != "tsvector" {
			e.grown += growthInText(text) // a range, a composite value or a jsonpath can hold numerics
		}
	}
}

var (
	// Postgres takes quotes and backslashes out of an element, and from version 16 it allows underscores in a number.
	ignored = strings.NewReplacer(`"`, "", `\`, "", "_", "")
	uuid    = regexp.MustCompile(`\b[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}\b`)
	// Postgres 15 allows white space before the exponent.
	withExponent = regexp.MustCompile(`\b[\d.]+[eE][\s\v]*[+-]?(\d+)\b`)
)

// growthInText is growth for text of an unknown syntax. It passes over UUIDs, parts of which can look like numbers.
func growthInText(text []byte) (digits int) {
	plain := uuid.ReplaceAllString(ignored.Replace(string(text)), " ")
	for _, number := range withExponent.FindAllStringSubmatch(plain, -1) {
		more, _ := growth([]byte("e" + number[1]))
		digits += more
	}
	return digits
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

func countStrings(text []byte) int { return len(jsonString.FindAllIndex(text, -1)) }

func (e *expansion) check(op int) *protocol.Error {
	if e.padded > MaxWrittenBytes {
		return TooLarge(op)
	}
	if e.grown-min(e.ofDoubles, doublesGrowth) <= e.sent+spareGrowth {
		return nil
	}
	return RejectOp(op, protocol.BadWrite, "its numbers are too long once their exponents are written out")
}

// CheckArgs protects a backend that passes a mutator's arguments to Postgres as they are.
func CheckArgs(args []byte) *protocol.Error {
	e := expansion{sent: len(args)}
	e.addJSON(args)
	return e.check(0)
}

// TooLarge is the rejection of a write whose rows are too large together.
func TooLarge(op int) *protocol.Error {
	return RejectOp(op, protocol.BadWrite, "the rows of one write may take %d MiB together", MaxWrittenBytes>>20)
}

// weigh adds to a RETURNING list the call that counts the row against MaxWrittenBytes. Postgres knows the length of a
// text or a bytea without reading it.
func (b *changeBuilder) weigh() {
	var lengths []string
	for i, c := range b.table.Columns {
		var length string
		switch value := b.row.column(i); {
		case c.Type.Kind == row.Array: // each element counts for more than its text towards the longest value
			length = "coalesce(greatest(pg_catalog.octet_length(" + value + "::text), 20::int8" + builtin("*") +
				"pg_catalog.cardinality(" + value + ")), 0)"
		case c.Type.Kind == row.Bytes || c.Type.Name == "bpchar":
			length = "coalesce(pg_catalog.octet_length(" + value + ")::int8, 0)"
		case slices.Contains([]row.Kind{row.Text, row.JSON, row.Numeric, row.Other}, c.Type.Kind):
			length = "coalesce(pg_catalog.octet_length(" + value + "::text)::int8, 0)"
		default:
			continue
		}
		if c.Guarded {
			length = fmt.Sprint("levada.magnitude(greatest(", length, ", ", leastGuarded, "))")
		} else if b.lacks(i) {
			length = fmt.Sprint("levada.magnitude(greatest(", length, ", ", leastUngiven, "))")
		}
		lengths = append(lengths, length)
	}
	if len(lengths) > 0 {
		b.add(", levada.weigh(", strings.Join(lengths, builtin("+")), ")")
	}
}
