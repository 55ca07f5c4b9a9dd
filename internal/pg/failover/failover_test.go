package failover

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// primary is a real Postgres, whose replicas the test plays step by step. A tailer's look follows each step.
type primary struct {
	*testing.T
	url         string
	admin, role *pgx.Conn
}

func newPrimary(t *testing.T, blind bool) *primary {
	t.Parallel()
	url := pgtest.Server(t, localpg.Options{}).URL("postgres")
	p := &primary{T: t, url: url, admin: pgtest.Connect(t, url)}
	tables, err := os.ReadFile("sql/15-standbys.sql")
	p.must(err)
	p.exec("create role app login; create schema levada authorization app; set role app;" + string(tables) + "reset role")
	if !blind {
		p.exec(grant)
	}
	p.role = pgtest.Connect(t, strings.Replace(url, "postgres@", "app@", 1))
	return p
}

func withEitherRole(t *testing.T, test func(*primary)) {
	t.Parallel()
	t.Run("with statistics", func(t *testing.T) { test(newPrimary(t, false)) })
	t.Run("without", func(t *testing.T) { test(newPrimary(t, true)) })
}

func (p *primary) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *primary) exec(sql string) {
	p.Helper()
	_, err := p.admin.Exec(p.Context(), sql)
	p.must(err)
}

// recordOnce records as a tailer that has been watching, once the condition holds.
func (p *primary) recordOnce(format string, args ...any) {
	p.Helper()
	for began, holds := time.Now(), false; !holds; time.Sleep(time.Millisecond) {
		p.must(p.admin.QueryRow(p.Context(), "select "+fmt.Sprintf(format, args...)).Scan(&holds))
		if time.Since(began) > time.Minute {
			p.Fatalf("gave up waiting until "+format, args...)
		}
	}
	p.must(Record(p.Context(), p.role, true))
}

func (p *primary) connect(name string) *pgconn.PgConn {
	conn, err := pgconn.Connect(p.Context(), p.url+"&replication=true&application_name="+name)
	p.must(err)
	p.Cleanup(func() { _ = conn.Conn().Close() })
	p.recordOnce("true")
	return conn
}

// stream starts replication, and reports as a standby does or, if it does not replay, as pg_receivewal does.
func (p *primary) stream(conn *pgconn.PgConn, slot string, replays bool) *pgconn.PgConn {
	var from uint64
	p.must(p.admin.QueryRow(p.Context(), "select pg_current_wal_flush_lsn() - '0/0'").Scan(&from))
	if slot != "" {
		slot = "SLOT " + slot
	}
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s PHYSICAL %v", slot, pglogrepl.LSN(from))})
	conn.Frontend().Send(report(from, replays))
	p.must(conn.Frontend().Flush())
	p.recordOnce("state = 'streaming' and write_lsn is not null from pg_stat_replication where pid = %d", conn.PID())
	return conn
}

func report(position uint64, replays bool) *pgproto3.CopyData {
	data := make([]byte, 34) // r, the positions written, flushed and replayed, a time and a flag
	data[0] = 'r'
	binary.BigEndian.PutUint64(data[1:], position)
	binary.BigEndian.PutUint64(data[9:], position)
	if replays {
		binary.BigEndian.PutUint64(data[17:], position)
	}
	return &pgproto3.CopyData{Data: data}
}

// advance makes a commit, and has some standbys report it.
func (p *primary) advance(standbys ...*pgconn.PgConn) (position uint64) {
	p.must(p.admin.QueryRow(p.Context(), "select pg_logical_emit_message(true, 'test', '') - '0/0'").Scan(&position))
	for _, conn := range standbys {
		conn.Frontend().Send(report(position, true))
		p.must(conn.Frontend().Flush())
		p.recordOnce("flush_lsn - '0/0' = %d from pg_stat_replication where pid = %d", position, conn.PID())
	}
	return position
}

func (p *primary) standby(name, slot string) *pgconn.PgConn {
	return p.stream(p.connect(name), slot, true)
}

func (p *primary) leave(conn *pgconn.PgConn) {
	p.must(conn.Conn().Close())
	p.recordOnce("count(*) = 0 from pg_stat_activity where pid = %d", conn.PID())
}

func (p *primary) say(word Word, replicas ...string) {
	p.Helper()
	p.must(Say(p.Context(), p.role, map[Word][]string{word: replicas}))
	p.recordOnce("true")
}

// want checks the awaited replicas. Each has how many of its servers are connected, and "?" if it needs a word.
func (p *primary) want(want string) *Standbys {
	p.Helper()
	s, err := Read(p.Context(), p.role, false)
	p.must(err)
	got := s.join(" ", func(r Replica) (string, bool) {
		return fmt.Sprintf("%v %d/%d%s", r, r.Present, r.Servers, map[bool]string{true: "?"}[r.NeedsWord]), r.Awaited
	})
	if got != want {
		p.Fatalf("awaited: %q, not %q", got, want)
	}
	return s
}

const grant = "GRANT pg_monitor TO app;"

func (p *primary) wantGrant(s *Standbys, urgently bool) {
	p.Helper()
	if _, command, urgent := s.Grant(); command != grant || urgent != urgently {
		p.Errorf("the operator is asked to run %q; urgently: %v", command, urgent)
	}
}

const makeSpare = "select pg_create_physical_replication_slot('spare', true)"

func TestANewStandbyWithoutASlotIsAwaitedThoughANamesakeHasOne(t *testing.T) {
	withEitherRole(t, func(p *primary) {
		p.exec(makeSpare)
		p.standby("walreceiver", "spare")
		p.want("spare 1/1?")
		p.leave(p.standby("walreceiver", ""))
		if s := p.want("name:walreceiver 0/1? spare 1/1?"); s.Flushed() != 0 {
			p.Fatal("commits do not wait")
		}
		p.say(Unsaid, "name:walreceiver")
		p.want("spare 1/1?")
	})
}

func TestAStandbyThatReconnectsIsNotAlsoAwaitedWithoutItsSlot(t *testing.T) {
	withEitherRole(t, func(p *primary) {
		p.exec(makeSpare)
		for range 2 {
			conn := p.connect("walreceiver")
			for range 300 { // as many looks as a handshake of over a minute gets
				p.must(Record(p.Context(), p.role, true))
			}
			p.leave(p.stream(conn, "spare", true))
			p.want("spare 0/1?")
		}
	})
}

func TestAHandshakeThatFailsIsAwaitedOnlyByARoleThatCannotSeeIt(t *testing.T) {
	p := newPrimary(t, false)
	p.leave(p.connect("walreceiver"))
	p.want("")
	p.exec("revoke pg_monitor from app")
	p.leave(p.connect("walreceiver"))
	p.wantGrant(p.want("name:walreceiver 0/1?"), false)
	p.say(Never, "name:walreceiver")
	p.leave(p.connect("walreceiver"))
	p.want("")
}

func TestOnlyTheOperatorCanSayThatTwoConnectionsAreOneServer(t *testing.T) {
	p := newPrimary(t, false)
	p.leave(p.standby("a", ""))
	again := p.standby("a", "")
	if _, command := p.want("name:a 1/2?").Question(); command != "levada standbys --may-promote name:a" {
		t.Fatalf("the command is %q", command)
	}
	p.say(MayPromote, "name:a")
	p.leave(again)
	p.want("name:a 0/1")
	one := p.standby("a", "")
	p.want("name:a 1/1")

	other := p.standby("a", "")
	p.advance(one, other)
	p.leave(other)
	p.want("name:a 1/2?")
	p.say(MayPromote, "name:a=2")
	p.want("name:a 1/2")
	p.standby("a", "")
	p.want("name:a 2/2")
}

func TestAWordCanComeBeforeItsReplicaAndChangeWhileThatIsAway(t *testing.T) {
	p := newPrimary(t, false)
	p.say(MayPromote, "spare")
	p.say(Never, "name:reports")
	p.exec(makeSpare)
	p.leave(p.stream(p.connect("seeder"), "spare", false))
	p.leave(p.standby("reports", ""))
	if s := p.want(""); !strings.Contains(s.Unready(), "spare") {
		t.Error("nothing warns against promoting it")
	}
	p.leave(p.standby("walreceiver", "spare"))
	p.want("spare 0/1")
	p.say(Never, "spare")
	p.want("")
	p.say(MayPromote, "spare", "name:unseen")
	p.exec("select pg_drop_replication_slot('spare')") // as a cluster manager does for a member that is down
	p.want("name:unseen 0/1 spare 0/1")
}

func TestABackupIsAwaitedOnlyWhileTheRoleCannotSeeWhatItIs(t *testing.T) {
	p := newPrimary(t, true)
	p.exec(makeSpare)
	p.leave(p.stream(p.connect("pg_receivewal"), "spare", false))
	p.wantGrant(p.want(""), false)
	p.stream(p.connect("archiver"), "spare", false)
	p.stream(p.connect("archiver"), "", false)
	p.wantGrant(p.want("name:archiver 1/1? spare 1/1?"), true)
	p.exec(grant)
	if why, _, _ := p.want("").Grant(); why != "" {
		t.Errorf("the operator is still told %q", why)
	}
}

func TestABackupThatIsSeenBeforeItHasASlotIsNoStandbyAndHidesNone(t *testing.T) {
	withEitherRole(t, func(p *primary) {
		backUp := func() {
			conn := p.connect("cluster-2")
			slot := fmt.Sprint("pg_basebackup_", conn.PID())
			p.must(conn.Exec(p.Context(), "CREATE_REPLICATION_SLOT "+slot+" TEMPORARY PHYSICAL RESERVE_WAL").Close())
			p.leave(p.stream(conn, slot, false))
		}
		backUp()
		p.want("")
		p.leave(p.standby("cluster-2", ""))
		backUp()
		p.want("name:cluster-2 0/1?")
	})
}

func TestASlotThatNoTailerHasSeenIsAwaitedUntilItIsForgotten(t *testing.T) {
	p := newPrimary(t, false)
	p.exec(makeSpare)
	p.want("spare 0/1?")
	p.must(Say(t.Context(), p.role, map[Word][]string{Unsaid: {"spare"}}))
	p.must(Record(t.Context(), p.role, false))
	p.want("")
}

// A cluster manager drops the slot of a member that is down, and may promote that member later.
func TestDroppingASlotEndsNoWait(t *testing.T) {
	withEitherRole(t, func(p *primary) {
		p.exec("select pg_create_physical_replication_slot('idle', true)")
		p.must(Record(p.Context(), p.role, false))
		p.exec(makeSpare)
		p.leave(p.standby("walreceiver", "spare"))
		p.exec("select pg_drop_replication_slot(slot_name) from pg_replication_slots")
		p.recordOnce("true")
		p.want("idle 0/1? spare 0/1?")
		p.say(Unsaid, "idle", "spare")
		p.want("")
	})
}

func TestTheOfferedCommandForgetsNoServerThatWasSeenBesideAnother(t *testing.T) {
	p := newPrimary(t, false)
	p.standby("a", "")
	for range 2 {
		p.leave(p.standby("a", ""))
	}
	if _, command := p.want("name:a 1/3?").Question(); command != "levada standbys --may-promote name:a=2" {
		t.Errorf("the command is %q", command)
	}
}

// Postgres takes the slot from a sender that fails, as for WAL that has been removed, and goes on showing what it reported.
func TestAStreamThatHasEndedIsNoServerWithoutASlot(t *testing.T) {
	p := newPrimary(t, false)
	p.exec(makeSpare)
	p.say(Never, "spare")
	conn := p.standby("walreceiver", "spare")
	conn.Frontend().Send(&pgproto3.CopyDone{})
	p.must(conn.Frontend().Flush())
	p.exec("update levada.replica set connections = '{}'") // no look came while it streamed
	p.recordOnce("state = 'startup' from pg_stat_replication")
	p.want("")
}

func TestWordsDoNotHoldWhereADumpHasPutThem(t *testing.T) {
	p := newPrimary(t, false)
	p.say(Never, "name:a")
	p.standby("a", "")
	p.want("")
	p.exec(`set role app; alter table levada.replica_word rename to dumped;
		create table levada.replica_word as table levada.dumped; reset role`)
	p.want("name:a 1/1?")
}

func TestEveryNameCanBeGivenBackAsItIsShown(t *testing.T) {
	for name, want := range map[string]string{"a": "name:a", "a=2": "name:a=2=1", "it's; 15/main": `'name:it'\''s; 15/main'`} {
		if got := (ID{Name: name}).argument(1); got != want {
			t.Errorf("%q is shown as %s", name, got)
		}
	}
	if id, servers, err := parse("name:a=2=1"); id != (ID{Name: "a=2"}) || servers != 1 || err != nil {
		t.Error(id, servers, err)
	}
	for _, wrong := range []string{"", "a,b", "cluster-2", "spare=2"} {
		if _, _, err := parse(wrong); err == nil {
			t.Errorf("%q was taken for a slot", wrong)
		}
	}
}

func TestAConnectionThatAServerHasLeftBehindIsNeitherAwaitedNorCounted(t *testing.T) {
	p := newPrimary(t, false)
	dead := p.standby("a", "")
	p.say(MayPromote, "name:a")
	if position := p.advance(p.standby("a", "")); p.want("name:a 1/1").Flushed() < position {
		t.Error("commits wait for the dead connection")
	}
	p.leave(dead)
	p.want("name:a 1/1")
}

func TestWordsThatARestoreMayHaveLostAreAskedForBesideSynchronousStandbys(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*primary){
		"a dump has moved them": func(p *primary) { p.exec("update levada.replica_word set home = 'elsewhere'") },
		"the backup lacks them": func(p *primary) {
			p.exec("delete from levada.replica_word")
			p.must(AskAgain(p.Context(), p.role))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPrimary(t, false)
			p.exec(makeSpare)
			near := p.standby("Near-1", "spare")
			p.standby("far", "")
			p.say(MayPromote, "name:far")
			restore(p)
			p.advance(near) // a standby counts again once its replay has been seen to move
			p.advance(near)
			p.exec(`alter system set synchronous_standby_names = 'ANY 1 ("near-1", other)'`)
			p.exec("select pg_reload_conf()")
			p.recordOnce("current_setting('synchronous_standby_names') <> ''")
			for !p.want("name:far 1/1?").Synchronous { // each session hears of it by itself
			}
			p.say(Never, "name:far")
			p.want("")
		})
	}
}

func TestAfterARestoreAStandbyCountsOnlyOnceItsReplayHasMoved(t *testing.T) {
	p := newPrimary(t, false)
	p.exec(makeSpare)
	p.say(MayPromote, "spare")
	standby := p.standby("a", "spare")
	p.advance(standby)
	p.must(AskAgain(p.Context(), p.role))
	for range 2 {
		if p.recordOnce("true"); p.want("spare 1/1").Flushed() != 0 {
			t.Fatal("a standby that stands still is taken at its word")
		}
	}
	if position := p.advance(standby); p.want("spare 1/1").Flushed() < position {
		t.Error("a standby that replays is not")
	}
	p.exec("select pg_create_physical_replication_slot('later', true)")
	p.say(MayPromote, "later")
	if p.standby("delayed", "later"); p.want("later 1/1 spare 1/1").Flushed() == 0 {
		t.Error("a standby that was made after the restore is in doubt")
	}
}

func TestABrokenHandshakeIsForgottenWhenItsStandbyGetsThroughUnlessItWasListed(t *testing.T) {
	p := newPrimary(t, true)
	p.exec(makeSpare)
	p.say(MayPromote, "spare")
	for range 2 {
		p.leave(p.connect("walreceiver"))
	}
	conn := p.standby("walreceiver", "spare")
	p.want("spare 1/1")

	p.leave(conn)
	p.leave(p.connect("walreceiver"))
	_, err := Survey(p.Context(), p.role, false, true)
	p.must(err)
	p.leave(p.connect("walreceiver"))
	p.standby("walreceiver", "spare")
	p.want("name:walreceiver 0/2? spare 1/1")
}

func TestASynchronousStandbyThatIsConnectedIsNotMissingWhateverItWasBefore(t *testing.T) {
	bare, slotted := ID{Name: "a"}, sighting{ID: ID{"old", true}, Servers: 1, Called: "a"}
	for name, c := range map[string]struct {
		look
		missing string
	}{
		"it once left a connection behind": {look{Seen: []sighting{{ID: bare, Servers: 2, AtOnce: 2}}, Senders: []sender{{Name: "a", Kind: following}}}, ""},
		"it has been given a slot":         {look{Seen: []sighting{{ID: bare, Servers: 1}}, Senders: []sender{{Name: "a", Slot: "new", Kind: following}}}, ""},
		"its slot was replaced":            {look{Seen: []sighting{slotted}, Senders: []sender{{Name: "a", Slot: "new", Kind: following}}}, ""},
		"a namesake has another slot":      {look{Seen: []sighting{slotted}, Slots: []slot{{Name: "old"}}, Senders: []sender{{Name: "a", Slot: "new", Kind: following}}}, "old"},
		"it is away":                       {look{Seen: []sighting{{ID: bare, Servers: 1}}, Senders: []sender{{Name: "b", Kind: following}}}, "name:a"},
	} {
		c.Synchronous = "ANY 1 (a, b)"
		if got, _ := c.standbys(false).Missing(); got != c.missing {
			t.Errorf("%s: missing is %q", name, got)
		}
	}
}
