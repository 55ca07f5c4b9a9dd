package oracle

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// TestRecipesChangeNoForm draws many requests for each query of a case, from so few values that params, claims and
// literals often collide, and compiles each both by recipe and in full.
func TestRecipesChangeNoForm(t *testing.T) {
	followed, seeds := 0, *seedCount/3
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		g := newGenerator(seed)
		schema := g.c.schema()
		rules, err := query.ParseRules(schema, g.c.rulesJSON())
		if err != nil {
			t.Fatal(err)
		}
		quick, full := query.NewCompiler(schema, rules), query.NewCompiler(schema, rules)
		full.InFull = true
		for i := range 40 * len(g.c.Queries) {
			n := i % len(g.c.Queries)
			text, params, claims := encode(g.c.Queries[n]), drawParams(g.params[n]), g.claims(g.valueOf(integers))
			got, want := compileWith(quick, text, params, claims), compileWith(full, text, params, claims)
			if (got == nil) != (want == nil) || got != nil && !g.sameForms(got, want) {
				t.Fatalf("seed %d: the forms differ for %s\nwith %s and %s", seed, text, encode(params), encode(claims))
			}
			if got != nil && got.HasRecipe() {
				followed++
			}
		}
	}
	t.Logf("%d requests had a recipe", followed)
	if followed < 40*int(seeds) {
		t.Error("that is too few")
	}
}

func compileWith(c *query.Compiler, text []byte, params, claims object) *query.Compiled {
	var p, cl query.Values
	must(json.Unmarshal(encode(params), &p))
	must(json.Unmarshal(encode(claims), &cl))
	request, err := c.Request(text, p)
	if err != nil {
		return nil
	}
	compiled, _ := c.For(cl).Compile(request)
	return compiled
}

func (g *generator) sameForms(a, b *query.Compiled) bool {
	same := func(x, y query.Form) bool { return x.Key == y.Key && bytes.Equal(x.Args, y.Args) }
	if !slices.EqualFunc(a.Gates, b.Gates, same) {
		return false
	}
	for range 3 {
		var facts []query.Fact
		for _, gate := range a.Gates {
			rows := some(g, pick(g, 0, 1, 1, 2, 3, 40), slices.Repeat(g.db[gate.Plan.Roots[0].Table.Name], 4))
			facts = append(facts, gate.Fact(func(yield func(row.Row) bool) {
				for i := 0; i < len(rows) && yield(rows[i].cells); i++ {
				}
			}))
		}
		x, xUser := a.Common(facts)
		y, yUser := b.Common(facts)
		if !same(a.Form(facts), b.Form(facts)) || !same(x, y) || fmt.Sprint(xUser) != fmt.Sprint(yUser) {
			return false
		}
	}
	return true
}
