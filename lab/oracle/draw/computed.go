package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
)

// FirstComputedSeed is the first seed whose queries have computed columns.
const FirstComputedSeed = 16 << 32

// FirstZonedSeed is the first seed whose computed columns are all days, months or the like.
const FirstZonedSeed = FirstComputedSeed + 1<<31

var zones = []any{"UTC", "America/New_York", "Pacific/Kiritimati", "Asia/Kathmandu", "Etc/GMT+12"}

// addOperands gives each table columns that the functions take.
func (g *generator) addOperands() {
	for _, t := range g.c.Tables {
		for _, name := range []string{"numeric", "timestamptz", Pick(g, "date", "timestamp"), "jsonb"} {
			t.Columns = append(t.Columns, cases.Column{Name: name[:1] + string(cases.Number(len(t.Columns))), Type: name, Nullable: g.chance(60)})
		}
	}
	for _, p := range []*cases.Palette{(&cases.Column{Type: "numeric"}).Palette(), cases.UnorderedPalettes[0]} {
		g.values.domains[p] = some(g, 8, p.Values)
	}
}

// SpyOnExpressions is Spy with computed columns, and in every other case with aggregates.
func SpyOnExpressions(seed uint64) *cases.Case {
	g := spy(seed, false)
	if seed%2 == 0 {
		g.aggregates()
	}
	g.addOperands()
	for _, step := range g.c.Steps {
		for _, op := range step.Ops {
			for _, column := range g.c.Table(op.Table).Columns {
				if _, has := op.Put[column.Name]; !has && op.Put != nil {
					op.Put[column.Name] = g.values.valueOf(column.Palette())
				}
			}
		}
	}
	g.computations()
	return g.tame()
}

// computations comes last, so that no other part of a case has to know of computed columns.
func (g *generator) computations() {
	for i := range g.c.Queries {
		var own object // a query may share parts with a rule
		cases.Must(cases.Decode(cases.Encode(g.c.Queries[i]), &own))
		g.c.Queries[i] = own
		left := 12
		g.compute(own, &left)
	}
	for _, claims := range g.c.Users {
		claims["zone"] = Pick(g, Pick(g, zones...), zones[1], nil)
	}
	for _, step := range g.c.Steps {
		if step.Values != nil {
			step.Values["zone"] = Pick(g, Pick(g, zones...), Pick(g, zones...), zones[1], nil)
		}
	}
	g.c.Knobs.Tuning.Greedy = g.chance(50)
}

// compute gives a query and its subqueries up to so many computed columns.
func (g *generator) compute(q object, left *int) {
	if q == nil {
		return
	}
	computed, t := object{}, g.c.Table(q["from"])
	for _, name := range []string{"e", "f"}[:min(*left, Pick(g, 0, 1, 1, 1, 2, 2))] {
		e := expressionWriter{generator: g, table: t}
		column := object{"expr": e.any()}
		if e.needsZone {
			column["zone"] = Pick[any](g, Pick(g, zones...), object{"param": "zone"}, object{"auth": "zone"})
		}
		computed[name], q["computed"] = column, computed
		*left--
	}
	var subqueries func(cond any)
	subqueries = func(cond any) {
		if c := cases.Fields(cond); c != nil {
			g.compute(cases.Fields(c["exists"]), left)
			for _, part := range slices.Concat(cases.Items(c["and"]), cases.Items(c["or"]), []any{c["not"]}) {
				subqueries(part)
			}
		}
	}
	subqueries(q["where"])
	for _, name := range cases.Names(cases.Fields(q["related"])) {
		if cases.Lookups(q)[name] == nil {
			g.compute(cases.Fields(cases.Fields(q["related"])[name]), left)
		}
	}
	for _, name := range cases.Names(computed) {
		g.use(q, g.c.TableOf(q).Column(name))
	}
}

// use puts a computed column in some of the places that it can have.
func (g *generator) use(q object, c *cases.Column) {
	value := func() any {
		if rows := g.db[q["from"].(string)]; len(rows) > 0 {
			binding := cases.Binding{Params: object{"zone": zones[1]}, Claims: object{"zone": zones[1]}}
			return reference.New(g.c, g.db, binding).Widened(q, Pick(g, rows...)).Values[c.Name]
		}
		return nil
	}
	if g.chance(45) {
		test := g.testOf(q, c, value)
		q["where"] = Pick[any](g, object{"and": []any{cases.Where(q), test}}, object{"or": []any{cases.Where(q), test}},
			object{"and": []any{cases.Where(q), object{"not": test}}})
	}
	switch isExact := c.Type == "numeric" || c.Palette() == cases.Integers; {
	case q["aggregate"] == nil && g.chance(70):
		words := []any{c.Name, Pick(g, "asc", "desc"), Pick(g, "nulls first", "nulls last")}
		q["order"] = slices.Insert(cases.Items(q["order"]), Pick(g, 0, 0, g.IntN(1+len(cases.Items(q["order"])))), any(words[:Pick(g, 2, 2, 3)]))
		delete(q, "after")
		delete(q, "start")
		if order := g.c.Order(q); order[0].Column.Name == c.Name && g.chance(30) {
			cursor := object{c.Name: value()}
			if next := order[1].Column; !next.Computed && g.chance(50) {
				cursor[next.Name] = g.values.valueOf(next.Palette())
			}
			q[Pick(g, "after", "start")] = cursor
		}
	case q["aggregate"] == nil:
	case g.chance(50) && (isExact || c.Type == "date" || c.Palette() == cases.Texts):
		if q["aggregate"] = []any{Pick(g, "min", "max"), c.Name}; isExact && g.chance(70) {
			q["aggregate"] = []any{"sum", c.Name}
		}
		delete(q, "limit")
	case isExact || slices.Contains([]string{"date", "bool"}, c.Type) || c.Palette() == cases.Texts:
		q["group"] = append(cases.Items(q["group"]), c.Name)
		delete(q, "limit")
	}
}

func (g *generator) testOf(q object, c *cases.Column, value func() any) any {
	op := Pick(g, "=", "=", "!=", "<", "<=", ">", ">=", "is", "is not")
	peers := slices.DeleteFunc(slices.Clone(g.c.TableOf(q).Columns), func(other cases.Column) bool { return other.Type != c.Type })
	switch {
	case g.chance(15):
		return []any{c.Name, op, object{"expr": []any{"col", Pick(g, peers...).Name}}}
	case g.chance(15):
		return []any{c.Name, "in", []any{value(), value()}}
	case c.Palette() == cases.Texts && g.chance(30):
		return []any{c.Name, Pick(g, "like", "ilike"), Pick(g, cases.Patterns...)}
	case (c.Type == "numeric" || c.Palette() == cases.Integers) && g.chance(15):
		return []any{c.Name, op, object{"auth": "sub"}}
	}
	return []any{c.Name, op, value()}
}

// expressionWriter draws one expression.
type expressionWriter struct {
	*generator
	table     *cases.Table
	needsZone bool
}

func (e *expressionWriter) any() any {
	switch n := e.IntN(100); {
	case e.theme == zoned && n < 20:
		return []any{"coalesce", e.bucket(), e.bucket(), "2000-01-01"}[:Pick(e, 3, 4)]
	case e.theme != zoned && n < 35:
		return e.arithmetic(2)
	case e.theme == zoned || n < 60:
		return e.bucket()
	case n < 80:
		return e.inJSON(Pick(e, "number", "number", "text", "boolean"))
	case n < 84:
		return []any{"coalesce", e.inJSON("text"), Pick(e, cases.Texts.Values...)}
	case n < 88:
		return []any{"coalesce", e.bucket(), e.bucket(), "2000-01-01"}
	}
	first := e.column("int2", "int4", "int8", "numeric", "text", "varchar", "prose", "mood", "bool", "uuid", "date", "timestamptz", "float8")
	of := e.table.TypeOf(first)
	return []any{"coalesce", first, e.column(of.Type), e.values.valueOf(of.Palette())}[:Pick(e, 3, 4)]
}

func (e *expressionWriter) column(types ...string) any {
	fitting := slices.DeleteFunc(slices.Clone(e.table.Columns), func(c cases.Column) bool { return !slices.Contains(types, c.Type) })
	return []any{"col", Pick(e, fitting...).Name}
}

func (e *expressionWriter) arithmetic(depth int) any {
	if e.chance(15) {
		return []any{"round", e.number(depth - 1), cases.Number(e.IntN(3))}
	}
	args := []any{e.number(depth - 1), Pick(e, e.number(depth-1), e.number(0), Pick[any](e, cases.Number(3), cases.Number(0), "-0.7", "1.50"))}
	return append([]any{Pick(e, "+", "-", "*", "*", "/")}, some(e, 2, args)...)
}

func (e *expressionWriter) number(depth int) any {
	switch n := e.IntN(100); {
	case n < 30 && depth > 0:
		return e.arithmetic(depth)
	case n < 40:
		return e.inJSON("number")
	case n < 50:
		return []any{"coalesce", e.column("numeric"), Pick[any](e, cases.Number(1), e.column("int2", "int4", "int8"))}
	}
	return e.column("int2", "int4", "int8", "numeric")
}

func (e *expressionWriter) bucket() any {
	time := e.column("timestamptz", Pick(e, "timestamptz", "timestamp", "date"))
	e.needsZone = e.needsZone || e.table.TypeOf(time).Type == "timestamptz"
	return []any{Pick(e, cases.Units...), time}
}

func (e *expressionWriter) inJSON(as string) any {
	return append([]any{as, e.column("jsonb")}, cases.Items(Pick(e, cases.JsonPaths...))...)
}
