package write

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// Each of these rules lets person 1 write the docs of team 1, and not those of team 2.
const (
	byValue   = `["team", "=", 1]`
	byAnyRow  = `{"exists": {"from": "notice", "on": {"id": "team"}}}`
	unlessBan = `{"not": {"exists": {"from": "event", "on": {"n": "team"}}}}`
	byNested  = `{"exists": {"from": "notice", "on": {"id": "team"}, "where": {"exists": {"from": "member", "on": {"team": "id"},
		"where": ["person", "=", {"auth": "sub"}]}}}}`
	bySibling = `{"exists": {"from": "doc", "on": {"team": "team"}, "where": ["title", "=", "ours"]}}`

	resetGrants = resetDocs + "; DELETE FROM event; INSERT INTO event VALUES (1, 2); DELETE FROM notice; INSERT INTO notice VALUES (1, 2)"
)

func docsWrittenIf(before, after string) *row.Schema {
	s := row.NewSchema([]*row.Table{row.Ledger(), table("doc", 1, "id int8", "team int8", "title text"),
		table("member", 2, "team int8", "person int8"), table("notice", 1, "id int8", "author int8"), table("event", 1, "id int8", "n int8")})
	update := `"before": ` + before + `, "after": ` + after + `, `
	if before == after {
		update = ""
	}
	s.Rules = []byte(`{"member": {"write": true, "delete": true, ` + allColumns + `}, "doc": {"read": true, "write": ` + after + `,
		"delete": ` + after + `, "insert": {"columns": "all"}, "update": {` + update + `"columns": ["team", "title"]}}}`)
	return s
}

// hopefully makes the attempt of a group for a new client's write, and no other.
func (f *fixture) hopefully(w *Writer, schema *row.Schema, client, text string) (statements []sqlgen.Statement, err error) {
	claim := opening(ledger.ClaimAll([]ticket{{Client: client, Issued: time.Now(), ID: 1}}))
	statements, rejection := sqlgen.NewPolicy(schema).Compile(claim, sqlgen.Manner{Hopeful: true, Shared: true},
		sqlgen.Write{Write: ops(1, text), Claims: personOne})
	if rejection != nil {
		f.Fatal(rejection)
	}
	return statements, w.pool.run(f.Context(), attempt{statements: runnable(statements...), hopeful: true}).err
}

// patient keeps the attempts of groups from giving up on a busy machine.
const patient = "CREATE OR REPLACE FUNCTION levada.hurry() RETURNS text RETURN ''"

func TestAHopefulAttemptSavesJustWhatTheOrdinaryOneDoes(t *testing.T) {
	rules := []string{"true", byValue, inTeam, byAnyRow, unlessBan, byNested, bySibling}
	writes := []string{
		`{"insert": "doc", "row": {"id": 3, "team": 1, "title": "x"}}`, `{"insert": "doc", "row": {"id": 3, "team": 2, "title": "x"}}`,
		`{"insert": "doc", "row": {"id": 3, "title": "x"}}`, `{"insert": "doc", "row": {"id": 3, "team": 2, "title": "ours"}}`,
		`{"update": "doc", "row": {"id": 1, "title": "x"}}`, `{"update": "doc", "row": {"id": 2, "title": "ours"}}`,
		`{"update": "doc", "row": {"id": 1, "team": 2}}`, `{"update": "doc", "row": {"id": 2, "team": 1}}`,
		`{"update": "doc", "row": {"id": 9, "title": "x"}}`, `{"delete": "doc", "row": {"id": 2}}`,
		`{"upsert": "doc", "row": {"id": 1, "title": "x"}}`, `{"upsert": "doc", "row": {"id": 2, "team": 1, "title": "x"}}`,
		`{"delete": "member", "row": {"team": 1, "person": 1}}, {"update": "doc", "row": {"id": 1, "title": "x"}}`,
		`{"insert": "member", "row": {"team": 2, "person": 1}}, {"update": "doc", "row": {"id": 2, "title": "x"}}`,
	}
	for i, before := range rules {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			f := newFixture(t, inertDoc)
			f.exec(patient)
			w := f.node(Config{})
			for j, after := range rules {
				schema := docsWrittenIf(before, after)
				for k, text := range writes {
					client := fmt.Sprint(j, "-", k)
					f.exec(resetGrants)
					w.settle(f.Context(), ticket{Client: client, Issued: time.Now(), ID: 1},
						pending{write: ops(1, text), claims: personOne, schema: func() *row.Schema { return schema }})
					saved, want := len(f.rejections(client)) == 0, f.value(docs)
					f.exec(resetGrants)
					_, err := f.hopefully(w, schema, client+"-hopeful", text)
					if saved && raisedVerdict(err) == sqlgen.VerdictLapsed && (before == bySibling || after == bySibling) {
						continue // it has taken away its own right, which only a firm attempt may
					}
					if got := f.value(docs); saved != (err == nil) || got != want {
						t.Errorf("under %s and %s, %s left %q (%v), and otherwise %q", before, after, text, got, err, want)
					}
				}
			}
		})
	}
}

func TestARevocationStopsAHopefulWriteOrWaitsForIt(t *testing.T) {
	const waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()"
	for name, c := range map[string]struct {
		rule, revocation string
		waits            bool
	}{
		"a membership ends":  {inTeam, "DELETE FROM member WHERE person = 1", true},
		"a membership moves": {inTeam, "UPDATE member SET person = 3 WHERE person = 1", true},
		"an inner row goes":  {byNested, "DELETE FROM member WHERE person = 1", true},
		"a ban":              {unlessBan, "INSERT INTO event VALUES (2, 1)", false},
		"any row changes": {`{"exists": {"from": "notice", "on": {"id": "team"}, "where": ["author", "=", 2]}}`,
			"UPDATE notice SET author = 3", false},
	} {
		for verb, text := range map[string]string{"insert": newDoc(3, ""), "update": `{"update": "doc", "row": {"id": 1, "title": "t3"}}`} {
			t.Run(name+"/"+verb, func(t *testing.T) {
				f := newFixture(t, inertDoc)
				f.exec(resetGrants + "; " + patient)
				w, schema := f.node(Config{}), docsWrittenIf(c.rule, c.rule)
				w.pool.config.RuntimeParams["lock_timeout"] = "0"
				behind := func(client, held, text string, meanwhile func()) (err error) {
					commit := f.begin(held)
					var running sync.WaitGroup
					running.Go(func() { _, err = f.hopefully(w, schema, client, text) })
					f.until("the write waits", func() bool { return f.value(waiting) == "1" })
					meanwhile()
					commit()
					running.Wait()
					return err
				}

				// The statement has its snapshot by now, and waits for its row or for one with the same title.
				const inTheWay = "INSERT INTO doc VALUES (9, 1, 't3'); DELETE FROM doc WHERE id = 9"
				held := "SELECT FROM doc FOR UPDATE; " + inTheWay
				if err := behind("a", held, text, func() { f.exec(c.revocation) }); raisedVerdict(err) == "" || f.value(docs) != seedDocs {
					t.Errorf("after a revocation the write left %q, and %v", f.value(docs), err)
				}

				// The write has passed its check, and a later operation waits.
				f.exec(resetGrants)
				err := behind("b", "INSERT INTO member VALUES (5, 5); DELETE FROM member WHERE team = 5",
					text+`, {"insert": "member", "row": {"team": 5, "person": 5}}`, func() {
						_, err := f.conn.Exec(f.Context(), "SET LOCAL lock_timeout = 1; "+c.revocation)
						if lockedOut(err) != c.waits {
							t.Errorf("the revocation gave %v", err)
						}
					})
				if c.waits != (err == nil) || c.waits == (f.value(docs) == seedDocs) {
					t.Errorf("beside a revocation the write left %q, and %v", f.value(docs), err)
				}
			})
		}
	}
}

func TestAStrangersHopefulWriteMeetsNoDefaultAndNoLock(t *testing.T) {
	f := newFixture(t, inertDoc, "ALTER TABLE doc ADD n serial")
	f.exec(patient)
	w, schema := f.node(Config{}), docsWrittenIf(inTeam, inTeam)
	defer f.begin("UPDATE doc SET title = 'x' WHERE id = 2")()
	for i, text := range []string{`{"insert": "doc", "row": {"id": 3, "team": 2, "title": "x"}}`, `{"update": "doc", "row": {"id": 2, "title": "y"}}`} {
		if _, err := f.hopefully(w, schema, fmt.Sprint(i), text); raisedVerdict(err) == "" {
			t.Errorf("%s gave %v", text, err)
		}
	}
	f.want("SELECT last_value FROM doc_n_seq", "2")
}

func TestAUsualWriteIsOneStatementAndPlansNothing(t *testing.T) {
	f := newFixture(t, inertDoc)
	f.exec(patient)
	w, schema := f.node(Config{}), docsWrittenIf(inTeam, inTeam)
	var plans atomic.Int64
	w.pool.config.RuntimeParams["debug_print_plan"], w.pool.config.RuntimeParams["client_min_messages"] = "on", "log"
	w.pool.config.RuntimeParams["log_min_messages"], w.pool.config.RuntimeParams["plan_cache_mode"] = "panic", "force_generic_plan"
	w.pool.config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { plans.Add(1) }
	// Another database's work can empty a session's caches at any time, so not every round need be without a plan.
	for round := 0; ; round++ {
		plans.Store(0)
		text := newDoc(3+round, "") + `, {"update": "doc", "row": {"id": 1, "title": "x"}}`
		statements, err := f.hopefully(w, schema, fmt.Sprint(round), text)
		var judging int
		for _, s := range statements {
			judging += min(1, strings.Count(s.SQL, "EXISTS"))
		}
		if err != nil || judging != 2 || round == 0 && plans.Load() == 0 || round == 100 {
			t.Fatalf("round %d had %d statements that judge and %d plans, and gave %v", round, judging, plans.Load(), err)
		} else if plans.Load() == 0 {
			return
		}
	}
}
