package write

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestATableWithAPostgresRuleIsWritten(t *testing.T) {
	f := newFixture(t, `CREATE RULE tell AS ON UPDATE TO event DO ALSO NOTIFY event;
		CREATE RULE keep AS ON DELETE TO event DO INSTEAD UPDATE event SET n = NULL WHERE id = OLD.id`)
	w := f.node(Config{})
	f.settle(w, "a", time.Now(), ops(1, `{"insert": "event", "row": {"id": 1, "n": 1}}`))
	f.settle(w, "a", time.Now(), ops(2, `{"upsert": "event", "row": {"id": 1, "n": 2}}`))
	f.settle(w, "a", time.Now(), ops(3, `{"delete": "event", "row": {"id": 1}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}

func TestAPostgresRuleLetsNoWritePastItsWriteRule(t *testing.T) {
	f := newFixture(t, `CREATE TABLE audit (n serial, what text);
		CREATE RULE i AS ON INSERT TO doc DO ALSO INSERT INTO audit (what) VALUES ('i' || NEW.id);
		CREATE RULE u AS ON UPDATE TO doc DO ALSO INSERT INTO audit (what) VALUES ('u' || NEW.id);
		CREATE RULE d AS ON DELETE TO doc DO INSTEAD UPDATE doc SET secret = 'gone' WHERE id = OLD.id;
		CREATE RULE u AS ON UPDATE TO notice DO ALSO NOTIFY notice;
		CREATE RULE d AS ON DELETE TO notice DO INSTEAD NOTHING;
		CREATE RULE u AS ON UPDATE TO member DO ALSO NOTIFY member;
		ALTER TABLE event ADD UNIQUE (id) DEFERRABLE`)
	w := f.node(Config{})
	for i, c := range []struct {
		ops  string
		want protocol.Code
	}{
		{`{"upsert": "doc", "row": {"id": 1, "title": "a"}}, {"upsert": "doc", "row": {"id": 3, "team": 1, "title": "b"}}`, ""},
		{`{"upsert": "doc", "row": {"id": 2, "team": 1, "title": "stolen"}}`, protocol.Constraint}, // as for a stranger, since its real row cannot be seen
		{`{"upsert": "doc", "row": {"id": 1, "team": 2}}`, protocol.Forbidden},
		{`{"upsert": "doc", "row": {"id": 1, "title": "move"}}`, protocol.Forbidden},
		{`{"upsert": "doc", "row": {"id": 4, "team": 1, "title": "move"}}`, protocol.Forbidden},
		{`{"upsert": "doc", "row": {"id": 4, "team": 2, "title": "c"}}`, protocol.Forbidden},
		{`{"upsert": "doc", "row": {"id": 4, "title": "hidden"}}`, protocol.Forbidden}, // in team 2, which has that title
		{`{"upsert": "doc", "row": {"id": 4, "team": 1, "title": "a"}}`, protocol.Constraint},
		{`{"delete": "doc", "row": {"id": 2}}`, protocol.NotFound},
		{`{"delete": "doc", "row": {"id": 3}}`, ""},
		{`{"upsert": "notice", "row": {"id": 1, "author": 1}}`, protocol.Forbidden},
		{`{"delete": "notice", "row": {"id": 1}}`, protocol.Forbidden},
		{`{"upsert": "notice", "row": {"id": 2, "author": 1}}`, ""},
		{`{"delete": "notice", "row": {"id": 2}}`, protocol.Constraint},
		{`{"upsert": "member", "row": {"team": 1, "person": 1}}, {"upsert": "member", "row": {"team": 1, "person": 3}}`, ""},
		{`{"upsert": "member", "row": {"team": 2, "person": 1}}`, protocol.Forbidden},
		{`{"upsert": "event", "row": {"id": 1, "n": 1}}, {"upsert": "event", "row": {"id": 1, "n": 2}}`, ""},
	} {
		client := "c" + strconv.Itoa(i)
		f.settle(w, client, time.Now(), ops(1, c.ops))
		var got protocol.Code
		for _, r := range f.rejections(client) {
			got = r.Code
		}
		if got != c.want {
			t.Errorf("%s gives %v, want %q", c.ops, f.rejections(client), c.want)
		}
	}
	// Whoever cannot save a row is told the same, whether a hidden row has its key, its title, both or neither.
	told := func(id, team int, title string) string {
		client := fmt.Sprint("told", id, team, title)
		f.settle(w, client, time.Now(), ops(1, fmt.Sprintf(`{"upsert": "doc", "row": {"id": %d, "team": %d, "title": %q}}`, id, team, title)))
		return f.value("SELECT concat(rejected->0->'code', rejected->0->'message') FROM levada.ledger WHERE client = '" + client + "'")
	}
	if got := []string{told(2, 2, "hidden"), told(2, 2, "free"), told(4, 2, "hidden"), told(4, 2, "free")}; len(slices.Compact(got)) != 1 {
		t.Errorf("a stranger to the team is told %q", got)
	}
	if taken, free := told(2, 1, "a"), told(2, 1, "free"); taken != free || !strings.Contains(free, "a constraint or a trigger refused it") {
		t.Errorf("an upsert onto a hidden row is told %s for a taken title, and %s for a free one", taken, free)
	}
	f.want("SELECT string_agg(what, ' ' ORDER BY n) FROM audit", "u1 i3 u3")
	f.want("SELECT string_agg(concat(id, team, title, secret), ' ' ORDER BY id) FROM doc", "11a 22hidden 31bgone")
	f.want("SELECT n FROM event", "2")
}
