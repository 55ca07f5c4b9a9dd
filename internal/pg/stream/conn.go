package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/pg/pghosts"
)

const (
	closeTimeout = time.Second

	// Postgres sends each row by itself, and is slowed by a reader that takes each by itself. Inside a large
	// transaction rows are passed on only a piece at a time, so we let them gather.
	bulkBytes = 256 << 10
	bulkPause = 500 * time.Microsecond

	// A network joins small packets while others are under way. Loopback never has any under way, so Postgres spends most of its
	// time on a packet for each row, unless our window is full. These keep it so for most of each pause. See journal/2500.
	// Long rows gain little, and would fill the buffers within a pause. Postgres must first fill the window, so a longer pause
	// gains more. It is a share of how late the rows are already, and ends before Postgres has filled its own buffer too.
	loopbackWindow = 400 << 10
	shortRowBytes  = 300
	loopbackPause  = 10 * time.Millisecond
	longestPause   = 25 * time.Millisecond
	pauseShare     = 5

	// A read of less has caught up with Postgres. One of more may only have emptied the window.
	caughtUpBytes = 2 << 10
	quietBytes    = 16 << 10 // far less than a socket's buffer, which the kernel would otherwise resize
)

// Options are the choices for a Conn. Its reader may change Silence and Pause between two messages.
type Options struct {
	Epoch   string        // whose backfills are read whole
	Text    bool          // values come as text, and not in binary
	Silence time.Duration // after which a read or a write fails
	Pause   time.Duration // for which messages gather whenever the socket is empty

	// AtWork reports whether the process of Postgres that has been silent is still decoding. A read then goes on waiting.
	AtWork func(pid uint32) bool
}

// Conn is the connection that holds a slot. One goroutine reads it while another writes, so that the slot is kept
// while the reader waits for a slow caller.
type Conn struct {
	Options
	Postgres *pgconn.PgConn // for commands before Start

	// These are set by Start.
	PID      uint32
	Socket   net.Conn
	Narrowed bool // it is over loopback, and has loopbackWindow
	frontend *pgproto3.Frontend

	source  io.Reader // the socket, by way of pgconn
	drained bool      // the last read caught up with Postgres

	messages, bytes int       // of the transaction so far, and of all before it that came late
	committed, sent time.Time // that transaction, and the last message, by Postgres's clock

	relations   map[uint32]*Relation // by OID; the decoder has its own, since it may be behind
	backfilling bool                 // the transaction has changed levada.fill, which no forger can
}

// trim rewrites a long message. The frontend asks for it only after Next has returned the message before.
func (s *Conn) trim(t *trimmer) {
	epoch := ""
	if s.backfilling {
		epoch = s.Epoch
	}
	trimChange(t, epoch, s.relations)
}

// follow keeps the fields above true to a message of pgoutput.
func (s *Conn) follow(message []byte) {
	s.messages, s.bytes = s.messages+1, s.bytes+len(message)
	switch w := (Reader{Rest: message}); w.Byte() {
	case 'B':
		w.Take(8)
		s.committed = w.Time()
		fallthrough
	case 'C':
		if s.backfilling = false; s.shareOfLateness() < loopbackPause { // a backlog of batches is paced as one transaction
			s.messages, s.bytes = 0, 0
		}
	case 'R':
		oid := w.Uint32()
		s.relations[oid] = ReadRelation(&w)
	case 'I', 'U':
		if r := s.relations[w.Uint32()]; r != nil && r.Own == "fill" {
			s.backfilling = true
		}
	}
}

// Kind makes connections for replication. Each reads through what watch makes of the driver's reader and writer.
func Kind(config *pgconn.Config, options Options, watch func(io.Reader, io.Writer) io.Reader) pghosts.Kind[*Conn] {
	open := func(ctx context.Context, config *pgconn.Config) (s *Conn, _ *pgconn.PgConn, err error) {
		s = &Conn{Options: options, relations: map[uint32]*Relation{}}
		config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
			s.source = watch(r, w)
			return pgproto3.NewFrontend(newTrimmer(s, s.trim), w)
		}
		s.Postgres, err = pgconn.ConnectConfig(ctx, config)
		return s, s.Postgres, err
	}
	return pghosts.Kind[*Conn]{Config: config, Open: open}
}

// Start takes a slot, and begins at its confirmed position.
//
// It asks for committed transactions only. When Postgres streams an open one that rolls back to a savepoint, it can forget
// another session's migration, and then leaves out rows that do commit. See journal/1300.
func (s *Conn) Start(ctx context.Context, slot string) error {
	err := pglogrepl.StartReplication(ctx, s.Postgres, slot, 0, pglogrepl.StartReplicationOptions{PluginArgs: []string{
		"proto_version '1'", "publication_names 'levada'", fmt.Sprintf("binary '%t'", !s.Text), "messages 'true'"}})
	if err == nil {
		s.PID, s.Socket, s.frontend = s.Postgres.PID(), s.Postgres.Conn(), s.Postgres.Frontend()
		s.Narrowed = narrowLoopback(tcpOf(s.Socket))
	}
	return err
}

// tcpOf returns nil for another kind of socket.
func tcpOf(conn net.Conn) *net.TCPConn {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return conn
	case interface{ NetConn() net.Conn }:
		return tcpOf(conn.NetConn())
	}
	return nil
}

// narrowLoopback reports whether a connection is over loopback, and now has its window.
func narrowLoopback(conn *net.TCPConn) bool {
	return conn != nil && conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() && conn.SetReadBuffer(loopbackWindow) == nil
}

func (s *Conn) shareOfLateness() time.Duration { return s.sent.Sub(s.committed) / pauseShare }

// pause returns how long messages may gather now.
func (s *Conn) pause() time.Duration {
	switch {
	case s.bytes < bulkBytes:
		return s.Pause
	case s.Narrowed && s.bytes/s.messages < shortRowBytes:
		return min(max(s.shareOfLateness(), loopbackPause), longestPause)
	}
	return bulkPause
}

// gather pauses. Go's poller wakes a thread for each packet, even of a socket that nobody reads, so between small
// commits the socket is told to keep quiet meanwhile.
func (s *Conn) gather() {
	pause := s.pause()
	if tcp := tcpOf(s.Socket); pause > 0 && s.bytes < bulkBytes && tcp != nil {
		wakeAt(tcp, quietBytes)
		defer wakeAt(tcp, 1)
	}
	time.Sleep(pause)
}

// wakeAt sets how many bytes make a socket readable. It fails only if the system lacks the option, or the socket has
// ended, which the next read reports.
func wakeAt(conn *net.TCPConn, bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
		})
	}
}

// Read feeds the frontend. Until the stream has started, the deadlines are pgconn's.
func (s *Conn) Read(p []byte) (int, error) {
	if s.drained && s.Socket != nil {
		s.gather()
	}
	for {
		if s.Socket != nil {
			_ = s.Socket.SetReadDeadline(time.Now().Add(s.Silence))
		}
		n, err := s.source.Read(p)
		s.drained = n < min(len(p), caughtUpBytes)
		if n > 0 || s.Socket == nil || !errors.Is(err, os.ErrDeadlineExceeded) || !s.AtWork(s.PID) {
			return n, err
		}
	}
}

// Next returns a message of pgoutput, which is valid until the next call.
func (s *Conn) Next() ([]byte, error) {
	const walData, header = 'w', 1 + 3*8
	for {
		received, err := s.frontend.Receive()
		switch message := received.(type) {
		case nil:
			return nil, fmt.Errorf("reading the slot: %w", err)
		case *pgproto3.CopyData:
			if len(message.Data) > header && message.Data[0] == walData {
				s.sent = (&Reader{Rest: message.Data[header-8:]}).Time()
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

// SendStatus keeps the slot ours, and lets Postgres forget all up to a position.
func (s *Conn) SendStatus(confirmed uint64) error {
	const status, replyPlease = 'r', 1
	data := []byte{status}
	for range 3 { // written, flushed, applied
		data = binary.BigEndian.AppendUint64(data, confirmed)
	}
	data = binary.BigEndian.AppendUint64(data, uint64(time.Since(Epoch).Microseconds()))
	return s.send(&pgproto3.CopyData{Data: append(data, replyPlease)}, s.Silence)
}

func (s *Conn) send(message pgproto3.FrontendMessage, timeout time.Duration) error {
	encoded, err := message.Encode(nil)
	if err == nil {
		_ = s.Socket.SetWriteDeadline(time.Now().Add(timeout))
		_, err = s.Socket.Write(encoded)
	}
	return err
}

// Release asks Postgres to end the session, which also wakes the reader.
func (s *Conn) Release() {
	_ = s.send(&pgproto3.Terminate{}, closeTimeout)
	time.AfterFunc(closeTimeout, func() { _ = s.Socket.Close() })
}

// Close waits for Postgres to hang up after Release, by when the slot is free for the next tailer.
func (s *Conn) Close() {
	_, _ = io.Copy(io.Discard, s.Socket)
	_ = s.Socket.Close()
}
