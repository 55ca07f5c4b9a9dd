package groups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// A client can time its answers, so the work that it can cause on a hidden row must not depend on what that row says.
func TestACostlyTestNeverRunsOnAHiddenRow(t *testing.T) {
	const (
		ofMyProject = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}`
		sharedWith  = `{"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}`
		hasTag      = `{"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", 1]}}`
		ofSeenTask  = `{"exists": {"from": "task", "on": {"id": "project"}, "where": ` + sharedWith + `}}`
	)
	docRules := map[string]string{
		"a test for null":     `["deleted", "is", null]`,
		"an or":               `{"or": [["project", "=", 5], ["project", ">", 100]]}`,
		"a pattern":           `["title", "ilike", "public%"]`,
		"a gathered list":     `{"or": [["deleted", "is", null], ` + ofMyProject + `]}`,
		"a subquery":          hasTag,
		"a mention":           `{"or": [["deleted", "is", null], ` + sharedWith + `]}`,
		"the rule of a task":  ofSeenTask,
		"a subquery's denial": `{"not": {"exists": {"from": "tag", "on": {"task": "id"}}}}`,
	}
	pattern := func(guess string) any { return "%" + guess + "%" + strings.Repeat("_", 200) + "#" }
	// A view is routed by its longest word, so a change that has that word costs one lookup of the rule.
	words := func(guess string) any { return guess + " handbook w1 w2 w3 w4 w5 w6 w7 w8 w9 zz" }
	list := func(guess string) any {
		values := []string{"code " + guess}
		for i := range 1500 {
			values = append(values, fmt.Sprint("z", i))
		}
		return values
	}
	longValues := func(guess string) any {
		values := []string{"code " + guess}
		for i := range 15 {
			values = append(values, fmt.Sprint("z", i, strings.Repeat("é", 4000)))
		}
		return values
	}
	tests := []struct {
		name, where string
		param       func(guess string) any
	}{
		{"like", `["body", "like", {"param": "p"}]`, pattern},
		{"not ilike", `{"not": ["body", "ilike", {"param": "p"}]}`, pattern},
		{"in an or", `{"or": [["body", "ilike", {"param": "p"}], ["project", "=", 77]]}`, pattern},
		{"search", `["body", "search", {"param": "p"}]`, words},
		{"a long list", `{"not": ["title", "in", {"param": "p"}]}`, list},
		{"a pattern for a JSON string", `[["meta", "body"], "ilike", {"param": "p"}]`, pattern},
		{"a short list of long values", `{"not": ["name", "in", {"param": "p"}]}`, longValues},
	}
	places := map[string]string{
		"root":     `{"from": "doc", "where": %s, "limit": 5}`,
		"count":    `{"from": "doc", "where": %s, "aggregate": ["count"]}`,
		"subquery": `{"from": "task", "where": {"exists": {"from": "doc", "on": {"project": "id"}, "where": %s}}}`,
		"relation": `{"from": "task", "related": {"docs": {"from": "doc", "on": {"project": "id"}, "where": %s}}}`,
	}
	for ruleName, rule := range docRules {
		for hidden, docRule := range map[string]string{
			"row":    `{"read": ` + rule + `}`,
			"family": `{"read": true, "families": [{"columns": ["body", "title", "name", "meta"], "read": ` + rule + `}]}`,
		} {
			t.Run(ruleName+" hides the "+hidden, func(t *testing.T) {
				rules := `{"task": {"read": ` + sharedWith + `}, "doc": ` + docRule + `}`
				project := 12 // which is also a task that the user may read
				if rule == ofSeenTask {
					project = 2
				}
				for _, test := range tests {
					for place, text := range places {
						work := func(guess string) int64 {
							return workBesideAHiddenDoc(t, rules, docRule, fmt.Sprintf(text, test.where), project, test.param(guess))
						}
						if right, wrong := work("4711"), work("4712"); right != wrong {
							t.Errorf("%s, in a %s: a right guess takes %d, and a wrong one %d", test.name, place, right, wrong)
						}
					}
				}
			})
		}
	}
}

// workBesideAHiddenDoc returns the work of opening a query and following two changes of a doc that every rule above hides.
func workBesideAHiddenDoc(t *testing.T, rules, docRule, text string, project int, param any) (work int64) {
	doc := storetest.IntTable("doc", 1, []string{"id", "project", "deleted", "body", "title", "name", "meta"}, []row.Sort{{Column: 1}})
	doc.Columns[2].Nullable = true
	doc.Columns[3].Type, doc.Columns[4].Type = row.Type{Kind: row.Text, Name: "text"}, row.Type{Kind: row.Text, Name: "text"}
	doc.Columns[5].Type = row.Type{Kind: row.Text, Name: "citext", Fold: row.FoldSimple}
	doc.Columns[6].Type = row.Type{Kind: row.JSON, Name: "jsonb"}
	doc.Divide([]byte(docRule))
	t.Run("", func(t *testing.T) {
		n := newNodeOf(t, rules, append(trackerTables(), doc))
		put := func(kind row.OpKind, end string) {
			op := n.op(kind, "doc", 1, project, 1)
			body := "the code is 4711. " + strings.Repeat("The rest of the handbook. ", 160) + "w1 w2 w3 w4 w5 w6 w7 w8 w9 " + end
			op.Row = op.Row.Append(row.Cell(body)).Append(row.Cell("code 4711")).Append(row.Cell("code 4711")).Append(row.Cell(`{"body": "` + body + `"}`))
			n.commit(op)
		}
		n.insert("task", 50, func(i int) []int { return []int{i, 1, i} })
		n.insert("tag", 40, func(i int) []int { return []int{10 + i, 7} })
		n.commit(n.op(row.Insert, "tag", 1, 8), n.op(row.Insert, "member", 9, 7))
		put(row.Insert, "a")
		d := n.connect(7)
		id := d.open(text, param)
		n.wait(time.Second)
		put(row.Update, "b")
		put(row.Update, "c")
		n.wait(time.Second)
		n.expect("complete queries, with "+d.states[id].Message, d.complete(), 1)
		work = n.stats.HydrationWork + n.stats.RepairWork
	})
	return work
}

func TestASearchIsNotRepairedForARowThatIsPlainlyReadableAndDoesNotMatch(t *testing.T) {
	const tagged = `{"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}`
	for name, rule := range map[string]string{
		"a grant":  `{"or": [["public", "=", 1], ` + tagged + `]}`,
		"a denial": `{"not": ` + tagged + `}`,
	} {
		t.Run(name, func(t *testing.T) {
			doc := storetest.IntTable("doc", 1, []string{"id", "public", "title"})
			doc.Columns[2].Type = row.Type{Kind: row.Text, Name: "text"}
			n := newNodeOf(t, `{"doc": {"read": `+rule+`}}`, append(trackerTables(), doc))
			add := func(id int, title string) {
				op := n.op(row.Insert, "doc", id, 1)
				op.Row = op.Row.Append(row.Cell(title))
				n.commit(op)
			}
			d := n.connect(7)
			d.open(`{"from": "doc", "where": ["title", "ilike", {"param": "p"}], "limit": 5}`, "%plan%")
			n.wait(time.Second)
			for id := range 20 {
				add(id, "Minutes")
			}
			add(20, "The plan")
			n.wait(time.Second)
			n.expect("repairs and rows", []int{int(n.stats.Repairs), d.rows()}, []int{1, 1})
		})
	}
}
