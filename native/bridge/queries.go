//go:build cgo

package bridge

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// shownQuery is an open query, with its result as the host has it.
type shownQuery struct {
	id      uint32
	query   *client.Query // of a list, its last page
	rows    []client.Row
	results []client.Result // of which those rows were made
	page    *page           // nil unless it is paged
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
	spec := client.Spec{Priority: r.Priority, Preload: r.Preload, Knows: r.Knows}
	page, err := s.instance(r, &spec)
	if err != nil {
		return nil, err
	}
	opened, err := s.client.OpenAll([]client.Spec{spec})
	if err != nil {
		return nil, err
	}
	q := &shownQuery{id: opened[0].ID(), query: opened[0], page: page, relay: relay{confirms: r.Confirms}}
	s.queries[q.id] = q
	var now *client.Snapshot
	if page == nil {
		now = s.client.Snapshot()
	} else {
		now = s.endPages()
	}
	if s.options.Trace {
		now = s.news.firstWith(q.shown().ID(), now)
	}
	return ready(s.appendResult(nil, q, now)), nil
}

func valuesOf(literals query.Values) client.Values {
	values := client.Values{}
	for name, literal := range literals {
		values[name] = literal
	}
	return values
}

// instance gives a spec the ordinary query that a request asks for. It returns nil unless that is a page.
func (s *session) instance(r openRequest, spec *client.Spec) (*page, error) {
	switch chooses := r.Order != 0 || r.Limit != 0 || r.Filters != nil || r.After != nil; {
	case r.Query != nil && r.Name == "" && r.Declaration == nil && !chooses:
		if r.Query[0] != '{' {
			return nil, badRequest(`"query" must be an object`)
		}
		spec.Query, spec.Params = string(r.Query), valuesOf(r.Params)
		return nil, nil
	case r.Query != nil || (r.Name == "") == (r.Declaration == nil):
		return nil, badRequest(`give one of "name", "declaration" and "query"; ` +
			`the last takes no order, limit, filters or after`)
	case r.Name != "":
		if r.Declaration = s.options.Queries[r.Name]; r.Declaration == nil {
			return nil, badRequest(`the option "queries" has no %.60q`, r.Name)
		}
	}
	p := &page{
		declaration: r.Declaration, call: declare.Call{Params: r.Params, Order: r.Order, Limit: r.Limit, Filters: r.Filters},
	}
	text, params, err := declare.Instantiate(r.Declaration, p.call)
	if err != nil {
		return nil, err
	}
	isPaged := p.measure()
	if r.After != nil {
		if err := s.beginAfter(p, text, r.After); err != nil {
			return nil, err
		} else if text, params, err = declare.Instantiate(r.Declaration, p.call); err != nil {
			return nil, err
		}
	}
	if spec.Query, spec.Params = string(text), valuesOf(params); !isPaged || r.Preload {
		return nil, nil
	}
	p.spec, p.start = *spec, p.call.After
	return p, nil
}

func (s *session) closeQuery(r struct {
	request
	Query uint32 `json:"query"`
}) (any, error) {
	if q := s.queries[r.Query]; q != nil {
		q.query.Close()
		if delete(s.queries, r.Query); q.page != nil {
			q.page.closeAll()
		}
	}
	return nil, nil
}

// resultsIn returns those of the query's parts, or nil if one was not open.
func (q *shownQuery) resultsIn(at *client.Snapshot) (results []client.Result) {
	for _, part := range q.parts() {
		result, open := at.Results[part.ID()]
		if !open {
			return nil
		}
		results = append(results, result)
	}
	return results
}

// isBehind reports whether the host lacks a snapshot's result. The client makes a new list of rows whenever it answers anew.
func (q *shownQuery) isBehind(at *client.Snapshot) bool {
	results := q.resultsIn(at)
	return results != nil && !slices.EqualFunc(results, q.results, func(result, had client.Result) bool {
		return result.State == had.State && result.Reason == had.Reason && len(result.Rows) == len(had.Rows) &&
			(len(had.Rows) == 0 || &result.Rows[0] == &had.Rows[0])
	})
}

// appendResult adds the event that brings the host to a snapshot.
func (s *session) appendResult(dst []byte, q *shownQuery, now *client.Snapshot) []byte {
	q.results = q.resultsIn(now)
	result := joined(q.results)
	dst = strconv.AppendUint(append(dst, `{"event":"result","query":`...), uint64(q.id), 10)
	dst = append(append(append(dst, `,"state":"`...), result.State.String()...), '"')
	if result.Reason != nil {
		dst = append(append(dst, `,"reason":`...), encode(reason(result.Reason))...)
	}
	if q.page != nil && result.State == client.Complete && q.page.isFull(now.Results[q.query.ID()]) {
		dst = append(dst, `,"more":true`...)
	}
	if s.options.Trace {
		dst = strconv.AppendUint(append(dst, `,"step":`...), now.Position.Step, 10)
		dst = strconv.AppendUint(append(dst, `,"last_write":`...), now.LastWrite, 10)
	}
	dst = q.appendRelayed(dst, now)
	dst = appendDifference(append(dst, `,"rows":`...), q.rows, result.Rows, q.appendRow)
	q.rows = result.Rows
	return append(dst, '}')
}

func appendRow(dst []byte, r client.Row) []byte {
	return r.AppendJSONForAnyApp(dst, (*row.Type).AppendWritable)
}

// appendDifference lists some rows, with [FROM, COUNT] for each stretch that an earlier list has too.
func appendDifference(dst []byte, before, rows []client.Row, appendNew func([]byte, client.Row) []byte) []byte {
	dst = append(dst, '[')
	for i, stretch := range replica.Stretches(before, rows) {
		if i > 0 {
			dst = append(dst, ',')
		}
		if stretch.Count == 0 {
			dst = appendNew(dst, rows[stretch.At])
			continue
		}
		dst = strconv.AppendInt(append(dst, '['), int64(stretch.From), 10)
		dst = append(strconv.AppendInt(append(dst, ','), int64(stretch.Count), 10), ']')
	}
	return append(dst, ']')
}
