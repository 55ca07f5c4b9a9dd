//go:build cgo

package bridge

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// shownQuery is an open query, with its result as the host has it.
type shownQuery struct {
	query  *client.Query
	result client.Result
	relay
}

type openRequest struct {
	request
	Name        string          `json:"name"`
	Declaration json.RawMessage `json:"declaration"`
	Query       json.RawMessage `json:"query"`
	Params      query.Values    `json:"params"`
	Priority    int32           `json:"priority"`
	Preload     bool            `json:"preload"`
	Knows       *client.Knows   `json:"knows"`
	Confirms    bool            `json:"confirms"`

	Order   int          `json:"order"`
	Limit   int64        `json:"limit"`
	Filters []int        `json:"filters"`
	After   query.Values `json:"after"`
}

func (s *session) open(r openRequest) (any, error) {
	text, params, err := s.instance(r)
	if err != nil {
		return nil, err
	}
	opened, err := s.client.OpenAll([]client.Spec{{
		Query: string(text), Params: valuesOf(params), Priority: r.Priority, Preload: r.Preload, Knows: r.Knows,
	}})
	if err != nil {
		return nil, err
	}
	q, now := &shownQuery{query: opened[0], relay: relay{confirms: r.Confirms}}, s.client.Snapshot()
	if s.options.Trace {
		now = s.news.firstWith(q.query.ID(), now)
	}
	s.queries[q.query.ID()] = q
	return ready(s.appendResult(nil, q, now)), nil
}

func valuesOf(literals query.Values) client.Values {
	values := client.Values{}
	for name, literal := range literals {
		values[name] = literal
	}
	return values
}

// instance returns the ordinary query that a request asks for.
func (s *session) instance(r openRequest) (text []byte, params query.Values, err error) {
	switch chooses := r.Order != 0 || r.Limit != 0 || r.Filters != nil || r.After != nil; {
	case r.Query != nil && r.Name == "" && r.Declaration == nil && !chooses:
		if r.Query[0] != '{' {
			return nil, nil, badRequest(`"query" must be an object`)
		}
		return r.Query, r.Params, nil
	case r.Query != nil || (r.Name == "") == (r.Declaration == nil):
		return nil, nil, badRequest(`give one of "name", "declaration" and "query"; the last takes no order, limit, filters or after`)
	case r.Name != "":
		if r.Declaration = s.options.Queries[r.Name]; r.Declaration == nil {
			return nil, nil, badRequest(`the option "queries" has no %.60q`, r.Name)
		}
	}
	call := declare.Call{Params: r.Params, Order: r.Order, Limit: r.Limit, Filters: r.Filters}
	if text, params, err = declare.Instantiate(r.Declaration, call); err != nil || r.After == nil {
		return text, params, err
	}
	if call.After, err = cursorAt(declare.PageOf(s.client.Schema(), text), r.After); err != nil {
		return nil, nil, err
	}
	return declare.Instantiate(r.Declaration, call)
}

// cursorAt takes a page's last row as the host has read it.
func cursorAt(page *declare.Page, last query.Values) (query.Values, error) {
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
		case related.IsArray() && len(related.Array()) == 0:
			cursor[name] = json.RawMessage("null")
		case related.IsArray() && related.Array()[0].Map()[column].Exists():
			cursor[name] = json.RawMessage(related.Array()[0].Map()[column].Raw)
		default:
			return nil, badRequest(`the row in "after" lacks %s, by which the query is ordered`, name)
		}
	}
	return cursor, nil
}

func (s *session) closeQuery(r struct {
	request
	Query uint32 `json:"query"`
}) (any, error) {
	if q := s.queries[r.Query]; q != nil {
		q.query.Close()
		delete(s.queries, r.Query)
	}
	return nil, nil
}

// isBehind reports whether the host lacks a result. The client makes a new list of rows whenever it answers anew.
func (q *shownQuery) isBehind(result client.Result) bool {
	had := q.result
	return result.State != had.State || result.Reason != had.Reason || len(result.Rows) != len(had.Rows) ||
		len(had.Rows) > 0 && &result.Rows[0] != &had.Rows[0]
}

// appendResult adds the event that brings the host to a snapshot.
func (s *session) appendResult(dst []byte, q *shownQuery, now *client.Snapshot) []byte {
	result := now.Results[q.query.ID()]
	dst = strconv.AppendUint(append(dst, `{"event":"result","query":`...), uint64(q.query.ID()), 10)
	dst = append(append(append(dst, `,"state":"`...), result.State.String()...), '"')
	if result.Reason != nil {
		dst = append(append(dst, `,"reason":`...), encode(reason(result.Reason))...)
	}
	if s.options.Trace {
		dst = strconv.AppendUint(append(dst, `,"step":`...), now.Position.Step, 10)
		dst = strconv.AppendUint(append(dst, `,"last_write":`...), now.LastWrite, 10)
	}
	dst = q.appendRelayed(dst, now)
	dst = appendDifference(append(dst, `,"rows":`...), q.result.Rows, result.Rows)
	q.result = result
	return append(dst, '}')
}

// appendDifference lists some rows, with [FROM, COUNT] for each stretch that an earlier list has too.
func appendDifference(dst []byte, before, rows []client.Row) []byte {
	dst = append(dst, '[')
	for i, stretch := range replica.Stretches(before, rows) {
		if i > 0 {
			dst = append(dst, ',')
		}
		if stretch.Count == 0 {
			dst = rows[stretch.At].AppendJSONForAnyApp(dst, (*row.Type).AppendWritable)
			continue
		}
		dst = strconv.AppendInt(append(dst, '['), int64(stretch.From), 10)
		dst = append(strconv.AppendInt(append(dst, ','), int64(stretch.Count), 10), ']')
	}
	return append(dst, ']')
}
