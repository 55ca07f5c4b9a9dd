package write

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A person is banned with any of its teams. Each of its memberships is frozen, and has a writer whose id comes again.
// The write bans a team itself, and so runs three times. While its last run is at the gate, the team with the run's id is banned.
func TestAFrozenRowIsNotTakenForTheOwnOfTheTransactionThatHasItsIDAgain(t *testing.T) {
	t.Parallel()
	bin, err := localpg.FindBinaries()
	if err != nil {
		t.Fatal(err)
	}
	postgres, err := filepath.EvalSymlinks(filepath.Join(bin, "postgres"))
	if err != nil {
		t.Fatal(err)
	}
	resetWAL := filepath.Join(filepath.Dir(postgres), "pg_resetwal")
	if _, err := os.Stat(resetWAL); err != nil {
		t.Skip("this Postgres comes without pg_resetwal")
	}
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"autovacuum": "off"}})
	url := server.URL("postgres")
	pgtest.Exec(t, url, testDDL, `CREATE TABLE ban (team int8 PRIMARY KEY); CREATE SEQUENCE runs;
		CREATE FUNCTION quit() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
			INSERT INTO ban VALUES (1); PERFORM pg_advisory_xact_lock_shared(nextval('runs')); RETURN NULL; END $$;
		CREATE TRIGGER quit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION quit()`)
	if err := Install(t.Context(), url); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, `DO $$ BEGIN FOR i IN 100..150 LOOP INSERT INTO member VALUES (i, 1); COMMIT; END LOOP; END $$`, "VACUUM FREEZE")
	f := &fixture{T: t, url: url, conn: pgtest.Connect(t, url)}
	writer := f.value("SELECT xmin FROM member WHERE team = 100")

	server.Shutdown()
	reset := exec.Command(resetWAL, "-e", "1", "-x", writer, server.DataDir())
	if info, err := os.Stat(server.DataDir()); err == nil && os.Getuid() == 0 {
		owner := info.Sys().(*syscall.Stat_t)
		reset.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	if out, err := reset.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := server.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.conn = pgtest.Connect(t, url)

	schema := row.NewSchema([]*row.Table{
		row.Ledger(), table("member", 2, "team int8", "person int8"), table("ban", 1, "team int8"), table("event", 1, "id int8", "n int8"),
	})
	schema.Rules = []byte(`{"event": {` + allColumns + `, "write": {"not": {"exists": {"from": "ban", "on": {}, "where": ` + inTeam + `}}}}}`)
	f.exec("SELECT pg_advisory_lock(3)")
	q := f.node(Config{}).Open(Socket{Client: "c", Issued: time.Now(), Schema: func() *row.Schema { return schema }, Fail: func(*protocol.Error) {}})
	defer q.Close()
	q.Submit(event(1), personOne)
	const team = "SELECT team FROM member, pg_stat_activity WHERE wait_event = 'advisory' AND member.xmin = backend_xid"
	f.until("the third run is at the gate", func() bool { return f.value(team) != "" })
	f.exec("INSERT INTO ban " + team)
	f.exec("SELECT pg_advisory_unlock(3)")
	f.untilLast("c", "1")
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "forbidden")

	f.exec("DELETE FROM ban")
	q.Submit(event(2), personOne)
	f.untilLast("c", "2")
	f.want("SELECT count(*) FROM event", "1")
}
