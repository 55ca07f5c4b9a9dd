package systemtest

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

var (
	namesSeed  = flag.Int("names-seed", 0, "the first seed of TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord")
	namesSeeds = flag.Int("names-seeds", 4, "how many it tries; odd ones have no event triggers")
)

const namesDDL = `create type state as enum ('a', 'b');
	create table one (id int primary key, is_1 int, status state, a int, b int, c int);
	create table two (id int primary key, is_2 int);
	insert into one (id) values (1); insert into two values (1)`

const remakeEnum = `do $$ begin execute format('create type next as enum (%s)',
		(select string_agg(quote_literal(label), ',') from unnest(enum_range(null::state)) label)); end $$;
	alter table one alter status type next using status::text::next; drop type state; alter type next rename to state`

var spareNames = []string{"a", "b", "c", "d", "e"}

// nameSpace is the columns of the table one, or the labels of its enum. Each has a number that the test has given it.
type nameSpace struct {
	prefix  string         // of a name, for --reassign
	holders map[string]int // as in the catalog
	meant   map[string]int // what some app means by each name: the first that it was served for, or the operator's choice
	stopped map[string]bool
	later   map[string][]string // for each former name, those that its part has had since
}

func newNameSpace(prefix string, holders map[string]int) nameSpace {
	return nameSpace{prefix, holders, map[string]int{}, map[string]bool{}, map[string][]string{}}
}

func (s *nameSpace) exists(part int) bool {
	return slices.Contains(slices.Collect(maps.Values(s.holders)), part)
}

// commit is the manual's rule. It takes the names that the operator reassigns.
func (s *nameSpace) commit(answers ...string) {
	handed := func(name string) bool {
		holder, part := s.holders[name], s.meant[name]
		return holder != 0 && part != 0 && holder != part && (!s.exists(part) && !s.stopped[name] || slices.Contains(answers, s.prefix+name))
	}
	meant, stopped := maps.Clone(s.meant), map[string]bool{}
	for name, part := range s.meant {
		if heir := slices.IndexFunc(s.later[name], handed); heir >= 0 {
			part, s.later[name] = s.holders[s.later[name][heir]], s.later[name][:heir+1]
		}
		holder := s.holders[name]
		stopped[name] = holder != 0 && holder != part && (s.exists(part) || s.stopped[name]) && !slices.Contains(answers, s.prefix+name)
		if meant[name] = part; holder != 0 && !stopped[name] {
			meant[name], s.later[name] = holder, nil
		} else if answers != nil && !s.exists(part) { // an apply forgets what was dropped
			if s.later[name] = nil; holder == 0 {
				delete(meant, name)
			}
		}
		for now, holder := range s.holders {
			if holder == meant[name] && now != name {
				s.later[name] = append(slices.DeleteFunc(s.later[name], func(had string) bool { return had == now }), now)
			}
		}
	}
	s.meant, s.stopped = meant, stopped
}

// waits reports whether a name has passed on, or a later one of the same part.
func (s *nameSpace) waits(name string) bool {
	return s.stopped[name] || slices.ContainsFunc(s.later[name], func(later string) bool { return s.stopped[later] })
}

func (s *nameSpace) pick(rng *rand.Rand, held bool) (name string, found bool) {
	names := slices.DeleteFunc(slices.Clone(spareNames), func(name string) bool { return (s.holders[name] != 0) != held })
	if len(names) == 0 {
		return "", false
	}
	return names[rng.IntN(len(names))], true
}

type namesWorld struct {
	*harness.Fixture
	rng             *rand.Rand
	columns, labels nameSpace
	lastColumn      int // as Postgres numbers them
	tables          []pg.Table
	ruled           int  // the column that the read rule was applied for
	swapped         bool // the tables have each other's names, of which the operator has said nothing
	triggered       bool
	history         []string
}

// rename returns the SQL that renames one part, or that swaps two.
func (w *namesWorld) rename(s *nameSpace, format string) string {
	from, found := s.pick(w.rng, true)
	to, free := s.pick(w.rng, w.rng.IntN(3) == 0)
	if !found || !free || from == to {
		return ""
	} else if s.holders[to] != 0 {
		s.holders[from], s.holders[to] = s.holders[to], s.holders[from]
		return fmt.Sprintf(format, from, "t") + fmt.Sprintf(format, to, from) + fmt.Sprintf(format, "t", to)
	}
	s.holders[to] = s.holders[from]
	delete(s.holders, from)
	return fmt.Sprintf(format, from, to)
}

func (w *namesWorld) statement() string {
	switch w.rng.IntN(8) {
	case 0:
		if name, found := w.columns.pick(w.rng, true); found && len(w.columns.holders) > 1 {
			delete(w.columns.holders, name)
			return "alter table one drop " + name + ";"
		}
	case 1, 2:
		if name, free := w.columns.pick(w.rng, false); free {
			w.lastColumn++
			w.columns.holders[name] = w.lastColumn
			return "alter table one add " + name + " int;"
		}
	case 3:
		return w.rename(&w.labels, "alter type state rename value '%s' to '%s';")
	default:
		return w.rename(&w.columns, "alter table one rename %s to %s;")
	}
	return ""
}

// apply lists some of the columns, rules by one, and answers some of the questions.
func (w *namesWorld) apply() {
	listed := []string{"id", "is_1", "status"}
	ruled, _ := w.columns.pick(w.rng, true)
	for _, name := range spareNames {
		if w.columns.holders[name] != 0 && (name == ruled || w.rng.IntN(4) > 0) {
			listed = append(listed, name)
		}
	}
	answers := []string{}
	for _, s := range []*nameSpace{&w.columns, &w.labels} {
		for _, name := range spareNames {
			if w.rng.IntN(3) > 0 {
				answers = append(answers, s.prefix+name)
			}
		}
		s.commit(answers...)
	}
	w.tables[0].Columns, w.tables[0].Rules = listed, json.RawMessage(fmt.Sprintf(`{"read": [%q, "=", 1]}`, ruled))
	w.ruled, w.history = w.columns.holders[ruled], append(w.history, fmt.Sprint("apply ", listed, " by ", ruled, " with ", answers))
	applyNames(w.Fixture, w.tables, answers...)
	w.Verify()
	for _, name := range listed[3:] {
		if one := w.Schema.Table("one"); !w.columns.stopped[name] && (one.Column(name) < 0 || one.Columns[one.Column(name)].Replaced) {
			w.Fatalf("%s is not as the apply asked: %s", name, w.Schema.Text())
		}
	}
}

func (w *namesWorld) step() {
	var sql string
	switch draw := w.rng.IntN(12); {
	case w.swapped || draw == 0:
		sql, w.swapped = "alter table one rename to t; alter table two rename to one; alter table t rename to two", !w.swapped
	case draw < 4:
		w.apply()
		return
	default:
		for range 1 + w.rng.IntN(3) {
			sql += w.statement()
		}
		if w.triggered && w.rng.IntN(4) == 0 { // only an event trigger can see a rename that comes before this
			sql += remakeEnum
		}
	}
	w.history = append(w.history, sql)
	w.Exec(sql, "select levada.note()")
	w.columns.commit()
	w.labels.commit()
	w.CatchUp()
	if one := w.Schema.Backfilled().TableCalled("one"); one != nil { // which writes go by, also while it is hidden
		for _, name := range spareNames {
			if w.columns.waits(name) && !one.Lacks[name].Passing {
				w.Fatalf("a write to %s would not wait: %s", name, w.Schema.Text())
			}
		}
	}
	w.Verify()
}

func (w *namesWorld) check() {
	one := w.Schema.TableCalled("one")
	if w.swapped {
		if one != nil || w.Schema.TableCalled("two") != nil || !w.Schema.Lacks["one"].Passing {
			w.Fatalf("the tables have swapped names, and the schema is %s", w.Schema.Text())
		}
		return
	}
	var asked []string
	for _, s := range []*nameSpace{&w.columns, &w.labels} {
		for _, name := range spareNames {
			if s.stopped[name] {
				asked = append(asked, s.prefix+name)
			}
		}
	}
	if got := questions(w.Fixture); !slices.Equal(got, asked) {
		w.Fatalf("it asks about %v, and not about %v", got, asked)
	}
	for _, name := range spareNames {
		isMeant := func(c row.Column) bool { return c.Attnum == w.columns.meant[name] }
		switch column := one.ColumnCalled(name); {
		case w.columns.waits(name) && (column >= 0 || !one.Lacks[name].Passing):
			w.Fatalf("what uses %s does not wait", name)
		case column >= 0 && w.columns.meant[name] != 0 && one.Columns[column].Attnum != w.columns.meant[name]:
			w.Fatalf("%s has reached column %d, and not %d", name, one.Columns[column].Attnum, w.columns.meant[name])
		case column < 0 && !w.columns.waits(name) && slices.ContainsFunc(one.Columns, isMeant):
			w.Fatalf("%s has lost its column", name)
		case column >= 0:
			w.columns.meant[name] = one.Columns[column].Attnum
		}
		if label := w.labels.holders[name]; label != 0 && w.labels.meant[name] == 0 {
			w.labels.meant[name] = label
		}
	}
	if labelPassed := strings.Contains(fmt.Sprint(asked), "state."); labelPassed != (one.Column("status") < 0) {
		w.Fatalf("it asks about %v, and serves %s", asked, harness.ColumnsOf(one))
	}
	if rule := permit.BookOf(w.Schema, nil).ReadRule(one); rule != nil && one.Columns[rule.Own[0]].Attnum != w.ruled {
		w.Fatalf("the rule for column %d reads column %d", w.ruled, one.Columns[rule.Own[0]].Attnum)
	}
}

// Apps of every age resolve names by the schema, so the test asks each schema about every name that any app could know.
func TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for seed := *namesSeed; seed < *namesSeed+*namesSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := namesWorld{
				rng: rand.New(rand.NewPCG(uint64(seed), 0)), lastColumn: 6, ruled: 4, triggered: seed%2 == 0,
				columns: newNameSpace("one.", map[string]int{"a": 4, "b": 5, "c": 6}),
				labels:  newNameSpace("state.", map[string]int{"a": 1, "b": 2}),
				tables: []pg.Table{
					{Name: "one", Columns: []string{"id", "is_1", "status", "a", "b"}, Rules: json.RawMessage(`{"read": ["a", "=", 1]}`)},
					{Name: "two", Columns: []string{"id", "is_2"}},
				},
			}
			w.Fixture = harness.FollowOwnServer(t, w.triggered, namesDDL, w.tables)
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(w.history, "\n"))
				}
			}()
			for w.check(); len(w.history) < 30; w.check() {
				w.step()
			}
		})
	}
}
