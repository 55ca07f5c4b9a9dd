package translate

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// testsInside reports whether a test is of an array's elements or of a part of a jsonb value.
func (c *condition) testsInside() bool {
	return c.path != nil || c.operator == "contains" || c.operator == "overlaps"
}

// inside is such a test, as lab/workloads.md gives it in SQL.
func (x *Translation) inside(c *condition, o operand) string {
	if o.Type.Kind == "array" {
		operator := map[string]string{"contains": " @> ", "overlaps": " && "}[c.operator]
		list := x.list(o.Type.Elem, c.value)
		return fmt.Sprintf("%s::%s[]%scoalesce(%s, '{NULL}')", o.plain, castType(o.Type.Elem), operator, list)
	}
	part := c.partOf(o)
	when := func(kind, then string) string {
		return fmt.Sprintf("(CASE WHEN jsonb_typeof(%s) = '%s' THEN %s END)", part, kind, then)
	}
	text := "(" + when("string", part+" #>> '{}'") + ` COLLATE "C")`
	if strings.HasSuffix(c.operator, "like") {
		return x.test(c, operand{&pgdata.Column{Type: patternType}, text, text})
	}
	list := "ARRAY[" + strings.Join(x.scalars(c.value), ", ") + "]::jsonb[]"
	value := "(" + list + ")[1]"
	switch c.operator {
	case "contains":
		return when("array", "coalesce("+part+" @> ALL ("+list+"), false)")
	case "overlaps":
		return when("array", "coalesce("+part+" @> ANY ("+list+"), false)")
	case "in":
		return part + " = ANY (" + list + ")"
	case "=", "!=":
		return part + " " + c.operator + " " + value
	case "is":
		return part + " IS NOT DISTINCT FROM " + value
	case "is not":
		return part + " IS DISTINCT FROM " + value
	}
	return fmt.Sprintf("CASE jsonb_typeof(%s) WHEN 'string' THEN %s %s (%[1]s #>> '{}') WHEN 'number' THEN %[4]s END",
		value, text, c.operator, when("number", part+" "+c.operator+" "+value))
}

func (c *condition) partOf(o operand) string {
	part := o.plain
	for _, key := range c.path {
		part += " -> " + pgdata.Quote(key) + "::text"
	}
	return "nullif(" + part + ", 'null')"
}

// denyOtherTypes gives a rule's test the value that denies, for a row whose jsonb part has another type than a claim in
// the test. A list may still grant by those of its elements that do match.
func (x *Translation) denyOtherTypes(test string, c *condition, o operand, s Source) string {
	takesList := c.operator == "in" || c.operator == "contains" || c.operator == "overlaps"
	if !s.raw || o.Type.Kind == "array" || takesList && !s.denying {
		return test
	}
	var values []json.RawMessage
	if json.Unmarshal(c.value, &values) != nil {
		values = []json.RawMessage{c.value}
	}
	var claims []string
	for _, value := range values {
		if _, name := x.resolve(nil, value); name != "" {
			claims = append(claims, x.scalars(value)...)
		}
	}
	differs := fmt.Sprintf("EXISTS (SELECT FROM jsonb_path_query(%s, 'lax $[*]') e, unnest(ARRAY[%s]::jsonb[]) claim "+
		"WHERE jsonb_typeof(e) IN ('string', 'number', 'boolean') AND jsonb_typeof(e) <> jsonb_typeof(claim))",
		c.partOf(o), strings.Join(claims, ", "))
	if s.denying {
		return "(" + test + ") OR " + differs
	}
	return "(" + test + ") AND NOT " + differs
}

// scalars returns SQL for the JSON scalars that a VALUE lists, or for the one that it is.
func (x *Translation) scalars(value json.RawMessage) (sql []string) {
	literal, name := x.resolve(nil, value)
	var elements []json.RawMessage
	if json.Unmarshal(literal, &elements) != nil || pgdata.IsNull(literal) {
		elements = []json.RawMessage{literal}
	}
	for i, element := range elements {
		from := name
		if name == "" {
			element, from = x.resolve(nil, element)
		} else {
			from = fmt.Sprint(name, " ", i)
		}
		text := new(string(element))
		if pgdata.IsNull(element) || element[0] == '[' || element[0] == '{' {
			if text = nil; strings.HasPrefix(from, "auth ") {
				x.unusable++
			}
		}
		sql = append(sql, x.Arguments.Bind(text, from, "jsonb"))
	}
	return sql
}
