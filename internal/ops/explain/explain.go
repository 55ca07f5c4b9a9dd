// Package explain says in words how a query is run, and what that costs on a real copy.
//
// It hydrates the query's views as a node would, and keeps only counts. Any goroutine may use it.
package explain

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/store"
)

// Question is a query as one user would open it.
type Question struct {
	Name   string          `json:"name,omitempty"` // of a declared query, which takes the place of Query if the node has it
	Query  json.RawMessage `json:"query,omitempty"`
	Params query.Values    `json:"params"`
	Claims query.Values    `json:"claims"`
}

// Report is the answer to a Question.
type Report struct {
	Declared []string `json:"declared"` // the declarations that have the query's shape, with their params

	Gates []Gate `json:"gates"`
	Parts []Part `json:"parts"` // none if no row can pass, whatever the data

	Read    int           `json:"read"` // the sums over all views
	Sent    int           `json:"sent"`
	Bytes   int           `json:"bytes"` // of the rows sent
	Took    time.Duration `json:"took_ns"`
	Refused string        `json:"refused,omitempty"` // what a client would be told

	// Common says that the query depends on who asks, but that the user shares a view with all whom its rows do not
	// mention. Mentioned says that there is such a view, and that it does mention this user.
	Common    bool `json:"common"`
	Mentioned bool `json:"mentioned"`
	// Subtotals says that the shared view has the subtotals of an aggregate, which each user adds up.
	Subtotals bool `json:"subtotals"`

	Key         compile.Key `json:"-"` // of its first part
	Subscribers int         `json:"subscribers"`

	// Indexes are those that would save much reading. A node builds them in its own copy once the query is in use.
	Indexes []string `json:"indexes"`
	// LocalIndexes are those that the node has built for itself on the tables which the query reads.
	LocalIndexes []LocalIndex `json:"local_indexes"`

	plans []*ivm.Plan // of its views
}

// Gate is a subquery of the read rules that runs once for the user, apart from the query.
type Gate struct {
	Text   string `json:"text"`
	Holds  bool   `json:"holds"`
	Values int    `json:"values"` // that it gathered into a list for the query, if it is of that kind
	Read   int    `json:"read"`
}

// Part is one of the views that hold the query's rows.
type Part struct {
	// Personal says that the view depends on who asks, so that no other user can share it.
	Personal bool   `json:"personal"`
	Steps    []Step `json:"steps"`
	Sent     int    `json:"sent"`
	Memory   int    `json:"memory"`
}

// Run answers a question. A query that is over budget has a report; one that is malformed, an error.
func Run(compiler *compile.Compiler, snapshot store.Snapshot, env ivm.Env, q Question) (r *Report, err error) {
	defer func() {
		if p := recover(); p != nil { // a question must not end a node
			r, err = nil, fmt.Errorf("explaining failed, which is a bug: %v", p)
		}
	}()
	declared := declare.Of(compiler.Schema(), nil)
	if err := q.resolve(declared); err != nil {
		return nil, err
	}
	request, err := compiler.Request(query.WithAssertions(q.Query), q.Params)
	if err != nil {
		return nil, err
	}
	var compiled *compile.Compiled
	err = zone.Patiently(func() (err error) {
		compiled, err = compiler.For(q.Claims).Compile(request)
		return err
	})
	if err != nil {
		return nil, err
	}
	reader := snapshot.Reader()
	defer func() { err = errors.Join(err, reader.Close()) }()
	env.Advisor, env.Rows = nil, rows.NewTable(env.Hasher) // asking must not build anything, nor leave any row
	defer env.Rows.Close()
	r, began := &Report{Declared: withParams(declared, declared.NamesOf(q.Query))}, time.Now()
	defer func() { r.Took = time.Since(began) }()

	var facts []compile.Fact
	for _, form := range compiled.Gates {
		t := r.try(&env, reader, form, nil)
		gate := Gate{Text: t.words.query(t.plan.Lists[0].Query), Holds: t.Fact != compile.Nothing, Read: t.Work}
		gate.Values, _ = row.Row(t.Fact).Count()
		r.Gates, facts = append(r.Gates, gate), append(facts, t.Fact)
		r.plans = append(r.plans, t.plan)
	}
	var feeds []rows.Set
	parts, common := compiled.Parts(facts)
	for common != nil && !r.Common {
		next := new(Report).try(&env, reader, common.Parts[0], nil).Next(common)
		if r.Common, r.Mentioned = next == common, next == nil; r.Common {
			parts = common.Parts
		}
		common = next
	}
	for i, form := range parts {
		t := r.try(&env, reader, form, feeds)
		r.Subtotals = r.Subtotals || slices.ContainsFunc(t.plan.Lists, func(n *ivm.Node) bool { return n.Query.Is(query.Sums) })
		r.plans = append(r.plans, t.plan)
		r.Parts = append(r.Parts, Part{Personal: i > 0 || form.NamesUser(), Steps: t.steps(), Sent: t.Rows.Len(), Memory: t.size})
		if r.Sent, r.Bytes, feeds = r.Sent+t.Rows.Len(), r.Bytes+t.Rows.Bytes(), t.Exports; i == 0 {
			r.Key = form.Key
		}
		if t.Err != nil {
			r.Refused = t.Err.Error()
			break
		}
	}
	return r, nil
}
