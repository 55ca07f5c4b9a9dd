package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// chunkBytes is how much of an answer is made before it is sent. An answer may be far longer than its replica.
const chunkBytes = 32 << 10

var wholeNumber = regexp.MustCompile(`-?\d+`)

// appendValue writes a literal, on one line. An int8 is a string, since many parsers round long numbers.
func appendValue(t *row.Type, dst []byte, c row.Cell) []byte {
	start := len(dst)
	switch {
	case c == nil:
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

// sendRows writes an answer, after a prefix and before a suffix.
func (q *request) sendRows(prefix string, rows []replica.Row, at position, page *page, suffix string) error {
	text := append([]byte(prefix), `{"rows":[`...)
	for i, r := range rows {
		if len(text) >= chunkBytes {
			if err := q.send(text); err != nil {
				return err
			}
			text = text[:0]
		}
		if i > 0 {
			text = append(text, ',')
		}
		text = r.AppendJSON(text, appendValue)
	}
	text = append(text, `],"position":"`+at.String()+`"`...)
	if page != nil && len(rows) == page.Limit && len(rows) > 0 {
		text = append(text, `,"next":"`+page.cursorAt(rows[len(rows)-1])+`"`...)
	}
	return q.send(append(text, "}"+suffix...))
}

// page makes the cursors of a paged query.
type page declare.Page

func (p *page) cursorAt(last replica.Row) string {
	fieldsOf := func(r replica.Row) (fields map[string]json.RawMessage) {
		_ = json.NewDecoder(bytes.NewReader(r.AppendJSONForAnyApp(nil, appendValue))).Decode(&fields) // the order may have former names
		return fields
	}
	own, cursor := fieldsOf(last), map[string]json.RawMessage{}
	for _, name := range p.Columns {
		cursor[name] = own[name]
		if relation, column, _ := strings.Cut(name, "."); own[name] == nil && len(last.Related(relation)) > 0 {
			if related := last.Related(relation)[0].WithoutSelect(); !p.hides(relation, related) {
				cursor[name] = fieldsOf(related)[column]
			}
		}
	}
	text, _ := json.Marshal(cursor) // each is JSON, or nil for null
	return base64.RawURLEncoding.EncodeToString(text)
}

// hides reports whether a related row lacks one of the order's columns. The order then has NULL for all of them.
func (p *page) hides(relation string, related replica.Row) bool {
	return slices.ContainsFunc(p.Columns, func(name string) bool {
		column, isRelated := strings.CutPrefix(name, relation+".")
		return isRelated && !related.Has(column)
	})
}
