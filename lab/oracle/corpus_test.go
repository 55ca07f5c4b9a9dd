package oracle

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/lab/oracle/sim"
	"github.com/levada-sync/levada/protocol"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func openPostgres(t *testing.T, url string) *pgsql.Postgres {
	t.Helper()
	pg, err := pgsql.NewPostgres(t.Context(), pgtest.Connect(t, url))
	if err != nil {
		t.Fatal(err)
	}
	return pg
}

// corpus is one file of testdata/corpus.
type corpus struct {
	cases.Case
	enums     map[string][]string
	rows      []cases.Change
	bound     cases.Binding
	questions []pgsql.Question
	expected  []string
	lines     []int
}

func readCorpus(t *testing.T, path string) *corpus {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	c := &corpus{Case: cases.Case{Rules: object{}, Families: map[string][]cases.Family{}}, enums: map[string][]string{}}
	for i, line := range strings.Split(string(text), "\n") {
		if err := c.read(line, i+1); err != nil {
			t.Fatalf("%s:%d: %v", path, i+1, err)
		}
	}
	return c
}

func (c *corpus) read(line string, number int) error {
	word, rest, _ := strings.Cut(line, " ")
	words := strings.Fields(rest)
	switch word {
	case "", "#":
	case "enum":
		c.enums[words[0]] = words[1:]
	case "table":
		key := slices.Index(words, "key")
		table := &cases.Table{Name: words[0], Key: words[key+1:]}
		for _, column := range words[1:key] {
			column, nullable := strings.CutSuffix(column, "?")
			name, typeName, _ := strings.Cut(column, ":")
			table.Columns = append(table.Columns, cases.Column{Name: name, Type: typeName, Labels: c.enums[typeName], Nullable: nullable})
		}
		c.Tables, c.Rules[table.Name] = append(c.Tables, table), true
	case "family":
		table := c.Tables[len(c.Tables)-1].Name
		c.Families[table] = append(c.Families[table], cases.Family{Columns: words})
	case "row":
		return c.readRow(words[0], rest[strings.Index(rest, "["):])
	case "params":
		c.bound.Params = nil
		return cases.Decode([]byte(rest), &c.bound.Params)
	case "claims":
		c.bound.Claims = nil
		return cases.Decode([]byte(rest), &c.bound.Claims)
	case "query":
		c.questions = append(c.questions, pgsql.Question{Commits: 1, Binding: c.bound})
		return cases.Decode([]byte(rest), &c.questions[len(c.questions)-1].Query)
	case "=>":
		c.expected, c.lines = append(c.expected, rest), append(c.lines, number)
	default:
		return os.ErrInvalid
	}
	return nil
}

func (c *corpus) readRow(name, list string) error {
	var literals []any
	err := cases.Decode([]byte(list), &literals)
	table, values := c.Tables[len(c.Tables)-1], object{}
	for i, v := range literals {
		values[table.Columns[i].Name] = v
	}
	r := cases.NewModel(&c.Case).Record(table, values)
	r.Label = name
	c.rows = append(c.rows, cases.Change{Table: table, New: r})
	return err
}

// clientAnswer gives every row to a real client, and has it answer the question.
func (c *corpus) clientAnswer(t *testing.T, q pgsql.Question) string {
	schema, now := c.Schema(), time.Unix(0, 0)
	patch, records := protocol.Patch{First: true, Reset: true, Version: 1}, []*cases.Record{}
	for _, inserted := range c.rows {
		id := schema.Table(inserted.Table.Name).ID
		for _, sent := range reference.New(&c.Case, nil, cases.Binding{}).SentWhole(inserted.New) {
			patch.Puts, patch.PutCount = patch.Puts.Append(id, sent.Cells), patch.PutCount+1
			patch.Digest += protocol.Hash(id, sent.Cells)
		}
		records = append(records, inserted.New)
	}
	text, id := schema.Public()
	whole, _ := replica.New(text)
	if _, err := whole.Compile(cases.Encode(q.Query), cases.RawValues(q.Params), cases.RawValues(q.Claims)); err != nil {
		return "error"
	}
	welcome, _ := protocol.Marshal(&protocol.Welcome{Client: "c", Epoch: "e", SchemaID: id, Schema: text})
	client := core.New(core.Config{Addrs: []string{"node"}, Rand: rand.New(rand.NewPCG(1, 1))}, now)
	client.SetToken(now, sim.Sign(q.Claims))
	socket := client.Take().Socket
	client.Connected(now, socket)
	client.Receive(now, socket, welcome, false)
	client.Receive(now, socket, patch.Append(nil), true)
	if _, err := client.Open(cases.Encode(q.Query), cases.RawValues(q.Params)); err != nil {
		t.Fatal(err)
	}
	effects := client.Take()
	if effects.Hangup != nil {
		t.Fatal(effects.Hangup)
	}
	labelOf := func(r replica.Row) string { return reference.LabelAmong(records, r) }
	return sim.Render(effects.Changed[0].Result.Rows, labelOf)
}

func TestCorpus(t *testing.T) {
	paths, _ := filepath.Glob("../../testdata/corpus/*.txt")
	if len(paths) == 0 {
		t.Fatal("the corpus is missing")
	}
	pg := openPostgres(t, pgtest.DatabaseWith(t, localpg.ByteOrder))
	for _, path := range paths {
		c := readCorpus(t, path)
		if len(c.expected) != len(c.questions) {
			t.Fatalf("%s: each query needs one expectation", path)
		}
		for i, q := range c.questions {
			if got := c.clientAnswer(t, q); got != c.expected[i] {
				t.Errorf("%s:%d: the client says %q", path, c.lines[i], got)
			}
			if c.expected[i] == "error" {
				continue
			}
			q.Of = &c.Case
			got, err := pg.Answers(t.Context(), &c.Case, [][]cases.Change{c.rows}, []pgsql.Question{q})
			if err != nil || got[0] != c.expected[i] {
				t.Errorf("%s:%d: Postgres says %q, %v", path, c.lines[i], got, err)
			}
		}
	}
}
