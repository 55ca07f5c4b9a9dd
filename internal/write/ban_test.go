package write

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const banOfPersonOne = "INSERT INTO notice (id, author) VALUES (9, 1)"

// commitAfterBan claims a mutator, bans its user, and commits. It returns the claim's statements too.
func commitAfterBan(t *testing.T, f *fixture, isolation string) (string, error) {
	banning := testSchema.With(testSchema.Tables, json.RawMessage(
		strings.Replace(testRules, `"notice": {`, `"notice": {"session": {"unless": ["author", "=", {"auth": "sub"}]}, `, 1)))
	f.exec("DELETE FROM notice")
	call, err := f.node(Config{}).sessionCall(t.Context(), pending{claims: personOne, schema: func() *row.Schema { return banning }}, false)
	if err != nil {
		t.Fatal(err)
	}
	claim := fmt.Sprintf("BEGIN ISOLATION LEVEL %s; SELECT levada.claim('%s');", isolation,
		ticket{Client: "a", Issued: time.Now(), ID: 1, Session: call})
	backend := pgtest.Connect(t, f.url)
	if _, err := backend.Exec(t.Context(), claim); err != nil {
		t.Fatal(err)
	}
	f.exec(banOfPersonOne)
	_, err = backend.Exec(t.Context(), "COMMIT")
	return claim, err
}

func TestABanThatIsANewRowStopsAMutatorUnlessThatMadeIt(t *testing.T) {
	f := newFixture(t)
	claim, err := commitAfterBan(t, f, "READ COMMITTED")
	if err == nil || !strings.Contains(err.Error(), "has ended") {
		t.Errorf("a commit after the ban gives %v", err)
	}
	f.exec("DELETE FROM notice; " + claim + banOfPersonOne + "; COMMIT")
	f.want("SELECT last FROM levada.ledger", "1")
}

func TestAMutatorIsClaimedOnlyUnderTheConfigurationThatItsNodeKnows(t *testing.T) {
	f := newFixture(t)
	history, _ := strconv.ParseUint(f.value("SELECT "+upstream.HistorySQL), 10, 64)
	w := f.node(Config{History: func() uint64 { return history }})
	claim := w.renew(ticket{Client: "a", Issued: time.Now(), ID: 1}, &protocol.Write{Mutator: "it"}, &row.Schema{Applied: "known"})
	for _, applied := range []string{"later", "known"} {
		f.exec("UPDATE levada.meta SET applied = '" + applied + "'")
		if _, err := f.conn.Exec(t.Context(), "SELECT levada.claim($1)", claim.String()); (err == nil) != (applied == "known") {
			t.Errorf("under the %s configuration, a claim gives %v", applied, err)
		}
	}
}
