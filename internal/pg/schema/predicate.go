package schema

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// restrictions reads a partial index's predicate as pg_get_expr prints it, with every operation in parentheses. It
// keeps the conjuncts that test one synced column against constants, and leaves out the rest, which widens the index.
// A misreading could cost speed only: the copy and the planner both go by the restrictions, never by Postgres's index.
func restrictions(t *row.Table, predicate string) (only []row.Restriction) {
	for _, conjunct := range conjuncts(token.FindAllString(predicate, -1)) {
		if r, ok := restriction(t, plain(conjunct)); ok {
			only = append(only, r)
		}
	}
	return only
}

const (
	quotedName = `"(?:[^"]|"")*"`
	castToken  = `::(?:` + quotedName + `|[a-z0-9_. ]*[a-z0-9_.]|\([0-9,]+\)|\[\])+`
)

var token = regexp.MustCompile(`'(?:[^']|'')*'|` + quotedName + `|` + castToken + `|[\w.$]+|[<>=]+|\S`)

func conjuncts(tokens []string) (found [][]string) {
	depth, start := 0, 1
	for i, t := range tokens {
		switch {
		case t == "(":
			depth++
		case t == ")":
			depth--
		case t == "AND" && depth == 1:
			found, start = append(found, conjuncts(tokens[start:i])...), i+1
		}
	}
	if found == nil || start == len(tokens) {
		return [][]string{tokens}
	}
	return append(found, conjuncts(tokens[start:len(tokens)-1])...)
}

// plain drops punctuation, and casts that change no value: those of constants, and those to text.
func plain(tokens []string) (words []string) {
	for _, t := range tokens {
		harmlessCast := t == "::text" || strings.HasPrefix(t, "::") && len(words) > 0 && isConstant(words[len(words)-1])
		if !harmlessCast && !slices.Contains([]string{"(", ")", "[", "]", ",", "ARRAY"}, t) {
			words = append(words, t)
		}
	}
	return words
}

func isConstant(word string) bool {
	return word[0] == '\'' || '0' <= word[0] && word[0] <= '9' || word == "true" || word == "false"
}

func unquote(word, quote string) string {
	if len(word) < 2 || !strings.HasPrefix(word, quote) {
		return word
	}
	return strings.ReplaceAll(word[1:len(word)-1], quote+quote, quote)
}

// mirrored has each comparison as it reads with its sides swapped.
var mirrored = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

func restriction(t *row.Table, words []string) (r row.Restriction, ok bool) {
	switch {
	case len(words) == 0:
		return r, false
	case len(words) == 2 && words[0] == "NOT":
		words = []string{words[1], "IS", "FALSE"}
	case len(words) == 3 && isConstant(words[0]):
		words = []string{words[2], mirrored[words[1]], words[0]}
	}
	if r.Column = t.Column(unquote(words[0], `"`)); r.Column < 0 {
		return r, false
	}
	var test string
	var constants []string
	switch rest := strings.Join(words[1:], " "); {
	case rest == "IS NULL" || rest == "IS NOT NULL":
		test = strings.ToLower(rest)
	case rest == "" || rest == "IS TRUE":
		test, constants = "=", []string{"true"}
	case rest == "IS FALSE":
		test, constants = "=", []string{"false"}
	case strings.HasPrefix(rest, "= ANY ") && !strings.HasPrefix(rest, "= ANY '{"):
		test, constants = "=", words[3:]
	case len(words) == 3 && mirrored[words[1]] != "":
		test, constants = strings.Replace(words[1], "<>", "!=", 1), words[2:]
	default:
		return r, false
	}
	var cells []row.Cell
	for _, constant := range constants {
		cell, ok := parseConstant(t.Type(r.Column), constant)
		if !ok {
			return r, false
		}
		cells = append(cells, cell)
	}
	r.Ranges = row.Ranges(test, cells...)
	return r, t.Type(r.Column).Ordered()
}

func parseConstant(t *row.Type, word string) (_ row.Cell, ok bool) {
	text := unquote(word, "'")
	literal, _ := json.Marshal(text)
	if t.Kind == row.Bool {
		literal = []byte(text)
	}
	cell, err := t.ParseJSON(literal)
	return cell, isConstant(word) && cell != nil && err == nil
}
