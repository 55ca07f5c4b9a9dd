// Package circles finds the circles that a user is in: the values by which the read rules grant that user rows, such as a
// tenant in the token, or the projects in a table of members. Users who have a circle in common share rows.
//
// It promises to go only by the user's claims and by rows that the user may read, and to read a bounded number of those.
// Any goroutine may use a Finder.
package circles

import (
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/pager"
)

const (
	// mostKinds bounds the memberships that are looked up, and likewise the claims.
	mostKinds = 4
	// mostOfKind bounds a user's circles of one kind. No one of thirty channels says where its member belongs.
	mostOfKind = 8
)

// Circle is one value of one membership or claim.
type Circle struct {
	Kind  string // names the membership or the claim, alike on all nodes
	Value []byte
}

// Finder finds circles under one schema.
type Finder struct {
	Compiler *compile.Compiler

	prepare     sync.Once
	memberships []membership
	claims      []query.ClaimUse
	plans       sync.Map // an *ivm.Plan for each compile.Key.Shape
}

type membership struct {
	query.Membership
	kind    string
	request compile.Request
}

func (f *Finder) readRules() {
	memberships, claims := f.Compiler.Grounds()
	for _, m := range memberships {
		if request, err := f.Compiler.Circles(m); err == nil && len(f.memberships) < mostKinds {
			f.memberships = append(f.memberships, membership{m, m.Table.Name + "." + m.Table.Columns[m.Circle].Name, request})
		}
	}
	f.claims = claims[:min(len(claims), mostKinds)]
}

// Find takes a snapshot under the Finder's schema. It builds no index, and passes over a membership that has none by its user.
func (f *Finder) Find(claims query.Values, snapshot store.Snapshot, env ivm.Env) (found []Circle) {
	f.prepare.Do(f.readRules)
	add := func(kind string, t *row.Type, values []row.Cell) {
		for _, value := range values {
			if value != nil && len(values) <= mostOfKind {
				found = append(found, Circle{kind, t.AppendJoinKey(nil, value)})
			}
		}
	}
	reader, user := snapshot.Reader(), f.Compiler.For(claims)
	defer reader.Close() // which reports any damage to the copy
	store.ReadFor(reader, pager.Query, nil)
	defer env.Rows.Begin().End()
	env.Advisor, env.Tuning.Gathered = nil, mostOfKind
	if f.Compiler.HasSessionRule(claims) {
		gate, err := user.SessionGate()
		if fact, ok := f.run(gate.Form, reader, &env); err != nil || !ok || fact != gate.Want {
			return nil
		}
	}
	for _, use := range f.claims {
		add(use.Name, use.Type, slices.Collect(use.Of(claims)))
	}
	for _, m := range f.memberships {
		if !slices.ContainsFunc(reader.Indexes(m.Table), func(x *row.Index) bool { return x.Order[0].Column == m.User }) {
			continue
		}
		if views, err := user.Views(m.request, nil); err == nil && len(views.Own) > 0 {
			if fact, ok := f.run(&views.Own[0], reader, &env); ok && fact != compile.Something {
				add(m.kind, m.Table.Type(m.Circle), slices.Collect(row.Row(fact).All()))
			}
		}
	}
	return found
}

// run returns the fact of a gate, which is Nothing for nil.
func (f *Finder) run(form *compile.Form, reader store.Reader, env *ivm.Env) (_ compile.Fact, ok bool) {
	if form == nil {
		return compile.Nothing, true
	}
	plan, ok := f.plans.Load(form.Key.Shape)
	if !ok {
		plan, _ = f.plans.LoadOrStore(form.Key.Shape, ivm.NewPlan(*form))
	}
	view := plan.(*ivm.Plan).Open(form.Key.ArgsRow())
	defer view.Close()
	out := view.Hydrate(env, ivm.Input{Snapshot: reader})
	return out.Fact, out.Err == nil
}
