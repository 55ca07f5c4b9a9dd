package ivm

import "github.com/levada-sync/levada/internal/store"

// operator is one step of a view's pipeline. For each tick, a view runs its lists from the root down, and for each list
// it runs three operators in turn: the feed if it has one, each exists subquery of its condition, and the list itself,
// or the aggregate in its place. Sums run alone.
//
// The scripts in testdata show each operator through a series of changes. Every operator keeps to these rules.
//
//  1. It reads only the snapshot after the tick. So no lookup ever sees a change half applied, and a row that a
//     transaction changed together with its parent is judged once, against the final state of both.
//  2. It is given at least the changes that match the routes it has registered, in any order, and perhaps others. It
//     must ignore those that do not concern it. A row's change may come as a delete and then an insert (merge.go).
//  3. Before it relies on something that it has read, or found absent, it registers a route (routes.go) that any change
//     of that will match. Routes are only ever added; a view sheds stale ones by registering all of its routes anew.
//  4. It passes its findings on through the stage, never by calling another operator. A feed tells the list which
//     parents it has. An exists tells it which rows to judge again. A list tells the pass which rows it shows and hides,
//     and the lists below it which parents they have gained and lost.
//  5. It counts its work (run.Spend), which is where a long run may be paused or abandoned. Abandoning is a panic that
//     View.execute recovers, after which the view is never repaired again, so an operator has nothing to undo.
//  6. A client computes the query again from its replica. So an operator that decides by other rows than the result's
//     must push those rows as evidence (see verdict), unless its Node is Hidden or its list is asserted. Nothing in this package notices evidence
//     that is missing; the random tests in lab/oracle do.
//
// The method apply is only the half of an operator that reacts to changes. Hydration calls it too, with no changes and
// with run.fresh set, and then only the list acts: it reads its windows, and asks run.judge about each row. So a new kind
// of subquery needs a case in run.decide, and must be able to name the list's rows that one of its changes affects.
//
// A stage is the scratch state of one list during one pass. Whatever must outlast the pass belongs in the View, and
// View.eachRow must reach every row in it. The Plan and
// its Nodes are shared between views that run at the same time, and must not be written to.
//
// Views are repaired on the query that package query has simplified, so a new operator must first survive that: see the
// comment on query.Cond.
type operator interface {
	// apply takes in the changes of one tick.
	apply(s *stage, changes []*store.Change)
}
