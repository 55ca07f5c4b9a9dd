package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"regexp"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/raw"
)

// chunkBytes is how much of an answer is made before it is sent. An answer may be far longer than its replica.
const chunkBytes = 32 << 10

var wholeNumber = regexp.MustCompile(`-?\d+`)

// appendValue writes a literal, on one line. An int8 is a string, since many parsers round long numbers.
func appendValue(t *row.Type, dst []byte, c row.Cell) []byte {
	start := len(dst)
	switch {
	case c == nil:
	case t.Kind == row.Text:
		return row.AppendString(dst, raw.String(c))
	case t.Kind == row.Int && t.Name == "int8":
		return append(t.AppendJSON(append(dst, '"'), c), '"')
	case t.Kind == row.Array && t.Elem.Kind == row.Int && t.Elem.Name == "int8":
		return append(dst, wholeNumber.ReplaceAll(t.AppendJSON(nil, c), []byte(`"$0"`))...)
	case t.Kind == row.JSON || t.Kind == row.Array:
		dst = t.AppendJSON(dst, c)
		for i := start; i < len(dst); i++ {
			if dst[i] == '\n' || dst[i] == '\r' { // JSON has those only between its tokens
				dst[i] = ' '
			}
		}
		return dst
	}
	return t.AppendJSON(dst, c)
}

// sendRows writes an answer, after a prefix and before a suffix. It sends its text on after any value, at any depth.
func (q *request) sendRows(prefix string, p page, suffix string) error {
	buffer := part{share: q.share}
	defer buffer.keep(0)
	appendAndSend := func(t *row.Type, text []byte, c row.Cell) []byte {
		if text = appendValue(t, text, c); len(text) < chunkBytes {
			return text
		}
		stopAt(buffer.keep(max(cap(text)-2*chunkBytes, 0))) // which a long value has grown
		stopAt(q.send(text))
		return text[:0]
	}
	text := append([]byte(prefix), `{"rows":[`...)
	if err := untilStopped(func() {
		for i, r := range p.rows {
			if i > 0 {
				text = append(text, ',')
			}
			text = r.AppendJSON(text, appendAndSend)
		}
	}); err != nil {
		return err
	}
	text = append(text, `],"position":"`+p.at.String()+`"`...)
	if p.next != nil {
		cursor, _ := json.Marshal(p.next) // each is JSON
		text = append(base64.RawURLEncoding.AppendEncode(append(text, `,"next":"`...), cursor), '"')
	}
	return q.send(append(text, "}"+suffix...))
}
