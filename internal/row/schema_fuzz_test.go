package row

import (
	"encoding/json"
	"testing"
)

// A schema comes through the log, and from a copy's manifest.
func FuzzSchema(f *testing.F) {
	table := &Table{
		Name: "t", Key: []int{0}, Columns: []Column{{Name: "id", Type: Type{Kind: Int}}, {Name: "a", Type: Type{Kind: Text}}},
		Indexes: []*Index{{Order: []Sort{{Column: 1, Desc: true}}}},
	}
	f.Add([]byte(NewSchema([]*Table{Ledger(), table}).Text()))
	text, _ := json.Marshal(table)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = ParseTable(text)
		if s, err := ParseSchema(text); err == nil {
			s.Public()
			for _, t := range s.Tables {
				t.Narrow(s)
			}
			if _, err := ParseSchema(s.Text()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
