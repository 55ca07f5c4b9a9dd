package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// compile opens Tallyboard's queries with the real compiler, and by filling values into what the first open gave.
func compile(folder string) {
	tables := []*row.Table{row.Ledger()}
	kinds := map[string]row.Type{
		"bigint": {Kind: row.Int, Name: "int8"}, "smallint": {Kind: row.Int, Name: "int2"}, "text": {Kind: row.Text, Name: "text"},
		"boolean": {Kind: row.Bool, Name: "bool"}, "timestamptz": {Kind: row.Timestamp, Name: "timestamptz"},
	}
	for _, m := range regexp.MustCompile(`(?s)CREATE TABLE (\w+) \((.*?)\n\);`).FindAllStringSubmatch(string(must(os.ReadFile(folder+"/schema.sql"))), -1) {
		t := &row.Table{Name: m[1], Key: []int{0, 1}[:1+strings.Count(m[2], "PRIMARY KEY (")]}
		for _, c := range regexp.MustCompile(`(?m)^  ([a-z_]+) +([a-z]+)(.*)`).FindAllStringSubmatch(m[2], -1) {
			t.Columns = append(t.Columns, row.Column{Name: c[1], Type: kinds[c[2]], Nullable: len(t.Columns) >= len(t.Key) && !strings.Contains(c[3], "NOT NULL")})
		}
		tables = append(tables, t)
	}
	var workload struct{ Rules, Queries json.RawMessage }
	var texts query.Values
	must(0, json.Unmarshal(must(os.ReadFile(folder+"/workload.json")), &workload))
	must(0, json.Unmarshal(workload.Queries, &texts))
	var rules map[string]query.Values
	must(0, json.Unmarshal(workload.Rules, &rules))
	for _, verbs := range rules {
		delete(verbs, "write")
	}
	workload.Rules = must(json.Marshal(rules))
	schema := row.NewSchema(tables)
	compiler, declared := query.NewCompiler(schema, must(query.ParseRules(schema, workload.Rules))), must(declare.Parse(schema, workload.Queries))
	compiler.Policy = declared.Policy(false, nil)

	const clients = 5000
	sources := []string{"sub", "home", "project", "label", "issue"}
	type client struct {
		values query.Values
		fact   query.Fact
	}
	compiled := func(user *query.User, c client, text []byte) []query.Form {
		request := must(user.Request(text, c.values))
		must(0, user.Admit(request))
		found := must(user.Compile(request))
		var facts []query.Fact
		for _, gate := range found.Gates {
			if facts = append(facts, query.Holds); gate.Kind == query.ValueSet {
				facts[len(facts)-1] = c.fact
			}
		}
		parts, common := found.Parts(facts)
		if common != nil {
			parts = append(parts, common.Parts...)
		}
		return append(found.Gates, parts...)
	}
	value := func(dst row.Row, c client, source int) row.Row {
		if source == len(sources) {
			return append(dst, c.fact...)
		}
		var room [8]byte
		return dst.Append(row.AppendInt(room[:0], must(strconv.ParseInt(strings.Trim(string(c.values[sources[source]]), `"`), 10, 64))))
	}
	all := make([]client, clients)
	for i := range all {
		first := 100 + rand.IntN(1<<20)
		all[i] = client{query.Values{}, query.Fact(storetest.IntRow(first, first+1, first+2, first+3))}
		for _, name := range sources {
			all[i].values[name] = fmt.Appendf(nil, `"%d"`, 100+rand.IntN(1<<20))
			if i >= clients/2 { // values that are often equal, to each other or to a literal
				all[i].values[name] = fmt.Appendf(nil, `"%d"`, rand.IntN(3))
				all[i].fact = query.Fact(storetest.IntRow([]int{0, 1, 2}[:rand.IntN(4)]...))
			}
		}
	}
	type slot struct {
		source  int
		literal row.Cell
	}
	var names []string
	var firsts [][]query.Form
	var programs [][][]slot
	for name, text := range texts {
		forms := compiled(compiler.For(all[0].values), all[0], text)
		program := make([][]slot, len(forms))
		for i, form := range forms {
			for rest := form.Key.ArgsRow(); len(rest) > 0; {
				s := slot{source: -1}
				s.literal, rest = rest.Next()
				for source := range len(sources) + 1 {
					if string(value(nil, all[0], source)) == string(s.literal) {
						s.source = source
					}
				}
				program[i] = append(program[i], s)
			}
		}
		names, firsts, programs = append(names, name), append(firsts, forms), append(programs, program)
	}
	var args, cell row.Row
	fill := func(slots []slot, c client) row.Row {
		args = args[:0]
		for _, s := range slots {
			if s.source >= 0 {
				cell = value(cell[:0], c, s.source)
				s.literal = row.Cell(cell)
			}
			args = args.Append(s.literal)
		}
		return args
	}
	for _, half := range [][]client{all[:clients/2], all[clients/2:]} {
		wrong, patterns := 0, map[string]bool{}
		for _, c := range half {
			for q, name := range names {
				forms := compiled(compiler.For(c.values), c, texts[name])
				same := len(forms) == len(firsts[q])
				for i, form := range forms {
					same = same && form.Key.Shape == firsts[q][i].Key.Shape && form.Key.Args == string(fill(programs[q][i], c))
					name += form.Key.Shape.Value()
				}
				if patterns[name] = true; !same {
					wrong++
				}
			}
		}
		fmt.Println(len(patterns), "patterns of shapes; filling in without guards is wrong for", wrong, "of", len(half)*len(names))
	}
	runtime.LockOSThread()
	debug.SetGCPercent(-1)
	for range 3 {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		began, opens := threadTime(), clients/2*len(names)
		for _, c := range all[:clients/2] {
			user := compiler.For(c.values)
			for _, name := range names {
				compiled(user, c, texts[name])
			}
		}
		middle := threadTime()
		runtime.ReadMemStats(&after)
		for _, c := range all[:clients/2] {
			for q, name := range names {
				must(compiler.Request(texts[name], c.values))
				must(declared.Check(texts[name], c.values))
				for _, slots := range programs[q] {
					fill(slots, c)
				}
			}
		}
		fmt.Printf("an open: compiled %d ns and %d B of garbage; filled in %d ns\n",
			int(middle-began)/opens, int(after.TotalAlloc-before.TotalAlloc)/opens, int(threadTime()-middle)/opens)
	}
}
