package failover

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A standby that runs on while its primary's files are put back has WAL that the primary never wrote, on the same timeline.
// Postgres lets it connect, and it reports positions as any other does. But its replay never moves again. So a standby
// from before a restore, or one that is past the end of the WAL, counts only once its replay has been seen to move.

// ahead is the sighting.ProvenAfter of a standby that has been seen past the end of the WAL. No restore has that name.
const ahead = "ahead"

// prove returns a sighting's next ProvenAfter and Replayed.
func (l *look) prove(was sighting, senders []sender) (provenAfter string, replayed uint64) {
	var positions []uint64
	for _, s := range senders {
		if s.Replayed > 0 {
			positions = append(positions, s.Replayed)
		}
	}
	if len(positions) == 0 {
		return was.ProvenAfter, was.Replayed
	}
	switch replayed = slices.Max(positions); {
	case slices.ContainsFunc(senders, l.isPastTheEnd):
		return ahead, replayed
	case was.ProvenAfter == l.Restore || was.Replayed > 0 && was.Replayed != replayed:
		return l.Restore, 0
	}
	return was.ProvenAfter, replayed
}

func (l *look) isPastTheEnd(s sender) bool { return max(s.Flushed, s.Replayed) > l.End }

// doubts reports whether a replica may be of another history. A role that cannot see its replay has only its slot's position.
func (l *look) doubts(seen sighting, senders []sender) bool {
	return seen.Replayed > 0 || slices.ContainsFunc(senders, l.isPastTheEnd)
}

// giveWorkToReplay does for a replica in doubt what a tailer would, if one ran.
func giveWorkToReplay(ctx context.Context, conn *pgx.Conn) error {
	if err := Record(ctx, conn, false); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, "select pg_logical_emit_message(true, 'levada.proof', ''), set_config('synchronous_commit', 'local', true)")
	return err
}
