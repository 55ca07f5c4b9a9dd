package compile

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

func TestAQueryIsCompiledOnceForEachPatternOfItsValues(t *testing.T) {
	const text = `{"from": "task", "order": [["rank", "desc"]], "after": {"rank": {"param": "rank"}}, "limit": 20,
		"where": {"and": [["id", "in", {"param": "ids"}], ["rank", "like", {"param": "start"}]]},
		"related": {"tags": {"from": "tag", "on": {"task": "id"}, "aggregate": ["count"]}}}`
	c, keys := testCompiler(t), map[Key]bool{}
	for n := range 100 {
		r, err := c.Request([]byte(text), query.Values{
			"rank": fmt.Appendf(nil, `"%d"`, n), "ids": fmt.Appendf(nil, `["a%d", "b", "c%[1]d"]`, n), "start": fmt.Appendf(nil, `"%d%%"`, n),
		})
		if err != nil {
			t.Fatal(err)
		}
		compiled, err := c.For(query.Values{"sub": fmt.Appendf(nil, `"user %d"`, n)}).Compile(r)
		if err != nil {
			t.Fatal(err)
		}
		projects := Fact(row.Row{}.Append(row.Cell("p")).Append(fmt.Appendf(nil, "q%d", n)))
		keys[compiled.Gates[0].Key], keys[keysOf(compiled, projects)[0]] = true, true
	}
	if got := c.Compilations(); got != 2 || len(keys) != 200 {
		t.Errorf("100 users have %d views after %d compilations, want 200 after one for the gates and one for the parts", len(keys), got)
	}
}
