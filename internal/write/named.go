package write

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// namedRow is an integer of a row operation, and a column in which it may be an id.
type namedRow struct {
	Table  string `json:"name"`
	Column string `json:"attname"`
	ID     int64  `json:"id"`
	// Spelling is the text that has this number, if any. It is UTF-8 in hex, since the database's encoding may lack its letters.
	Spelling string `json:"spelling,omitempty"`
	// Own says that it picks rows by this column. Otherwise it names only what the column's foreign keys refer to.
	Own bool `json:"own"`
	// MayBeNew says that the write may itself make a row with that key.
	MayBeNew bool `json:"may_be_new"`
}

func rowsNamedBy(ops []protocol.Op, schema *row.Schema, joins declare.Joins) []namedRow {
	names, made := map[namedRow]bool{}, map[int64]bool{}
	for _, op := range ops {
		t := schema.Table(cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete))
		if t == nil {
			continue
		}
		for place, c := range t.Columns {
			inKey := slices.Contains(t.Key, place)
			ids, spelling := idsIn(op.Row[c.Name], &c.Type)
			for _, id := range ids {
				made[id] = made[id] || inKey && op.Insert+op.Upsert != ""
				names[namedRow{t.Name, c.Name, id, spelling, inKey && op.Insert == "", made[id]}] = true
				for _, other := range joins[declare.Column{Table: t.Name, Name: c.Name}] {
					names[namedRow{other.Table, other.Name, id, spelling, true, made[id]}] = true
				}
			}
		}
	}
	return slices.AppendSeq([]namedRow{}, maps.Keys(names))
}

// longestKey is the most bytes that Postgres puts in an index's entry.
const longestKey = 2704

// idsIn returns the values that a sequence may have given to a literal, and their namedRow.Spelling.
func idsIn(literal json.RawMessage, t *row.Type) (ids []int64, spelling string) {
	if t.Kind != row.Int && t.Kind != row.Numeric && t.Kind != row.Text || literal == nil || len(literal) > longestKey {
		return nil, ""
	}
	cell, err := t.ParseJSON(literal)
	id, ok := int64(0), false
	if err == nil {
		id, ok = t.Number(cell)
	}
	if !ok {
		return nil, ""
	} else if t.Kind != row.Text {
		return []int64{id}, ""
	}
	for _, match := range integer.FindAllStringSubmatch(t.Text(cell), -1) {
		if id, err := strconv.ParseInt(match[1], 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, hex.EncodeToString([]byte(t.Text(cell)))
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
