package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

var twinSeeds = flag.Int("twin-seeds", 2, "how many random histories to run against twin databases")

// history draws queries and commits. Twins draw the same numbers, and differ only in which of them hidden rows get.
type history struct {
	*rand.Rand
	twin twin
}

const (
	twinRows  = 60 // in each guarded table
	twinSteps = 600
)

func oneOf[T any](h history, choices ...T) T { return choices[h.IntN(len(choices))] }

func (h history) value() string  { return oneOf(h, "a", "ab", "b", "c", "cab", "d") }
func (h history) column() string { return oneOf(h, "key", "indexed", "plain") }

// keyOf gives a key that no other row of the table has, and that some other rows' values equal.
func keyOf(value string, id int) string {
	if id <= 2 {
		return []string{"a", "b", "c"}[id]
	}
	return fmt.Sprint(value, id)
}

// put returns SQL that gives a row new values, and perhaps another organisation.
func (h history) put(table string, id int) string {
	org, values := oneOf(h, "1", "1", "2", "9", "9", "9"), map[string]string{}
	hidden := org == "9"
	for _, column := range []string{"key", "indexed", "plain"} {
		first, other := h.value(), h.value()
		if values[column] = first; hidden {
			values[column] = h.twin.choose(column, first, other)
		}
	}
	if filler := h.IntN(10); hidden {
		org = h.twin.choose("org", "9", "8")
		values["filler"] = h.twin.choose("filler", "", strings.Repeat("x", filler*500))
	}
	if hidden && h.twin.absent {
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d;", table, id)
	}
	return fmt.Sprintf(`INSERT INTO %s VALUES ('%s', %d, %s, nullif('%s', 'd'), nullif('%s', 'd'), '%s')
		ON CONFLICT (id) DO UPDATE SET (key, org, indexed, plain, filler) = (excluded.key, excluded.org, excluded.indexed,
		excluded.plain, excluded.filler);`,
		table, keyOf(values["key"], id), id, org, values["indexed"], values["plain"], values["filler"])
}

func (h history) commit() (sql string) {
	switch h.IntN(12) {
	case 0:
		sql = "INSERT INTO member VALUES (2, 1) ON CONFLICT DO NOTHING; DELETE FROM ban WHERE org = 2;"
	case 1:
		sql = "INSERT INTO ban VALUES (2, 1) ON CONFLICT DO NOTHING; DELETE FROM member WHERE org = 2;"
	}
	for range oneOf(h, 1, 3, 30) {
		table, id := oneOf(h, guardedTables...).name, h.IntN(twinRows)
		if h.IntN(8) == 0 {
			sql += fmt.Sprintf("DELETE FROM %s WHERE id = %d;", table, id)
		} else {
			sql += h.put(table, id)
		}
	}
	return sql + reshare
}

func (h history) condition(depth int) string {
	switch kind := h.IntN(10); {
	case depth > 0 && kind < 2:
		return fmt.Sprintf(`{%q: [%s, %s]}`, oneOf(h, "and", "or"), h.condition(depth-1), h.condition(depth-1))
	case depth > 0 && kind < 3:
		return `{"not": ` + h.condition(depth-1) + `}`
	case depth > 0 && kind < 5:
		return fmt.Sprintf(`{"exists": {"from": %q, %s"where": %s}}`, oneOf(h, guardedTables...).name, h.join(), h.condition(depth-1))
	}
	return oneOf(h,
		fmt.Sprintf(`[%q, %q, %q]`, h.column(), oneOf(h, "=", "=", "!=", "<", ">="), h.value()),
		fmt.Sprintf(`[%q, %q, %q]`, h.column(), oneOf(h, "like", "ilike"), oneOf(h, "a%", "%cab%", "_b%")),
		fmt.Sprintf(`[%q, "in", [%q, %q]]`, h.column(), h.value(), h.value()),
		fmt.Sprintf(`[%q, %q, null]`, h.column(), oneOf(h, "is", "is not")),
		fmt.Sprintf(`["id", %q, %d]`, oneOf(h, "=", "<"), h.IntN(twinRows)),
		oneOf(h, `["org", "=", 9]`, `["org", "=", {"auth": "sub"}]`, "true", "true"))
}

func (h history) join() string {
	return oneOf(h, "", `"on": {"id": "id"}, `, `"on": {"org": "org"}, `,
		fmt.Sprintf(`"on": {%q: %q}, `, h.column(), h.column()), fmt.Sprintf(`"on": {%q: %q}, `, h.column(), h.column()))
}

func (h history) query(depth int, join string) string {
	text := fmt.Sprintf(`{"from": %q, %s"where": %s`, oneOf(h, guardedTables...).name, join, h.condition(2))
	if column := h.column(); h.IntN(2) == 0 {
		text += fmt.Sprintf(`, "order": [[%q, %q]]`, column, oneOf(h, "asc", "desc"))
		text += oneOf(h, "", "", fmt.Sprintf(`, "after": {%q: %q}`, column, h.value()))
	}
	text += oneOf(h, "", fmt.Sprintf(`, "limit": %d`, 1+h.IntN(12)))
	if depth > 0 && h.IntN(2) == 0 {
		text += `, "related": {"r": ` + h.query(depth-1, h.join()) + `}`
	}
	return text + "}"
}

// The client opens and closes random queries under a small budget, while rows change, and come into and out of sight.
func TestHiddenValuesChangeNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*twinSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const clock = `{"from": "clock"}`
			var queries []string
			for h := (history{Rand: rand.New(rand.NewPCG(seed, 0))}); len(queries) < twinSteps/2; {
				queries = append(queries, h.query(2, ""))
			}
			appOf := func(tw twin) app {
				a := twinApp(8+int(seed%3)*4, append(slices.Clip(queries), clock))
				h := history{rand.New(rand.NewPCG(seed, 1)), tw}
				for _, table := range guardedTables {
					for id := range twinRows {
						a.ddl += h.put(table.name, id)
					}
				}
				a.ddl += reshare
				return a
			}
			heard := compareTwins(t, appOf, func(tw twin, c *witness) {
				h, open := history{rand.New(rand.NewPCG(seed, 2)), tw}, []uint32{}
				c.open(clock)
				for _, text := range queries {
					if open = append(open, c.open(text)); len(open) > 20 {
						c.close(open[0])
						open = open[1:]
					}
					step := fmt.Sprintf("step %d.", len(c.states))
					c.exec(h.commit() + "UPDATE clock SET step = '" + step + "'")
					c.listen("at "+step, func(p *protocol.Patch) bool { return bytes.Contains(p.Puts, []byte(step)) })
				}
			})
			refusal := string(protocol.OverBudget)
			whenOpened, later := 0, 0
			for patch := range strings.SplitSeq(heard, "\nopening ") {
				answer, changes, _ := strings.Cut(patch, "\nat step")
				whenOpened, later = whenOpened+strings.Count(answer, refusal), later+strings.Count(changes, refusal)
			}
			if whenOpened == 0 || later == 0 || whenOpened > len(queries)*3/4 {
				t.Errorf("of %d queries, %d were refused when opened, and %d later", len(queries), whenOpened, later)
			}
			t.Logf("of %d queries, %d were refused when opened, and %d later", len(queries), whenOpened, later)
		})
	}
}
