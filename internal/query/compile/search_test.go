package compile

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
)

func TestARuleCannotSearchAndASearchIsShort(t *testing.T) {
	c := testCompiler(t)
	_, err := permit.ParseRules(c.schema, []byte(`{"task": {"read": {"not": ["rank", "search", {"auth": "name"}]}}}`))
	if err == nil || !strings.Contains(err.Error(), "a rule cannot search") {
		t.Errorf("a rule with a search: %v", err)
	}
	_, err = compile(c, `{"from": "task", "where": ["rank", "search", "`+strings.Repeat("a ", query.MaxSearch)+`"]}`, "ann")
	if err == nil || !strings.Contains(err.Error(), "the text of a search is over") {
		t.Errorf("a long search: %v", err)
	}
}

func TestAPatternMayBeAsLongAsAnyText(t *testing.T) {
	for size, fits := range map[int]bool{query.MaxValueBytes - len(`""`): true, query.MaxValueBytes: false} {
		_, err := compile(testCompiler(t), `{"from": "task", "where": ["rank", "like", "`+strings.Repeat("a", size-1)+`%"]}`, "ann")
		if (err == nil) != fits {
			t.Errorf("a pattern of %d bytes: %v", size, err)
		}
	}
}
