package schema

import (
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row"
)

// FirstRollsVersion is the earliest pg.InstallVersion whose notes have Names as they now are.
const FirstRollsVersion = 43

// RenumberSQL notes each table that has no note since an upgrade or a restore, so that its next rename can be followed.
const RenumberSQL = `select levada.renote(name, '{}', false) from levada.synced where note->'wanted' <> 'null'
		and (note->'names'->'place' = (select levada.catalog_name()) and note->'names' ? 'parts') is not true order by name;
	select levada.settle_table_names(null)`

// Names is the part of a note that says what apps mean by the names that they may know. sql/52-names.sql describes the fields.
type Names struct {
	roll
	Former  [][2]string     `json:"former,omitempty"`
	Labels  map[string]roll `json:"labels,omitempty"`
	Tables  []string        `json:"tables,omitempty"`
	Rival   *uint32         `json:"rival,omitempty"`
	Usurped bool            `json:"usurped,omitempty"`
}

// roll is what nodes need of the one in sql/51-successors.sql.
type roll struct {
	Type     string   `json:"type,omitempty"`
	Passed   []string `json:"passed,omitempty"`
	Replaced []string `json:"replaced,omitempty"`
	Borrowed []string `json:"borrowed,omitempty"`
}

// awaitsAnswer is what clients are told of a name that has passed on.
var awaitsAnswer = row.Absence{
	Reason: "a migration has given a name that apps know to something else, and it waits for levada apply --reassign", Passing: true,
}

// addTo tells a table and its columns of their former names.
func (n *Names) addTo(t *row.Table) {
	for _, pair := range n.Former {
		if column := t.Column(pair[1]); column >= 0 {
			t.Columns[column].Formerly = append(t.Columns[column].Formerly, pair[0])
		}
	}
	for i := range t.Columns {
		c := &t.Columns[i]
		c.Replaced = slices.Contains(n.Replaced, c.Name) || len(n.Labels[c.Name].Replaced) > 0
		c.Borrowed = slices.Contains(n.Borrowed, c.Name)
	}
	if len(n.Tables) > 0 {
		t.Formerly = n.Tables
	}
}

// Questions returns the names that have passed on, as --reassign takes them.
func (n *Note) Questions() (names []string) {
	if n.Wanted == nil || n.Shape.OID == 0 {
		return nil
	} else if n.Names.Rival != nil {
		names = append(names, n.Wanted.Name)
	}
	for _, column := range n.stopped() {
		if slices.Contains(n.Names.Passed, column) {
			names = append(names, n.Wanted.Name+"."+column)
		}
		for _, label := range n.Names.Labels[column].Passed {
			names = append(names, n.Names.Labels[column].Type+"."+label)
		}
	}
	return names
}

// stopped returns the columns that nothing may use, since their name or one of their labels has passed on.
func (n *Note) stopped() (columns []string) {
	for _, c := range n.Shape.Columns {
		if slices.Contains(n.Names.Passed, c.Name) || n.admits(c.Name) && len(n.Names.Labels[c.Name].Passed) > 0 {
			columns = append(columns, c.Name)
		}
	}
	return columns
}

// stoppedAbsences explains those columns.
func (n *Note) stoppedAbsences() map[string]row.Absence {
	lacks := map[string]row.Absence{}
	for _, column := range n.stopped() {
		lacks[column] = awaitsAnswer
	}
	return lacks
}

// showsStopped reports whether an app that asks for whole rows would expect a stopped column in them.
func (n *Note) showsStopped() bool {
	return slices.ContainsFunc(n.stopped(), func(column string) bool {
		return n.admits(column) || slices.Contains(n.Wanted.Columns, column) || n.Wanted.Columns == nil && n.Excluded[column] != column
	})
}

// Questions is the names that wait for the operator's word, in all tables.
type Questions []string

// QuestionsIn gathers those of some notes.
func QuestionsIn(notes ...Note) (all Questions) {
	for _, n := range notes {
		all = append(all, n.Questions()...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Flags returns those that say yes to all of them.
func (q Questions) Flags() (flags string) {
	for _, name := range q {
		flags += " --reassign " + shellWord(name)
	}
	return flags
}

// Need tells the operator of the questions, of which there must be some.
func (q Questions) Need() pg.Need {
	return pg.Need{
		Why: "A migration has given these names to another column, table or label, so all that uses them waits: " + strings.Join(q, ", ") +
			". Rename the new owner, unless every app and every queued write that uses such a name, or an earlier one for the " +
			"same thing, may reach it. If they may",
		Command: "levada apply" + q.Flags(),
	}
}

// withFormer has whatever uses a column's former name wait for that column, while it is away for the moment.
func (n *Names) withFormer(lacks map[string]row.Absence) map[string]row.Absence {
	all := maps.Clone(lacks)
	for _, pair := range n.Former {
		if lacks[pair[1]].Passing {
			all[pair[0]] = lacks[pair[1]]
		}
	}
	return all
}

// explainFormerNames has whatever uses a table's former name wait for that table, while it is away for the moment.
func (s *State) explainFormerNames(lacks map[string]row.Absence) {
	for _, e := range s.Entries {
		for _, name := range e.Note.Names.Tables {
			if other := s.Entries[name]; e.Served == nil && e.Absence.Passing && (other == nil || other.Note.Wanted == nil) {
				lacks[name] = row.Absence{Reason: "it was renamed, and is not served under its new name yet", Passing: true}
			}
		}
	}
}
