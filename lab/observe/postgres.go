package observe

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/measure"
)

// followClock sets the clock by Postgres's, and keeps it so while ctx lasts, also across a restart of Postgres.
func (o *observer) followClock(ctx context.Context) error {
	const firstReadings = 10
	var conn *pgx.Conn
	read := func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, o.Plan.Upstream); err != nil {
				return err
			}
		}
		var now time.Time
		asked := time.Now()
		if err = conn.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&now); err == nil {
			o.clock.Adjust(asked, time.Now(), measure.Time(now.UnixMicro()), 0)
		}
		return err
	}
	for range firstReadings {
		if err := read(); err != nil {
			return err
		}
	}
	go func() {
		for measure.Sleep(ctx, time.Second) {
			_ = read() // the clock runs on by itself
		}
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}()
	return nil
}

// Reads counts Levada's statements that named one of the app's tables, from the first client to the last.
type Reads struct {
	ForWrites int64            // that say that they are part of a client's write
	Others    map[string]int64 // by their text
}

// writeTag is the comment in each statement that a node runs for a client's write.
const writeTag = "levada-write"

// statements returns how often Levada's role has run each statement, or nil if Postgres does not count that. The
// extension goes in the database "postgres", from where it sees them all, so that the app's stays as it is.
func (o *observer) statements(ctx context.Context) map[string]int64 {
	config, _ := pgx.ParseConfig(o.Plan.Upstream) // it has been connected to
	config.Database = "postgres"
	calls := map[string]int64{}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err == nil {
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, "CREATE EXTENSION IF NOT EXISTS pg_stat_statements")
	}
	if err == nil {
		var text string
		var n int64
		rows, _ := conn.Query(ctx, `SELECT query, calls FROM pg_stat_statements s JOIN pg_roles r ON r.oid = s.userid
			WHERE rolname = $1`, o.EngineRole)
		_, err = pgx.ForEachRow(rows, []any{&text, &n}, func() error { calls[text] += n; return nil })
	}
	if err == nil && len(calls) == 0 {
		err = errors.New("it has seen no statement of that role")
	}
	if err != nil {
		slog.Warn("upstream_reads is unknown: it needs pg_stat_statements, and a role for Levada alone",
			"role", o.EngineRole, "error", err)
		return nil
	}
	return calls
}

func countReads(before, after map[string]int64, tables []string) *Reads {
	if before == nil || after == nil {
		return nil
	}
	var names []string
	for _, table := range tables {
		names = append(names, regexp.QuoteMeta(table), regexp.QuoteMeta(pgx.Identifier{table}.Sanitize()))
	}
	const beforeName = `(?i)\b(from|join|copy|table|update|into)\s+(only\s+)?("?public"?\.)?`
	naming := regexp.MustCompile(beforeName + "(" + strings.Join(names, "|") + `)($|[^\w.])`)
	reads := &Reads{Others: map[string]int64{}}
	for text, n := range after {
		if n >= before[text] { // otherwise a crash has reset the counts
			n -= before[text]
		}
		if strings.Contains(text, writeTag) {
			reads.ForWrites += n
		} else if n > 0 && naming.MatchString(text) {
			reads.Others[text] = n
		}
	}
	return reads
}
