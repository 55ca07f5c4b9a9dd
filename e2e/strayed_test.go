package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Each migration leaves the salaries, or what was computed from them, in a column that the family does not name.
func TestAHiddenColumnsValuesAreNotShownUnderAnotherName(t *testing.T) {
	t.Parallel()
	const (
		withYearly = `; ALTER TABLE staff ADD yearly int GENERATED ALWAYS AS (salary * 12) STORED`
		withBonus  = `; ALTER TABLE staff ADD bonus int DEFAULT 7`
		twoRules   = `, "families": [{"columns": ["bonus"], "read": true}, {"columns": ["salary"], "read": false}]`
		replace    = `ALTER TABLE staff RENAME salary TO old_salary; ALTER TABLE staff ADD salary int`
		swap       = `ALTER TABLE staff RENAME salary TO x; ALTER TABLE staff RENAME bonus TO salary; ALTER TABLE staff RENAME x TO bonus`
	)
	for name, c := range map[string]struct {
		ddl, families string
		steps         []string
	}{
		"replaced":              {"", ownSalary, []string{replace}},
		"replaced in two steps": {"", ownSalary, []string{"ALTER TABLE staff RENAME salary TO old_salary", "ALTER TABLE staff ADD salary int"}},
		"its source replaced":   {withYearly, ownSalary, []string{replace}},
		"no longer generated":   {withYearly, ownSalary, []string{"ALTER TABLE staff ALTER yearly DROP EXPRESSION"}},
		"swapped":               {withBonus, ownSalary, []string{swap}},
		"swapped with a family": {withBonus, twoRules, []string{swap}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newsroom.but(ownSalary, c.families).syncingNewColumns("staff")
			a.ddl += c.ddl
			w := start(t, a, devcluster.Options{})
			u := w.connect(1, client.Options{})
			bob, titles := u.complete(`{"from": "staff", "where": ["id", "=", 2]}`, nil), u.complete(postTitles, nil)
			// The last column needs a backfill, so it does not come ahead of one that the steps have brought.
			const last = "ALTER TABLE staff ADD mark int DEFAULT floor(random()); UPDATE post SET title = 'after'"
			for _, sql := range append(c.steps, last) {
				w.exec(sql)
			}
			u.agree(titles, "SELECT id, title FROM post ORDER BY id")
			w.reassignAll()             // the values stay hidden even then
			if c.families == twoRules { // neither family has its column, so the table is closed
				u.await("the table is closed", func(s *client.Snapshot) bool { return len(s.Results[bob.ID()].Rows) == 0 })
				return
			}
			u.shows(bob, `[{"id": 2, "name": "Bob", "mark": 0}]`)
			if name == "replaced" {
				w.apply(a.but(`["id", "=", {"auth": "sub"}]`, "true")) // another rule says nothing about the old column
				u.shows(bob, `[{"id": 2, "name": "Bob", "salary": null, "mark": 0}]`)
				w.apply(a.but(`["salary"]`, `["salary", "old_salary"]`))
				u.shows(u.open(allStaff, nil), `[{"id": 1, "name": "Ann", "old_salary": 100, "salary": null, "mark": 0},
					{"id": 2, "name": "Bob", "mark": 0}]`)
			}
		})
	}
}
