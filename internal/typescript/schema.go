// Package typescript writes the schema that @levada/client takes its types from, and reads the queries and rules that
// an app declares in TypeScript.
//
// The schema's text depends on the catalog alone, so it can be committed and compared. Any goroutine may call
// anything here.
package typescript

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/upstream"
)

const preamble = `// Written by levada generate. Run that again after a migration, and add relations of your own with withRelations.
import { defineSchema } from "@levada/client";

// prettier-ignore
export const schema = defineSchema({
`

// Schema returns a TypeScript module.
func Schema(c *upstream.Catalog) []byte {
	text, related := bytes.NewBufferString(preamble), relations(c)
	for _, t := range c.Schema.Tables[row.LedgerTable+1:] {
		fmt.Fprintf(text, "  %s: {\n    key: %s,\n    columns: {\n", Property(t.Name), list(keyColumns(t)))
		for _, column := range t.Columns {
			fields := typeFields(&column.Type)
			if column.Nullable {
				fields += ", nullable: true"
			}
			if column.Generated {
				fields += ", generated: true"
			}
			if sql, has := c.Defaults[t.ID][column.Name]; has {
				fields += ", default: " + defaultValue(&column.Type, sql)
			}
			fmt.Fprintf(text, "      %s: { %s },\n", Property(column.Name), fields)
		}
		if len(related[t]) > 0 {
			text.WriteString("    },\n    relations: {\n")
		}
		for _, r := range related[t] {
			fmt.Fprintf(text, "      %s: { %s },\n", Property(r.name), relationFields(r))
		}
		text.WriteString("    },\n  },\n")
	}
	text.WriteString("});\n")
	return text.Bytes()
}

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
		{"fold", string(t.Fold)}, {"collation", t.Collation}, {"compares", string(t.Compares)}, {"namespace", t.Namespace},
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

func relationFields(r relation) string {
	pairs := make([]string, len(r.columns))
	for i, column := range r.columns {
		pairs[i] = Property(r.targetColumns[i]) + ": " + Quote(column)
	}
	fields := fmt.Sprintf("table: %s, on: { %s }", Quote(r.target.Name), strings.Join(pairs, ", "))
	if r.one {
		fields += ", one: true"
	}
	if r.via != nil {
		fields += ", via: { " + relationFields(*r.via) + " }"
	}
	return fields
}

// constant matches how Postgres prints one. It puts anything computed in brackets, or after a function's name.
var constant = regexp.MustCompile(`^(?:(true|false|[\d.]+)|'((?:[^']|'')*)'::[^':]+)$`)

// defaultValue gives a constant as a literal, for optimistic inserts to show, and "true" for what only Postgres knows.
func defaultValue(t *row.Type, sql string) string {
	match := constant.FindStringSubmatch(sql)
	if match == nil {
		return "true"
	}
	literal := match[1] + strings.ReplaceAll(match[2], "''", "'")
	switch {
	case t.Kind == row.Array && literal == "{}":
		literal = "[]"
	case t.Kind != row.Bool && t.Kind != row.JSON:
		literal = Quote(literal)
	}
	cell, err := t.ParseJSON([]byte(literal))
	if err != nil {
		return "true"
	}
	if t.Name != "int8" { // a JavaScript number would round that
		literal = string(t.AppendJSON(nil, cell))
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
