package write

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// namedRow is a value of a row operation, and a column in which it may be an id.
type namedRow struct {
	Table  string `json:"name"`
	Column string `json:"attname"`
	ID     string `json:"id,omitempty"` // the value as an integer, if it is one
	// Key is the value as a text, unless it has a temporary id. It is UTF-8 in hex, since the database's encoding may lack its letters.
	Key string `json:"key,omitempty"`
	// Own says that it picks rows by this column. Otherwise it names only what the column's foreign keys refer to.
	Own bool `json:"own"`
	// MayBeNew says that the write may itself make a row with that key.
	MayBeNew bool `json:"may_be_new"`
	// Makes says that this very operation does, if no row has it.
	Makes bool `json:"makes"`
}

func rowsNamedBy(write *protocol.Write, schema *row.Schema, joins declare.Joins) []namedRow {
	names, made, temporary := map[namedRow]bool{}, map[string]bool{}, map[string]bool{}
	for i, op := range write.AsMade().Ops {
		t := schema.Table(cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete))
		if t == nil {
			continue
		}
		for place, c := range t.Columns {
			id, key := idIn(op.Row[c.Name], &c.Type)
			if temporary[key] = temporary[key] || c.Name == op.Serial; temporary[key] || !isSentAs(write, i, &c, key) {
				key = ""
			}
			if id == "" && key == "" {
				continue
			}
			inKey := slices.Contains(t.Key, place)
			makes := op.Insert != "" || op.Upsert != "" || !inKey
			made[id] = made[id] || inKey && makes
			names[namedRow{t.Name, c.Name, id, key, inKey && op.Insert == "", made[id], makes}] = true
			for _, other := range joins[declare.Column{Table: t.Name, Name: c.Name}] {
				names[namedRow{other.Table, other.Name, id, key, true, made[id], false}] = true
			}
		}
	}
	return slices.AppendSeq([]namedRow{}, maps.Keys(names))
}

// isSentAs reports whether an operation still has a key, and no real id has taken a temporary one's place in it.
func isSentAs(write *protocol.Write, op int, c *row.Column, key string) bool {
	if write.Original == nil || op >= len(write.Ops) {
		return true
	}
	_, sent := idIn(write.Ops[op].Row[c.Name], &c.Type)
	return sent == key
}

// longestKey is the most bytes that Postgres puts in an index's entry.
const longestKey = 2704

// idIn returns a literal's namedRow.ID and namedRow.Key.
func idIn(literal json.RawMessage, t *row.Type) (id, key string) {
	if t.Kind != row.Int && t.Kind != row.Numeric && t.Kind != row.Text || literal == nil || len(literal) > longestKey {
		return "", ""
	}
	cell, err := t.ParseJSON(literal)
	if err != nil || cell == nil {
		return "", ""
	}
	text := t.Text(cell)
	whole, _, _ := strings.Cut(text, ".")
	if n, err := strconv.ParseInt(whole, 10, 64); err == nil {
		id = strconv.FormatInt(n, 10)
	}
	return id, hex.EncodeToString([]byte(text))
}

// longestArgument bounds the texts that are taken for keys, since a ticket carries them.
const longestArgument = 255

// textsIn returns the strings, names and numbers of a mutator's arguments, each as a namedRow.Key.
func textsIn(args json.RawMessage) []string {
	texts := map[string]bool{}
	decoder := json.NewDecoder(bytes.NewReader(args))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		switch token.(type) {
		case string, json.Number:
			if text := fmt.Sprint(token); text != "" && len(text) <= longestArgument {
				texts[hex.EncodeToString([]byte(text))] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(texts))
}

var integer = regexp.MustCompile(`-?(\d+)`)

// numbersIn returns every integer in a mutator's arguments, also within a string or a name. A dash may be a sign or not.
func numbersIn(args json.RawMessage) []string {
	numbers := map[string]bool{}
	for _, match := range integer.FindAllSubmatch(args, -1) {
		for _, digits := range match {
			if n, err := strconv.ParseInt(string(digits), 10, 64); err == nil {
				numbers[strconv.FormatInt(n, 10)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(numbers))
}
