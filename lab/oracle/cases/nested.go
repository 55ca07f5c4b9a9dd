package cases

import "strings"

func decoded(text string) (list []any) {
	Must(Decode([]byte(text), &list))
	return list
}

var (
	jsonValues = decoded(`[true, "x", {}, [], [1, "a", null, [2]], {"a": 1}, {"a": 1.50, "b": "a"}, {"a": "1", "b": null},
		{"a": 1.00000000000000001, "b": [1.0, 2, "a"]}, {"a": {"a": false, "b": "É\n"}}, {"a": [], "b": {"a": [2]}},
		{"a": -10, "b": "Ab"}]`)
	JsonScalars = decoded(`[1, 1.0, 1.5, 2, -10, "1", "a", "x", "Ab", "É\n", true, false, null]`)
	JsonPaths   = decoded(`[[], ["a"], ["a"], ["b"], ["b"], ["a", "a"], ["a", "b"], ["b", "a"]]`)
)

// printJSON writes a value as Postgres prints a jsonb, provided that the keys of each object are equally long.
func printJSON(v any) string {
	switch v := v.(type) {
	case []any:
		return "[" + JoinMapped(v, printJSON) + "]"
	case object:
		return "{" + JoinMapped(Names(v), func(key string) string { return printJSON(key) + ": " + printJSON(v[key]) }) + "}"
	}
	return string(Encode(v))
}

// Subject splits what a test is about into its column and its path, and says whether the test looks inside the column.
func Subject(test []any) (column any, path []any, inside bool) {
	if list := Items(test[0]); list != nil {
		return list[0], list[1:], true
	}
	return test[0], nil, TakesElements(test[1])
}

func TakesElements(op any) bool { return op == "contains" || op == "overlaps" }

func (c *Column) Element() *Column { return &Column{Type: strings.TrimSuffix(c.Type, "[]")} }

// OtherColumn returns the column that a test compares its subject with, or "" if it has a value.
func OtherColumn(test []any) string {
	if words := Items(Fields(test[2])["expr"]); words != nil {
		return words[1].(string)
	}
	return ""
}
