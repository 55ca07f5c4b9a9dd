package cases

import (
	"cmp"
	"slices"
)

// Notes are for a column that no query tests or sorts by. The long ones are sent as edits.
var Notes = &Palette{Types: []string{"varchar[]"}, Values: []any{
	[]any{"a"}, []any{"b"}, []any{"ab"}, slices.Repeat([]any{"😀"}, 26), slices.Repeat([]any{"😀"}, 27),
}}

// Palette is all the values that cases use for some types. They are listed in Postgres's order, so the reference
// compares values by their places here and needs no knowledge of any type. Postgres checks the lists.
type Palette struct {
	Types      []string // that can be joined to each other; the first is the widest
	Labels     []string
	Values     []any
	Wide       []any // those that fit only the first type
	ranks      map[any]int
	humanRanks map[any]int // for the type prose
}

// newPalette takes a JSON list in ascending order. An inner list holds spellings of one value.
func newPalette(ascending, wide string, types ...string) *Palette {
	p := &Palette{Types: types, ranks: map[any]int{}}
	var list []any
	if err := cmp.Or(Decode([]byte(ascending), &list), Decode([]byte(wide), &p.Wide)); err != nil {
		panic(err)
	}
	for rank, entry := range list {
		spellings := Items(entry)
		if spellings == nil {
			spellings = []any{entry}
		}
		for _, v := range spellings {
			p.Values, p.ranks[v] = append(p.Values, v), rank
		}
	}
	return p
}

var (
	Integers = newPalette(
		`[-9223372036854775808, -129, -1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 127, 128, 256,
		9007199254740992, 9007199254740993]`,
		`[-9223372036854775808, 9007199254740992, 9007199254740993]`, "int8", "int4", "int2")
	Texts = withProse(newPalette(`["", "%", "A", "Ab", "a", "a\nb", "a%", "a_", "ab", "b", "É", "é", "～", "😀"]`, `[]`,
		"text", "varchar"), `["", "%", "～", "😀", "a", "A", "a\nb", "a_", "a%", "ab", "Ab", "b", "é", "É"]`)
	Moods = withLabels(newPalette(`["sad", "calm", "glad", "Elated"]`, `[]`, "mood"))

	OrderedPalettes = []*Palette{
		Integers, Texts, Moods,
		newPalette(`[false, true]`, `[]`, "bool"),
		newPalette(`["-Infinity", -1.5, [0, -0], 5e-324, 0.1, 1, 1.5, "Infinity", "NaN"]`, `[5e-324, 0.1]`,
			"float8", "float4"),
		newPalette(`["-Infinity", "-10", "-0.05", ["0", "0.00"], ["1", "1.0", "1.00"], "9.5", "10", "NaN"]`,
			`[]`, "numeric"),
		newPalette(`["00000000-0000-0000-0000-000000000000", "00000000-0000-0000-0000-0000000000ff",
			"7fffffff-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"]`, `[]`, "uuid"),
		newPalette(`["-infinity", "1969-12-31", "1999-12-31", "2000-01-01", "2026-01-31", "infinity"]`, `[]`, "date"),
		newPalette(`["00:00:00", "00:00:00.000001", "13:45:00.5", "24:00:00"]`, `[]`, "time"),
		newPalette(`["-infinity", "1999-12-31T23:59:59.999999Z", "2000-01-01T00:00:00Z", "2026-01-31T13:45:00.000001Z",
			"2026-01-31T13:45:00.000002Z", "infinity"]`, `[]`, "timestamptz", "timestamp"),
		newPalette(`["\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\xff", "\\xff00"]`, `[]`, "bytea"),
		newPalette(`["", "_", ["a", "A"], ["ab", "Ab", "AB"], ["z", "Z"], "É", "é"]`, `[]`, "citext"),
		newPalette(`["-1 days +00:00:01", "00:00:00", "09:00:00", ["1 day", "24:00:00"], "9 days", ["30 days", "1 mon"]]`,
			`[]`, "interval"),
	}
	UnorderedPalettes = []*Palette{
		{Types: []string{"jsonb"}, Values: jsonValues},
		{Types: []string{"text[]"}, Values: decoded(`[[], ["a"], [null, ""], ["a", "b", "é"], ["b", "A", "b"]]`)},
		{Types: []string{"int2[]"}, Values: decoded(`[[], [1], [null, 2], [3, 1, 2], [0, -1, 128]]`)},
		{Types: []string{"numeric[]"}, Values: decoded(`[["1.0"], ["0", "1.00", "NaN"], ["10", "9.5"]]`)},
	}
	Patterns = []any{"%", "", "_", "a%", "%b", "a_", `a\%`, `a\_`, "a_b", "_%_", "A%", "é", "%a%", "%%"}
)

// withProse adds the type prose, which is text in human order.
func withProse(p *Palette, ascending string) *Palette {
	p.Types, p.humanRanks = append(p.Types, "prose"), newPalette(ascending, `[]`).ranks
	return p
}

func withLabels(p *Palette) *Palette {
	for _, v := range p.Values {
		p.Labels = append(p.Labels, v.(string))
	}
	return p
}

var paletteOfType = func() map[string]*Palette {
	byType := map[string]*Palette{}
	for _, p := range slices.Concat(OrderedPalettes, UnorderedPalettes, []*Palette{Notes}) {
		for _, name := range p.Types {
			byType[name] = p
		}
	}
	return byType
}()

func (c *Column) Palette() *Palette { return paletteOfType[c.Type] }

func (c *Column) Ordered() bool { return c.Palette().ranks != nil }

// Compare orders two of the column's values, with NULL last.
func (c *Column) Compare(a, b any) int {
	if order, ok := c.compareComputed(a, b); ok {
		return order
	}
	return cmp.Compare(c.rank(a), c.rank(b))
}

func (c *Column) rank(v any) int {
	p := c.Palette()
	if v == nil {
		return len(p.Values)
	}
	rank, ok := p.ranks[v]
	if c.Type == "prose" {
		rank = p.humanRanks[v]
	}
	if !ok {
		panic("a case has a value that is not in its type's palette: " + string(Encode(v)))
	}
	return rank
}
