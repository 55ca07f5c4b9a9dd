package httpapi

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

type object = map[string]any

// OpenAPI describes the API that a node has for some declarations, in OpenAPI 3.0.
func OpenAPI(schema *row.Schema, declared *declare.Set) ([]byte, error) {
	paths := object{
		"/write":         object{"post": writeOperation("write", "Run row operations as one transaction.", opsSchema(schema))},
		"/mutate/{name}": object{"post": writeOperation("mutate", "Call a mutator, with the body as its arguments.", object{})},
	}
	for _, name := range declared.Names() {
		signature, err := declared.Signature(name)
		if err != nil {
			return nil, fmt.Errorf("queries.%s: %w", name, err)
		}
		answer, err := signature.Answer()
		if err != nil {
			return nil, fmt.Errorf("queries.%s: %w", name, err)
		}
		paths["/query/"+url.PathEscape(name)] = object{"get": readOperation(name, signature, answer)}
	}
	text, err := json.MarshalIndent(object{
		"openapi":  "3.0.3",
		"info":     object{"title": "Levada's HTTP API", "version": strconv.Itoa(protocol.Version)},
		"security": []object{{"token": []string{}}},
		"paths":    paths,
		"components": object{
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer", "bearerFormat": "JWT"}},
			"schemas": object{
				"Problem": record(object{"error": record(object{"code": typed("string"), "message": typed("string")}, "code", "message")}, "error"),
				"Saved": record(object{
					"position": typed("string"), "value": object{}, "skipped": typed("boolean"),
					"ids": listOf(record(object{"table": typed("string"), "id": typed("string")}, "table", "id")),
				}, "position"),
			},
		},
	}, "", "  ")
	return append(text, '\n'), err
}

func typed(name string) object   { return object{"type": name} }
func listOf(items object) object { return object{"type": "array", "items": items} }
func named(schema string) object { return object{"$ref": "#/components/schemas/" + schema} }
func asJSON(schema object) object {
	return object{"application/json": object{"schema": schema}}
}

func record(fields object, required ...string) object {
	o := object{"type": "object", "properties": fields}
	if len(required) > 0 {
		o["required"] = required
	}
	return o
}

func inURL(name, description string, schema object) object {
	return object{"name": name, "in": "query", "description": description, "schema": schema}
}

func responses(content object) object {
	return object{
		"200":     object{"description": "Done.", "content": content},
		"default": object{"description": "The message says what to do.", "content": asJSON(named("Problem"))},
	}
}

func writeOperation(id, summary string, body object) object {
	parameters := []object{
		{
			"name": keyHeader, "in": "header", "description": "Makes a repeat of this request harmless.",
			"schema": object{"type": "string", "minLength": 1, "maxLength": mostKeyBytes},
		},
		inURL(positionOption, "Of the answer that this write rests on. If a restore has lost that, the write is not run.", typed("string")),
	}
	if id == "mutate" {
		parameters = append(parameters, object{"name": "name", "in": "path", "required": true, "schema": typed("string")})
	}
	return object{
		"operationId": id, "summary": summary, "parameters": parameters,
		"requestBody": object{"required": id != "mutate", "content": asJSON(body)}, "responses": responses(asJSON(named("Saved"))),
	}
}

func opsSchema(schema *row.Schema) object {
	table := typed("string")
	var names []string
	for _, t := range schema.Tables {
		if t != nil && t.ID != row.LedgerTable && t.Name != "" {
			names = append(names, t.Name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		table["enum"] = names
	}
	op := record(object{
		"insert": table, "update": table, "upsert": table, "delete": table, "expect": table, "serial": typed("string"),
		"row": object{"type": "object", "additionalProperties": object{}},
	}, "row")
	op["description"] = "Give one of insert, update, upsert, delete and expect. Unless a row has the values that expect gives, nothing is saved."
	return record(object{"ops": listOf(op)}, "ops")
}

func readOperation(name string, s *declare.Signature, rows *declare.Answer) object {
	var parameters []object
	for _, p := range s.Params {
		value := valueSchema(p.Type)
		if p.List {
			value = listOf(value)
		}
		if p.Most > 0 {
			value["maxItems"] = p.Most
		}
		parameters = append(parameters, object{"name": p.Name, "in": "query", "required": p.Required, "schema": value})
	}
	limit := object{"type": "integer", "minimum": 1}
	if s.Limit != query.NoLimit {
		limit["maximum"] = s.Limit
	}
	parameters = append(parameters,
		inURL(positionOption, `Wait for the position of an earlier answer, or with "now" for every commit so far.`, typed("string")),
		inURL(liveOption, "Send the answer as a server-sent event, whenever it changes.", typed("boolean")))
	if !s.Total {
		parameters = append(parameters, inURL(limitOption, "The most rows.", limit))
	}
	if len(s.Orders) > 0 {
		parameters = append(parameters, inURL(orderOption, numbered(s.Orders, 0), object{"type": "integer", "minimum": 0, "maximum": len(s.Orders) - 1}))
	}
	if len(s.Filters) > 0 {
		parameters = append(parameters, inURL(filterOption, "Applies an optional filter that has no param. "+numbered(s.Filters, 1),
			listOf(object{"type": "integer", "minimum": 1, "maximum": len(s.Filters)})))
	}
	answer := object{"rows": listOf(rowSchema(rows)), "position": typed("string")}
	if s.Paged {
		parameters, answer["next"] = append(parameters, inURL(afterOption, `The "next" of the page before.`, typed("string"))), typed("string")
	}
	content := asJSON(record(answer, "rows", "position"))
	content["text/event-stream"] = object{"schema": typed("string")}
	return object{"operationId": "query_" + name, "summary": "Read " + name + ".", "parameters": parameters, "responses": responses(content)}
}

func numbered(choices []json.RawMessage, first int) string {
	var parts []string
	for i, choice := range choices {
		parts = append(parts, fmt.Sprintf("%d: `%s`", first+i, choice))
	}
	return strings.Join(parts, "; ")
}

// rowSchema requires only the key and the relations, since the rules may hide any other column.
func rowSchema(a *declare.Answer) object {
	fields, required := object{}, []string(nil)
	for _, r := range a.Relations {
		fields[r.Name], required = listOf(rowSchema(r.Answer)), append(required, r.Name)
	}
	for _, f := range a.Fields {
		value := valueSchema(&f.Type)
		if fields[f.Name] = value; f.Nullable || f.Computed {
			allowNull(value)
		} else if f.Key {
			required = append(required, f.Name)
		}
	}
	return record(fields, required...)
}

// allowNull follows OpenAPI 3.0.3, in which "nullable" counts only beside a "type". A schema with neither allows null
// already.
func allowNull(schema object) {
	if choices, has := schema["anyOf"].([]object); has {
		allowNull(choices[0])
	} else if schema["type"] != nil {
		schema["nullable"] = true
	}
}

// valueSchema follows appendValue. A date and a float have no format or type, which would leave out "infinity" and "NaN".
func valueSchema(t *row.Type) object {
	switch {
	case t.Kind == row.JSON || t.Name == row.Scalar.Name:
		return object{}
	case t.Kind == row.Bool:
		return typed("boolean")
	case t.Kind == row.Int && t.Name == "int8":
		return object{"type": "string", "format": "int64"}
	case t.Kind == row.Int:
		return object{"type": "integer", "format": "int32"}
	case t.Kind == row.Float:
		return object{"anyOf": []object{typed("number"), {"type": "string", "enum": []string{"NaN", "Infinity", "-Infinity"}}}}
	case t.Kind == row.Array:
		item := valueSchema(t.Elem)
		allowNull(item)
		return listOf(item)
	case t.Kind == row.Enum:
		return object{"type": "string", "description": "One of " + strings.Join(t.Labels, ", ") + "."}
	}
	return object{"type": "string", "description": "Postgres's " + t.Name + "."}
}
