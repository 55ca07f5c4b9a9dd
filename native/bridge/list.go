//go:build cgo

package bridge

import (
	"slices"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// A paged query grows into a list. Each page but the last is fixed to the rows between two cursors, with no limit. Pages that
// each kept a limit would, as rows move, push rows into a gap between them or show one twice.

// growth is what a page has once the host has asked for more.
type growth struct {
	start query.Values    // the cursor after which the list begins
	fixed []*client.Query // the earlier pages
	// wanted is set until the last page is complete, and so tells where it ends.
	wanted bool
	// next has the two queries that part the last page's rows and the later ones at a cursor. The host is shown the
	// list as it was until a node has answered both.
	next []*client.Query
	at   query.Values
}

func (s *session) more(r struct {
	request
	Query uint32 `json:"query"`
}) (any, error) {
	q := s.queries[r.Query]
	if q != nil && q.page == nil {
		return nil, badRequest("only a query that is declared as paged has more, and no preload")
	} else if q != nil {
		q.page.wanted = q.page.next == nil
		s.endPages()
	}
	return nil, nil
}

// parts returns the queries whose rows the host gets, in order.
func (q *shownQuery) parts() []*client.Query {
	if q.page == nil {
		return []*client.Query{q.query}
	}
	return append(slices.Clip(q.page.fixed), q.shown())
}

// joined has the worst state of some results.
func joined(results []client.Result) (all client.Result) {
	if len(results) == 1 {
		return results[0]
	}
	all.State = client.Complete
	for _, part := range results {
		if part.State == client.Refused {
			return part
		} else if part.State == client.Partial && all.Reason == nil {
			all.State, all.Reason = part.State, part.Reason
		}
		all.Rows = append(all.Rows, part.Rows...)
	}
	return all
}

func (p *page) isFull(last client.Result) bool { return p.size > 0 && len(last.Rows) >= p.size }

// grow takes a list one step further, and reports whether it has opened or closed a query.
func (s *session) grow(q *shownQuery, now *client.Snapshot) bool {
	p, last := q.page, now.Results[q.query.ID()]
	state := func(part *client.Query) client.State { return now.Results[part.ID()].State }
	isStale := func(part *client.Query) bool { // a migration may have changed a cursor's type, or removed its label
		return state(part) == client.Refused && now.Results[part.ID()].Reason.Code == protocol.BadQuery
	}
	switch {
	case slices.ContainsFunc(p.fixed, isStale):
		opened, err := s.client.OpenAll([]client.Spec{p.between(p.start, nil)})
		if err == nil {
			p.closeAll()
			p.fixed, p.next = nil, nil
			q.continueWith(opened[0], p.start)
		}
		return err == nil
	case slices.ContainsFunc(p.next, isStale):
		closeEach(p.next)
		p.next = nil
		return true
	case p.next != nil && state(p.next[0]) != client.Partial && state(p.next[1]) != client.Partial:
		q.continueWith(p.next[1], p.at)
		p.fixed, p.next = append(p.fixed, p.next[0]), nil
		return true
	case !p.wanted || last.State == client.Partial:
		return false
	}
	if p.at = lastCursor(last.Rows); !p.isFull(last) {
		p.wanted = false
	} else if p.at != nil { // or else Postgres has yet to give the rows their places
		p.next, _ = s.client.OpenAll([]client.Spec{p.between(p.call.After, p.at), p.between(p.at, nil)})
		p.wanted = false
	}
	return p.next != nil
}

// continueWith gives a list another last page.
func (q *shownQuery) continueWith(last *client.Query, after query.Values) {
	p := q.page
	q.query.Close()
	p.close()
	q.query, p.call.After, p.end, p.bounded = last, after, nil, nil
}

// lastCursor prefers a row whose place no temporary id decides, since a node may refuse that as a value of its column.
func lastCursor(rows []client.Row) (found query.Values) {
	for _, row := range slices.Backward(rows) {
		at, _ := row.Cursor()
		if at != nil && protocol.LongNumbers(encode(at)) == nil {
			return at
		} else if found == nil {
			found = at
		}
	}
	return found
}

func (p *page) closeAll() {
	p.close()
	closeEach(slices.Concat(p.fixed, p.next))
}

func closeEach(queries []*client.Query) {
	for _, q := range queries {
		q.Close()
	}
}
