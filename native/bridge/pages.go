//go:build cgo

package bridge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
)

// A page ends at its limit, unless its last row has a cursor that lies beyond that row. Then the host is shown the rows
// up to that cursor, however many they are, since the next page begins there.

// page is what an open query that is paged has besides.
type page struct {
	declaration []byte
	call        declare.Call
	spec        client.Spec
	size        int    // of a full page
	list        string // names the declaration and its order

	// If end is set, the host is shown the query that is bounded by it. The one with the limit stays open beside that.
	end     query.Values
	bounded *client.Query

	growth
}

// cursor is the replica.CursorField of a page's row.
type cursor struct {
	List string       `json:"list"`
	At   query.Values `json:"at"`
}

// measure reports whether the declaration, which has been instantiated, is paged.
func (p *page) measure() bool {
	outline, _ := declare.OutlineOf(p.declaration)
	name := fnv.New64a()
	name.Write(p.declaration)
	p.size, p.list = int(outline.Limit), fmt.Sprintf("%x.%d", name.Sum64(), p.call.Order)
	if p.call.Limit > 0 {
		p.size = int(p.call.Limit)
	}
	return outline.Paged
}

// shown returns the query whose results the host gets, after those of any earlier pages.
func (q *shownQuery) shown() *client.Query {
	if q.page != nil && q.page.bounded != nil {
		return q.page.bounded
	}
	return q.query
}

func (q *shownQuery) appendRow(dst []byte, r client.Row) []byte {
	if dst = appendRow(dst, r); q.page == nil {
		return dst
	}
	at, _ := r.Cursor()
	if dst = dst[:len(dst)-len("}")]; dst[len(dst)-1] != '{' {
		dst = append(dst, ',')
	}
	dst = append(dst, `"`+replica.CursorField+`":`...)
	return append(append(dst, encode(cursor{q.page.list, at})...), '}')
}

// beginAfter gives a page the cursor of a row, as the host has read that. The text is the page's query without a
// cursor.
func (s *session) beginAfter(p *page, text []byte, last query.Values) (err error) {
	var c cursor
	if json.Unmarshal(last[replica.CursorField], &c) != nil || c.List != p.list {
		p.call.After, err = cursorOfColumns(declare.PageOf(s.client.Schema(), text), last)
		return err
	} else if p.call.After = c.At; len(c.At) == 0 {
		return badRequest(`the row in "after" has a value in the order that Postgres has yet to make, ` +
			`or that is too long: take an earlier row`)
	}
	return nil
}

func sameValues(a, b query.Values) bool {
	return maps.EqualFunc(a, b, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
}

// cursorOfColumns is for a row that has no cursor in this order, as one of another query. A relation that it shows
// empty says nothing, since the order may yet find a row there.
func cursorOfColumns(page *declare.Page, last query.Values) (query.Values, error) {
	if page == nil {
		return nil, badRequest(`"after" takes a row of the page before, and this device has none of that table`)
	}
	cursor := query.Values{}
	for _, name := range page.Columns {
		relation, column, _ := strings.Cut(name, ".")
		switch related := gjson.ParseBytes(last[relation]); {
		case last[name] != nil:
			cursor[name] = last[name]
		case page.Called(name, last) != nil:
			cursor[name] = page.Called(name, last)
		case related.IsArray() && len(related.Array()) > 0 && related.Array()[0].Map()[column].Exists():
			cursor[name] = json.RawMessage(related.Array()[0].Map()[column].Raw)
		default:
			return nil, badRequest(`the row in "after" lacks %s, by which the query is ordered: give a row of this query`, name)
		}
	}
	return cursor, nil
}

func (p *page) close() {
	if p.bounded != nil {
		p.bounded.Close()
	}
}

// endPages has each page end where it must, and returns a snapshot in which they do.
func (s *session) endPages() *client.Snapshot {
	for {
		now, changed := s.client.Snapshot(), false
		for _, q := range s.queries {
			if q.page != nil {
				changed = s.grow(q, now) || s.endPage(q.page, q.page.endFor(now.Results[q.query.ID()].Rows)) || changed
			}
		}
		if !changed {
			return now
		}
	}
}

// endFor takes the rows within the page's limit. It returns nil if the limit is to end the page.
func (p *page) endFor(rows []client.Row) query.Values {
	if len(rows) == 0 || len(rows) < p.size {
		return nil
	} else if at, exact := rows[len(rows)-1].Cursor(); !exact {
		return at
	}
	return nil
}

// between returns the query for the rows between two cursors, or for a page after the first.
func (p *page) between(after, through query.Values) client.Spec {
	call, spec := p.call, p.spec
	call.After, call.Through = after, through
	text, params, _ := declare.Instantiate(p.declaration, call) // it has succeeded without those cursors
	spec.Query, spec.Params = string(text), valuesOf(params)
	return spec
}

// endPage reports whether the page now has another query.
func (s *session) endPage(p *page, end query.Values) bool {
	if sameValues(p.end, end) {
		return false
	}
	var bounded *client.Query
	if end != nil {
		opened, err := s.client.OpenAll([]client.Spec{p.between(p.call.After, end)})
		if err != nil { // the client has ended
			return false
		}
		bounded = opened[0]
	}
	p.close()
	p.end, p.bounded = end, bounded
	return true
}
