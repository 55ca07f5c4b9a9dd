package check

import (
	"fmt"
	"strings"
)

// searched returns the columns of a search by words, which are listed where another test has its path.
func (c *condition) searched() []string { return append([]string{c.column}, c.path...) }

// search is a search by words, as docs/search.md gives it in SQL, but as one expression.
func (x *translation) search(c *condition, s source) string {
	var columns []string
	for _, name := range c.searched() {
		columns = append(columns, x.operand(s, name).plain)
	}
	text, _ := x.value(patternType, c.value)
	return fmt.Sprintf(`(' ' || %s || ' ' LIKE ALL ((SELECT string_to_array('%% ' || replace(%s, ' ', ' %%,%% ') || '%%', ','))::text[]))`,
		wordsOf("concat_ws(' ', "+strings.Join(columns, ", ")+")"), wordsOf(text))
}

// wordsOf gives the words of a text, with one space between them.
func wordsOf(text string) string {
	const separators = `[\u0001-/:-@[-\u0060{-\u00ac\u00ae-\u00bf\u00d7\u00f7\u0589\u05be\u060c\u061b\u061f\u06d4\u0964\u0965` +
		`\u1361-\u1368\u2000-\u2bff\u2e00-\u303f\u30fb\ua700-\ua721\ufe00-\ufe6f` +
		`\U0001cc00-\U0001d3ff\U0001d800-\U0001deff\U0001e95e-\U0001edff\U0001eebc-\U0001ffff]+`
	const rare = `\u1c80-\u1c8f\ua7cb-\ua7ff\U00010000-\U0001cbff\U0001df00-\U0001e8ff\U0001ee00-\U0001eebb\U0002f800-\U0002ffff`
	for _, step := range []string{
		`regexp_replace(% COLLATE "C", '` + separators + `', ' ', 'g')`,
		`(SELECT string_agg(lower(normalize(regexp_replace(run[1], '[^ -~]', '\&' || chr(847), 'g'), NFKD) COLLATE "und-x-icu")
			|| run[2], '' ORDER BY place)
			FROM regexp_matches(%, '([^` + rare + `]*)([` + rare + `]*)', 'g') WITH ORDINALITY runs(run, place)) COLLATE "C"`,
		`regexp_replace(%, '[\u00ad\u0300-\u036f\u0591-\u05c7\u0640\u064b-\u065f\u0670\ufeff]', '', 'g')`,
		`translate(replace(replace(replace(%, 'ß', 'ss'), 'æ', 'ae'), 'œ', 'oe'), 'ðđħıłøς', 'ddhiloσ')`,
		`regexp_replace(%, '[\u3400-\u9fff\U00020000-\U0003ffff]', ' \& ', 'g')`,
		`btrim(regexp_replace(%, '` + separators + `', ' ', 'g'))`,
	} {
		text = strings.Replace(step, "%", text, 1)
	}
	return text
}
