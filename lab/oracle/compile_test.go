package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/draw"
)

// A compiler remembers what it has worked out for earlier requests. This draws many for each query of a case, from so few
// values that params, claims and literals often collide, and compiles each with a used compiler and with a new one.
func TestWhatACompilerRemembersChangesNoForm(t *testing.T) {
	compiled, seeds := 0, *seedCount/6
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		c, requests := draw.Requests(seed, 40)
		schema := c.Schema()
		rules, err := permit.ParseRules(schema, c.RulesJSON())
		if err != nil {
			t.Fatal(err)
		}
		used, users := compile.NewCompiler(schema, rules), map[string]*compile.User{}
		for i, r := range requests {
			text, params, claims := cases.Encode(c.Queries[i%len(c.Queries)]), r.Params, r.Claims
			who := string(cases.Encode(claims))
			if users[who] == nil {
				users[who] = used.For(cases.RawValues(claims))
			}
			got := formsOf(users[who], text, params, uint64(i))
			if want := formsOf(compile.NewCompiler(schema, rules).For(cases.RawValues(claims)), text, params, uint64(i)); got != want {
				t.Fatalf("seed %d: the forms differ for %s\nwith %s and %s", seed, text, cases.Encode(params), who)
			}
			if got != "" {
				compiled++
			}
		}
	}
	if compiled < 40*int(seeds) {
		t.Errorf("only %d requests could be compiled", compiled)
	}
}

// formsOf describes a request's gates, and its views if those find nothing, if they hold, and for some facts that are drawn
// from a seed. It is empty for a refusal.
func formsOf(user *compile.User, text []byte, params object, seed uint64) (keys string) {
	request, err := user.Request(text, cases.RawValues(params))
	if err != nil {
		return ""
	}
	c, err := user.Compile(request)
	if err != nil {
		return ""
	}
	forms, random := c.Gates, rand.New(rand.NewPCG(seed, 1))
	for _, facts := range [][]compile.Fact{
		slices.Repeat([]compile.Fact{compile.Nothing}, len(c.Gates)), slices.Repeat([]compile.Fact{compile.Something}, len(c.Gates)),
		drawFacts(random, c.Gates), drawFacts(random, c.Gates),
	} {
		own, common := c.Parts(facts)
		if forms = slices.Concat(forms, own); common != nil {
			ids, listed := common.Tokens()
			forms, keys = append(forms, common.Parts...), keys+fmt.Sprint(ids, listed)
		}
	}
	for _, form := range forms {
		keys += fmt.Sprintf("%q %q;", form.Key.Shape.Value(), form.Key.Args)
	}
	return "forms: " + keys
}

// drawFacts gives the gates that gather values short lists of small numbers, which often equal each other or a param.
func drawFacts(random *rand.Rand, gates []compile.Form) (facts []compile.Fact) {
	for _, gate := range gates {
		fact := compile.Something
		if gate.Kind == compile.ValueSet {
			first := random.IntN(4)
			fact = compile.Fact(storetest.IntRow([]int{first, first + 1 + random.IntN(2)}[:1+random.IntN(2)]...))
		}
		facts = append(facts, fact)
	}
	return facts
}
