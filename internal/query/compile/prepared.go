package compile

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// A query is compiled once for each pattern of its values: which are NULL or equal to each other, which gates are true, and so on.
// The compiler can learn such things only by asking package traced, which notes the answers. Any later request that gives the
// same answers has the same forms but for their Args, so opening it only parses its values and puts them in their places.

// prepared has the outcomes of a compiler's compilations.
type prepared struct {
	trees        sync.Map // a *traced.Tree[*outcome] for each *template
	bytes        atomic.Int64
	compilations atomic.Int64
}

// preparedBytes bounds them. Beyond it they are all dropped, which costs only time.
const preparedBytes = 32 << 20

func (p *prepared) find(t *template, values *traced.Frame, in *inputs) (*outcome, bool) {
	tree, ok := p.trees.Load(t)
	if !ok {
		return nil, false
	}
	return tree.(*traced.Tree[*outcome]).Find(values, in)
}

func (p *prepared) add(t *template, c *compilation, o *outcome) {
	p.compilations.Add(1)
	tree, known := p.trees.LoadOrStore(t, new(traced.Tree[*outcome]))
	bytes := tree.(*traced.Tree[*outcome]).Add(c.Trace, o)
	if bytes > 0 {
		bytes += c.size
	}
	if !known {
		bytes += t.Weight
	}
	if p.bytes.Add(int64(bytes)) > preparedBytes {
		p.bytes.Store(0)
		p.trees.Clear()
	}
}

// Compilations returns how many requests the compiler has compiled, because it had prepared none like them.
func (c *Compiler) Compilations() int64 { return c.prepared.compilations.Load() }

// User opens queries for one set of claims, on one goroutine.
type User struct {
	*Compiler
	in     inputs
	params query.Values // for the Policy
}

// For returns a User with these claims.
func (c *Compiler) For(claims query.Values) *User {
	return &User{Compiler: c, in: inputs{Inputs: query.InputsOf(claims)}}
}

// Admit returns the error of the compiler's Policy for a request that has been parsed, if it has one.
func (u *User) Admit(r Request) error {
	if u.Policy == nil {
		return nil
	}
	if clear(u.params); u.params == nil {
		u.params = query.Values{}
	}
	return u.Policy(r.template.Text, r.values(u.params))
}

// Views is the views that a request needs of one user.
type Views struct {
	// Gates are those whose facts decide which others it needs. If there are any, there is nothing else here.
	Gates []Form
	// Own together have the query's rows. There is none if no row can pass. Otherwise the first is the shared part, and a
	// second, if any, is the personal part.
	Own []Form
	// Common is set if the user may be able to do with the views of others instead.
	Common *Common
}

var frames = sync.Pool{New: func() any { return new(traced.Frame) }}

// Views fills in a request's params and the user's claims, and applies the read rules. The facts are none, or else those of
// the Gates that it has returned for none.
func (u *User) Views(r Request, facts []Fact) (Views, error) {
	if !r.parsed() {
		return Views{}, errors.New("no query")
	}
	u.in.Params, u.in.facts = r.cells(), facts
	values := frames.Get().(*traced.Frame)
	defer frames.Put(values)
	if o, found := u.prepared.find(r.template, values, &u.in); found {
		views := o.close(values)
		if invariants.Enabled {
			u.checkPrepared(r.template, views)
		}
		return views, nil
	}
	c := u.newCompilation()
	o, err := c.run(r.template)
	if err != nil {
		return Views{}, err
	}
	u.prepared.add(r.template, c, o)
	return o.close(c.Trace.Finish()), nil
}

func (u *User) newCompilation() *compilation {
	return &compilation{Binding: query.Binding{Source: &u.in, Trace: traced.New(), Zones: u.Zones}, rules: u.rules}
}

func (o *outcome) close(values *traced.Frame) Views {
	return Views{closeForms(o.gates, values), closeForms(o.own, values), o.common.close(values)}
}

// checkPrepared panics unless a compilation of its own gives a request the same views.
func (u *User) checkPrepared(t *template, got Views) {
	c := u.newCompilation()
	if o, err := c.run(t); err != nil || !reflect.DeepEqual(got, o.close(c.Trace.Finish())) {
		panic(fmt.Sprintf("query: %s has other views when it is compiled afresh (%v)", t.Text, err))
	}
}

// Compiled is a request that has been joined with one user's read rules, for one who finds the facts of its gates at once.
type Compiled struct {
	Gates []Form

	user    *User
	request Request
}

// Compile is Views without facts.
func (u *User) Compile(r Request) (*Compiled, error) {
	views, err := u.Views(r, nil)
	if err != nil {
		return nil, err
	}
	return &Compiled{views.Gates, u, r}, nil
}

// Parts is Views with a fact for each of the Gates.
func (c *Compiled) Parts(facts []Fact) (own []Form, common *Common) {
	views, _ := c.user.Views(c.request, facts) // facts cause no error
	return views.Own, views.Common
}
