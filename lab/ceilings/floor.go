//go:build linux

package main

import (
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/stream"
)

// bareReader reads a slot of its own with the tailer's publication, options and socket, and does nothing with the rows. It times the
// probe's commits, which no reader of a slot can get sooner. The function that it returns waits for all commits so far.
func (s *stack) bareReader(memory string) (finish func() *waits) {
	config := must(pgconn.ParseConfig(pgURL(0) + "&replication=database&wal_sender_timeout=0&logical_decoding_work_mem=" + memory))
	kind := stream.Kind(config, stream.Options{Silence: time.Hour}, func(r io.Reader, _ io.Writer) io.Reader { return r })
	conn := must(pghosts.Connect(ctx, new(pghosts.Logins), kind))
	must(pglogrepl.CreateReplicationSlot(ctx, conn.Postgres, "bare", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true}))
	check(conn.Start(ctx, "bare"))

	const lastPrefix = "ceilings.last"
	probe, w, done := scalar[uint32](s, "select 'probe'::regclass::oid"), new(waits), make(chan struct{})
	go func() {
		defer close(done)
		for committed := (time.Time{}); ; {
			switch message := (stream.Reader{Rest: must(conn.Next())}); message.Byte() {
			case 'B':
				message.Take(8)
				committed = message.Time()
			case 'U':
				if message.Uint32() == probe {
					w.add(time.Since(committed))
				}
			case 'M':
				if message.Take(1 + 8); string(message.Text()) == lastPrefix {
					return
				}
			}
		}
	}()
	return func() *waits {
		s.sql("select pg_logical_emit_message(true, '" + lastPrefix + "', '')")
		<-done
		conn.Release()
		conn.Close()
		until(func() bool {
			return scalar[bool](s, "select count(*) = 0 from pg_replication_slots where slot_name = 'bare'")
		})
		return w
	}
}

// logReader reads the log as a node does, and does nothing with the rows. It times every commit, so its waits are Postgres's, the
// tailer's and the log's. The function that it returns waits for all commits so far.
func (s *stack) logReader() (finish func() *waits) {
	if !*readsLog {
		return func() *waits { return new(waits) }
	}
	const position = "select pg_current_wal_insert_lsn() - '0/0'"
	log := must(changelog.Connect(changelog.Config{URLs: "nats://" + addr(2), Secret: "c" + secret}))
	reader := log.Read(scalar[string](s, "select id from levada.epoch"), scalar[uint64](s, position), time.Time{}, s.dir)
	must(reader.Next(ctx)) // a heartbeat, by when it is connected
	w, done := new(waits), make(chan struct{})
	var end atomic.Uint64
	end.Store(math.MaxUint64)
	go func() {
		defer close(done)
		for version := uint64(0); version < end.Load(); {
			for _, t := range must(reader.NextEarly(ctx)) {
				if !t.More {
					version = t.Version
					w.add(time.Since(t.Time))
				}
			}
		}
	}()
	return func() *waits {
		end.Store(scalar[uint64](s, position))
		<-done
		reader.Close()
		log.Close()
		return w
	}
}
