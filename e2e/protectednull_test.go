package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAJSONNullForAProtectedNULLIsForbidden(t *testing.T) {
	w := start(t, app{
		ddl: `CREATE TABLE doc (id int PRIMARY KEY, title text, marks jsonb[]);
			INSERT INTO doc VALUES (1, 'a', ARRAY[NULL, '1']::jsonb[])`,
		config: `{"tables": {"doc": {}},
			"rules": {"doc": {"read": true, "update": {"before": true, "columns": ["title"]}}}}`,
	}, devcluster.Options{})
	service := w.caller(1, 0)
	r := service.post("/write", "first", `{"ops": [{"update": "doc",
		"row": {"id": 1, "title": "b", "marks": {"$array": [{"$json": "null"}, 1], "lower": [1]}}}]}`)
	if r.status == 200 {
		t.Fatal("a write that changes a protected column is reported saved")
	}
	service.want(r, 403, "forbidden")

	w.exec(`UPDATE doc SET marks = ARRAY['null', '1']::jsonb[]`)
	r = service.post("/write", "as read", `{"ops": [{"update": "doc", "row": {"id": 1, "title": "c", "marks": [null, 1]}}]}`)
	if got := w.value("SELECT title || ' ' || marks[1] FROM doc"); r.status != 200 || got != "c null" {
		t.Errorf("a row that is written back as it was read gives %d and %q", r.status, got)
	}
}
