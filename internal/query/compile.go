package query

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Compiled is a Request for one user's claims.
type Compiled struct {
	// Gates are the views whose facts decide which view the user gets.
	Gates []Form

	compiler *Compiler
	recipe   *recipe
	values   []row.Cell
	*inFull  // if it has no recipe
}

type inFull struct {
	secured *Secured

	// When every gate simply holds; none if some gather values. Of the two forms, only the first to be asked for is made.
	likely, likelyCommon Form
	user                 row.Cell
}

// Compile binds a request and applies the user's read rules.
func (u *User) Compile(r Request) (*Compiled, error) {
	if r.template == nil || r.template.root == nil {
		return nil, errors.New("no query")
	}
	clear(u.params)
	r.values(u.params)
	if out := u.byRecipe(r.template); out != nil {
		return out, nil
	}
	q, err := r.template.Bind(u.params, u.claims)
	if err != nil {
		return nil, err
	}
	return u.finish(u.secure(q))
}

func (c *Compiler) finish(s *Secured) (*Compiled, error) {
	if s.query.weight() > 4*MaxBytes {
		return nil, fmt.Errorf("%w: its values are over %d bytes", ErrShape, 4*MaxBytes)
	}
	out := &Compiled{compiler: c, inFull: &inFull{secured: s}}
	for _, gate := range s.gates {
		out.Gates = append(out.Gates, c.form(c.gateQuery(gate)))
	}
	if !slices.ContainsFunc(out.Gates, func(gate Form) bool { return gate.gathers >= 0 }) {
		q := s.given(slices.Repeat([]Fact{holds}, len(out.Gates)), false)
		if out.likelyCommon, out.user = c.common(q); out.user == nil {
			out.likely = c.form(q, notAGate)
		}
	}
	return out, nil
}

// byRecipe returns nil if the request has to be compiled in full.
func (u *User) byRecipe(t *Template) *Compiled {
	var v values
	if isSignedOut(u.claims) { // a recipe is shared by all whose claims have the same types
		return nil
	}
	if u.InFull || t.compiler != u.Compiler || !t.inputs.read(&binder{params: u.params, claims: u.claims}, &v) {
		return nil
	}
	u.signature = t.inputs.appendSignature(binary.AppendUvarint(u.signature[:0], t.number), &v)
	r, ok := u.recipes.get(u.signature)
	if !ok {
		r = u.writeRecipe(t, v)
		u.recipes.put(u.signature, r, recipeWeight+8*t.weight, recipeBytes)
	}
	if r.secured == nil {
		return nil
	}
	out := &Compiled{compiler: u.Compiler, recipe: r, values: v.cells, Gates: make([]Form, len(r.gates))}
	for i := range r.gates {
		out.Gates[i] = r.gates[i].fill(v.cells, nil)
	}
	return out
}

// writeRecipe compiles a request in full, from the very cells that have been read for it.
func (u *User) writeRecipe(t *Template, v values) *recipe {
	writer := u.For(nil)
	writer.read = &valuesRead{t.inputs, v}
	b := binder{read: writer.read}
	q := b.query(t.root)
	if b.err != nil {
		return new(recipe)
	}
	return u.newRecipe(writer.secure(q), t.inputs, v.cells)
}

// HasRecipe reports whether its forms are made by copying values into those of an earlier request.
func (c *Compiled) HasRecipe() bool { return c.recipe != nil }

// Form returns the view for a user whose gates have these facts.
func (c *Compiled) Form(facts []Fact) Form {
	switch {
	case c.recipe != nil:
		return c.recipe.find(c.compiler, facts, false).fill(c.values, facts)
	case c.likely.Plan != nil && c.isLikely(facts):
		return c.likely
	}
	return c.compiler.form(c.secured.given(facts, false), notAGate)
}

// Common returns the common form for a user whose gates have these facts, and the value that it leaves out. It has
// no Plan if there is no such value, or if all that the query finds is the user's own.
func (c *Compiled) Common(facts []Fact) (Form, row.Cell) {
	switch {
	case c.recipe != nil:
		if s := c.recipe.find(c.compiler, facts, true); s.plan != nil {
			return s.fill(c.values, facts), c.values[s.user.place-1]
		}
		return Form{}, nil
	case c.isLikely(facts):
		return c.likelyCommon, c.user
	}
	return c.compiler.common(c.secured.given(facts, true))
}

func (c *inFull) isLikely(facts []Fact) bool {
	return (c.likely.Plan != nil || c.user != nil) && !slices.ContainsFunc(facts, func(f Fact) bool { return f != holds })
}
