package upstream

import (
	"context"
	"io"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/pg/stream"
)

const (
	senderTimeout  = "2s" // after this much silence, Postgres takes the slot from its holder
	holderTimeout  = "3s" // and after this much, the lock from one that is about to take the slot
	statusInterval = 250 * time.Millisecond
	silenceTimeout = 10 * time.Second // after this much silence, we give Postgres up; every status asks for a reply
	// Postgres is also silent while it prints a huge value or decodes a large transaction, and would start again for each new
	// stream. So we wait while it says that it is at work. In case it cannot be asked, each silence in a row also doubles our
	// patience, up to so many times, which makes 11 hours.
	// A stream that is really gone is found sooner, by watchForSilence.
	mostDoublings = 12
	closeTimeout  = time.Second
)

// decodingSQL is true of a process, in a run of Postgres, that waits neither for its client nor for more WAL.
const decodingSQL = `select exists (select from pg_stat_activity where pid = $1 and backend_type = 'walsender'
	and coalesce(wait_event_type, '') not in ('Client', 'Activity') and ` + HistorySQL + ` = $2)`

// openStream takes the slot, or for a second Tail a copy of it.
func (t *Tail) openStream(ctx context.Context, slot string, text bool) (*stream.Conn, error) {
	options := stream.Options{Epoch: t.epoch.ID, Text: text, Silence: t.db.silence << min(t.db.past.silences.Load(), mostDoublings)}
	options.AtWork = func(pid uint32) bool {
		return t.db.connector.says(context.WithoutCancel(ctx), decodingSQL, pid, t.epoch.history)
	}
	if t.second {
		options.Pause = secondPause
	}
	session := settings{"wal_sender_timeout": senderTimeout, "idle_session_timeout": holderTimeout}
	t.spills = spillWatch{raised: &t.db.past.workMem, had: t.db.past.workMem.Load()}
	if t.spills.had != nil {
		session["logical_decoding_work_mem"] = strconv.FormatUint(t.spills.had.kilobytes, 10)
	}
	config := t.db.connector.configureReplication("tailer", session)
	s, err := stream.Connect(ctx, config, options, func(r io.Reader, w io.Writer) io.Reader { return watchIO(r, w) })
	if err != nil {
		return nil, err
	}
	if t.second {
		slot, err = copySlot(ctx, s.Postgres)
	}
	if err == nil && sendsAnyBytes(s.Postgres) {
		err = takeAnyBytes(ctx, s.Postgres)
	}
	if err == nil {
		err = s.Start(ctx, slot)
	}
	if err != nil {
		hangUp(s.Postgres)
		return nil, explainSlot(err)
	}
	t.spills.pid, t.spills.socket = s.PID, watched(s.Socket)
	return s, nil
}
