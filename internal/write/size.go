package write

import (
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
	// In Postgres, the rows that it leaves behind may take this much together, as text. That covers padding, defaults,
	// triggers, and a short update of a long row. It is half of the longest value that can be synced.
	maxWrittenBytes = 16 << 20

	verdictTooLarge = "too_large"
)

// growth returns at most how many digits the numbers in some JSON gain when their exponents are written out.
func growth(text []byte) (digits int) {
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
			digits += exponent
		}
	}
	return digits
}

// expansion adds up what a write's values take as they were sent, and what Postgres will add to that.
type expansion struct{ sent, grown int }

// add counts a value, given as JSON and as the text that Postgres gets.
func (e *expansion) add(t *row.Type, sent, text []byte) {
	if t.Kind == row.Array {
		t = t.Elem
	}
	e.sent += len(sent)
	switch t.Kind {
	case row.JSON:
		e.grown += growth(sent)
	case row.Numeric:
		e.grown += max(0, len(text)-2*len(sent)) // the text of an array quotes each element
	case row.Other:
		if t.Namespace == "" && t.Compares == "" && t.Name != "xml" && t.Name != "tsvector" {
			e.grown += growthInText(text) // a range, a composite value or a jsonpath can hold numerics
		}
	}
}

var (
	quoting      = strings.NewReplacer(`"`, "", `\`, "")
	word         = regexp.MustCompile(`[\w.+-]+`)
	withExponent = regexp.MustCompile(`^[+-]?[\d.]+[eE][+-]?\d+$`)
)

// growthInText is growth for text of an unknown syntax. It counts only whole words, so as not to take part of a UUID for
// a number.
func growthInText(text []byte) (digits int) {
	for _, w := range word.FindAllString(quoting.Replace(string(text)), -1) {
		if withExponent.MatchString(w) {
			digits += growth([]byte(w))
		}
	}
	return digits
}

func (e *expansion) check(op int) *protocol.Error {
	if e.grown <= e.sent+spareGrowth {
		return nil
	}
	return rejectOp(op, protocol.BadWrite, "its numbers are too long once their exponents are written out")
}

// checkArgs protects a backend that passes a mutator's arguments to Postgres as they are.
func checkArgs(args []byte) *protocol.Error {
	return (&expansion{sent: len(args), grown: growth(args)}).check(0)
}

func tooLarge(op int) *protocol.Error {
	return rejectOp(op, protocol.BadWrite, "the rows of one write may take %d MiB together", maxWrittenBytes>>20)
}

// weigh adds to a RETURNING list the call that counts the row against maxWrittenBytes. Postgres knows the length of a
// text or a bytea without reading it.
func (b *opBuilder) weigh() {
	var lengths []string
	for i, c := range b.table.Columns {
		switch value := b.row.column(i); {
		case c.Type.Kind == row.Array: // each element counts for more than its text towards the longest value
			lengths = append(lengths, "coalesce(greatest(octet_length("+value+"::text), 20::int8 * cardinality("+value+")), 0)")
		case c.Type.Kind == row.Bytes || c.Type.Name == "bpchar":
			lengths = append(lengths, "coalesce(octet_length("+value+")::int8, 0)")
		case slices.Contains([]row.Kind{row.Text, row.JSON, row.Numeric, row.Other}, c.Type.Kind):
			lengths = append(lengths, "coalesce(octet_length("+value+"::text)::int8, 0)")
		}
	}
	if len(lengths) > 0 {
		b.add(", levada.weigh(", strings.Join(lengths, " + "), ")")
	}
}
