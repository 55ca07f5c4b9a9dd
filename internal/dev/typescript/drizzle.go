package typescript

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/row"
)

//go:embed drizzle.js
var describeDrizzle string

// Drizzle has the names that an app's Drizzle schema gives to tables, columns and relations. Postgres's catalog stays the
// truth about what exists, and whatever the schema does not mention keeps its own name. A nil Drizzle renames nothing.
type Drizzle struct {
	specifier string // by which the generated module imports the schema's types
	tables    []drizzleTable
}

type drizzleTable struct {
	Export, SQLName string
	Columns         []drizzleColumn
	Relations       []struct {
		Name, Target         string // Target is another table's Export
		Fields, TargetFields []string
		One                  bool
	}
}

type drizzleColumn struct {
	Field, SQLName string
	// Implicit says that the schema gives no name in SQL. Drizzle then derives one by its option "casing", which is set
	// elsewhere, so the column is matched without regard to case and underscores.
	Implicit bool
}

// ReadDrizzle runs a module that exports Drizzle tables. The generated module will be the file out. For read, see Evaluate.
func ReadDrizzle(ctx context.Context, module, out string, read func(path string)) (*Drizzle, error) {
	text, err := run(ctx, module, describeDrizzle, read)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", module, err)
	}
	d := &Drizzle{}
	if json.Unmarshal(text, &d.tables) != nil || len(d.tables) == 0 {
		return nil, fmt.Errorf("%s exports no pgTable: name the module that exports all of your Drizzle tables", module)
	}
	d.specifier, err = specifier(out, module)
	return d, err
}

// specifier ends in .js or the like, which the compiler resolves to the TypeScript file under all its settings.
func specifier(importer, module string) (string, error) {
	folder, err := filepath.Abs(filepath.Dir(importer))
	if err != nil {
		return "", err
	}
	if module, err = filepath.Abs(module); err != nil {
		return "", err
	}
	path, err := filepath.Rel(folder, module)
	if path = filepath.ToSlash(path); !strings.HasPrefix(path, "../") {
		path = "./" + path
	}
	return typeScriptExtension.ReplaceAllString(path, ".${1}js"), err
}

var typeScriptExtension = regexp.MustCompile(`\.([cm]?)tsx?$`)

func (d *Drizzle) table(sqlName string) *drizzleTable {
	if d == nil {
		return nil
	}
	if i := slices.IndexFunc(d.tables, func(t drizzleTable) bool { return t.SQLName == sqlName }); i >= 0 {
		return &d.tables[i]
	}
	return nil
}

// Table returns the app's name for a table.
func (d *Drizzle) Table(sqlName string) string {
	if t := d.table(sqlName); t != nil {
		return t.Export
	}
	return sqlName
}

// Column returns the app's name for a column.
func (d *Drizzle) Column(table, sqlName string) string {
	t := d.table(table)
	if t == nil {
		return sqlName
	}
	loosely := func(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }
	i := slices.IndexFunc(t.Columns, func(c drizzleColumn) bool { return c.SQLName == sqlName })
	if i < 0 {
		i = slices.IndexFunc(t.Columns, func(c drizzleColumn) bool { return c.Implicit && loosely(c.SQLName) == loosely(sqlName) })
	}
	if i < 0 {
		return sqlName
	}
	return t.Columns[i].Field
}

// checkNames fails if two synced tables, or two columns of one, would get the same name.
func (d *Drizzle) checkNames(tables []*row.Table) error {
	owners := map[[2]string]string{}
	claim := func(table, name, sqlName string) error {
		if other, taken := owners[[2]string{table, name}]; taken {
			return fmt.Errorf("%s and %s would both be called %s: name both in your Drizzle schema", other, sqlName, name)
		}
		owners[[2]string{table, name}] = sqlName
		return nil
	}
	for _, t := range tables {
		if err := claim("", d.Table(t.Name), t.Name); err != nil {
			return err
		}
		for _, column := range t.Columns {
			if err := claim(t.Name, d.Column(t.Name, column.Name), t.Name+"."+column.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

var afterUnderscore = regexp.MustCompile(`_[a-z]`)

// relationName spells a derived relation's name as the table's other fields are spelled.
func (d *Drizzle) relationName(t *row.Table, name string) string {
	if d.table(t.Name) == nil {
		return name
	}
	return afterUnderscore.ReplaceAllStringFunc(name, func(pair string) string { return strings.ToUpper(pair[1:]) })
}

// relations returns those that the Drizzle schema declares for a table, between synced columns.
func (d *Drizzle) relations(c *inspect.Catalog, t *row.Table) (all []relation) {
	declaring := d.table(t.Name)
	if declaring == nil {
		return nil
	}
	for _, r := range declaring.Relations {
		i := slices.IndexFunc(c.Schema.Tables, func(t *row.Table) bool { return d.table(t.Name) != nil && d.Table(t.Name) == r.Target })
		if i < 0 {
			continue
		}
		target := c.Schema.Tables[i]
		key := inspect.ForeignKey{Columns: d.sqlColumns(t, r.Fields), TargetColumns: d.sqlColumns(target, r.TargetFields)}
		if joinable(key, t, target) {
			all = append(all, relation{name: r.Name, target: target, columns: key.Columns, targetColumns: key.TargetColumns, one: r.One})
		}
	}
	return all
}

// sqlColumns gives "" for a field that is not synced.
func (d *Drizzle) sqlColumns(t *row.Table, fields []string) []string {
	names := make([]string, len(fields))
	for _, column := range t.Columns {
		if i := slices.Index(fields, d.Column(t.Name, column.Name)); i >= 0 {
			names[i] = column.Name
		}
	}
	return names
}
