//go:build cgo

package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The owners are shown to nobody, since their relation needs a hidden column, and some of their names are too long for
// a cursor.
func TestPagesNeitherMissNorRepeatARow(t *testing.T) {
	t.Parallel()
	const tasks = `{"from": "task", "order": [["owner.name", "asc"]], "limit": 3, "paged": true, "related": {"owner":
		{"from": "person", "on": {"id": "owner"}, "related": {"boss": {"from": "person", "on": {"id": "boss"}}}}}}`
	var declared object
	config := object{"rules": object{
		"task":   object{"read": true, "write": true, "insert": false, "update": object{"columns": "all"}},
		"person": object{"read": true, "families": []object{{"columns": []string{"boss"}, "read": []any{"id", "<", 0}}}},
	}}
	(&app{world: &world{TB: t}}).parse(tasks, &declared)
	config["queries"] = object{"tasks": declared}
	w := start(t, devcluster.Options{}, `CREATE TABLE person (id int4 PRIMARY KEY, name text, boss int4);
		CREATE TABLE task (id int4 PRIMARY KEY, owner int4);
		INSERT INTO person SELECT n, n / 3 || repeat('x', n / 3 % 2 * 9000) || n, 1 FROM generate_series(1, 12) n;
		INSERT INTO task SELECT n, 1 + n % 13 FROM generate_series(1, 20) n`, config, "person", "task")
	a := w.launch().open(nil)
	open := func(after string) string {
		return fmt.Sprint(a.call(`{"do": "open", "declaration": %s, "after": %s}`, strings.ReplaceAll(tasks, "\n", ""), after)["query"])
	}
	inOrder := func(limit string) string {
		return w.value(`SELECT array_to_string(ARRAY(SELECT t.id FROM task t LEFT JOIN person p ON p.id = owner
			ORDER BY name, t.id LIMIT ` + limit + `), ' ')`)
	}
	shown := func(pages []string) string {
		a.catchUp()
		var ids []string
		for _, page := range pages {
			a.complete(page)
			ids = append(ids, strings.Fields(a.column(page, "id"))...)
		}
		return strings.Join(ids, " ")
	}
	pages := []string{open("null")}
	for len(a.complete(pages[len(pages)-1])) >= 3 {
		rows := a.complete(pages[len(pages)-1])
		pages = append(pages, open(text(rows[len(rows)-1])))
	}
	w.expect("all the pages", shown(pages), inOrder("ALL"))

	w.exec("INSERT INTO task SELECT -n, 1 FROM generate_series(1, 4) n")
	for _, page := range pages[1:] {
		a.call(`{"do": "close", "query": %s}`, page)
	}
	w.expect("the first page alone", shown(pages[:1]), inOrder("3"))
	row := a.complete(pages[0])[0]
	row["owner"] = 2 // in place of the relation
	w.expect("a row that is written back", a.outcome(a.write(`{"update": "task", "row": %s}`, text(row)))["state"], "saved")
}

const pagedNotes = `{"do": "open", "declaration": {"from": "note", "limit": 3, "paged": true}, "after": %s}`

// openPagedNotes opens a page of the notes after a row, or the first.
func (a *app) openPagedNotes(after object) string {
	return fmt.Sprint(a.call(pagedNotes, text(after))["query"])
}

func TestAQueryThatBeginsInsideAPageLeavesThatPageAlone(t *testing.T) {
	w := notes(t)
	w.exec("INSERT INTO note (body) SELECT n FROM generate_series(3, 6) n")
	a := w.launch().open(nil)
	first := a.openPagedNotes(nil)
	rows := a.complete(first)
	a.call(`{"do": "pause"}`)
	a.openPagedNotes(rows[2])
	a.openPagedNotes(rows[0])
	a.call(`{"do": "pause"}`) // which has the events so far applied
	w.expect("the first page", a.results[first].state+" "+a.column(first, "id"), "complete 1 2 3")
}
