package ivm

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// TestScripts runs the scripts in testdata, each of which takes one operator through a series of changes. Read them in
// the order list, exists, assert, gate, feed, common. After a deliberate change, run the test with -rewrite and read the diff.
//
// A script has these commands. The expected output follows each, after a line "----".
//
//	schema
//	  One line for each table, as "post: id* board rank", where a star marks the key. Every column is an integer.
//	  A line such as "index post: board rank-" adds an index, where a minus means descending. The rest is the read rules;
//	  without any, all rows are readable.
//	commit
//	  One line for each operation, as "insert post 1 7 30", "update post 1 7 35" or "delete post 1". The output says what
//	  became of each view that the commit reached.
//	open [user=N] [spare=N] [common]
//	  A query, which takes the place of the last. Its lists keep N spare rows. With common, it is run as a common view.
//	windows
//	  Shows the state of each list.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{T: t, version: 1}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			switch d.Cmd {
			case "schema":
				s.define(d.Input)
			case "commit":
				s.commit(d.Input)
			case "open":
				user, spare := 1, 0
				for name, value := range map[string]*int{"user": &user, "spare": &spare} {
					if d.HasArg(name) {
						d.ScanArgs(t, name, value)
					}
				}
				s.open(d.Input, user, spare, d.HasArg("common"))
			case "windows":
				s.showWindows()
			default:
				d.Fatalf(t, "there is no command %q", d.Cmd)
			}
			return s.out.String()
		})
	})
}

// script does for one query what packages hub and registry do for a node.
type script struct {
	*testing.T
	out      strings.Builder
	compiler *compile.Compiler
	store    *store.Store
	snapshot store.Snapshot
	version  uint64

	env           Env
	lookups, work int
	index         *route.Index[*scriptView]
	compiled      *compile.Compiled
	common        bool
	gates, parts  []*scriptView
}

type scriptView struct {
	View
	name  string
	owner route.Owner
	hits  []int
}

func (s *script) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *script) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *script) define(text string) {
	text, rules, hasRules := strings.Cut(text, "{")
	tables, readable := []*row.Table{row.Ledger()}, []string{}
	for line := range strings.Lines(text) {
		name, rest, _ := strings.Cut(line, ":")
		if name, isIndex := strings.CutPrefix(name, "index "); isIndex {
			t, index := tables[slices.IndexFunc(tables, func(t *row.Table) bool { return t.Name == name })], new(row.Index)
			for column := range strings.FieldsSeq(rest) {
				column, desc := strings.CutSuffix(column, "-")
				index.Order = append(index.Order, row.Sort{Column: t.Column(column), Desc: desc})
			}
			t.Indexes = append(t.Indexes, index)
			continue
		}
		tables = append(tables, storetest.IntTable(name, strings.Count(rest, "*"), strings.Fields(strings.ReplaceAll(rest, "*", ""))))
		readable = append(readable, fmt.Sprintf(`%q: {"read": true}`, name))
	}
	if !hasRules {
		rules = strings.Join(readable, ",") + "}"
	}
	schema := row.NewSchema(tables)
	parsed, err := permit.ParseRules(schema, []byte("{"+rules))
	s.must(err)
	s.compiler, s.store = compile.NewCompiler(schema, parsed), storetest.Open(s, schema)
	s.snapshot = s.store.Snapshot()
}

func (s *script) open(text string, user, spare int, common bool) {
	s.env = Env{
		Rows: rows.NewTable(rows.Hasher{}), MaxRows: 100, MaxBytes: 1 << 20, Tuning: Tuning{Spare: 1 + spare, Gathered: 3},
		Trace: func(*access.Source, access.Path) { s.lookups++ },
	}
	request, err := s.compiler.Request([]byte(text), nil)
	s.must(err)
	s.compiled, err = s.compiler.For(query.Values{"sub": fmt.Append(nil, user)}).Compile(request)
	s.must(err)
	s.index, s.common, s.gates, s.parts = route.NewIndex[*scriptView](16), common, nil, nil
	for _, form := range s.compiled.Gates {
		s.gates = append(s.gates, s.hydrate("gate", form, nil))
	}
	s.chooseParts()
}

func (s *script) facts() (facts []compile.Fact) {
	for _, gate := range s.gates {
		facts = append(facts, gate.result.Fact)
	}
	return facts
}

func (s *script) chooseParts() {
	for _, old := range s.parts {
		s.index.RemoveOwner(old.owner)
	}
	forms, common := s.compiled.Parts(s.facts())
	if s.parts = nil; s.common {
		forms = common.Parts
	}
	switch len(forms) {
	case 0:
		s.say("no row can pass, so the query has no view")
	case 1:
		s.parts = []*scriptView{s.hydrate("view", forms[0], nil)}
	default:
		shared := s.hydrate("shared part", forms[0], nil)
		s.parts = []*scriptView{shared, s.hydrate("personal part", forms[1], shared.result.Exports)}
	}
}

func (s *script) hydrate(name string, form compile.Form, feeds []rows.Set) *scriptView {
	v := &scriptView{View: NewView(NewPlan(form), form.Key.ArgsRow()), name: name}
	s.index.AddTemplates(v.plan.Routing.Templates, 1)
	s.run(v, "hydrated", v.Hydrate, Input{Feeds: feeds})
	return v
}

// Hit implements route.Watcher.
func (s *script) Hit(v *scriptView, changes route.Changes) int {
	v.hits = append(v.hits, changes.Change(0))
	return 1
}

// Passed implements route.Watcher.
func (s *script) Passed(*scriptView) {}

func (s *script) commit(text string) {
	var ops []row.Op
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		values := make([]int, len(words)-2)
		for i := range values {
			var err error
			values[i], err = strconv.Atoi(words[2+i])
			s.must(err)
		}
		kind := map[string]row.OpKind{"insert": row.Insert, "update": row.Update, "delete": row.Delete}[words[0]]
		ops = append(ops, storetest.IntOp(kind, s.compiler.Schema().Table(words[1]), values...))
	}
	s.version++
	tick, err := s.store.Apply([]row.Transaction{{Version: s.version, Ops: ops}})
	s.must(err)
	if s.snapshot = tick.Snapshot; s.index == nil {
		return
	}
	s.index.Route(&route.Batch{Changes: tick.Changes, Snapshot: tick.Snapshot}, s)
	repair := func(v *scriptView, feeds []rows.Set) (out Output) {
		in := Input{Feeds: feeds}
		for _, change := range slices.Compact(v.hits) {
			in.Changes = append(in.Changes, &tick.Changes[change])
		}
		if v.hits = nil; in.Changes != nil || feeds != nil {
			out = s.run(v, "repaired", v.Repair, in)
		}
		return out
	}
	facts := s.facts()
	for _, gate := range s.gates {
		repair(gate, nil)
	}
	if !slices.Equal(facts, s.facts()) {
		s.chooseParts()
		return
	}
	var feeds []rows.Set
	for _, part := range s.parts {
		if out := repair(part, feeds); out.ExportsChanged {
			feeds = out.Exports
		}
	}
	if s.out.Len() == 0 {
		s.say("no view is reached")
	}
}

// run hydrates or repairs a view, registers its routes, and says what has changed.
func (s *script) run(v *scriptView, verb string, f func(*Env, Input) Output, in Input) Output {
	before := v.result
	before.Retain()
	defer before.Release()
	in.Snapshot, s.lookups = s.snapshot.Reader(), 0
	out := f(&s.env, in)
	s.must(cmp.Or(out.Err, in.Snapshot.Close()))
	if s.work += out.Work; out.Routes.Replace {
		if v.owner != 0 {
			s.index.RemoveOwner(v.owner)
		}
		v.owner = s.index.NewOwner(v)
	}
	s.index.Add(v.owner, out.Routes.Keys)
	s.index.SetRange(v.owner, out.Routes.Range)

	if verb == "repaired" && s.lookups == 0 {
		verb += " without a lookup"
	}
	var lines []string
	rows.Diff(before.Rows, out.Rows, func(old, new rows.Row) {
		switch {
		case old.IsZero():
			lines = append(lines, s.row(new)+" enters")
		case new.IsZero():
			lines = append(lines, s.row(old)+" leaves")
		case !old.SameCells(new):
			lines = append(lines, s.row(old)+" becomes "+s.row(new))
		}
	})
	slices.Sort(lines)
	s.say("%s is %s", v.name, verb)
	for _, line := range append(lines, s.findings(v)...) {
		s.say("  %s", line)
	}
	return out
}

// findings describes what a view publishes besides rows.
func (s *script) findings(v *scriptView) (lines []string) {
	switch fact := v.result.Fact; {
	case v.lists == nil:
		return []string{"it has given up"}
	case v.plan.Kind == compile.CommonRows:
		var users []int
		for user := range 100 {
			key := v.plan.Lists[0].Query.Table.Type(0).AppendJoinKey([]byte{0}, storetest.IntRow(user).Cell(0))
			if !v.result.Mentions.Find(0, key).IsZero() {
				users = append(users, user)
			}
		}
		lines = append(lines, fmt.Sprint("it mentions the users ", users))
	case !v.plan.isGate():
	case fact == compile.Nothing:
		return []string{"it finds nothing"}
	case fact == compile.Something:
		return []string{"it finds a row"}
	default:
		return []string{"it finds the values " + cells(row.Row(fact))}
	}
	for _, set := range v.result.Exports {
		var values []string
		for m := range set.All() {
			values = append(values, cells(m.Row.Cells()))
		}
		slices.Sort(values)
		lines = append(lines, "it exports "+strings.Join(values, " "))
	}
	return lines
}

func (s *script) row(r rows.Row) string {
	if r.Table() == row.AggregateTable {
		return "the assertion of " + cells(row.Row(r.Cells().Cell(row.AggregateGroup)))
	}
	return s.compiler.Schema().Tables[r.Table()].Name + cells(r.Cells())
}

func cells(r row.Row) string {
	var values []string
	for len(r) > 0 {
		var value row.Cell
		value, r = r.Next()
		values = append(values, fmt.Sprint(value.Int()))
	}
	return "(" + strings.Join(values, " ") + ")"
}

func (s *script) showWindows() {
	for _, v := range s.parts {
		for number, n := range v.plan.Lists {
			var windows []string
			for i := range v.lists[number].windows {
				windows = append(windows, s.window(n, &v.lists[number], i))
			}
			slices.Sort(windows)
			s.out.WriteString(strings.Join(windows, ""))
		}
	}
}

func (s *script) window(n *Node, l *list, place int) string {
	w, text := &l.windows[place], n.Query.Table.Name
	for _, j := range n.Query.On {
		text += fmt.Sprintf(" with %s %d", n.Query.Table.Columns[j.Child].Name, w.parent.Cells().Cell(j.Parent).Int())
	}
	text += map[bool]string{true: ", to the end\n", false: ", and the copy may have more\n"}[w.complete]
	from, to := l.span(w)
	for i := from; i < to; i++ {
		e := l.entries[i]
		switch text += "  " + s.row(e.row); {
		case !e.shown:
			text += " is spare"
		case !e.passes:
			text += " fails"
		}
		for _, evidence := range l.evidenceAt(i) {
			if !isMention(evidence) {
				text += " because of " + s.row(evidence)
			}
		}
		text += "\n"
	}
	return text
}
