package observe

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/measure"
)

// Reads counts Levada's statements that named one of the app's tables, from the first client to the last.
type Reads struct {
	ForWrites int64            // that say that they are part of a client's write
	Others    map[string]int64 // by their text
}

// writeTag is the comment in each statement that a node runs for a client's write.
const writeTag = "levada-write"

// reading is how often Levada's role has run each statement.
type reading struct {
	calls map[string]int64
	since time.Time // when Postgres began to count
}

// addSince adds the calls that an earlier reading did not have.
func (r reading) addSince(earlier reading, total map[string]int64) {
	for text, n := range r.calls {
		if r.since.Equal(earlier.since) && n >= earlier.calls[text] {
			n -= earlier.calls[text]
		}
		total[text] += n
	}
}

// watchReads counts until the function that it returns is called, which gives nil if Postgres could not tell. A crash
// or a failover starts Postgres's own counts afresh, so they are read every second of a run with faults.
func (o *observer) watchReads(ctx context.Context) func() *Reads {
	total := map[string]int64{}
	last, firstErr := o.statements(ctx)
	read := func() error {
		now, err := o.statements(ctx)
		if err == nil {
			now.addSince(last, total)
			last = now
		}
		return err
	}
	watching, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for o.Injure != nil && measure.Sleep(watching, time.Second) {
			_ = read() // Postgres may be down
		}
	}()
	return func() *Reads {
		stop()
		<-stopped
		if err := cmp.Or(firstErr, read()); err != nil {
			slog.Warn("upstream_reads is unknown: it needs pg_stat_statements, and a role for Levada alone",
				"role", o.EngineRole, "error", err)
			return nil
		}
		return countReads(total, o.workload.Tables())
	}
}

// statements puts the extension in the database "postgres", from where it sees them all, so that the app's stays as
// it is.
func (o *observer) statements(ctx context.Context) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	config, _ := pgx.ParseConfig(o.Plan.Upstream) // it has been connected to
	config.Database = "postgres"
	r := reading{calls: map[string]int64{}}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err == nil {
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, "CREATE EXTENSION IF NOT EXISTS pg_stat_statements")
	}
	if err == nil {
		err = conn.QueryRow(ctx, "SELECT stats_reset FROM pg_stat_statements_info").Scan(&r.since)
	}
	if err == nil {
		var text string
		var n int64
		rows, _ := conn.Query(ctx, `SELECT query, calls FROM pg_stat_statements s JOIN pg_roles r ON r.oid = s.userid
			WHERE rolname = $1`, o.EngineRole)
		_, err = pgx.ForEachRow(rows, []any{&text, &n}, func() error { r.calls[text] += n; return nil })
	}
	if err == nil && len(r.calls) == 0 {
		err = errors.New("it has seen no statement of that role")
	}
	return r, err
}

func countReads(calls map[string]int64, tables []string) *Reads {
	var names []string
	for _, table := range tables {
		names = append(names, regexp.QuoteMeta(table), regexp.QuoteMeta(pgx.Identifier{table}.Sanitize()))
	}
	const beforeName = `(?i)\b(from|join|copy|table|update|into)\s+(only\s+)?("?public"?\.)?`
	naming := regexp.MustCompile(beforeName + "(" + strings.Join(names, "|") + `)($|[^\w.])`)
	reads := &Reads{Others: map[string]int64{}}
	for text, n := range calls {
		if strings.Contains(text, writeTag) {
			reads.ForWrites += n
		} else if n > 0 && naming.MatchString(text) {
			reads.Others[text] = n
		}
	}
	return reads
}
