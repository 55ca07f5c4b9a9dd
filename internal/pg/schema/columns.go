package schema

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// Admission is the part of a note that says which columns may be synced. Only levada.admit decides that, and
// sql/50-columns.sql describes the fields.
type Admission struct {
	Admitted map[string]string `json:"admitted,omitzero"`
	Excluded map[string]string `json:"excluded,omitempty"`
	Lapsed   []string          `json:"lapsed,omitempty"`
	Strayed  []strayed         `json:"strayed,omitempty"`
	Guarded  bool              `json:"guarded"`
	Withheld []string          `json:"renamed,omitempty"`
}

// inferAdmitted completes the note in a state that a tailer of installation 26 has stored. Such tailers take turns with
// ours during a rolling upgrade, and keep only Withheld.
func (n *Note) inferAdmitted() {
	if n.Admitted != nil || n.Wanted == nil {
		return
	}
	n.Admitted, n.Guarded = map[string]string{}, true
	for _, c := range n.Shape.Columns {
		listed := n.Wanted.Columns == nil || slices.Contains(n.Wanted.Columns, c.Name)
		if listed && !slices.Contains(n.Wanted.Exclude, c.Name) && !slices.Contains(n.Withheld, c.Name) {
			n.Admitted[c.Name] = c.Name
		}
	}
}

func (a *Admission) admits(column string) bool { return a.Admitted[column] != "" }

func (a *Admission) Waits(column string) bool { return !a.admits(column) && a.Excluded[column] == "" }

// knowsAs reports whether a name in the configuration stands for a column, which may have been renamed or dropped since.
func (a *Admission) knowsAs(name string, t *TableShape) bool {
	_, found := t.column(func(c ColumnShape) bool {
		return c.Name == name || a.Admitted[c.Name] == name || a.Excluded[c.Name] == name
	})
	return found || slices.Contains(a.Lapsed, name)
}

// strayed names the columns that have a family's hidden values, although the family does not list them.
type strayed struct {
	Family []string `json:"family"`
	Names  []string `json:"names"`
}

// reaches reports whether a column has such values, or is computed from them.
func (s strayed) reaches(c ColumnShape) bool {
	hasValues := func(name string) bool { return slices.Contains(s.Names, name) }
	return hasValues(c.Name) || slices.ContainsFunc(c.Sources, hasValues)
}

// exposes is reaches, but false while the table lacks one of the family's columns, since the table is closed then.
func (s strayed) exposes(c ColumnShape, t *TableShape) bool {
	return s.reaches(c) && !slices.ContainsFunc(s.Family, func(name string) bool { return t.Named(name).Number == 0 })
}

// refuseUnnamed fails for the tables of which levada.admit would take every column, although nobody has asked for that.
func refuseUnnamed(ctx context.Context, db *pg.DB, conn *pgx.Conn) error {
	var names []string
	for _, t := range db.Wanted {
		if t.Unnamed {
			names = append(names, t.Name)
		}
	}
	err := conn.QueryRow(ctx, `select array(select unnest($1::text[]) except select name from levada.shelved
		except select name from levada.synced where note->'wanted' <> 'null' and note ? 'admitted' order by 1)`, names).Scan(&names)
	if err != nil || len(names) == 0 {
		return err
	}
	return pg.SetupError(`these tables have no list of "columns", and this database has never synced them, so it cannot tell ` +
		"which of their columns are secret: " + strings.Join(names, ", ") + ". Run levada columns update --upstream URL, " +
		"with a database that syncs them if you have one, and read the lists that it writes. " +
		"Or, to sync every column that they have now, pass --all-columns or set LEVADA_ALL_COLUMNS=true")
}

// TableColumns sorts a table's columns by what a configuration makes of them. It has their present names.
type TableColumns struct {
	Table                     string
	Synced, Excluded, Waiting []string
	// Strayed has the columns that no list names, and that have a family's hidden values under another name.
	Strayed []string
	// Renamed says that the configuration knows one of the columns by a former name, which a new database would lack.
	Renamed bool
	// Lapsed has the listed names of columns that have been dropped, which a new database would lack too.
	Lapsed []string
	// Unlisted says that the configuration neither lists the columns nor asks for all, which a new database would refuse.
	Unlisted bool
}

func (n *Note) Columns() TableColumns {
	t := TableColumns{Table: n.Wanted.Name, Lapsed: n.Lapsed, Unlisted: len(n.Wanted.Columns) == 0 && !n.Wanted.SyncNewColumns}
	for _, c := range n.Shape.Columns {
		switch {
		case n.Waits(c.Name) && slices.Contains(n.Names.Passed, c.Name): // a list would not help
			continue
		case n.Waits(c.Name):
			t.Waiting = append(t.Waiting, c.Name)
			continue
		case !n.admits(c.Name):
			t.Excluded = append(t.Excluded, c.Name)
		case !slices.Contains(n.Wanted.Columns, c.Name) && slices.ContainsFunc(n.Strayed, func(s strayed) bool { return s.reaches(c) }):
			t.Strayed = append(t.Strayed, c.Name)
		default:
			t.Synced = append(t.Synced, c.Name)
		}
		t.Renamed = t.Renamed || n.Admitted[c.Name] != c.Name && n.Excluded[c.Name] != c.Name
	}
	return t
}

var plainWord = regexp.MustCompile(`^\w[\w.]*$`)

// arguments returns columns as levada columns takes them from a shell.
func arguments(table string, columns ...string) string {
	words := make([]string, len(columns))
	for i, column := range columns {
		words[i] = shellWord(table + "." + column)
	}
	return strings.Join(words, " ")
}

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func whyWaiting(table, column string) string {
	return "it waits for the configuration to name it: run levada columns sync " + arguments(table, column)
}

// Need tells of the columns that wait, of which there must be some. Each command that it gives ends in flags.
func (t TableColumns) Need(flags string) pg.Need {
	names := arguments(t.Table, t.Waiting...)
	return pg.Need{Warning: true, Why: "These columns are not synced until the configuration names them: " + names,
		Command: fmt.Sprintf("levada columns sync %s (or, to keep them from clients, levada columns never %[1]s)", names+flags)}
}
