package pghosts

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// branchSQL gives no row on a standby.
	branchSQL = `select system_identifier, ('x' operator(pg_catalog.||)
			pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()), 8))::bit(32)::int,
			(extract(epoch from pg_catalog.clock_timestamp()) operator(pg_catalog.*) 1e6)::bigint
		from pg_catalog.pg_control_system() where not pg_catalog.pg_is_in_recovery()`
	resumedSQL  = "select resumed_at from levada.applied"
	followedSQL = "select timeline from levada.epoch"
)

// Branch is the branch of a cluster's history that a primary writes.
type Branch struct {
	System   string `json:"system"`
	Timeline int64  `json:"timeline"`
	// Resumed is when levada resume last chose the branch, in microseconds. It rises even if the clock does not.
	Resumed int64 `json:"resumed"`
	// Reached is when this process or its folder came to the branch, by that server's clock; 0 in an earlier release's note.
	Reached int64 `json:"reached"`
	// Seen is that same moment by this machine's clock.
	Seen int64 `json:"seen"`
}

// supersedes reports whether a failover has led from the other branch to this one, and nobody has asked to go back since.
// A recovered backup or a delayed standby has not inherited every resume from before the move, so Resumed alone cannot tell.
// The resume must be later than the move both by the servers' clocks, which may differ, and by its age, which a paused
// machine understates.
func (l Branch) supersedes(other Branch) bool {
	chosen := other.Resumed > max(l.Resumed, l.Reached) && other.Reached-other.Resumed < other.Seen-l.Seen
	return l.System == other.System && other.Timeline < l.Timeline && !chosen
}

// readLine fails on a standby. It leaves out Resumed, which is seldom needed.
func readLine(ctx context.Context, conn *pgconn.PgConn) (l Branch, _ error) {
	results, err := conn.Exec(ctx, branchSQL).ReadAll()
	if err != nil {
		return l, err
	} else if len(results[0].Rows) == 0 {
		return l, pgconn.ErrStandbyConnection
	}
	row := results[0].Rows[0]
	l.System, l.Seen = string(row[0]), time.Now().UnixMicro()
	if l.Timeline, err = strconv.ParseInt(string(row[1]), 10, 64); err == nil {
		l.Reached, err = strconv.ParseInt(string(row[2]), 10, 64)
	}
	return l, err
}

// readInstalled returns a number from the schema levada, or 0 if there is none that this role may read.
func readInstalled(ctx context.Context, conn *pgconn.PgConn, sql string) (int64, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if isUnavailable(err) || err == nil && len(results[0].Rows) == 0 {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(results[0].Rows[0][0]), 10, 64)
}

// isUnavailable reports whether a query needs something that is missing, forbidden, unsupported or turned off.
func isUnavailable(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc([]string{"42", "3F", "0A", "55000"}, func(class string) bool {
		return strings.HasPrefix(refusal.Code, class)
	})
}
