package schema_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/pg/schema"
)

func TestCatchingUpFindsTheScaleThatAnEarlierReleaseDidNotStore(t *testing.T) {
	note := func(modifier string) (n schema.Note) {
		text := fmt.Sprintf(`{"number": 1, "wanted": {"name": "t"}, "admitted": {"at": "at"},
			"shape": {"oid": 1, "published": 1, "kind": "r", "key": ["at"],
			"leaves": [{"oid": 1, "logged": true, "full": true}],
			"columns": [{"name": "at", "number": 1, "type": {"name": "timestamptz", "base": true, %q: 0}}]}}`, modifier)
		if err := json.Unmarshal([]byte(text), &n); err != nil {
			t.Fatal(err)
		}
		return n
	}
	state := new(schema.State)
	state.Entries = map[string]*schema.Entry{}
	state = state.Draft()
	scale := func(n schema.Note) *int {
		state.CatchUp("t", n)
		if e := state.Entries["t"]; e.Served == nil {
			t.Fatal(e.Absence)
		}
		return state.Entries["t"].Served.Columns[0].Scale
	}
	if stored, noted := scale(note("Modifier")), scale(note("modifier")); stored != nil || noted == nil || *noted != 0 {
		t.Errorf("the scale was %v, and then %v", stored, noted)
	}
}
