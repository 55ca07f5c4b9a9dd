package group

import (
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// Query is one opening of a query, compiled for the group's latest claims.
type Query struct {
	id       uint32
	request  query.Request
	compiled *query.Compiled
	by       *query.Compiler
	err      error
	complete bool // the client has been told so
	lost     bool // as for a subscription
}

// Compile does the part of opening a query that needs no Hub, and so may run on any goroutine.
func Compile(u *query.User, q protocol.Query) Query {
	out := Query{id: q.ID, by: u.Compiler}
	if out.request, out.err = u.Request(q.Query, q.Params); out.err == nil {
		out.Compile(u)
	}
	return out
}

// Compile compiles a query again, for other claims or another schema.
func (q *Query) Compile(u *query.User) {
	if q.err != nil && q.Weight() == 0 { // there is no request
		return
	}
	q.by = u.Compiler
	if q.request, q.err = u.Renew(q.request); q.err == nil {
		q.err = u.Admit(q.request)
	}
	if q.err == nil {
		q.compiled, q.err = guarded(func() (*query.Compiled, error) { return u.Compile(q.request) })
	}
}

// Weight is what the query counts against MaxWeight.
func (q *Query) Weight() int { return q.request.Weight() }

// TooHeavy stands for a query that was not compiled, because those before it already weigh more than there is room for.
func TooHeavy(id uint32) Query { return Query{id: id, err: errTooMany} }
