package query

import (
	"fmt"
	"testing"
)

// BenchmarkOpen takes a list with two relations from its text to its views, through one gate, for another user each time.
func BenchmarkOpen(b *testing.B) {
	text := []byte(`{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 50, "related": {
		"tags": {"from": "tag", "on": {"task": "id"}},
		"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`)
	c, holds := testCompiler(b), []Fact{Holds}
	var claims, params [64]Values
	for i := range claims {
		claims[i], params[i] = Values{"sub": fmt.Appendf(nil, `"%d"`, i)}, Values{"p": fmt.Appendf(nil, `"p%d"`, i)}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		r, _ := c.Request(text, params[i%64])
		compiled, err := c.For(claims[i%64]).Compile(r)
		if err != nil {
			b.Fatal(err)
		} else if parts, _ := compiled.Parts(holds); len(parts) != 2 {
			b.Fatal("it has no personal part")
		}
	}
}
