package compile

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/query"
)

// BenchmarkOpen takes a list with two relations from its text to its views, through one gate, for another user each time.
func BenchmarkOpen(b *testing.B) {
	text := []byte(`{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 50, "related": {
		"tags": {"from": "tag", "on": {"task": "id"}},
		"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`)
	c, facts := testCompiler(b), []Fact{Something}
	var claims, params [64]query.Values
	for i := range claims {
		claims[i], params[i] = query.Values{"sub": fmt.Appendf(nil, `"%d"`, i)}, query.Values{"p": fmt.Appendf(nil, `"p%d"`, i)}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		r, _ := c.Request(text, params[i%64])
		compiled, err := c.For(claims[i%64]).Compile(r)
		if err != nil {
			b.Fatal(err)
		} else if parts, _ := compiled.Parts(facts); len(parts) != 2 {
			b.Fatal("it has no personal part")
		}
	}
}
