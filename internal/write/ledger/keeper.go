package ledger

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// A ledger row is kept for the retention after it was last touched. An id that has no row is turned away when it connects
// from a little before then, so that its client learns of that at once rather than in the middle of a write.
const (
	// LongestRetention is also the default.
	LongestRetention = LongestDays * 24 * time.Hour
	LongestDays      = 97

	collectsInRetention = 25
	collectBatch        = 1000
)

// The ledger keeps a row for ever for each launch of the app that has sent a queued write. What bounds a user's rows is the
// rate at which new launches are admitted. Postgres counts them, so the bound holds for all nodes together.
const (
	launchBurst          = 16_384
	defaultRunsPerMinute = 6
)

// Statement is SQL with its arguments in text form.
type Statement struct {
	SQL  string
	Args [][]byte
}

// Keeper admits clients and runs to the ledger, and collects its old rows.
type Keeper struct {
	Retention     time.Duration // of a row that is not touched; zero for LongestRetention
	RunsPerMinute int           // that one user may add, after a burst; zero for the default

	// Both run a statement as a transaction, and return its first cell. Ask does so in a user's turn, and only in the
	// ledger that the node follows. Tidy gives way to writes.
	Ask  func(ctx context.Context, user string, s Statement) (string, error)
	Tidy func(ctx context.Context, s Statement) (string, error)
}

func (k Keeper) retention() time.Duration { return cmp.Or(k.Retention, LongestRetention) }
func (k Keeper) admitAge() time.Duration  { return k.retention() / LongestDays * 90 }

// AdmitEvery is how often Admit must be asked about a client that stays connected. Several such times fit between
// admitAge and the retention, so Postgres may be down for a few.
func (k Keeper) AdmitEvery() time.Duration { return k.retention() / LongestDays }

// Admit says whether a client may connect. It asks Postgres only about an id so old that this node may soon collect
// its ledger row, and then keeps the row.
func (k Keeper) Admit(ctx context.Context, client string, issued time.Time) *protocol.Error {
	if time.Since(issued) < k.admitAge() {
		return nil
	}
	verdict, err := k.Ask(ctx, client, Statement{
		SQL: `WITH kept AS (
			UPDATE levada.ledger SET touched = now() WHERE client = $1 AND touched < now() - $2::interval
		) SELECT 'ok' FROM levada.ledger WHERE client = $1 FOR KEY SHARE`,
		Args: [][]byte{[]byte(client), interval(k.AdmitEvery())},
	})
	switch {
	case err != nil:
		return protocol.Errorf(protocol.Unavailable, "the database cannot be reached")
	case verdict != VerdictOK:
		return expired()
	}
	return nil
}

// LaunchGap is the time in which a user earns another launch.
func (k Keeper) LaunchGap() time.Duration {
	return time.Minute / time.Duration(cmp.Or(k.RunsPerMinute, defaultRunsPerMinute))
}

// AdmitLaunch reports whether a launch of the app may send a user's writes now.
func (k Keeper) AdmitLaunch(ctx context.Context, user, owner, launch string) (bool, error) {
	verdict, err := k.Ask(ctx, user, Statement{
		SQL:  "SELECT levada.admit_run($1, $2, $3, $4)",
		Args: [][]byte{[]byte(owner), []byte(launch), strconv.AppendInt(nil, launchBurst, 10), interval(k.LaunchGap())},
	})
	return verdict == "t", err
}

// CollectEvery is how often Collect should be called.
func (k Keeper) CollectEvery() time.Duration {
	return min(k.retention()/collectsInRetention, 24*time.Hour)
}

// Horizon returns a time after which no client id counts as forgotten.
func (k Keeper) Horizon(ctx context.Context) (time.Time, error) {
	text, err := k.Tidy(ctx, Statement{
		SQL: "SELECT floor(extract(epoch FROM greatest(at, (SELECT max(at) FROM levada.user_horizon)))) FROM levada.horizon",
	})
	if err != nil {
		return time.Time{}, err
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	return time.Unix(seconds+1, 0), err
}

// Collect deletes the rows that have outlived the retention, by both Postgres's clock and the node's. The horizon is committed first.
func (k Keeper) Collect(ctx context.Context) error {
	for _, s := range []Statement{
		{
			SQL:  "UPDATE levada.horizon SET at = greatest(at, least(now(), $2) - $1::interval)",
			Args: [][]byte{interval(k.retention()), time.Now().UTC().AppendFormat(nil, time.RFC3339Nano)},
		},
		{SQL: "DELETE FROM levada.user_horizon WHERE at < (SELECT at FROM levada.horizon)"},
	} {
		if _, err := k.Tidy(ctx, s); err != nil {
			return err
		}
	}
	if err := k.collectKeys(ctx); err != nil {
		return err
	}
	if err := k.collectNotes(ctx); err != nil {
		return err
	}
	return k.inBatches(ctx, Statement{SQL: fmt.Sprintf(`WITH gone AS (DELETE FROM levada.ledger WHERE client IN (
		SELECT client FROM levada.ledger WHERE touched < (SELECT at FROM levada.horizon) LIMIT %d FOR UPDATE SKIP LOCKED
	) RETURNING client), their_ids AS (DELETE FROM levada.made WHERE client = ANY(ARRAY(TABLE gone)))
	SELECT count(*) FROM gone`, collectBatch)})
}

// inBatches repeats a statement for as long as it counts a whole batch.
func (k Keeper) inBatches(ctx context.Context, batch Statement) error {
	for {
		if deleted, err := k.Tidy(ctx, batch); err != nil || deleted != strconv.Itoa(collectBatch) {
			return err
		}
	}
}

func interval(d time.Duration) []byte { return fmt.Appendf(nil, "%d microseconds", d.Microseconds()) }
