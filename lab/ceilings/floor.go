//go:build linux

package main

import (
	"bufio"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/stream"
)

// bareReader reads a slot of its own with the tailer's publication and options, and does nothing with the rows. It times the
// probe's commits, which no reader of a slot can get sooner. The function that it returns waits for all commits so far.
func (s *stack) bareReader(memory string) (finish func() *waits) {
	config := must(pgconn.ParseConfig(pgURL(0) + "&replication=database&wal_sender_timeout=0&logical_decoding_work_mem=" + memory))
	socket := new(gatheringReader)
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		socket.from = r
		return pgproto3.NewFrontend(bufio.NewReaderSize(socket, 1<<20), w)
	}
	conn := must(pgconn.ConnectConfig(ctx, config))
	must(pglogrepl.CreateReplicationSlot(ctx, conn, "bare", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true}))
	check(pglogrepl.StartReplication(ctx, conn, "bare", 0, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names 'levada'", "binary 'true'", "messages 'true'"}}))

	const lastPrefix, header = "ceilings.last", 1 + 3*8
	probe, w, done := scalar[uint32](s, "select 'probe'::regclass::oid"), new(waits), make(chan struct{})
	go func() {
		defer close(done)
		for committed := (time.Time{}); ; {
			data, ok := must(conn.Frontend().Receive()).(*pgproto3.CopyData)
			if !ok || data.Data[0] != pglogrepl.XLogDataByteID {
				continue
			}
			socket.messages++
			switch message := (stream.Reader{Rest: data.Data[header:]}); message.Byte() {
			case 'B':
				message.Take(8)
				committed, socket.messages = stream.Epoch.Add(time.Duration(message.Uint64())*time.Microsecond), 0
			case 'C':
				socket.messages = 0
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
		conn.Close(ctx)
		until(func() bool {
			return scalar[bool](s, "select count(*) = 0 from pg_replication_slots where slot_name = 'bare'")
		})
		return w
	}
}

// gatheringReader lets the rows of a large transaction gather, since a reader that wakes for each one slows Postgres.
type gatheringReader struct {
	from     io.Reader
	messages int // of the transaction so far
}

func (r *gatheringReader) Read(p []byte) (int, error) {
	if r.messages > 1000 {
		time.Sleep(500 * time.Microsecond)
	}
	return r.from.Read(p)
}

// logReader reads the log as a node does, and does nothing with the rows. It times every commit, so its waits are Postgres's, the
// tailer's and the log's. The function that it returns waits for all commits so far.
func (s *stack) logReader() (finish func() *waits) {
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
