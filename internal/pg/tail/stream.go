package tail

import (
	"context"
	"io"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/stream"
)

const (
	// Postgres is also silent while it prints a huge value or decodes a large transaction, and would start again for each new
	// stream. So we wait while it says that it is at work. In case it cannot be asked, each silence in a row also doubles our
	// patience, up to so many times, which makes 11 hours.
	// A stream that is really gone is found sooner, by watchForSilence.
	mostDoublings = 12
)

// decodingSQL is true of a process, in a lifetime of Postgres, that waits neither for its client nor for more WAL.
const decodingSQL = `select exists (select from pg_stat_activity where pid = $1 and backend_type = 'walsender'
	and coalesce(wait_event_type, '') not in ('Client', 'Activity') and ` + pg.HistorySQL + ` = $2)`

// pause returns how long messages may gather in the socket. Postgres sends three for the smallest commit, and to wake
// for each is most of a tailer's work. While commits are wanted at once, none waits.
func (t *Tail) pause() time.Duration {
	const atOnce, share = 5 * time.Millisecond, 8
	if t.second {
		return secondPause
	}
	return max(time.Duration(t.paced.Load())-atOnce, 0) / share
}

// openStream takes the slot, or for a second Tail a copy of it.
func (t *Tail) openStream(ctx context.Context, slot string, text bool) (*stream.Conn, error) {
	options := stream.Options{Epoch: t.epoch.ID, Text: text, Silence: t.source.silence << min(t.source.silences.Load(), mostDoublings)}
	options.AtWork = func(pid uint32) bool {
		return t.db.Says(context.WithoutCancel(ctx), decodingSQL, pid, t.epoch.History)
	}
	session := pg.Settings{"wal_sender_timeout": t.db.StreamTimeout(), "idle_session_timeout": t.db.LockTimeout()}
	t.spills = spillWatch{raised: &t.source.workMem, had: t.source.workMem.Load(), memory: t.memory}
	session["logical_decoding_work_mem"] = strconv.FormatUint(t.spills.kilobytes(), 10)
	config := t.db.ConfigureReplication("tailer", session)
	watch := func(r io.Reader, w io.Writer) io.Reader { return pg.WatchIO(r, w) }
	s, err := pghosts.Connect(ctx, t.db.Primaries.Logins, stream.Kind(config, options, watch))
	if err != nil {
		return nil, err
	}
	if t.second {
		slot, err = copySlot(ctx, s.Postgres)
	}
	if encoding := s.Postgres.ParameterStatus("server_encoding"); err == nil && encoding != "UTF8" { // see cell.Charset
		err = s.Postgres.Exec(ctx, "set client_encoding = 'SQL_ASCII'").Close()
	}
	if err == nil {
		err = s.Start(ctx, slot)
	}
	if err != nil {
		pg.HangUp(s.Postgres)
		return nil, pg.ExplainSlot(err)
	}
	t.spills.pid, t.spills.socket = s.PID, pg.Watched(s.Socket)
	return s, nil
}
