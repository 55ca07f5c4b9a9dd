package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
)

// Row is one row of a result, with its related rows.
type Row = replica.Row

// Knows and KnownColumn describe the rows that a program reads. See Spec.Knows.
type (
	Knows       = replica.Knows
	KnownColumn = replica.KnownColumn
)

// Spec is a query in the language of lab/workloads.md, with its params.
// Nodes cache a query by its text, so keep the text fixed and vary the params.
type Spec struct {
	Query  string
	Params Values
	// Priority orders the queries that are too large to arrive at once: the highest first, and then the smallest.
	Priority int32
	// Preload brings the rows to the replica, for other queries to find offline, and lists none of them.
	Preload bool
	// Knows has the rows keep the names and types that the program was built for, whatever is migrated. A Partial result
	// leaves out any row that cannot be given so, and a Complete one is Refused instead. It must not change afterwards.
	Knows *Knows
}

// Query is an open query.
type Query struct {
	client  *Client
	id      uint32
	text    string
	changed chan struct{}
	handed  atomic.Pointer[handed]
	missed  atomic.Bool
}

// Open starts syncing a query. It already has a partial result, from the rows that the replica holds.
func (c *Client) Open(query string, params Values) (*Query, error) {
	opened, err := c.OpenAll([]Spec{{Query: query, Params: params}})
	if err != nil {
		return nil, err
	}
	return opened[0], nil
}

// OpenAll opens all the queries or none. They become complete in one step when they can, unless they are large.
func (c *Client) OpenAll(specs []Spec) ([]*Query, error) {
	var opened []*Query
	err := c.step(func(time.Time) error {
		for _, spec := range specs {
			q, err := c.open(spec)
			if err != nil {
				for _, q := range opened {
					q.end()
				}
				return err
			}
			opened = append(opened, q)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (c *Client) open(spec Spec) (*Query, error) {
	params, err := spec.Params.literals()
	if err != nil {
		return nil, err
	}
	id, err := c.core.Open([]byte(spec.Query), params)
	if err != nil {
		return nil, err
	}
	c.core.SetKnows(id, spec.Knows)
	if c.core.SetPriority(id, spec.Priority); spec.Preload {
		c.core.Preload(id)
	}
	c.queries[id] = &Query{client: c, id: id, text: spec.Query, changed: make(chan struct{}, 1)}
	return c.queries[id], nil
}

// Schema returns the tables that the replica has, or nil if there is none yet. It must not be changed.
func (c *Client) Schema() *row.Schema {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Schema()
}

// ID is the query's number in a Snapshot. It is also its id in the protocol, until the query is tried again.
func (q *Query) ID() uint32 { return q.id }

// Result returns what the query shows now. After Close it is empty.
func (q *Query) Result() Result { return q.resultIn(q.client.snapshot.Load()) }

// Changed has a value whenever the result has changed since it was last received from, and at first.
// It is closed with the query or the client.
func (q *Query) Changed() <-chan struct{} { return q.changed }

// signal leaves a value in a channel that has room for one.
func signal(changed chan struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

// Wait returns the first result that it sees and done accepts. It fails with the reason if the query is refused.
func (q *Query) Wait(ctx context.Context, done func(Result) bool) (result Result, err error) {
	_, ended := q.client.wait(ctx, func(s *Snapshot) bool {
		_, open := s.Results[q.id]
		switch result = q.resultIn(s); {
		case !open:
			err = ErrClosed
		case done(result):
		case result.State == Refused:
			err = result.Reason
		default:
			return false
		}
		return true
	})
	if ended != nil {
		return result, ended
	}
	return result, err
}

// Complete waits until the query is complete.
func (q *Query) Complete(ctx context.Context) (Result, error) {
	return q.Wait(ctx, func(r Result) bool { return r.State == Complete })
}

// Close ends the query. Its rows stay in the replica for the node's grace period, so opening it again is cheap.
func (q *Query) Close() {
	q.client.tell(func(time.Time) { q.end() })
}

func (q *Query) end() {
	if c := q.client; c.queries[q.id] != nil {
		c.core.Close(q.id)
		c.keepClosed(q)
		delete(c.queries, q.id)
		close(q.changed)
	}
}
