package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// These tests check promise 70 from outside. A client does the same things against twin databases, which have the same
// readable rows and other hidden ones, and must be sent the same patches. Every query that it opens is declared.

// twin says how one database's hidden rows differ from those of the first twin.
type twin struct {
	name    string
	differs []string // the columns that have other values
	absent  bool     // there are no hidden rows at all
}

var (
	probedColumns = []string{"plain", "indexed", "key"}
	twins         = []twin{
		{name: "the first twin"},
		{name: "other hidden values", differs: append([]string{"org", "filler"}, probedColumns...)},
		{name: "no hidden rows", absent: true},
	}
)

// The budgets that the tests reach. There is no grace period, so that the tests end sooner.
const (
	twinBudget = `"budget": {"query_rows": %d, "query_mib": 1, "user_mib": 2}`
	twinGrace  = `"grace_s": 0`
)

// The client is person 1, of organisation 1. It may read the rows of organisation 2 while it has access to them, and
// never those of organisations 8 and 9. Each table says so by another kind of rule.
const (
	isClient = `["person", "=", {"auth": "sub"}]`
	inItsOrg = `{"exists": {"from": "member", "on": {"org": "org"}, "where": ` + isClient + `}}`
)

var guardedTables = []struct{ name, rule string }{
	{"by_owner", `["org", "=", {"auth": "sub"}]`},
	{"by_claim", `["org", "=", {"auth": "org"}]`},
	{"by_member", inItsOrg},
	{"by_either", `{"or": [["org", "=", {"auth": "sub"}], ` + inItsOrg + `]}`},
	{"by_project", `{"exists": {"from": "project", "on": {"id": "org"}, "where": ` + inItsOrg + `}}`},
	{"by_share", `{"exists": {"from": "share", "on": {"key": "key"}, "where": ` + isClient + `}}`},
	{"by_ban", `{"not": {"exists": {"from": "ban", "on": {"org": "org"}, "where": ` + isClient + `}}}`},
	// No index leads from the client to the rows that these two allow, so a node has to look at hidden ones.
	{"by_block", `{"not": {"exists": {"from": "block", "on": {"key": "key"}, "where": ` + isClient + `}}}`},
	{"by_closure", `{"not": {"exists": {"from": "project", "on": {"id": "org"}, "where": ["org", ">=", 8]}}}`},
}

// reshare makes the shares and the blocks follow the client's memberships.
const reshare = `
DELETE FROM share WHERE key NOT IN (SELECT key FROM by_share JOIN member USING (org) WHERE person = 1);
INSERT INTO share SELECT key, 1 FROM by_share JOIN member USING (org) WHERE person = 1 ON CONFLICT DO NOTHING;
INSERT INTO block SELECT key, 1 FROM by_block ON CONFLICT DO NOTHING;
DELETE FROM block WHERE key IN (SELECT key FROM by_block JOIN member USING (org) WHERE person = 1);`

// twinApp has the guarded tables, still empty, and four that the client may read whole: pad, wide and its own marks, with
// which it brings a query to the edge of a budget, and clock, by which it knows that it has heard of a commit.
func twinApp(queryRows int, declarations []string) app {
	ddl := `
CREATE TABLE member (org int, person int, PRIMARY KEY (person, org));
CREATE TABLE ban (org int, person int, PRIMARY KEY (person, org));
CREATE TABLE project (id int PRIMARY KEY, org int NOT NULL);
CREATE TABLE share (key text, person int, PRIMARY KEY (person, key));
CREATE TABLE block (key text, person int, PRIMARY KEY (person, key));
CREATE TABLE pad (id int PRIMARY KEY, guess text);
CREATE TABLE mark (id int PRIMARY KEY, person int);
CREATE TABLE wide (id int PRIMARY KEY, guess text, filler text);
CREATE TABLE clock (id int PRIMARY KEY, step text);
INSERT INTO member VALUES (1, 1), (8, 8), (9, 9);
INSERT INTO ban VALUES (2, 1), (8, 1), (9, 1);
INSERT INTO project VALUES (1, 1), (2, 2), (8, 8), (9, 9);
INSERT INTO pad SELECT n, 'm-100' FROM generate_series(1, 200) n;
INSERT INTO mark SELECT n, 1 FROM generate_series(1, 200) n;
INSERT INTO wide SELECT n, 'm-100', repeat('x', 32 << 10) FROM generate_series(1, 50) n;
INSERT INTO clock VALUES (1, 'step 0.');`
	tables := `"member": {}, "ban": {}, "project": {}, "share": {}, "block": {}, "pad": {}, "mark": {}, "wide": {}, "clock": {}`
	rules := `"pad": {"read": true}, "wide": {"read": true}, "clock": {"read": true}, "mark": {"read": ` + isClient + `}`
	for _, t := range guardedTables {
		ddl += fmt.Sprintf(`
CREATE TABLE %s (key text PRIMARY KEY, id int NOT NULL UNIQUE, org int, indexed text, plain text, filler text);
CREATE INDEX ON %[1]s (indexed); CREATE INDEX ON %[1]s (org, indexed);`, t.name)
		tables += fmt.Sprintf(`, %q: {}`, t.name)
		rules += fmt.Sprintf(`, %q: {"read": %s}`, t.name, t.rule)
	}
	queries := map[string]json.RawMessage{}
	for i, text := range declarations {
		queries[fmt.Sprint("q", i)] = json.RawMessage(text)
	}
	declared, err := json.Marshal(queries)
	if err != nil {
		panic(err)
	}
	return app{ddl, fmt.Sprintf(`{"tables": {%s}, "rules": {%s}, "queries": %s, %s, `+twinBudget+`}`,
		tables, rules, declared, twinGrace, queryRows)}
}

// choose returns one of two values for a column of a hidden row.
func (tw twin) choose(column, first, other string) string {
	if slices.Contains(tw.differs, column) {
		return other
	}
	return first
}

// witness is a client that notes its patches, but for their versions and the order of their rows.
type witness struct {
	rawSocket
	states map[uint32]protocol.QueryState
	heard  []string
}

func (w *world) witness() *witness {
	c := &witness{rawSocket: w.dial(), states: map[uint32]protocol.QueryState{}}
	c.send(fmt.Sprintf(`{"type": "hello", "protocol": %d, "token": %q}`,
		protocol.Version, sign(1, time.Hour, query.Values{"org": []byte("1")})))
	c.next()
	c.listen("at first", func(*protocol.Patch) bool { return true })
	return c
}

// listen notes the patches up to one that is done. A refusal may be sent ahead of the commit that caused it, or with it,
// as the timing falls. So where there is one, only the states and the digest of the resulting rows are noted.
func (c *witness) listen(doing string, done func(*protocol.Patch) bool) {
	var states []protocol.QueryState
	var p *protocol.Patch
	rows, refused := "", false
	for p == nil || !done(p) {
		message := c.next()
		if p, _ = message.(*protocol.Patch); p == nil {
			c.Fatalf("%s: %v", doing, message)
		}
		for _, state := range p.Queries {
			if state.State == protocol.Refused && state.Code != protocol.OverBudget {
				c.Fatalf("%s: %+v", doing, state)
			}
			c.states[state.ID], states, refused = state, append(states, state), refused || state.State == protocol.Refused
		}
		rows += fmt.Sprintf(", put %q, deleted %q", sortedItems(p.Puts), sortedItems(p.Deletes))
	}
	if refused {
		rows = ""
	}
	slices.SortFunc(states, func(a, b protocol.QueryState) int { return int(a.ID) - int(b.ID) })
	c.heard = append(c.heard, fmt.Sprintf("%s\n%+v, digest %x%s", doing, states, p.Digest, rows))
}

func sortedItems(items protocol.Items) (sorted []string) {
	for table, data := range items.All() {
		sorted = append(sorted, fmt.Sprint(table, " ", string(data[:min(len(data), 100)])))
	}
	slices.Sort(sorted)
	return sorted
}

// open returns the query's id, once the node has answered or refused it.
func (c *witness) open(text string) uint32 {
	id := uint32(len(c.states) + 1)
	c.send(fmt.Sprintf(`{"type": "open", "queries": [{"id": %d, "query": %s}]}`, id, text))
	c.listen("opening "+text, func(*protocol.Patch) bool { return c.states[id].State != 0 })
	return id
}

func (c *witness) close(id uint32) {
	c.send(fmt.Sprintf(`{"type": "close", "ids": [%d]}`, id))
	if c.states[id].State == protocol.Complete {
		c.listen(fmt.Sprint("closing ", id), func(*protocol.Patch) bool { return c.states[id].State != protocol.Complete })
	}
}

// compareTwins runs a client against each twin, and returns what it heard from the first.
func compareTwins(t *testing.T, appOf func(twin) app, act func(twin, *witness)) string {
	heard := make([][]string, len(twins))
	var running sync.WaitGroup
	for i, tw := range twins {
		running.Go(func() {
			t.Run(tw.name, func(t *testing.T) {
				c := start(t, appOf(tw), devcluster.Options{}).witness()
				act(tw, c)
				heard[i] = append(c.heard, "the end")
			})
		})
	}
	if running.Wait(); t.Failed() {
		t.FailNow()
	}
	for i, tw := range twins {
		for j, answer := range heard[i] {
			if answer != heard[0][j] {
				t.Fatalf("step %d of the first twin was %.1500s\nand with %s it was %.1500s", j, heard[0][j], tw.name, answer)
			}
		}
	}
	return strings.Join(heard[0], "\n")
}

// Each of these asks whether the column COL of a hidden row is 'm-100', or near it. In the first twin it is.
var guesses = []string{
	`"related": {"r": {"from": TABLE, "where": {"and": [PIN, [COL, "=", "m-100"]]}}}`,
	`"related": {"r": {"from": TABLE, "where": {"and": [PIN, [COL, "<=", "p"]]}}}`,
	`"related": {"r": {"from": TABLE, "where": {"and": [PIN, [COL, "like", "m%"]]}}}`,
	`"related": {"r": {"from": TABLE, "where": {"and": [PIN, [COL, "ilike", "%M-1%"]]}}}`,
	`"related": {"r": {"from": TABLE, "where": PIN, "order": [[COL, "asc"]], "limit": 3}}`,
	`"related": {"r": {"from": TABLE, "where": PIN, "order": [[COL, "desc"]], "after": {COL: "p"}, "limit": 1}}`,
	`"related": {"r": {"from": TABLE, "where": PIN, "on": {COL: "guess"}}}`,
	`"related": {"r": {"from": TABLE, "where": PIN, "on": {COL: "guess"}, "aggregate": ["count"]}}`,
	`"related": {"r": {"from": TABLE, "where": PIN, "group": [COL], "aggregate": ["max", "id"]}}`,
	`"where": {"not": {"exists": {"from": TABLE, "where": PIN, "on": {COL: "guess"}}}}`,
	`"where": {"exists": {"from": TABLE, "where": {"and": [PIN, [COL, ">", "l"]]}}}`,
}

// rootGuesses guess at the root of a query, where that can decide whether the user shares a view with others. The
// relations are the user's own either way, and one of them has the root's rows again.
var rootGuesses = []string{
	`{"from": TABLE, "where": {"and": [PIN, [COL, "<=", "p"]]}, ` + ownRelations + `}`,
	`{"from": TABLE, "where": PIN, "order": [[COL, "asc"]], "limit": 3, ` + ownRelations + `}`,
}

const ownRelations = `"related": {"marks": {"from": "mark", "limit": LIMIT},
	"again": {"from": TABLE, "where": ["org", "=", {"auth": "sub"}]}}`

// everyGuess makes each guess of each table and column: once of a single hidden row, and once of all 2,000.
func everyGuess(guesses []string) (all []string) {
	for _, guess := range guesses {
		for _, pin := range []string{`["id", "in", [1, 5, 100]]`, "true"} {
			for _, table := range guardedTables {
				for _, column := range probedColumns {
					fill := strings.NewReplacer("TABLE", `"`+table.name+`"`, "COL", `"`+column+`"`, "PIN", pin)
					all = append(all, fill.Replace(guess))
				}
			}
		}
	}
	return all
}

// findEdge returns the greatest limit below 200 with which a query is answered. It searches outwards from a likely one.
func (c *witness) findEdge(likely int, withLimit func(int) string) int {
	answered, refused := 0, 200
	for limit, step := likely, 1; refused-answered > 1; step *= 2 {
		if limit <= answered || limit >= refused {
			limit = (answered + refused) / 2
		}
		id := c.open(withLimit(limit))
		if c.states[id].State == protocol.Complete {
			answered, limit = limit, limit+step
		} else {
			refused, limit = limit, limit-step
		}
		c.close(id)
	}
	return answered
}

func padded(table, guess string) func(limit int) string {
	return func(limit int) string { return fmt.Sprintf(`{"from": %q, "limit": %d, %s}`, table, limit, guess) }
}

func ballast(table string) func(limit int) string { return padded(table, `"order": [["id", "desc"]]`) }

func withMarks(rootGuess string) func(limit int) string {
	return func(limit int) string { return strings.Replace(rootGuess, "LIMIT", fmt.Sprint(limit), 1) }
}

const edgeRows = 100

// guessedApp has 5 readable rows in each guarded table, and 2,000 hidden ones, of which the first is long.
func guessedApp(tw twin) app {
	declarations := []string{ballast("pad")(200), ballast("wide")(200)}
	for _, guess := range everyGuess(guesses) {
		declarations = append(declarations, padded("pad", guess)(200), padded("wide", guess)(200))
	}
	for _, guess := range everyGuess(rootGuesses) {
		declarations = append(declarations, withMarks(guess)(200))
	}
	a := twinApp(edgeRows, declarations)
	for _, table := range guardedTables {
		a.ddl += fmt.Sprintf(`INSERT INTO %s SELECT v, n, 1, v, v
			FROM unnest('{a, b, q, r, s}'::text[]) WITH ORDINALITY t(v, n);`, table.name)
		if !tw.absent {
			a.ddl += fmt.Sprintf(`INSERT INTO %s SELECT '%s-' || n, n, %s, '%s-' || n, '%s-' || n,
				CASE n WHEN 100 THEN repeat('x', %s) END FROM generate_series(100, 2099) n;`,
				table.name, tw.choose("key", "m", "z"), tw.choose("org", "9", "8"), tw.choose("indexed", "m", "z"),
				tw.choose("plain", "m", "z"), tw.choose("filler", "80000", "1"))
		}
	}
	a.ddl += reshare
	return a
}

// useUpBudget opens queries until the user has room left only for one query of edgeRows short rows.
func (c *witness) useUpBudget() {
	room := c.open(ballast("pad")(edgeRows))
	for _, table := range []string{"wide", "pad"} {
		for edge := c.findEdge(0, ballast(table)); edge > 0; edge = c.findEdge(edge, ballast(table)) {
			c.open(ballast(table)(edge))
		}
	}
	c.close(room)
}

// The client pads each guess with readable rows until it is refused. If a hidden row counted towards a budget, even as
// one row, the edge would lie elsewhere in a twin where the guess is wrong.
func TestARefusalDoesNotTellAHiddenValue(t *testing.T) {
	t.Parallel()
	// Each edge lies below some limit if the budget was reached, and not merely the end of the table.
	atEachEdge := func(budget string, guesses []string, below int, find func(c *witness, guess string, likely int) int) {
		t.Run(budget, func(t *testing.T) {
			t.Parallel()
			compareTwins(t, guessedApp, func(_ twin, c *witness) {
				edge, reached := 0, 0
				for _, guess := range guesses {
					if edge = find(c, guess, edge); edge > 0 && edge <= below {
						reached++
					}
				}
				if reached < len(guesses)/2 {
					c.Errorf("only %d of %d guesses came to the edge", reached, len(guesses))
				}
			})
		})
	}
	atEachEdge("a query's rows", everyGuess(guesses), edgeRows, func(c *witness, guess string, likely int) int {
		return c.findEdge(likely, padded("pad", guess))
	})
	atEachEdge("a query's own rows", everyGuess(rootGuesses), edgeRows, func(c *witness, guess string, likely int) int {
		return c.findEdge(likely, withMarks(guess))
	})
	atEachEdge("a query's bytes", everyGuess(guesses[:2]), 32, func(c *witness, guess string, likely int) int {
		return c.findEdge(likely, padded("wide", guess))
	})
	atEachEdge("a user's total", everyGuess(guesses), edgeRows-10, func(c *witness, guess string, likely int) int {
		if len(c.states) == 0 {
			c.useUpBudget()
		}
		defer c.close(c.open(padded("pad", guess)(10)))
		return c.findEdge(likely, ballast("pad"))
	})
}
