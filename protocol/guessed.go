package protocol

import (
	"encoding/json"
	"errors"
)

// MaxLabelLength is how many UTF-16 code units the label of a mutator's new row may have.
const MaxLabelLength = 200

// GuessedRow is a row that a mutator has shown under a temporary id. README.md says how it is matched to a saved one.
type GuessedRow struct {
	Table string
	// Label has the label's parts: a string, or as a float64 the place of the guessed row whose id comes there.
	// With any other part it equals no label. It is nil if the row has none.
	Label []any

	// The rest is for a row that an earlier release has stored. Values has one part for each column.
	Values    map[string]any
	AfterRead bool // its mutator had read something by then
}

// UnmarshalJSON reads either form of a row.
func (r *GuessedRow) UnmarshalJSON(text []byte) error {
	if text[0] == '{' {
		var former struct {
			Table  string
			Values map[string]any
			Firm   []string
		}
		err := json.Unmarshal(text, &former)
		*r = GuessedRow{Table: former.Table, Values: former.Values, AfterRead: former.Firm != nil}
		return err
	}
	var pair [2]any
	err := json.Unmarshal(text, &pair)
	table, ok := pair[0].(string)
	if err != nil || !ok {
		return errors.New("a guessed row is a table and a label")
	}
	*r = GuessedRow{Table: table}
	switch label := pair[1].(type) {
	case string:
		r.Label = []any{label}
	case []any:
		r.Label = label
	}
	return nil
}

// GuessedRows reads Write.Guessed. It returns none of a list that is damaged.
func GuessedRows(guessed json.RawMessage) (rows []GuessedRow) {
	if json.Unmarshal(guessed, &rows) != nil {
		return nil
	}
	return rows
}
