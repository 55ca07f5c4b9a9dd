package row

import (
	"slices"
	"strings"
	"testing"
)

var jsonb = &Type{Kind: JSON, Name: "jsonb"}

func TestTheTokensOfAValueAreThoseThatQueriesAskFor(t *testing.T) {
	longest := strings.Repeat("k", MaxKeyBytes)
	var got []string
	var start string
	jsonb.EachToken(Cell(`{"a": {"b": [1, null, 2], "c": 3}, "`+longest+`": 4, "d": 5}`),
		func(part []byte) { start = string(part) }, func(end []byte) { got = append(got, start+string(end)) })
	token := func(value string, path ...string) string {
		return string(jsonb.AppendToken(nil, path, Cell(value).At(nil).Scalar()))
	}
	want := []string{token("1", "a", "b"), token("2", "a", "b"), token("3", "a", "c"), token("4", longest), token("5", "d")}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// All of these bytes are hashed within a tick, at each change of the row.
func TestLongKeysDoNotMultiplyTheBytesOfAValuesTokens(t *testing.T) {
	list, fields := "["+strings.Repeat("1,", 20_000)+"1]", "{"+strings.Repeat(`"f": 1,`, 5000)+`"g": 1}`
	under := func(keys, length int, value string) Cell {
		return Cell(strings.Repeat(`{"`+strings.Repeat("k", length)+`": `, keys) + value + strings.Repeat("}", keys))
	}
	for i, value := range []Cell{under(1, 50_000, list), under(1, 50_000, fields), under(MaxPath, MaxKeyBytes, list)} {
		visited := 0
		count := func(part []byte) { visited += len(part) }
		if jsonb.EachToken(value, count, count); visited > 2*len(value) {
			t.Errorf("value %d has %d bytes, and its tokens %d", i, len(value), visited)
		}
	}
}
