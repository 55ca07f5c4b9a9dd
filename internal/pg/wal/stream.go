package wal

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/pg"
)

// Branch says where a later timeline left one.
type Branch struct {
	Timeline int32
	Position uint64
	Targeted bool // a recovery was told to stop there, as no failover is
}

// Branches returns the timelines before one, in order.
func Branches(ctx context.Context, db *pg.DB, timeline int32) (branches []Branch, _ error) {
	if timeline == 1 {
		return nil, nil
	}
	conn, err := db.ConnectReplication(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(conn)
	history, err := pglogrepl.TimelineHistory(ctx, conn, timeline)
	for line := range strings.Lines(string(history.Content)) {
		var b Branch
		var high, low uint64
		if _, err := fmt.Sscanf(line, "%d %X/%X", &b.Timeline, &high, &low); err == nil {
			b.Position, b.Targeted = high<<32|low, !strings.Contains(line, "no recovery target specified") // which is never translated
			branches = append(branches, b)
		}
	}
	return branches, err
}

// stream reads the bytes of the WAL as a standby would, but confirms none. So it keeps no WAL back, and never counts as one.
type stream struct {
	ctx  context.Context
	db   *pg.DB
	ends []Branch // of the timelines still to be read
	at   uint64   // the position after rest

	conn    *pgconn.PgConn // streams the first of those timelines; nil between two
	rest    []byte         // of the last message
	replied time.Time
}

func (s *stream) Read(into []byte) (int, error) {
	for len(s.rest) == 0 {
		if err := s.receive(); err != nil {
			return 0, err
		}
	}
	n := copy(into, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

func (s *stream) receive() error {
	for s.at >= s.ends[0].Position {
		s.close()
		s.ends = s.ends[1:]
	}
	if s.conn == nil {
		return s.open()
	}
	if time.Since(s.replied) > time.Second {
		s.replied = time.Now()
		if err := pglogrepl.SendStandbyStatusUpdate(s.ctx, s.conn, pglogrepl.StandbyStatusUpdate{}); err != nil {
			return err
		}
	}
	brief, cancel := context.WithTimeout(s.ctx, pg.SilenceTimeout)
	defer cancel()
	message, err := s.conn.ReceiveMessage(brief)
	switch m := message.(type) {
	case *pgproto3.ErrorResponse:
		return pgconn.ErrorResponseToPgError(m)
	case *pgproto3.CopyDone, *pgproto3.ReadyForQuery:
		return errors.New("the WAL ends early")
	case *pgproto3.CopyData:
		if len(m.Data) == 0 || m.Data[0] != pglogrepl.XLogDataByteID {
			return nil
		}
		data, err := pglogrepl.ParseXLogData(m.Data[1:])
		if err != nil || uint64(data.WALStart) != s.at {
			return errFormat
		}
		s.rest = data.WALData[:min(uint64(len(data.WALData)), s.ends[0].Position-s.at)]
		s.at += uint64(len(s.rest))
	}
	return err
}

func (s *stream) open() (err error) {
	if s.conn, err = s.db.ConnectReplication(s.ctx, "wal", pg.Settings{"wal_sender_timeout": "10s"}); err != nil {
		return err
	}
	s.replied = time.Now()
	s.conn.Frontend().SendQuery(&pgproto3.Query{
		String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", pglogrepl.LSN(s.at), s.ends[0].Timeline),
	})
	return s.conn.Frontend().Flush()
}

func (s *stream) close() {
	if s.conn != nil {
		pg.HangUp(s.conn)
		s.conn = nil
	}
}
