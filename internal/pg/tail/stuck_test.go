package tail_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// untilGivenUp takes the slot again after each failure, as a tailer does, until a Tail has given it up.
func untilGivenUp(f *harness.Fixture) {
	f.Helper()
	for failures := 0; ; failures++ {
		var err error
		var opened *tail.Tail
		f.Await("the slot is free", func() bool {
			opened, err = f.Source.Tail(f.Ctx, tail.Options{})
			return !errors.Is(err, pg.ErrSlotBusy)
		})
		for err == nil {
			_, err = opened.Next(f.Ctx)
		}
		if givenUp := errors.Is(err, tail.ErrRestart); givenUp && failures > 0 {
			return
		} else if givenUp || failures > 10 {
			f.Fatalf("after %d failures: %v", failures, err)
		}
	}
}

// For one commit, Postgres cannot send an integer, or sends too little of it.
func TestACommitThatNeverDecodesLeavesAGap(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]string{
		"in Postgres":   "4000000000",
		"in the tailer": "boolsend",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := harness.FollowServer(t, localpg.Options{})
			f.AwaitSQL("exists (select from levada.mark)")
			f.CatchUp()
			f.Tail.Close()
			f.Exec("update pg_type set typsend = '" + send + `' where typname = 'int4'; insert into t values (9);
				update pg_type set typsend = 'int4send' where typname = 'int4'`)
			untilGivenUp(f)
			f.WantGap(tail.Options{})
		})
	}
}

// failOnAFullDisk reports whether the slot has been given up. A function that fails while full is true stands in for the disk.
func failOnAFullDisk(f *harness.Fixture, full string) bool {
	f.Exec("alter function pg_create_physical_replication_slot rename to unused",
		`create function pg_catalog.pg_create_physical_replication_slot(name, temporary boolean, out slot_name name)
		language plpgsql as $$begin if `+full+` then raise disk_full; end if; end$$`)
	for range 2 * tail.MostAttempts {
		if errors.Is(tail.TailStreamFailed(f.Tail, f.Ctx, &pgconn.PgError{Code: "53100"}), tail.ErrRestart) {
			return true
		}
	}
	return false
}

func TestASlotIsKeptWhilePostgresHasNoRoomForAnother(t *testing.T) {
	t.Parallel()
	if f, _ := harness.FollowServer(t, localpg.Options{}); failOnAFullDisk(f, "true") {
		t.Fatal("the slot was given up")
	}
}

func TestASlotIsGivenUpIfItsOwnSpillFillsTheDisk(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	f.AwaitSQL("not exists (select from pg_replication_slots where active)")
	folder := harness.Ask[string](f, "select current_setting('data_directory') || '/pg_replslot/' || "+pg.SlotNameSQL)
	f.Exec("copy (select) to '" + folder + "/xid-9-lsn-0-0.spill'")
	if !failOnAFullDisk(f, "exists (select from pg_ls_dir('"+folder+"') file where file like '%.spill')") {
		t.Fatal("the slot was kept")
	}
}

// A lock on the catalog stands in for work that takes long, and that each new stream would begin again.
func TestAStreamIsKeptWhilePostgresIsAtWorkOnIt(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	f.Exec("create type mood as enum ('fine')", "alter table t add mood mood", "insert into t (id, mood) values (9, 'fine')")
	locker := f.Open("lock pg_enum")
	f.Source.SetSilence(200 * time.Millisecond)
	opened := f.Tail.Sibling(f.Ctx, f.Source, false)
	f.Await("the slot is free", func() bool {
		err := opened.OpenStream(f.Ctx, harness.Ask[string](f, "select "+pg.SlotNameSQL))
		return err == nil
	})
	defer opened.Stream().Socket.Close()
	atWork := opened.Stream().AtWork
	f.AwaitSQL("exists (select from pg_stat_activity where backend_type = 'walsender' and wait_event_type = 'Lock')")
	f.Await("Postgres says that it is at work", func() bool { return atWork(opened.Stream().PID) })
	opened.Stream().AtWork = func(uint32) bool {
		f.GoOn(locker, "rollback")
		return true
	}
	for message := []byte{0}; message[0] != 'I' || !bytes.HasSuffix(message, []byte("fine")); {
		var err error
		message, err = tail.TailReceive(opened)
		f.Must(err)
	}
	f.Await("Postgres says that it has nothing to do", func() bool { return !atWork(opened.Stream().PID) })
}
