package e2e

import (
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// These tests are about the ways round a hidden column: another name for it, a value that is computed from it, and its length.

func TestAnExcludedColumnStaysUnsyncedWhenItIsRenamed(t *testing.T) {
	t.Parallel()
	logins := app{
		ddl:    `CREATE TABLE login (id int PRIMARY KEY, hash text); INSERT INTO login VALUES (1, 'secret')`,
		config: `{"tables": {"login": {"exclude": ["hash"], "sync_new_columns": true}}, "rules": {"login": {"read": true}}}`,
	}
	w := start(t, logins, devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "login"}`, nil)

	// Each migration also adds a column that needs a backfill, which would bring the renamed one with it.
	showsOnly := func(migration, added, columns string) {
		t.Helper()
		w.exec(migration + "; ALTER TABLE login ADD " + added + " int DEFAULT (random() * 0)::int")
		u.await("the backfill has ended", func(s *client.Snapshot) bool {
			return strings.Contains(show(s.Results[all.ID()]), added)
		})
		if got := show(all.Result()); strings.Contains(got, "secret") {
			t.Fatalf("after %s, the client has %s", migration, got)
		}
		u.agree(all, "SELECT "+columns+" FROM login")
	}
	showsOnly("ALTER TABLE login RENAME hash TO digest", "one", "id, one")
	showsOnly("ALTER TABLE login RENAME digest TO old_hash; ALTER TABLE login ADD hash text", "two", "id, one, two")
	showsOnly("DELETE FROM levada.epoch", "three", "id, one, two, three")

	w.apply(logins.but(`["hash"]`, `["hash", "one"]`))
	u.agree(all, "SELECT id, two, three FROM login")
	w.apply(logins.but(`["hash"]`, `["one"]`))
	u.agree(all, "SELECT id, old_hash, hash, two, three FROM login")
}

func TestAColumnThatIsComputedFromAHiddenOneIsHiddenWithIt(t *testing.T) {
	t.Parallel()
	taxed := newsroom.syncingNewColumns("staff")
	taxed.ddl += "; ALTER TABLE staff ADD tax int GENERATED ALWAYS AS (salary / 2) STORED"
	w := start(t, taxed, devcluster.Options{})
	u := w.connect(1, client.Options{})
	bob := u.complete(`{"from": "staff", "where": ["id", "=", 2]}`, nil)
	if got := show(bob.Result()); got != canonical([]byte(`[{"id": 2, "name": "Bob"}]`)) {
		t.Fatalf("Ann sees %s", got)
	}

	w.exec("ALTER TABLE staff ADD yearly int GENERATED ALWAYS AS (salary * 12) STORED")
	const ann = `{"id": 1, "name": "Ann", "salary": 100, "tax": 50, "yearly": 1200}`
	staff := u.open(allStaff, nil)
	u.shows(staff, `[`+ann+`, {"id": 2, "name": "Bob"}]`)

	w.apply(taxed.but(`[{"columns": ["salary"]`, `[{"columns": ["tax"], "read": true}, {"columns": ["salary"]`))
	u.shows(staff, `[`+ann+`, {"id": 2, "name": "Bob", "tax": 100}]`)
}

// The rows of one write may take 16 MiB together. The client pads a write up to that bound, with updates of a row whose
// hidden column it wants to measure.
func TestTheBoundOnAWriteDoesNotTellTheLengthOfAHiddenValue(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE patient (id int PRIMARY KEY, seen int, notes text, diagnosis text);
			INSERT INTO patient SELECT n, 0, repeat('x', 1 << 20), diagnosis
			FROM unnest(ARRAY[NULL, 'flu', 'a much longer word']) WITH ORDINALITY t(diagnosis, n);
			INSERT INTO patient VALUES (9, 0, '', NULL)`,
		config: `{"tables": {"patient": {}}, "rules": {"patient": {"read": true, "update": {"before": true, "columns": ["seen", "notes"]},
			"families": [{"columns": ["diagnosis"], "read": false}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	fits := func(patient, padding int) bool {
		ops := []client.Op{client.Update("patient", client.Values{"id": 9, "notes": strings.Repeat("x", padding)})}
		for range 15 {
			ops = append(ops, client.Update("patient", client.Values{"id": patient, "seen": 1}))
		}
		ops = append(ops, client.Update("patient", client.Values{"id": 9, "seen": 1}),
			client.Update("patient", client.Values{"id": 99})) // so that nothing is saved, or paced
		return codeOf(u.write(ops...).Wait(w.ctx())) == protocol.NotFound
	}
	most, tooMuch := 0, 1<<19+1
	for step := 1; tooMuch-most > 1; step *= 2 {
		if padding := max(tooMuch-step, (most+tooMuch)/2); fits(1, padding) {
			most = padding
		} else {
			tooMuch = padding
		}
	}
	for patient := 1; patient <= 3; patient++ {
		if !fits(patient, most) || fits(patient, tooMuch) {
			t.Errorf("the bound is not at %d bytes of padding for patient %d, as it is for one with no diagnosis", most, patient)
		}
	}
}

// The padding is in a value that the write gives, and so counts to the byte. The user may update every row, and read only the last.
func TestTheBoundOnAWriteTellsOnlyTheMagnitudeOfAHiddenValue(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE patient (id int PRIMARY KEY, seen int, notes text, diagnosis text);
			INSERT INTO patient VALUES (1, 0, NULL, NULL), (2, 0, repeat('x', 63), repeat('x', 2047)),
				(3, 0, repeat('x', 4096), repeat('x', 4096)), (4, 0, repeat('x', 8191), repeat('x', 8191)),
				(8, 0, repeat('x', 1 << 19), NULL), (9, 0, '', NULL)`,
		config: `{"tables": {"patient": {}}, "rules": {"patient": {"read": ["id", "=", 9],
			"update": {"before": true, "after": true, "columns": ["seen", "notes"]}, "families": [{"columns": ["diagnosis"], "read": false}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	see := func(patient int) client.Op { return client.Update("patient", client.Values{"id": patient, "seen": 1}) }
	fits := func(patient, padding int) bool {
		ops := append(slices.Repeat([]client.Op{see(8)}, 31), slices.Repeat([]client.Op{see(patient)}, 3)...)
		ops = append(ops, client.Update("patient", client.Values{"id": 9, "notes": strings.Repeat("x", padding)}), see(99))
		return codeOf(u.write(ops...).Wait(w.ctx())) == protocol.NotFound // so that nothing is saved, or paced
	}
	for _, alike := range [][2]int{{1, 2}, {3, 4}} {
		tooMuch := sort.Search(1<<19, func(padding int) bool { return !fits(alike[0], padding) })
		if tooMuch == 0 || !fits(alike[1], tooMuch-1) || fits(alike[1], tooMuch) {
			t.Errorf("the bound is at %d bytes of padding for patient %d, but not for patient %d", tooMuch, alike[0], alike[1])
		}
	}
}
