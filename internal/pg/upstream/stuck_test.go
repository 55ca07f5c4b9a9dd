package upstream

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// untilGivenUp takes the slot again after each failure, as a tailer does, until a Tail has given it up.
func (f *fixture) untilGivenUp() {
	f.Helper()
	for failures := 0; ; failures++ {
		var err error
		var tail *Tail
		f.await("the slot is free", func() bool {
			tail, err = f.db.Tail(f.ctx, TailOptions{})
			return !errors.Is(err, ErrSlotBusy)
		})
		for err == nil {
			_, err = tail.Next(f.ctx)
		}
		if givenUp := errors.Is(err, ErrRestart); givenUp && failures > 0 {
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
			f, _ := followServer(t, localpg.Options{})
			f.awaitSQL("exists (select from levada.mark)")
			f.catchUp()
			f.tail.Close()
			f.exec("update pg_type set typsend = '" + send + `' where typname = 'int4'; insert into t values (9);
				update pg_type set typsend = 'int4send' where typname = 'int4'`)
			f.untilGivenUp()
			f.wantGap(TailOptions{})
		})
	}
}

// failOnAFullDisk reports whether the slot has been given up. A function that fails while full is true stands in for the disk.
func (f *fixture) failOnAFullDisk(full string) bool {
	f.exec("alter function pg_create_physical_replication_slot rename to unused",
		`create function pg_catalog.pg_create_physical_replication_slot(name, temporary boolean, out slot_name name)
		language plpgsql as $$begin if `+full+` then raise disk_full; end if; end$$`)
	for range 2 * mostAttempts {
		if errors.Is(f.tail.streamFailed(f.ctx, &pgconn.PgError{Code: "53100"}), ErrRestart) {
			return true
		}
	}
	return false
}

func TestASlotIsKeptWhilePostgresHasNoRoomForAnother(t *testing.T) {
	t.Parallel()
	if f, _ := followServer(t, localpg.Options{}); f.failOnAFullDisk("true") {
		t.Fatal("the slot was given up")
	}
}

func TestASlotIsGivenUpIfItsOwnSpillFillsTheDisk(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.awaitSQL("not exists (select from pg_replication_slots where active)")
	folder := ask[string](f, "select current_setting('data_directory') || '/pg_replslot/' || "+slotNameSQL)
	f.exec("copy (select) to '" + folder + "/xid-9-lsn-0-0.spill'")
	if !f.failOnAFullDisk("exists (select from pg_ls_dir('" + folder + "') file where file like '%.spill')") {
		t.Fatal("the slot was kept")
	}
}

// A lock on the catalog stands in for work that takes long, and that each new stream would begin again.
func TestAStreamIsKeptWhilePostgresIsAtWorkOnIt(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.exec("create type mood as enum ('fine')", "alter table t add mood mood", "insert into t (id, mood) values (9, 'fine')")
	locker := f.open("lock pg_enum")
	f.db.silence = 200 * time.Millisecond
	tail := &Tail{db: f.db, epoch: f.tail.epoch, running: f.ctx}
	f.await("the slot is free", func() bool {
		var err error
		tail.stream, err = tail.openStream(f.ctx, ask[string](f, "select "+slotNameSQL), false)
		return err == nil
	})
	defer tail.stream.Socket.Close()
	atWork := tail.stream.AtWork
	f.awaitSQL("exists (select from pg_stat_activity where backend_type = 'walsender' and wait_event_type = 'Lock')")
	f.await("Postgres says that it is at work", func() bool { return atWork(tail.stream.PID) })
	tail.stream.AtWork = func(uint32) bool {
		f.goOn(locker, "rollback")
		return true
	}
	for message := []byte{0}; message[0] != 'I' || !bytes.HasSuffix(message, []byte("fine")); {
		var err error
		message, err = tail.receive(false)
		f.must(err)
	}
	f.await("Postgres says that it has nothing to do", func() bool { return !atWork(tail.stream.PID) })
}
