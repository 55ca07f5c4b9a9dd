package core

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// SetKnows says what the program reads of the query that has just been opened.
func (c *Core) SetKnows(id uint32, knows *replica.Knows) {
	if c.queries.open[id].knows = knows; c.synced.converted == nil {
		c.synced.converted = replica.Converted{}
	}
	c.queries.convertParams(c.queries.open[id])
}

// convertParams keeps a query's params in the replica's types. If a node has the query with others, it is opened anew.
func (qs *queries) convertParams(q *openQuery) {
	if q.knows == nil || len(q.knows.Params) == 0 || qs.synced.replica == nil {
		return
	} else if q.given == nil {
		q.given = q.Params
	}
	converted := q.Query
	converted.Params = qs.synced.replica.ParamsFor(q.Query.Query, q.given, q.knows.Params)
	if maps.EqualFunc(converted.Params, q.Params, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }) {
		return
	}
	size, err := measure(converted, maxBodyBytes)
	if err != nil { // the node then refuses those that it has
		return
	}
	if q.Query, q.size = converted, size; q.alive() && !slices.Contains(qs.unsent, q.handle) {
		qs.closing = append(qs.closing, q.ID)
		qs.reopen(q)
		q.enter(Partial, nil)
	}
}

// fitted decides what an answer is while the replica lacks something that the program reads. Until a node has answered,
// the replica may be older than the program, so its rows that do not fit are only left out. After that, they refuse the
// query.
func (qs *queries) fitted(q *openQuery, result Result) Result {
	if q.knows == nil || q.compiled == nil {
		return result
	}
	var misfit *replica.Misfit
	reading := q.compiled.Reading(q.knows)
	qs.synced.converted.Note(reading)
	switch result.Rows, misfit = reading.Fit(result.Rows); {
	case misfit == nil || q.result.State != Complete:
		return result
	case misfit.Cause == replica.Unsaved:
		return Result{State: Partial, Rows: result.Rows}
	case misfit.Cause == replica.Backfilled:
		return Result{State: Refused, Reason: &protocol.Error{Code: protocol.Migrating, Message: misfit.Message}}
	}
	reason := &protocol.Error{Code: protocol.OldSchema, Message: "update the app: " + misfit.Message}
	qs.misfit = cmp.Or(qs.misfit, reason)
	return Result{State: Refused, Reason: reason}
}

// writtenBack returns a copy of a new write's operations, in which each value that the program has read is as Postgres
// has it.
func (ws *writes) writtenBack(ops []protocol.Op) []protocol.Op {
	if ops = unwrapped(ops); ws.synced.replica != nil {
		ws.showAll()
		ws.synced.replica.Restore(ops, ws.synced.converted)
		ws.synced.replica.MarkSame(ops)
	}
	return ops
}

// unwrapped returns a copy of some operations with one value for each column, and no label for any that has gone.
func unwrapped(ops []protocol.Op) []protocol.Op {
	ops = cloneOps(ops)
	for i := range ops {
		op, fields := &ops[i], len(ops[i].Row)
		if replica.Unwrap(op.Row); len(op.Row) == fields {
			continue
		}
		kept := op.Keep
		op.Keep, op.Seen = nil, maps.Clone(op.Seen)
		for _, name := range kept {
			if op.Row[name] != nil {
				op.Keep = append(op.Keep, name)
			}
		}
		op.Types = maps.Clone(op.Types)
		for _, labels := range []map[string]string{op.Types, op.Seen} {
			maps.DeleteFunc(labels, func(name, _ string) bool { return op.Row[name] == nil })
		}
	}
	return ops
}

// GuardStandIns returns a condition for each operation that writes back a stand-in which the app was handed: Postgres
// must have just that value. It names no write, since what a trigger has made of one is the very value that the app
// lacks.
func (c *Core) GuardStandIns(ops []protocol.Op, answers func() []Answer) (conditions []protocol.Op) {
	for _, op := range ops {
		if c.synced.replica == nil || len(c.writes.pending) == 0 || op.Update == "" && op.Upsert == "" {
			continue
		}
		names := slices.DeleteFunc(c.synced.replica.StandIns(c.writes.asShown(op)), func(name string) bool {
			_, _, handed := c.Handed(op, answers(), func(r replica.Row) bool { return r.HasStandIn(name) })
			return !handed
		})
		if len(names) == 0 {
			continue
		}
		key, _ := c.KeyOf(op) // it has found its row
		for _, name := range names {
			key.Row[name] = op.Row[name]
		}
		conditions = append(conditions, protocol.Op{Expect: op.Table(), Row: key.Row})
	}
	return conditions
}
