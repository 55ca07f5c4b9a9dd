package project

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/dev/typescript"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

// A Reloader carries each edit along this chain:
//
//	SQL files ─▶ Postgres's catalog ─▶ the types ─▶ the modules ─▶ the configuration ─▶ in force in Postgres
//
// Each link looks at its own inputs, and runs whether or not an earlier one failed. So a mistake leaves the last good
// rules in force, and it can be mended in any of the files, in any order.
type Reloader struct {
	Upstream string
	Private  bool              // Upstream is made from the project's SQL
	Say      func(news string) // hears of each thing that the Reloader does

	sql, drizzle, modules, applied watched
	names                          *typescript.Drizzle // the outcome of drizzle
	tables                         map[string]int64    // the OIDs of those that Postgres had at the last look; nil before the first
	unreadable                     []string            // what noticeUnreadable found last
	columns                        []string            // what columnNotices did
}

// watched is the outcome of some work, with the files that it read as they were then.
type watched struct {
	stamps map[string]string
	err    error
}

// stamp changes when a file is saved, made or removed.
func stamp(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.ModTime().UnixNano(), info.Size())
}

// redo runs the work if one of the given files is new to it, or any file that it read last time has changed. It returns
// the latest outcome.
func (w *watched) redo(files []string, work func(read func(path string)) error) error {
	isNew := func(path string) bool { _, known := w.stamps[path]; return !known }
	stale := w.stamps == nil || slices.ContainsFunc(files, isNew)
	for path, old := range w.stamps {
		stale = stale || stamp(path) != old
	}
	if stale {
		w.stamps = map[string]string{}
		read := func(path string) { w.stamps[path] = stamp(path) }
		for _, path := range files {
			read(path)
		}
		w.err = work(read)
	}
	return w.err
}

// Reload brings everything up to date, and returns all that is wrong now. When nothing has changed, it only looks at
// the catalog. Before a node runs, inForce is false: a node applies its configuration itself when it starts.
func (r *Reloader) Reload(ctx context.Context, inForce bool) error {
	p, err := Open(ConfigFile)
	if err != nil {
		return err
	}
	migrated := r.migrate(ctx, p)
	generated := r.generate(ctx, p)
	declared := r.modules.redo(slices.Concat(p.Modules, []string{ConfigFile}), func(read func(string)) error {
		defer r.noticeUnreadable()
		return declare(ctx, p, read)
	})
	if generated != nil { // running the modules may have mended the configuration
		generated = r.generate(ctx, p)
	}
	if generated == nil {
		generated = r.resume(ctx, inForce)
	}
	if generated != nil || !inForce {
		return errors.Join(migrated, generated, declared)
	}
	// A migration changes the types, and may make rules fit that did not.
	ran := false
	applied := r.applied.redo([]string{ConfigFile, p.Types}, func(func(string)) error { ran = true; return r.apply(ctx) })
	if applied != nil {
		r.applied = watched{} // Postgres may only have been away
	} else if ran { // the rules may fit by a migration that came after the types were written
		generated = r.generate(ctx, p)
	}
	if applied == nil {
		applied = ReassignAll(ctx, r.Upstream) // a swap of names need not change the types
	}
	return errors.Join(migrated, generated, declared, applied)
}

// ReassignAll lets every name mean whatever has it now, since no older app uses a developer's or a test's database.
func ReassignAll(ctx context.Context, upstream string) error {
	db, err := pg.New(upstream, nil, quiet)
	if err != nil || seal.CheckInstalledIn(ctx, db) != nil { // a reset is under way
		return err
	}
	return install.ReassignAll(ctx, db)
}

func (r *Reloader) migrate(ctx context.Context, p config.Project) error {
	if !r.Private {
		return nil
	}
	files, err := sqlFiles(p.SQL)
	if err != nil {
		return err
	}
	return r.sql.redo(files, func(func(string)) error {
		ran, err := Migrate(ctx, r.Upstream, p.SQL)
		if len(ran) > 0 {
			r.Say("Ran " + strings.Join(ran, ", ") + ".")
		}
		return err
	})
}

func (r *Reloader) generate(ctx context.Context, p config.Project) error {
	c, err := config.LoadWithoutSecrets(ConfigFile)
	if err != nil {
		return err
	}
	err = r.drizzle.redo([]string{ConfigFile, p.Drizzle}, func(read func(string)) (err error) {
		r.names, err = ReadDrizzle(ctx, p, read)
		return err
	})
	if err != nil {
		return err
	}
	catalog, err := ReadCatalog(ctx, r.Upstream, c.UpstreamTables())
	if err != nil {
		return err
	}
	flags := ""
	if r.Private { // the environment does not lead to it
		flags = " --upstream '" + r.Upstream + "'"
	}
	r.sayOnce(&r.columns, columnNotices(catalog.Columns, flags))
	types, err := typesOf(catalog, r.names, p.Types)
	if err != nil || p.Types == "" {
		return err
	}
	changed, err := update(p.Types, types)
	if changed && err == nil {
		r.Say("Updated " + p.Types + ".")
	}
	return errors.Join(err, r.noticeNewTables(ctx, c))
}

// noticeNewTables names each table that a migration adds, since syncing it is the developer's choice. A synced table that
// was dropped and made again, as when a database is reset, has the same types but needs the configuration applied again.
func (r *Reloader) noticeNewTables(ctx context.Context, c *config.Config) error {
	db, err := pg.New(r.Upstream, nil, quiet)
	if err != nil {
		return err
	}
	tables, err := inspect.PublicTables(ctx, db)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		_, synced := c.Tables[name]
		switch {
		case r.tables == nil || r.tables[name] == tables[name]:
		case synced:
			r.applied = watched{}
		case r.tables[name] == 0 && !bookkeeping.MatchString(name):
			r.Say(fmt.Sprintf(`The table %s is new. To sync it, add %q: {} to "tables" in %s, and run levada columns update.`,
				name, name, ConfigFile))
		}
	}
	r.tables = tables
	return nil
}

// declare writes what the modules export into the configuration.
func declare(ctx context.Context, p config.Project, read func(path string)) error {
	declarations, err := typescript.Evaluate(ctx, p.Modules, func(path string) {
		read(path)
		read(filepath.Dir(path)) // which changes when a missing import is made
	})
	if err != nil {
		return err
	}
	text, err := textfile.Read(ConfigFile) // only now, so that an edit made while the modules ran is kept
	if err != nil {
		return err
	}
	if text, err = declarations.WriteInto(text); err != nil {
		return fmt.Errorf("%s: %w", ConfigFile, err)
	}
	_, err = update(ConfigFile, text)
	read(ConfigFile)
	return err
}

// open reads the configuration as the node of levada dev does.
func (r *Reloader) open() (*config.Config, *pg.DB, error) {
	c, err := config.LoadWithoutSecrets(ConfigFile)
	if err != nil {
		return nil, nil, err
	}
	c.AllColumns = true
	db, err := pg.New(r.Upstream, c.UpstreamTables(), quiet)
	return c, db, err
}

func (r *Reloader) apply(ctx context.Context) error {
	c, db, err := r.open()
	if err != nil {
		return err
	}
	if err := seal.CheckInstalledIn(ctx, db); err != nil { // only the node or resume may install
		return fmt.Errorf("waiting for a reset or a restore to end: %w", err)
	}
	installation := install.New(db)
	installation.Release.WithdrawAll, installation.Reassign.All = true, true
	applied, err := installation.Apply(ctx, c.CheckRules)
	if err == nil && len(applied.Tables) > 0 {
		r.Say("Applied the changes to " + strings.Join(applied.Tables, ", ") + ".")
	}
	return err
}

// noticeUnreadable says each of the configuration's unreadable relations once.
func (r *Reloader) noticeUnreadable() {
	c, err := config.LoadWithoutSecrets(ConfigFile)
	if err != nil {
		return // generate reports it
	}
	r.sayOnce(&r.unreadable, unreadableRelations(c))
}

// sayOnce says those of the present warnings that were not among the last.
func (r *Reloader) sayOnce(last *[]string, warnings []string) {
	for _, warning := range warnings {
		if !slices.Contains(*last, warning) {
			r.Say(warning)
		}
	}
	*last = warnings
}

// unreadableRelations warns of each declared query that starts at a table which some user may read, and goes on to one
// which nobody may. That is easy to miss for the junction of a many-to-many relation, which the query never names.
func unreadableRelations(c *config.Config) (warnings []string) {
	var rules map[string]struct{ Read any }
	_ = json.Unmarshal(c.Rules, &rules) // their form is checked when they are applied
	denied := func(table string) bool {
		_, synced := c.Tables[table]
		return synced && (rules[table].Read == nil || rules[table].Read == false)
	}
	for name, text := range c.Queries {
		var query map[string]any
		_ = json.Unmarshal(text, &query) // likewise
		if start, _ := query["from"].(string); denied(start) {
			continue
		}
		for _, table := range tablesIn(query) {
			if denied(table) {
				warnings = append(warnings, fmt.Sprintf(
					"The query %s reads %s, which no rule lets anyone read. Until one does, the query finds no rows there.", name, table))
			}
		}
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

// tablesIn returns every "from" in a part of a query's JSON.
func tablesIn(part any) (tables []string) {
	switch part := part.(type) {
	case map[string]any:
		if table, ok := part["from"].(string); ok {
			tables = append(tables, table)
		}
		for _, inner := range part {
			tables = append(tables, tablesIn(inner)...)
		}
	case []any:
		for _, inner := range part {
			tables = append(tables, tablesIn(inner)...)
		}
	}
	return tables
}

// StartupSettings returns the part of a configuration that a node reads only when it starts, in a form to compare.
func StartupSettings(configText []byte) string {
	var settings map[string]any
	_ = json.Unmarshal(configText, &settings) // the caller has parsed it
	maps.DeleteFunc(settings, func(name string, _ any) bool {
		return slices.Contains([]string{"tables", "rules", "queries", "project"}, name)
	})
	return fmt.Sprint(settings)
}
