package core

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// madeRow is a row that one run of a mutator has inserted under a temporary id. Its values are brief.
type madeRow struct {
	table, id string
	values    map[string]string
}

// brief returns a literal as a short text.
func brief(literal json.RawMessage) string {
	if exact, _ := row.SpelledJSON(literal); bytes.HasPrefix(exact, []byte(`"`)) {
		literal = exact
	}
	text := string(literal)
	_ = json.Unmarshal(literal, &text) // any other literal than a string stays as it is
	if len(text) <= 24 {
		return text
	}
	return "#" + strconv.FormatUint(uint64(protocol.Hash(0, []byte(text))), 36) + " " + strconv.Itoa(len(text))
}

// matchRounds bounds the rounds, each of which lets rows be told by parents that the one before has matched.
const matchRounds = 8

// matchRows returns the place in made of each guessed row that can be told there, by its own place.
// packages/client/src/write/match.ts is the same.
func matchRows(guessed []protocol.GuessedRow, made []madeRow) map[int]int {
	m := matching{guessed, made, map[int]int{}}
	var tables []string
	ours, theirs := map[string][]int{}, map[string][]int{}
	for i, row := range guessed {
		ours[row.Table] = append(ours[row.Table], i)
	}
	for i, row := range made {
		if theirs[row.table] = append(theirs[row.table], i); len(theirs[row.table]) == 1 {
			tables = append(tables, row.table)
		}
	}
	for round, before := 0, -1; round < matchRounds && before < len(m.found) && len(m.found) < len(guessed); round++ {
		before = len(m.found)
		for _, table := range tables {
			if len(ours[table]) <= len(theirs[table]) {
				m.matchTable(ours[table], theirs[table])
			}
		}
	}
	return m.found
}

type matching struct {
	guessed []protocol.GuessedRow
	made    []madeRow
	found   map[int]int
}

// valuesOf leaves out the id of a parent that has no match so far.
func (m matching) valuesOf(guess int) map[string]string {
	values := map[string]string{}
	for column, value := range m.guessed[guess].Values {
		switch value := value.(type) {
		case string:
			values[column] = value
		case float64:
			if parent, ok := m.found[int(value)]; ok {
				values[column] = m.made[parent].id
			}
		}
	}
	return values
}

func (m matching) matchTable(ours, theirs []int) {
	seen, telling, equals := map[[2]string]bool{}, map[string]bool{}, map[any][]int{}
	for _, i := range theirs {
		for column, value := range m.made[i].values {
			seen[[2]string{column, value}] = true
		}
	}
	for _, i := range ours {
		for column, value := range m.valuesOf(i) {
			telling[column] = telling[column] || len(ours) < len(theirs) || seen[[2]string{column, value}]
		}
		var key any = i
		if !m.guessed[i].Distinct {
			text, _ := json.Marshal(m.guessed[i]) // cannot fail
			key = string(text)
		}
		equals[key] = append(equals[key], i)
	}
	claims, fits := map[int]int{}, map[any][]int{}
	for key, rows := range equals {
		values := m.valuesOf(rows[0])
		columns := slices.DeleteFunc(slices.Collect(maps.Keys(values)), func(column string) bool {
			return !telling[column] && !slices.Contains(m.guessed[rows[0]].Firm, column)
		})
		for _, i := range theirs {
			differs := func(column string) bool {
				value, given := m.made[i].values[column]
				return given && value != values[column]
			}
			if !slices.ContainsFunc(columns, differs) {
				fits[key] = append(fits[key], i)
				claims[i]++
			}
		}
	}
	for key, rows := range equals {
		if len(fits[key]) == len(rows) && !slices.ContainsFunc(fits[key], func(i int) bool { return claims[i] > 1 }) {
			for n, row := range rows {
				m.found[row] = fits[key][n]
			}
		}
	}
}
