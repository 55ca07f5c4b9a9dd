package project

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// ColumnEditor writes into a configuration file which columns are synced. It adds to a table's "columns" only those
// that are synced already, and those that it is asked to.
type ColumnEditor struct {
	file   string
	config *config.Config
	tables []schema.TableColumns
	fresh  bool
}

// EditColumns reads a configuration, and its tables' columns. A fresh database is one that was made just for this, and
// so cannot tell which columns of a table without a list are new.
func EditColumns(ctx context.Context, configFile, url string, fresh bool) (*ColumnEditor, error) {
	c, err := config.LoadWithoutSecrets(configFile)
	if err != nil {
		return nil, err
	}
	db, err := pg.New(url, c.UpstreamTables(), quiet)
	if err != nil {
		return nil, err
	}
	tables, err := inspect.ReadColumns(ctx, db)
	return &ColumnEditor{file: configFile, config: c, tables: tables, fresh: fresh}, err
}

// Notices returns a sentence for each table whose columns need a decision or an update.
func (e *ColumnEditor) Notices() []string { return columnNotices(e.tables, "") }

func columnNotices(tables []schema.TableColumns, flags string) (notices []string) {
	var unlisted []string
	for _, t := range tables {
		if t.Unlisted {
			unlisted = append(unlisted, t.Table)
		}
		if len(t.Waiting) > 0 {
			notices = append(notices, t.Need(flags).String())
		}
		if t.Renamed || t.Lapsed != nil {
			notices = append(notices, fmt.Sprintf(
				"The configuration names a column of %s that was renamed or dropped. Run: levada columns update%s", t.Table, flags))
		}
	}
	if unlisted != nil {
		notices = append(notices, fmt.Sprintf(`These tables need a list of "columns" before you deploy them: %s. Run: levada columns update%s`,
			strings.Join(unlisted, ", "), flags))
	}
	return notices
}

// Name syncs or excludes columns, each given as TABLE.COLUMN. It returns a line for each list that it has changed.
func (e *ColumnEditor) Name(names []string, sync bool) (changes []string, _ error) {
	concerned := map[string]bool{}
	for _, name := range names {
		t, column := e.take(name)
		switch {
		case t == nil:
			return nil, fmt.Errorf("no table in %s has the column %q: write TABLE.COLUMN as Postgres spells it, "+
				"and run its migration first", e.file, name)
		case !sync:
			t.Excluded = append(t.Excluded, column)
		case e.config.Tables[t.Table].SyncNewColumns && !slices.Contains(e.config.Tables[t.Table].Exclude, column):
			return nil, fmt.Errorf(`%s has "sync_new_columns", so it cannot have a list: take that out of %s, and run this again`,
				t.Table, e.file)
		default:
			t.Synced = append(t.Synced, column)
		}
		concerned[t.Table] = true
	}
	return e.write(func(table string) bool { return concerned[table] })
}

// Update gives every table the lists of what is synced and excluded now, by the present names.
func (e *ColumnEditor) Update() (changes []string, _ error) {
	return e.write(func(string) bool { return true })
}

// take removes a column from whichever list has it. Its table is nil if there is none.
func (e *ColumnEditor) take(name string) (_ *schema.TableColumns, column string) {
	for i := range e.tables {
		t := &e.tables[i]
		column, ours := strings.CutPrefix(name, t.Table+".")
		for _, list := range []*[]string{&t.Waiting, &t.Synced, &t.Excluded, &t.Strayed} {
			if place := slices.Index(*list, column); ours && place >= 0 {
				*list = slices.Delete(*list, place, place+1)
				return t, column
			}
		}
	}
	return nil, ""
}

func (e *ColumnEditor) write(concerns func(table string) bool) (changes []string, err error) {
	edited := e.config
	set := func(table, setting string, was, names []string) {
		if err == nil && !slices.Equal(slices.Sorted(slices.Values(was)), slices.Sorted(slices.Values(names))) {
			edited, err = edited.WithList(table, setting, names)
			changes = append(changes, fmt.Sprintf("%s now has %q: [%s]", table, setting, strings.Join(names, ", ")))
		}
	}
	for i, t := range e.tables {
		if !concerns(t.Table) {
			continue
		}
		was := e.config.Tables[t.Table]
		if !was.SyncNewColumns {
			if e.fresh && was.Columns == nil {
				return nil, fmt.Errorf(`%s has no "columns" yet, so only its database knows which are synced: `+
					"give --upstream the URL of Postgres that levada dev prints", t.Table)
			}
			set(t.Table, "columns", was.Columns, t.Synced)
		} else { // without a list, a name that has gone from here may still guard another database
			t.Excluded = append(t.Excluded, slices.DeleteFunc(slices.Clone(was.Exclude), func(name string) bool {
				return slices.Contains(t.Excluded, name) || slices.Contains(t.Synced, name) || t.Renamed
			})...)
		}
		set(t.Table, "exclude", was.Exclude, t.Excluded)
		e.tables[i].Renamed, e.tables[i].Unlisted, e.tables[i].Lapsed = false, false, nil
	}
	if err == nil {
		_, err = update(e.file, edited.Text())
	}
	return changes, err
}
