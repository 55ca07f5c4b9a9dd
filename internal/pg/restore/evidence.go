package restore

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/seal"
)

// ErrWholeOrNot is the question after the restore of a dump. One that has left out a table's rows can give the very same
// database as a whole one.
var ErrWholeOrNot = errors.New("a dump was restored, and only you know whether it had every row.\n" +
	"Add --whole if all tables and the schema levada are from one moment, or else --rows-only, which holds every queued write")

// whyApart says why the fence, the ledger and the tables may be from different moments. It returns "" if they are not, and
// the fence then knows by itself what was lost. The error may be ErrWholeOrNot.
func (r Ending) whyApart(ctx context.Context, conn *pgx.Conn, s seal.State) (string, error) {
	if s.Moved && !s.Unsealed { // fresh servers count OIDs alike, so a dump's ledger can get the one that it had
		arrived, err := s.FromDump(ctx, conn)
		if s.NewLedger = s.NewLedger || arrived; err != nil {
			return "", err
		}
	}
	switch {
	case s.Unfenced || s.Unsealed:
		return "the backup lacks the schema levada, or has an earlier release's", nil
	case r.Migrated || r.Whole:
		return "", nil
	case r.RowsOnly || s.Emptied:
		return "only rows were restored", nil
	case r.Reset && s.NewLedger:
		return "the database was reset", nil
	case s.Paused && s.NewLedger: // the restore has replaced any earlier pause
		return "any rows may have been restored, as the backup was made during a pause, or one followed its restore", nil
	case s.NewLedger:
		if stayed, err := s.Stayed(ctx, conn); err != nil || len(stayed) > 0 {
			return "the backup lacks these tables: " + strings.Join(stayed, ", "), err
		} else if added, err := s.Added(ctx, conn); err != nil || len(added) > 0 {
			return "these tables were made after the restore, perhaps from another backup: " + strings.Join(added, ", "), err
		}
	case len(s.Replaced) > 0:
		return "these tables were replaced, and the ledger was not: " + strings.Join(s.Replaced, ", "), nil
	case s.Paused:
		return "any rows may have been restored during the pause", nil
	case !s.Moved:
		return "", nil
	}
	if secondHand, err := s.SecondHand(ctx, conn); err != nil || secondHand {
		return "the backup was made after another restore, and before levada resume", err
	} else if s.NewLedger {
		return "", ErrWholeOrNot
	}
	return "", nil
}

// firstCountingVersion is that of the first installation for which seal.State.FromDump is exact.
const firstCountingVersion = 33

// isEarlierBackup reports whether the schema levada is an earlier release's, and may have come from a dump. Such a dump
// leaves in place whatever it does not know. pg_upgrade carries everything over.
func isEarlierBackup(ctx context.Context, conn *pgx.Conn, s seal.State) (bool, error) {
	if !s.Foreign() {
		return false, nil
	}
	version, err := pg.InstalledVersion(ctx, conn)
	if err != nil || version >= pg.InstallVersion {
		return false, err
	} else if version < firstCountingVersion || s.NewLedger || s.Unsealed {
		return true, nil
	}
	return s.FromDump(ctx, conn)
}

// mayHaveGoneBack reports whether the stored configuration may be a backup's. Restored files show only as a restart, until
// a tailer has found what they lack. Of the ways to another place, only pg_upgrade changes the system id and is no dump.
func mayHaveGoneBack(ctx context.Context, conn *pgx.Conn, s seal.State) (back bool, err error) {
	if s.Lost || s.NewLedger || s.Unsealed {
		return true, nil
	} else if !s.Moved {
		return epochs.Restarted(ctx, conn)
	}
	if back, err = s.FromDump(ctx, conn); back || err != nil {
		return back, err
	}
	err = conn.QueryRow(ctx, "select split_part(place, ' ', 1) = "+epochs.SystemIDSQL+" from levada.seal").Scan(&back)
	return back, err
}
