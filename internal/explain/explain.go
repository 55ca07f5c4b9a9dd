// Package explain says in words how a query is run, what that costs on a real copy, and how to make it cheaper.
//
// It opens the query's views as a node would, and keeps only counts. Any goroutine may use it.
package explain

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
)

// Question is a query as one user would open it.
type Question struct {
	Query  json.RawMessage `json:"query"`
	Params query.Values    `json:"params"`
	Claims query.Values    `json:"claims"`
}

// Report is the answer to a Question.
type Report struct {
	Gates []Gate `json:"gates"`
	Steps []Step `json:"steps"`

	Read    int           `json:"read"` // the sums over Steps
	Held    int           `json:"held"`
	Sent    int           `json:"sent"`
	Bytes   int           `json:"bytes"` // of the rows held
	Took    time.Duration `json:"took_ns"`
	Denied  bool          `json:"denied"`            // no row can pass, whatever the data
	Refused string        `json:"refused,omitempty"` // what a client would be told

	Personal    []string `json:"personal"` // why no other user can have the same view; empty if they can
	Common      bool     `json:"common"`   // but those whom its rows do not mention share one all the same
	Key         string   `json:"-"`        // of its form, or of its common form
	Subscribers int      `json:"subscribers"`

	Unrouted []string `json:"unrouted"` // tables whose every change the view must look at
	Indexes  []Index  `json:"indexes"`  // to add
}

// Gate is a fact of the rules that is watched apart from the view.
type Gate struct {
	Text   string `json:"text"`
	Holds  bool   `json:"holds"`
	Values int    `json:"values"` // that it gathered into a list for the view, if it is of that kind
	Read   int    `json:"read"`
}

// Step is one operator of the plan that was taken.
type Step struct {
	Depth int      `json:"depth"`
	What  string   `json:"what"`
	How   []string `json:"how"`
	Read  int      `json:"read"` // rows and seeks
	Held  int      `json:"held"`
	Sent  int      `json:"sent"` // a row that is needed twice counts twice, though it travels once
}

// Run answers a question. A query that is over budget has a report; one that is malformed, an error.
func Run(compiler *query.Compiler, snapshot store.Snapshot, budget view.Budget, q Question) (r *Report, err error) {
	defer func() {
		if p := recover(); p != nil { // a question must not end a node
			r, err = nil, fmt.Errorf("explaining failed, which is a bug: %v", p)
		}
	}()
	request, err := compiler.Request(q.Query, q.Params)
	if err != nil {
		return nil, err
	}
	compiled, err := compiler.For(q.Claims).Compile(request)
	if err != nil {
		return nil, err
	}
	r = new(Report)
	began := time.Now()
	try := func(form query.Form) view.Trial {
		trial := view.Try(budget, snapshot, form)
		if errors.Is(trial.Err, view.ErrOverBudget) {
			r.Refused = trial.Err.Error()
		} else if trial.Err != nil {
			err = trial.Err
		}
		r.advise(trial)
		return trial
	}

	var facts []query.Fact
	for _, form := range compiled.Gates {
		trial := try(form)
		gate := Gate{Text: words{form.Args}.operator(trial.Root), Holds: trial.Fact != ""}
		if n, ok := row.Row(trial.Fact).Count(); ok {
			gate.Values = n
		}
		for _, tally := range trial.Operators {
			gate.Read += tally.Reads
		}
		r.Gates, facts = append(r.Gates, gate), append(facts, trial.Fact)
	}
	form := compiled.Form(facts)
	trial := try(form)
	r.Took, r.Bytes, r.Key = time.Since(began), trial.Bytes, form.Key
	r.Denied = len(trial.Root.Paths) == 0
	r.addSteps(words{form.Args}, trial, trial.Root, nil, 0)
	r.Personal = personal(compiler, request, q.Claims, facts)
	if common, user := compiled.Common(facts); user != nil {
		r.Common, r.Key = true, common.Key
	}
	return r, err
}
