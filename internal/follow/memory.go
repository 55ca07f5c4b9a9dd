package follow

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/sequences"
	"github.com/levada-sync/levada/internal/pg/upstream"
)

const (
	sequencesTimeout = time.Minute
	sampleGap        = time.Second // between two looks at a locked sequence
)

func (s *postgresState) line() sequences.Line {
	return sequences.Line{History: s.origin.History, Ledger: s.ledger}
}

// handDown gives Postgres what only this folder may know after a restore. It comes before each new copy: whatever loses
// commits calls for one, and the node writes nothing until it has that.
func (f *Follower) handDown(ctx context.Context, current *postgresState) error {
	ctx, cancel := context.WithTimeout(ctx, sequencesTimeout)
	defer cancel()
	return upstream.WithConn(ctx, f.config.Upstream, func(conn *pgx.Conn) error {
		if had := f.had(current.origin.Database).Epoch; had.Schema != nil && had.ID != current.origin.Epoch.ID {
			if err := upstream.RecallColumns(ctx, conn, had.Schema); err != nil {
				return err
			}
		}
		if _, err := conn.Exec(ctx, upstream.BeginRunSQL+"; commit; select levada.note_kept()"); err != nil {
			return err
		}
		if unsure := f.marks.Unsampled(); len(unsure) > 0 && !f.marks.InLine(current.line()) {
			f.logger.Warn("Postgres may have lost commits, and these sequences were locked when this node last looked; "+
				"if they are behind the lost ids, move them on yourself", "sequences", unsure)
		}
		denied, err := f.marks.MoveOn(ctx, conn, current.line())
		if len(denied) > 0 {
			f.logger.Warn("Postgres may have lost commits, and Levada's role may not move these sequences past the lost ids; "+
				"if they are behind, run this as their owner", "sql", strings.Join(denied, "; "))
		}
		return err
	})
}

// noteCaughtUp takes the version of the copy that the node has gone on from, or 0, and samples the sequences.
func (f *Follower) noteCaughtUp(ctx context.Context, current *postgresState, kept uint64) error {
	ctx, cancel := context.WithTimeout(ctx, sequencesTimeout)
	defer cancel()
	return upstream.WithConn(ctx, f.config.Upstream, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, upstream.KeptRunSQL, kept); err != nil {
			return err
		}
		return f.marks.Sample(ctx, conn, current.line())
	})
}

// sampleLocked samples each sequence that noteCaughtUp found locked, once that is free. No tick waits for this.
func (f *Follower) sampleLocked(ctx context.Context) {
	for locked := len(f.marks.Unsampled()) > 0; locked && sleep(ctx, sampleGap); {
		asking, cancel := context.WithTimeout(ctx, sequencesTimeout)
		history := f.History()
		err := upstream.WithConn(asking, f.config.Upstream, func(conn *pgx.Conn) (err error) {
			locked, err = f.marks.SampleLocked(asking, conn, sequences.Line{History: history.ID, Ledger: history.Ledger})
			return err
		})
		cancel()
		locked = locked || err != nil
	}
}
