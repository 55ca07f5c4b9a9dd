package write

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const banOfPersonOne = "INSERT INTO notice (id, author) VALUES (9, 1)"

var isolationLevels = []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}

// claimUnlessBanned returns the statements that begin a client's first mutator, under a rule that looks for a ban.
func claimUnlessBanned(t *testing.T, f *fixture, isolation, client string) string {
	return claimUnless(t, f, `["author", "=", {"auth": "sub"}]`, isolation, client)
}

// banning returns the test's schema with a rule that ends a session if a notice meets a condition.
func banning(ban string) *row.Schema {
	return testSchema.With(testSchema.Tables, json.RawMessage(
		strings.Replace(testRules, `"notice": {`, `"notice": {"session": {"unless": `+ban+`}, `, 1)))
}

func claimUnless(t *testing.T, f *fixture, ban, isolation, client string) string {
	schema := banning(ban)
	f.exec("DELETE FROM notice")
	call, err := f.node(Config{}).sessionCall(t.Context(), pending{claims: personOne, schema: func() *row.Schema { return schema }}, false)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("BEGIN ISOLATION LEVEL %s; SELECT levada.claim('%s');", isolation,
		ticket{Client: client, Issued: time.Now(), ID: 1, Session: call})
}

func TestABanThatIsANewRowStopsAMutatorUnlessThatMadeIt(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON event INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()`)
	backend := pgtest.Connect(t, f.url)
	for _, isolation := range isolationLevels {
		plain := claimUnlessBanned(t, f, isolation, "a")
		looking := strings.Replace(plain, ";", "; SET LOCAL levada.looks_again = on;", 1)
		for _, work := range []string{
			"", "SET CONSTRAINTS ALL IMMEDIATE", "SET LOCAL session_replication_role = replica", "SET LOCAL ROLE pg_monitor",
			"SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
			"SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL IMMEDIATE",
			"DO 'BEGIN FOR i IN 1..3 LOOP SET CONSTRAINTS ALL DEFERRED; SET CONSTRAINTS ALL IMMEDIATE; END LOOP; END'",
			"INSERT INTO event (n) VALUES (1), (2)",
			"INSERT INTO notice (id, author) VALUES (8, 2)", "INSERT INTO notice (id, author) VALUES (8, 1)",
		} {
			for _, claim := range []string{plain, looking} {
				for _, meanwhile := range []string{banOfPersonOne, ""} {
					f.exec("DELETE FROM notice; DELETE FROM levada.ledger; ALTER SEQUENCE levada.covered RESTART")
					if _, err := backend.Exec(t.Context(), claim+work); err != nil {
						t.Fatal(err)
					}
					f.exec(meanwhile)
					_, err := backend.Exec(t.Context(), "COMMIT")
					if claim == plain && strings.Contains(work, "notice") && strings.Contains(fmt.Sprint(err), mustRunAgain) {
						if _, err = backend.Exec(t.Context(), claim+work+"; COMMIT"); err != nil {
							_, _ = backend.Exec(t.Context(), "ROLLBACK") // a failure shows at the next claim
						}
					}
					if meanwhile == "" && err != nil || meanwhile != "" && !strings.Contains(fmt.Sprint(err), "has ended") {
						t.Errorf("after %q and beside %q, the commit gives %v", claim+work, meanwhile, err)
					}
				}
				f.want("SELECT last FROM levada.ledger", "1")
			}
		}
	}
}

func TestTheLedgersTriggerOfAnEarlierReleaseStopsNoMutator(t *testing.T) {
	f := newFixture(t)
	f.exec(`CREATE CONSTRAINT TRIGGER session AFTER INSERT OR UPDATE OF last ON levada.ledger INITIALLY DEFERRED
		FOR EACH ROW EXECUTE FUNCTION levada.retest_session()`)
	f.exec(claimUnlessBanned(t, f, "READ COMMITTED", "a") + "COMMIT")
	f.want("SELECT last FROM levada.ledger", "1")
}

func TestTheLookForABanMakesNoSerializableMutatorsConflict(t *testing.T) {
	f := newFixture(t)
	f.exec("VACUUM ANALYZE levada.look")
	f.exec(claimUnlessBanned(t, f, "SERIALIZABLE", "a") + "SET CONSTRAINTS ALL IMMEDIATE")
	f.want("SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'SIReadLock' AND "+
		"relation IN ('levada.look'::regclass, 'levada.look_id_key'::regclass)", "0")
	f.exec("COMMIT")
}

func TestAMutatorIsClaimedOnlyUnderTheConfigurationThatItsNodeKnows(t *testing.T) {
	f := newFixture(t)
	history, _ := strconv.ParseUint(f.value("SELECT "+pg.HistorySQL), 10, 64)
	w := f.node(Config{History: func() uint64 { return history }})
	claim := w.renew(ticket{Client: "a", Issued: time.Now(), ID: 1}, &protocol.Write{Mutator: "it"}, &row.Schema{Applied: "known"})
	for _, applied := range []string{"later", "known"} {
		f.exec("UPDATE levada.meta SET applied = '" + applied + "'")
		if _, err := f.conn.Exec(t.Context(), "SELECT levada.claim($1)", claim.String()); (err == nil) != (applied == "known") {
			t.Errorf("under the %s configuration, a claim gives %v", applied, err)
		}
	}
}
