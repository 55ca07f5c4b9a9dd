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
	"github.com/levada-sync/levada/protocol"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func openPostgres(t *testing.T, url string) *Postgres {
	t.Helper()
	pg, err := NewPostgres(t.Context(), pgtest.Connect(t, url))
	if err != nil {
		t.Fatal(err)
	}
	return pg
}

// corpus is one file of testdata/corpus.
type corpus struct {
	Case
	enums     map[string][]string
	rows      []change
	bound     binding
	questions []question
	expected  []string
	lines     []int
}

func readCorpus(t *testing.T, path string) *corpus {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	c := &corpus{Case: Case{Rules: object{}, Families: map[string][]Family{}}, enums: map[string][]string{}}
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
		table := &Table{Name: words[0], Key: words[key+1:]}
		for _, column := range words[1:key] {
			column, nullable := strings.CutSuffix(column, "?")
			name, typeName, _ := strings.Cut(column, ":")
			table.Columns = append(table.Columns, Column{name, typeName, c.enums[typeName], nullable})
		}
		c.Tables, c.Rules[table.Name] = append(c.Tables, table), true
	case "family":
		table := c.Tables[len(c.Tables)-1].Name
		c.Families[table] = append(c.Families[table], Family{Columns: words})
	case "row":
		return c.readRow(words[0], rest[strings.Index(rest, "["):])
	case "params":
		c.bound.params = nil
		return decode([]byte(rest), &c.bound.params)
	case "claims":
		c.bound.claims = nil
		return decode([]byte(rest), &c.bound.claims)
	case "query":
		c.questions = append(c.questions, question{commits: 1, binding: c.bound})
		return decode([]byte(rest), &c.questions[len(c.questions)-1].query)
	case "=>":
		c.expected, c.lines = append(c.expected, rest), append(c.lines, number)
	default:
		return os.ErrInvalid
	}
	return nil
}

func (c *corpus) readRow(name, list string) error {
	var literals []any
	err := decode([]byte(list), &literals)
	table, values := c.Tables[len(c.Tables)-1], object{}
	for i, v := range literals {
		values[table.Columns[i].Name] = v
	}
	r := newModel(&c.Case).record(table, values)
	r.label = name
	c.rows = append(c.rows, change{table: table, new: r})
	return err
}

// clientAnswer gives every row to a real client, and has it answer the question.
func (c *corpus) clientAnswer(t *testing.T, q question) string {
	schema, now := c.schema(), time.Unix(0, 0)
	patch, records := protocol.Patch{First: true, Reset: true, Version: 1}, []*record{}
	for _, inserted := range c.rows {
		id := schema.Table(inserted.table.Name).ID
		for _, sent := range newReference(&c.Case, nil, binding{}).sentWhole(inserted.new) {
			patch.Puts, patch.PutCount = patch.Puts.Append(id, sent.cells), patch.PutCount+1
			patch.Digest += protocol.Hash(id, sent.cells)
		}
		records = append(records, inserted.new)
	}
	text, id := schema.Public()
	whole, _ := replica.New(text)
	if _, err := whole.Compile(encode(q.query), rawValues(q.params), rawValues(q.claims)); err != nil {
		return "error"
	}
	welcome, _ := protocol.Marshal(&protocol.Welcome{Client: "c", Epoch: "e", SchemaID: id, Schema: text})
	client := core.New(core.Config{Addrs: []string{"node"}, Rand: rand.New(rand.NewPCG(1, 1))}, now)
	client.SetToken(now, sign(q.claims))
	socket := client.Take().Socket
	client.Connected(now, socket)
	client.Receive(now, socket, welcome, false)
	client.Receive(now, socket, patch.Append(nil), true)
	if _, err := client.Open(encode(q.query), rawValues(q.params)); err != nil {
		t.Fatal(err)
	}
	effects := client.Take()
	if effects.Hangup != nil {
		t.Fatal(effects.Hangup)
	}
	labelOf := func(r replica.Row) string { return labelAmong(records, r) }
	return render(effects.Changed[0].Result.Rows, labelOf)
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
			q.of = &c.Case
			got, err := pg.answers(t.Context(), &c.Case, [][]change{c.rows}, []question{q})
			if err != nil || got[0] != c.expected[i] {
				t.Errorf("%s:%d: Postgres says %q, %v", path, c.lines[i], got, err)
			}
		}
	}
}
