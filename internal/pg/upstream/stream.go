package upstream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	senderTimeout  = "2s" // after this much silence, Postgres takes the slot from its holder
	holderTimeout  = "3s" // and after this much, the lock from one that is about to take the slot
	statusInterval = 250 * time.Millisecond
	silenceTimeout = 10 * time.Second // after this much silence, we give Postgres up; every status asks for a reply
	// Postgres is also silent while it prints a huge value, or before version 16 decodes a table's rewrite, and would start
	// again for each new stream. So each silence in a row doubles our patience, up to so many times, which makes 11 hours.
	// A stream that is really gone is found sooner, by watchForSilence.
	mostDoublings = 12
	closeTimeout  = time.Second

	// Postgres sends each row by itself, and is slowed by a reader that takes each by itself. Inside a large
	// transaction nothing can be delivered yet, so we let rows gather.
	bulkPause = 500 * time.Microsecond
)

// stream is the connection that holds the slot. One goroutine reads it while another writes, so that the slot is kept
// while the reader waits for a slow caller.
type stream struct {
	pid      uint32
	conn     net.Conn
	frontend *pgproto3.Frontend
	silence  time.Duration

	source  io.Reader // conn, by way of pgconn
	drained bool      // the last read emptied the socket
	bulk    bool
	second  bool
	epoch   string // whose backfills are read whole; set before the first message

	relations   map[uint32]*relation // by OID; the decoder has its own, since it may be behind
	backfilling bool                 // the open transaction has changed levada.fill, which no forger can
}

// trim rewrites a long message. The frontend asks for it only after next has returned the message before.
func (s *stream) trim(t *trimmer) {
	if s.backfilling {
		trimChange(t, s.epoch, s.relations)
	} else {
		trimChange(t, "", s.relations)
	}
}

// follow keeps relations and backfilling true to a message of pgoutput.
func (s *stream) follow(message []byte) {
	switch w := (binaryReader{rest: message}); w.byte() {
	case 'B':
		s.backfilling = false
	case 'R':
		oid := w.uint32()
		s.relations[oid] = readRelation(&w)
	case 'I', 'U':
		if r := s.relations[w.uint32()]; r != nil && r.own == "fill" {
			s.backfilling = true
		}
	}
}

// openStream takes the slot, or for a second Tail a copy of it.
func (db *DB) openStream(ctx context.Context, slot string, second, text bool) (*stream, error) {
	s := &stream{silence: db.silence << min(db.silences.Load(), mostDoublings), second: second}
	s.relations = map[uint32]*relation{}
	config := db.configureReplication("tailer",
		settings{"wal_sender_timeout": senderTimeout, "idle_session_timeout": holderTimeout})
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		s.source = watchIO(r, w)
		return pgproto3.NewFrontend(newTrimmer(s, s.trim), w)
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if second {
		slot, err = copySlot(ctx, conn)
	}
	if err == nil {
		// Position 0 means the slot's confirmed position, which the caller reads once the slot is ours.
		err = pglogrepl.StartReplication(ctx, conn, slot, 0, pglogrepl.StartReplicationOptions{PluginArgs: []string{
			"proto_version '1'", "publication_names 'levada'", fmt.Sprintf("binary '%t'", !text), "messages 'true'"}})
	}
	if err != nil {
		hangUp(conn)
		return nil, explainSlot(err)
	}
	s.pid, s.conn, s.frontend = conn.PID(), conn.Conn(), conn.Frontend()
	return s, nil
}

// Read feeds the frontend. Until the stream has started, the deadlines are pgconn's.
func (s *stream) Read(p []byte) (int, error) {
	if s.bulk && s.drained {
		time.Sleep(bulkPause)
	} else if s.second && s.drained && s.conn != nil {
		time.Sleep(secondPause)
	}
	if s.conn != nil {
		_ = s.conn.SetReadDeadline(time.Now().Add(s.silence))
	}
	n, err := s.source.Read(p)
	s.drained = n < len(p)
	return n, err
}

// next returns a message of pgoutput, which is valid until the next call. Bulk says that it can wait a moment.
func (s *stream) next(bulk bool) ([]byte, error) {
	const walData, header = 'w', 1 + 3*8
	for s.bulk = bulk; ; {
		received, err := s.frontend.Receive()
		switch message := received.(type) {
		case nil:
			return nil, fmt.Errorf("reading the slot: %w", err)
		case *pgproto3.CopyData:
			if len(message.Data) > header && message.Data[0] == walData {
				s.follow(message.Data[header:])
				return message.Data[header:], nil
			}
		case *pgproto3.ErrorResponse:
			return nil, fmt.Errorf("reading the slot: %w", pgconn.ErrorResponseToPgError(message))
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, errors.New("reading the slot: Postgres ended the stream")
		}
	}
}

// sendStatus keeps the slot ours, and lets Postgres forget all up to a position.
func (s *stream) sendStatus(confirmed uint64) error {
	const status, replyPlease = 'r', 1
	data := []byte{status}
	for range 3 { // written, flushed, applied
		data = binary.BigEndian.AppendUint64(data, confirmed)
	}
	data = binary.BigEndian.AppendUint64(data, uint64(time.Since(postgresEpoch).Microseconds()))
	return s.send(&pgproto3.CopyData{Data: append(data, replyPlease)}, s.silence)
}

func (s *stream) send(message pgproto3.FrontendMessage, timeout time.Duration) error {
	encoded, err := message.Encode(nil)
	if err == nil {
		_ = s.conn.SetWriteDeadline(time.Now().Add(timeout))
		_, err = s.conn.Write(encoded)
	}
	return err
}

// release asks Postgres to end the session, which also wakes the reader.
func (s *stream) release() {
	_ = s.send(&pgproto3.Terminate{}, closeTimeout)
	time.AfterFunc(closeTimeout, func() { _ = s.conn.Close() })
}

// close waits for Postgres to hang up after release, by when the slot is free for the next tailer.
func (s *stream) close() {
	_, _ = io.Copy(io.Discard, s.conn)
	_ = s.conn.Close()
}
