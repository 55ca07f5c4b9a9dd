package write

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const (
	subSQL  = "(nullif(current_setting('request.jwt.claims', true), '')::jsonb->>'sub')::int8"
	authDDL = "CREATE SCHEMA auth; CREATE FUNCTION auth.uid() RETURNS int8 LANGUAGE sql STABLE RETURN " + subSQL + ";"
)

func claimsOf(user int) query.Values { return query.Values{"sub": fmt.Append(nil, user)} }

func TestPostgresHasAWritesClaimsAsTheyWereSigned(t *testing.T) {
	const claims = `{"sub": 1, "long": 12345678901234567891, "name": "é 李 😀 '~@\\", "app": {"roles": ["a"]}}`
	forEachKind(t, Config{}, func(t *testing.T, d *device) {
		d.exec("ALTER TABLE event ADD seen jsonb, ALTER seen SET DEFAULT current_setting('request.jwt.claims')::jsonb")
		if err := json.Unmarshal([]byte(claims), &d.claims); err != nil {
			t.Fatal(err)
		}
		d.send("saved", d.write(1, sound))
		d.send("saved saved", d.write(2, sound), d.write(3, sound))
		d.want("SELECT count(*) FROM event WHERE seen = $$"+claims+"$$", "3")
	})
}

func TestClaimsReachADatabaseOfAnyEncoding(t *testing.T) {
	if got := string(sqlgen.ClaimsText(query.Values{"é": json.RawMessage("\"😀\xff\"")})); got != `{"\u00e9":"\ud83d\ude00\ufffd"}` {
		t.Errorf("the setting is %s", got)
	}
}

// Each user writes events that have its own number.
func TestNoCodeInPostgresSeesAnotherUsersClaims(t *testing.T) {
	t.Parallel()
	const check = authDDL + `CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN ASSERT NEW.n = auth.uid(); RETURN NEW; END';`
	for name, c := range map[string]struct {
		ddl    string
		shares bool
	}{
		"a constraint":       {"ALTER TABLE event ADD CHECK (n IS NOT DISTINCT FROM " + subSQL + ")", true},
		"a default":          {authDDL + "ALTER TABLE event ADD by int8 NOT NULL DEFAULT auth.uid() CHECK (by = n)", false},
		"a trigger":          {check + "CREATE TRIGGER t BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION t()", false},
		"a deferred trigger": {check + "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON event INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION t()", false},
	} {
		for kindName, kind := range map[string]kindOfWrite{
			"operations": kindsOfWrite["event"], "plain": kindsOfWrite["plain"], "forgetful": mutatorCalled("forgetful"),
		} {
			t.Run(name+"/"+kindName, func(t *testing.T) {
				f := newInstalled(t, c.ddl)
				w := f.following(Config{})
				const users = 3
				var devices []*device
				for user := 1; user <= users; user++ {
					d := &device{fixture: f, w: w, name: fmt.Sprint("c", user), claims: claimsOf(user)}
					d.send("saved", kind(user)) // a client's first write shares no transaction
					devices = append(devices, d)
				}
				w.policy.Store(sqlgen.NewPolicy(f.schema)) // so the node has yet to learn that the table is not inert
				// While groups have no place, all who come join the same one.
				places, sharing := w.backend.places, &w.plainSharing
				if kindName == "operations" {
					places, sharing = w.pool.places, &w.sharing
				}
				var leaves []func()
				for range places.groups {
					leave, _ := places.take(t.Context(), sharers, false)
					leaves = append(leaves, leave)
				}
				var sent sync.WaitGroup
				for i, d := range devices {
					q := d.queue([]*protocol.Write{kind(i + 1), kind(i + 1)})
					sent.Go(func() { q.run(t.Context()) })
				}
				f.until("all have joined", func() bool {
					sharing.mu.Lock()
					defer sharing.mu.Unlock()
					return sharing.open != nil && len(sharing.open.members) == users
				})
				for _, leave := range leaves {
					leave()
				}
				sent.Wait()
				for _, d := range devices {
					d.wantOutcomes("saved saved saved")
				}
				f.want("SELECT max(users) > 1 FROM (SELECT count(DISTINCT n) AS users FROM event GROUP BY xmin::text) t",
					fmt.Sprint(c.shares && kindName != "forgetful"))
			})
		}
	}
}

func TestARuleIsJudgedOnADefaultThatReadsTheClaims(t *testing.T) {
	for name, ddl := range map[string]string{
		"plainly":              "SELECT",
		"with a Postgres rule": "CREATE RULE tell AS ON INSERT TO notice DO ALSO NOTIFY notice",
		"with a trigger in its place": `ALTER TABLE notice ALTER author DROP DEFAULT; CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN NEW.author := auth.uid(); RETURN NEW; END'; CREATE TRIGGER t BEFORE INSERT ON notice FOR EACH ROW EXECUTE FUNCTION t()`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, authDDL+"ALTER TABLE notice ALTER author SET DEFAULT auth.uid(), ADD CHECK (id < 10)", ddl)
			w := f.node(Config{})
			f.settle(w, "a", time.Now(), ops(1, `{"insert": "notice", "row": {"id": 2}}`))
			f.want("SELECT author FROM notice WHERE id = 2", "1")
			// Only a trial run can show that the rule holds for a row that Postgres refuses.
			f.settle(w, "a", time.Now(), ops(2, `{"insert": "notice", "row": {"id": 10}}`))
			if got := f.rejections("a"); len(got) != 1 || got[0].Code != protocol.Constraint {
				t.Errorf("the ledger has %v", got)
			}
		})
	}
}

func TestClaimsEndWithTheirTransaction(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{Connections: 1})
	const setting = "SELECT current_setting('request.jwt.claims')" // which fails in a session that has never had it
	f.settle(w, "a", time.Now(), event(1))
	if r := w.pool.run(t.Context(), attempt{statements: []statement{{sql: setting}}}); r.err != nil || r.verdict != "" {
		t.Errorf("the node's connection has %+v", r)
	}
	request := requestFor(ticket{Client: "b", ID: 1, Issued: time.Now()}, pending{write: event(1), claims: personOne}, mutator.Tables{}, nil)
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		f.exec("BEGIN; SELECT levada.claim('" + request.Ticket + "')")
		if got := f.value(setting); !strings.Contains(got, `"sub":1`) {
			t.Errorf("a mutator has %q", got)
		}
		f.exec(end)
		f.want(setting, "")
	}
}
