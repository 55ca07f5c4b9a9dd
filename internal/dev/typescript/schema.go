// Package typescript writes the schema that @levada/client takes its types from, and reads the queries and rules that
// an app declares in TypeScript.
//
// The schema's text depends on the catalog and the app's Drizzle schema alone, so it can be committed and compared. Any goroutine may call
// anything here.
package typescript

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/row"
)

const heading = "// Written by levada generate. Run that again after a migration, and add relations of your own with withRelations.\n"

// Schema returns a TypeScript module, whose names and types follow d if that is not nil. Relations keep the names that
// they have in earlier, the module that it replaces, which may be empty.
func Schema(c *inspect.Catalog, d *Drizzle, earlier []byte) ([]byte, error) {
	tables, related := c.Schema.Tables[row.LedgerTable+1:], relations(c)
	if err := d.checkNames(tables); err != nil {
		return nil, err
	}
	var body, rowTypes bytes.Buffer
	var misnamed error
	had := readMeanings(earlier)
	for _, t := range tables {
		named, err := nameRelations(d, t, d.relations(c, t), related[t], had[Property(d.Table(t.Name))])
		misnamed = errors.Join(misnamed, err)
		writeTable(&body, c, d, t, named)
		if name := d.Table(t.Name); d.table(t.Name) != nil {
			fmt.Fprintf(&rowTypes, "  %s: (typeof drizzle)[%s][\"$inferSelect\"];\n", Property(name), Quote(name))
		}
	}
	if misnamed != nil {
		return nil, misnamed
	}
	if rowTypes.Len() == 0 {
		return fmt.Appendf(nil, plainModule, &body), nil
	}
	return fmt.Appendf(nil, drizzleModule, Quote(d.specifier), &body, &rowTypes), nil
}

const plainModule = heading + `import { defineSchema } from "@levada/client";

// prettier-ignore
export const schema = defineSchema({
%s});
`

// drizzleModule imports only types, so neither Drizzle nor the tables that are not synced reach a browser.
const drizzleModule = heading + `import { defineSchema, type WithTypes } from "@levada/client";
import type * as drizzle from %s;

// prettier-ignore
const synced = defineSchema({
%s});

// prettier-ignore
export const schema = synced as WithTypes<typeof synced, {
%s}>;
`

func writeTable(text *bytes.Buffer, c *inspect.Catalog, d *Drizzle, t *row.Table, related []relation) {
	fmt.Fprintf(text, "  %s: {\n", Property(d.Table(t.Name)))
	if d.Table(t.Name) != t.Name {
		fmt.Fprintf(text, "    sqlName: %s,\n", Quote(t.Name))
	}
	key := keyColumns(t)
	for i := range key {
		key[i] = d.Column(t.Name, key[i])
	}
	fmt.Fprintf(text, "    key: %s,\n    columns: {\n", list(key))
	for _, column := range t.Columns {
		name, fields := d.Column(t.Name, column.Name), typeFields(&column.Type)
		if name != column.Name {
			fields = "sqlName: " + Quote(column.Name) + ", " + fields
		}
		if column.Nullable {
			fields += ", nullable: true"
		}
		if column.Guarded {
			fields += ", guarded: true"
		}
		if column.ReadOnly() {
			fields += ", generated: true"
		}
		if column.Serial && column.Type.Kind == row.Int && slices.Contains(key, name) {
			fields += ", serial: true"
		}
		sql, hasDefault := c.Defaults[t.ID][column.Name]
		if hasDefault {
			fields += ", default: " + defaultValue(&column.Type, sql)
		}
		if c.Triggered[t.ID] && (hasDefault || column.Nullable) && !slices.Contains(key, name) {
			fields += ", triggered: true"
		}
		fmt.Fprintf(text, "      %s: { %s },\n", Property(name), fields)
	}
	if len(related) > 0 {
		text.WriteString("    },\n    relations: {\n")
	}
	for _, r := range related {
		fmt.Fprintf(text, "      %s: { %s },\n", Property(r.name), relationFields(d, t, r))
	}
	text.WriteString("    },\n  },\n")
}

// typeFields leaves out Lower. A client has that from its node before it has any row, a backend leaves ilike to
// Postgres, and the module would differ between a developer's database and one that has the C library's en_US.
func typeFields(t *row.Type) string {
	fields := fmt.Sprintf("kind: %s, name: %s", Quote(t.Kind.String()), Quote(t.Name))
	switch t.Kind {
	case row.Enum:
		fields += ", labels: " + list(t.Labels)
	case row.Array:
		fields += ", elem: { " + typeFields(t.Elem) + " }"
	}
	if t.Collated {
		fields += ", collated: true"
	}
	for _, trait := range [][2]string{
		{"fold", string(t.Fold.WithLetters(""))}, // which are known only once Levada is installed
		{"collation", t.Collation},
		{"compares", string(t.Compares)}, {"namespace", t.Namespace},
	} {
		if trait[1] != "" {
			fields += ", " + trait[0] + ": " + Quote(trait[1])
		}
	}
	if t.Width > 0 {
		fields += fmt.Sprint(", width: ", t.Width)
	}
	return fields
}

func relationFields(d *Drizzle, t *row.Table, r relation) string {
	joined := t
	if r.via != nil {
		joined = r.via.target
	}
	pairs := make([]string, len(r.columns))
	for i, column := range r.columns {
		pairs[i] = Property(d.Column(r.target.Name, r.targetColumns[i])) + ": " + Quote(d.Column(joined.Name, column))
	}
	fields := fmt.Sprintf("table: %s, on: { %s }", Quote(d.Table(r.target.Name)), strings.Join(pairs, ", "))
	if r.one {
		fields += ", one: true"
	}
	if r.via != nil {
		fields += ", via: { " + relationFields(d, t, *r.via) + " }"
	}
	return fields
}

// defaultValue gives a constant as a literal, for optimistic inserts to show, and "true" for what only Postgres knows.
func defaultValue(t *row.Type, sql string) string {
	literal, ok := cell.Constant(t, sql)
	if !ok {
		return "true"
	}
	return "{ value: " + literal + " }"
}

var identifier = regexp.MustCompile(`^[A-Za-z_$][\w$]*$`)

// Property spells a name as the key of an object.
func Property(name string) string {
	switch {
	case name == "__proto__": // bare or quoted, it would set the object's prototype
		return "[" + Quote(name) + "]"
	case identifier.MatchString(name):
		return name
	}
	return Quote(name)
}

// Member spells a name as what follows an object: .name, or ["a name"].
func Member(name string) string {
	if identifier.MatchString(name) {
		return "." + name
	}
	return "[" + Quote(name) + "]"
}

// Quote returns a string literal.
func Quote(text string) string {
	quoted, _ := json.Marshal(text) // cannot fail
	return string(quoted)
}

func list(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = Quote(text)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}
