package write

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// reported returns what a client is told of a result that its backend has reported.
func (f *fixture) reported(client, guessed, result string) string {
	write := &protocol.Write{Block: 5e15, Tables: []string{"t", "u"}}
	if guessed != "" {
		write.Guessed = []byte(guessed)
	}
	claim := ticket{Client: client, Issued: time.Now(), ID: 1, FirstIDs: firstIDs(write, map[string]string{"renamed": "t"})}
	f.exec(fmt.Sprintf("SELECT levada.claim('%s'); SELECT levada.report('%[1]s', '%s')", claim, result))
	return f.value("SELECT rejected->0->>'message' FROM levada.ledger WHERE client = '" + client + "'")
}

func TestABackendsRowsAreMatchedByTheirLabelsAsInTypeScript(t *testing.T) {
	f := newFixture(t)
	var cases []struct {
		Name          string
		Guessed, Made json.RawMessage
		Want          []any
	}
	if text, err := os.ReadFile("../../testdata/labels.json"); err != nil || json.Unmarshal(text, &cases) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	for i, c := range cases {
		var result struct{ IDs [][]any }
		text := f.reported(fmt.Sprint("c", i), string(c.Guessed), `{"ids": `+string(c.Made)+`}`)
		if err := json.Unmarshal([]byte(text), &result); err != nil {
			t.Fatal(err)
		}
		var got []any
		for _, entry := range result.IDs {
			if len(entry) == 2 {
				got = append(got, entry[1])
			} else if entry[2] != false {
				t.Errorf("%s: the client was told the label in %v", c.Name, entry)
			}
		}
		if !reflect.DeepEqual(got, c.Want) {
			t.Errorf("%s: the ids are %v, want %v", c.Name, got, c.Want)
		}
	}
}

func TestABackendMayReportARowUnderItsTablesPresentName(t *testing.T) {
	f := newFixture(t)
	for _, table := range []string{"t", "renamed"} {
		if got := f.reported(table, `[["t", "a"]]`, `{"ids": [["`+table+`", "7", "a"]]}`); got != `{"ids":[["t", "7"]]}` {
			t.Errorf("a row of %s gave %s", table, got)
		}
	}
}

func TestABackendsOrderIsBelievedOnlyForAnEarlierReleasesRowsThatNoReadCanHaveChanged(t *testing.T) {
	f := newFixture(t)
	const (
		plain, afterRead = `{"table": "t", "values": {}}`, `{"table": "t", "values": {}, "firm": []}`
		value            = `"value":"\u0000\/u\\u"}`
		one, two         = `{"ids": [["t", "1", "secret"]],` + value, `{"ids": [["t", "1"], ["t", "2"]],` + value
		unmatched        = `["t", null], ["t", "1", false], ["t", "2", false]],` + value
		oneUnmatched     = `{"ids":[["t", null], ["t", "1", false]],` + value
	)
	matched := `{"matched": true,` + two[1:]
	for i, c := range [][3]string{
		{"[" + plain + "," + plain + "]", two, `{"ids":[["t", "1"], ["t", "2"]],` + value},
		{"[" + plain + "]", two, `{"ids":[` + unmatched},
		{"[" + plain + "," + afterRead + "]", two, `{"ids":[["t", null], ` + unmatched},
		{"[" + plain + "," + afterRead + "]", matched, matched},
		{"[" + afterRead + "]", one, oneUnmatched},
		{`[["t", {"title": "a"}]]`, one, oneUnmatched},
		{`[["t", "\u0000"]]`, one, oneUnmatched},
		{`[["t", "` + strings.Repeat("x", protocol.MaxLabelLength+1) + `"]]`, one, oneUnmatched},
		{`[7]`, one, `{"ids":[["t", "1", false]],` + value},
		{"", one, `{"ids":[["t", "1"]],` + value},
	} {
		if got := f.reported(fmt.Sprint("c", i), c[0], c[1]); got != c[2] {
			t.Errorf("for %s, the result %s became %s, want %s", c[0], c[1], got, c[2])
		}
	}
	f.want("SELECT string_agg(client, ' ' ORDER BY client) FROM levada.made", "c0 c3 c9")
}
