package groups

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// costlyQuery is a query on some items with one cell each, at a limit of what those may have.
type costlyQuery struct {
	name  string
	kind  row.Type
	rows  int
	cell  func(i int) string
	query string
	// leastPrice is about a third of what it takes, if that is far more than its rows' reads.
	leastPrice time.Duration
}

func costlyQueries() []costlyQuery {
	numeric, json := row.Type{Kind: row.Numeric, Name: "numeric"}, row.Type{Kind: row.JSON, Name: "jsonb"}
	text, prose := row.Type{Kind: row.Text, Name: "text"}, row.Type{Kind: row.Text, Name: "text", Collated: true}
	digits := func(n int) func(int) string {
		return func(i int) string {
			return strings.Repeat("9", n-n/9) + "." + strings.Repeat("7", n/9) + strconv.Itoa(i)
		}
	}
	title := func(i int) string { return fmt.Sprintf(`{"title": "%s%d"}`, strings.Repeat(`é\n`, 250_000), i*37%60) }
	fields := func(i int) string { return fmt.Sprintf(`{%s"n": %d}`, strings.Repeat(`"a": [1], `, 100_000), i*37%60) }
	letters := func(n int) func(int) string {
		return func(i int) string { return strings.Repeat("é", n/2) + strconv.Itoa(i*7919%100_003) }
	}
	by := func(expr, rest string) string { return `"computed": {"c": {"expr": ` + expr + `}}, ` + rest }
	const first, byValue = `"order": [["c", "asc"]], "limit": 1`, `"order": [["long", "asc"]], "limit": 1`
	const cheapest = `"group": ["product"], "top": {"order": [["%s", "asc"]], "limit": 1},
		"aggregate": ["%[1]s", "long"]`
	quotient := `["col", "long"]`
	for range 15 {
		quotient = `["/", ` + quotient + `, "7.` + strings.Repeat("3", 98) + `"]`
	}
	return []costlyQuery{
		{"a scan", text, 50_000, letters(8), `"aggregate": ["count"]`, 0},
		{"a sort", text, 50_000, letters(8), `"order": [["long", "asc"]], "limit": 900`, 0},
		{"a sort of prose", prose, 50_000, letters(40), `"order": [["long", "asc"]], "limit": 900`, 0},
		{"a sort of long prose", prose, 20, letters(1 << 20), byValue, 0},
		{"the least long prose", prose, 20, letters(1 << 20), `"aggregate": ["min", "long"]`, 0},
		{"groups of long text", text, 20, letters(1 << 20),
			`"group": ["long"], "aggregate": ["count"], "top": {"limit": 1}`, 0},
		{"groups of long prose", prose, 20, letters(1 << 20),
			`"group": ["long"], "aggregate": ["count"], "top": {"limit": 1}`, 200 * time.Millisecond},
		{"a pattern", text, 20, letters(1 << 20), `"where": ["long", "ilike", "%éééx%"]`, 0},
		{"a sort of long numbers", numeric, 60, digits(147_000), byValue, 0},
		{"a sum of short numbers", numeric, 50_000, digits(12), `"aggregate": ["sum", "long"]`, 0},
		{"a sum of many scales", numeric, 4000, func(i int) string {
			return "0." + strings.Repeat("0", i) + "1"
		}, `"aggregate": ["sum", "long"]`, 0},
		{"groups by short averages", numeric, 20_000, digits(12), fmt.Sprintf(cheapest, "avg"), 0},
		{"groups by long sums", numeric, 5, digits(147_000), fmt.Sprintf(cheapest, "sum"), 50 * time.Millisecond},
		{"groups by long averages", numeric, 5, digits(147_000), fmt.Sprintf(cheapest, "avg"), 150 * time.Millisecond},
		{"a sort by a product", numeric, 50_000, digits(12), by(`["*", ["col", "long"], ["col", "id"]]`, first), 0},
		{"a sort by 15 quotients", numeric, 1000, digits(90), by(quotient, first), 0},
		{"a sort by long JSON text", json, 20, title, by(`["text", ["col", "long"], "title"]`, first),
			50 * time.Millisecond},
		{"a sort by a late JSON field", json, 20, fields, by(`["number", ["col", "long"], "n"]`, first),
			25 * time.Millisecond},
		{"a sum of a late JSON field", json, 20, fields,
			by(`["number", ["col", "long"], "n"]`, `"aggregate": ["sum", "c"]`), 25 * time.Millisecond},
		{"a test of a late JSON field", json, 20, fields, `"where": [["long", "n"], "=", -1]`, 0},
	}
}

func (c costlyQuery) node(t testing.TB, tune ...func(*Config)) *node {
	items := storetest.IntTable("item", 1, []string{"id", "product"})
	items.Columns = append(items.Columns, row.Column{Name: "long", Type: c.kind})
	n := newNodeOf(t, `{"item": {"read": true}}`, []*row.Table{items}, tune...)
	ops := n.ops(row.Insert, "item", c.rows, func(i int) []int { return []int{i, i} })
	for i := range ops {
		ops[i].Row = ops[i].Row.Append(row.Cell(c.cell(i)))
	}
	n.commit(ops...)
	return n
}

// run calls a function for each slice, until the query has been answered.
func (c costlyQuery) run(n *node, slice func(run func())) {
	d := n.connect(1)
	for answered := d.answered(d.open(`{"from": "item", `+c.query+`}`, 0)); !answered(); {
		slice(func() { n.runOnce(n.now() + time.Second) })
	}
	if d.complete() != 1 {
		n.Fatalf("%s is %+v", c.name, d.states[0])
	}
	d.group.Leave()
}

func TestWorkOnLongValuesHasAPriceAndPauses(t *testing.T) {
	for _, c := range costlyQueries() {
		if c.leastPrice > 0 {
			n, slices := c.node(t), 0
			c.run(n, func(run func()) { run(); slices++ })
			if n.work() < c.leastPrice || slices < c.rows {
				t.Errorf("%s cost %v, in %d slices", c.name, n.work(), slices)
			}
		}
	}
}

// The clock stands for any work that has no price: it moves by a millisecond for each row that is read.
func TestASliceEndsByTheClockAndIsChargedItsTime(t *testing.T) {
	for cell, mostReads := range map[string]int{"short": 40, strings.Repeat("long", 5000): 4} {
		var n *node
		c := costlyQuery{kind: row.Type{Kind: row.Text, Name: "text"}, rows: 1000, query: `"aggregate": ["count"]`}
		c.cell = func(int) string { return cell }
		n = c.node(t, func(c *Config) {
			c.Clock = func() time.Duration { return time.Duration(n.reads) * time.Millisecond }
		})
		c.run(n, func(run func()) {
			before := n.reads
			if run(); n.reads-before > mostReads {
				t.Fatalf("one slice took %d ms", n.reads-before)
			}
		})
		if n.work() < time.Second/3 {
			t.Errorf("a second of work was charged %v", n.work())
		}
	}
}

func TestALongListOfValuesCostsARowLittleMoreThanARange(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 20_000, func(i int) []int { return []int{i, i % 2003, i % 4001} })
	cost := func(test string) (time.Duration, uint32) {
		d := n.connect(1)
		id := d.open(`{"from": "task", "aggregate": ["count"],
			"where": {"and": [["project", `+test+`], ["rank", `+test+`]]}}`, 0)
		took := n.runUntil(d.answered(id))
		if d.complete() != 1 {
			t.Fatalf("the query is %+v", d.states[id])
		}
		return took, uint32(d.rows())
	}
	var values []string
	for i := range 2000 {
		values = append(values, strconv.Itoa(i))
	}
	ranges, _ := cost(`"<", 2000`)
	if lists, rows := cost(`"in", [` + strings.Join(values, ",") + `]`); lists > 3*ranges || rows != 1 {
		t.Errorf("two lists cost %v, and two ranges %v", lists, ranges)
	}
}

// BenchmarkPrices compares the time of each costly query with its price. It also gives the longest slice of a node that
// has a clock.
func BenchmarkPrices(b *testing.B) {
	for _, c := range costlyQueries() {
		b.Run(c.name, func(b *testing.B) {
			began, longest := time.Now(), time.Duration(0)
			c.run(c.node(b, func(c *Config) {
				c.Clock = func() time.Duration { return time.Since(began) }
			}), func(run func()) {
				began := time.Now()
				run()
				longest = max(longest, time.Since(began))
			})
			n := c.node(b)
			for b.Loop() {
				c.run(n, func(run func()) { run() })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(max(n.work(), sched.TaskPrice)), "time/price")
			b.ReportMetric(longest.Seconds()*1000, "ms/longest-slice")
		})
	}
}
