package write

import (
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// A ledger row is kept for the retention after it was last touched. An id that has no row is turned away when it connects
// from a little before then, so that its client learns of that at once rather than in the middle of a write.
const (
	// LongestRetention is also the default.
	LongestRetention = longestDays * 24 * time.Hour
	longestDays      = 97

	collectsInRetention = 25
	collectBatch        = 1000
)

func (w *Writer) retention() time.Duration { return cmp.Or(w.config.Retention, LongestRetention) }
func (w *Writer) admitAge() time.Duration  { return w.retention() / longestDays * 90 }

// AdmitEvery is how often Admit must be asked about a client that stays connected. Several such times fit between
// admitAge and the retention, so Postgres may be down for a few.
func (w *Writer) AdmitEvery() time.Duration { return w.retention() / longestDays }

const (
	maxRejections     = 2 * protocol.MaxPendingWrites // in one ledger row, not yet acknowledged
	maxRejectionRunes = 200

	verdictState = "LV001" // the SQLSTATE that levada.expect raises
	installLock  = 0x6c6576_777269
)

// The ledger's verdicts on a write's id, besides the protocol's codes.
const (
	verdictOK     = sqlgen.VerdictOK
	verdictRepeat = "repeat"
	verdictStale  = "stale"
)

//go:embed ledger.sql
var ledgerSQL string

// Script returns the template of the SQL that Install runs, which names all that Install makes.
func Script() string { return ledgerSQL }

// Install makes the ledger's functions, unless they are already as this version wants them, or a later release's.
// The schema levada, its ledger and levada.meta must exist.
func Install(ctx context.Context, url string) error {
	sql := strings.NewReplacer(
		"{{most_rejections}}", strconv.Itoa(maxRejections),
		"{{longest_days}}", strconv.Itoa(longestDays),
		"{{most_written}}", strconv.Itoa(sqlgen.MaxWrittenBytes),
		"{{most_message_bytes}}", strconv.Itoa(maxMessageBytes),
		"{{most_result_bytes}}", strconv.Itoa(sqlgen.MaxResultBytes),
		"{{backend_timeout_ms}}", strconv.FormatInt(backendTimeout.Milliseconds(), 10),
		"{{restored_message}}", errRestored.Message,
		"{{verdict_state}}", verdictState,
		"{{history}}", upstream.HistorySQL,
		"{{ledger}}", upstream.LedgerSQL,
	).Replace(ledgerSQL)
	stamp := fmt.Sprintf("%x", sha256.Sum256([]byte(sql)))

	config, err := parseURL(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // its connection may go silent; the caller tries again
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		// If this connection is lost, Postgres must not keep the lock for it.
		if _, err := tx.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '10s'"); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", installLock); err != nil {
			return err
		}
		if superseded, err := upstream.Superseded(ctx, conn); err != nil || superseded {
			return err
		}
		var installed bool
		err := tx.QueryRow(ctx, `SELECT obj_description(to_regprocedure('levada.claim(text)'), 'pg_proc') IS NOT DISTINCT FROM $1`,
			stamp).Scan(&installed)
		if installed { // a dump of only the definitions has the stamp, but not this row
			err = tx.QueryRow(ctx, "SELECT EXISTS (TABLE levada.horizon)").Scan(&installed)
		}
		if err != nil || installed {
			return err
		}
		_, err = tx.Exec(ctx, sql+upstream.KeepOwnerSQL+"COMMENT ON FUNCTION levada.claim(text) IS '"+stamp+"'")
		return err
	})
	if err != nil {
		return fmt.Errorf("install the ledger's functions (Levada's role must own the schema levada): %w", err)
	}
	return nil
}

// ticket is what the ledger needs to know of one write.
type ticket struct {
	client      string
	issued      time.Time
	id, settled uint64
	origin      string        // empty, or as protocol.Write has it
	applied     []byte        // names the configuration by which the write is judged; nil for a mutator
	manner      sqlgen.Manner // in which its row operations are judged
	history     uint64        // the run of Postgres in which a mutator may claim it; 0 for any
	ledger      uint32        // in which alone it may be claimed; 0 for any

	owner    string // names the client's user
	mostRows int    // that the owner may have in the ledger
}

// advanceSQL uses up no id under a configuration that levada apply has replaced, or in another ledger.
const advanceSQL = `CASE WHEN (SELECT applied FROM levada.meta) <> $6 OR $10::bigint NOT IN (0, ` + upstream.LedgerSQL + `)
	THEN '` + verdictStale + `'
	ELSE levada.advance_from($9, $1, $2, $3, $4, $5, $7, $8) END`

var (
	wellFormedOrigin = regexp.MustCompile(`^\w{1,16}\.\d{1,18}$`)

	errRestored = protocol.Errorf(protocol.Restored,
		"it was settled before the device was restored from a backup, or has waited for so long that it may have been")
)

// String is the form that levada.claim reads.
func (t ticket) String() string {
	whose := t.owner
	if t.origin != "" {
		whose += "/" + t.origin
	}
	text := fmt.Sprintf("%d:%d:%d:%d/%s:%s", t.id, t.settled, t.issued.Unix(), t.mostRows, whose, t.client)
	if t.history == 0 {
		return text
	}
	return fmt.Sprintf("%d.%d@%s", t.history, t.ledger, text)
}

func (t ticket) arguments(rejection []byte) [][]byte {
	return [][]byte{
		[]byte(t.client), strconv.AppendUint(nil, t.id, 10), strconv.AppendUint(nil, t.settled, 10),
		strconv.AppendInt(nil, t.issued.Unix(), 10), rejection, t.applied,
		[]byte(t.owner), strconv.AppendInt(nil, int64(t.mostRows), 10), []byte(t.origin),
		strconv.AppendUint(nil, uint64(t.ledger), 10),
	}
}

// claim opens the transaction of a write, and ends it if the id is not the client's next.
func (t ticket) claim() sqlgen.Claim {
	opening := sqlgen.Statement{SQL: "SELECT levada.expect(" + advanceSQL + ")", Args: t.arguments(nil)}
	return sqlgen.Claim{Statement: opening, Client: t.client, ID: t.id}
}

// reject uses up the id for a rejection, unless the write was settled in the meantime.
func (t ticket) reject(why *protocol.Error) statement {
	// Whatever a client or a backend put in the message, jsonb must accept it, or the write could never be settled.
	message := []rune(strings.ReplaceAll(why.Message, "\x00", " "))
	rejection, _ := json.Marshal([]protocol.Rejection{{ // cannot fail
		ID: t.id, Code: why.Code, Message: string(message[:min(len(message), maxRejectionRunes)]),
	}})
	return statement{sql: "SELECT " + advanceSQL, args: t.arguments(rejection)}
}

// untranslatable reports whether Postgres refused a text because the database's encoding lacks one of its characters.
func untranslatable(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (class(failure) == "22" || class(failure) == "0A")
}

func toASCII(r rune) rune {
	switch {
	case r <= unicode.MaxASCII:
		return r
	case r == '‘', r == '’':
		return '\''
	case r == '“', r == '”':
		return '"'
	}
	return '?'
}

// refusal turns a verdict of levada.advance into the error that closes the socket, or nil if the id has been used.
func (t ticket) refusal(verdict string) *protocol.Error {
	switch verdict {
	case verdictOK, verdictRepeat:
		return nil
	case string(protocol.ClientExpired):
		return expired()
	case string(protocol.LedgerBehind):
		return protocol.Errorf(protocol.LedgerBehind,
			"write %d was settled, but the database no longer has it: it was restored to an earlier time", t.settled)
	case "unacknowledged":
		return protocol.Errorf(protocol.WriteGap,
			"too many rejections or results are waiting: acknowledge them in the settled field of a write")
	}
	return protocol.Errorf(protocol.WriteGap, "write %d is not the next: send every unsettled write, in order", t.id)
}

func expired() *protocol.Error {
	return protocol.Errorf(protocol.ClientExpired, "this client has not written for so long that the ledger forgot it")
}

// Admit says whether a client may connect. It asks Postgres only about an id so old that this node may soon collect
// its ledger row, and then keeps the row.
func (w *Writer) Admit(ctx context.Context, client string, issued time.Time) *protocol.Error {
	if time.Since(issued) < w.admitAge() {
		return nil
	}
	result := w.pool.run(ctx, attempt{user: client, statements: []statement{w.expectLedger(), {
		sql: `WITH kept AS (
			UPDATE levada.ledger SET touched = now() WHERE client = $1 AND touched < now() - $2::interval
		) SELECT 'ok' FROM levada.ledger WHERE client = $1 FOR KEY SHARE`,
		args: [][]byte{[]byte(client), interval(w.retention() / longestDays)},
	}}})
	return result.admission()
}

func (r result) admission() *protocol.Error {
	switch {
	case r.err != nil:
		return protocol.Errorf(protocol.Unavailable, "the database cannot be reached")
	case r.verdict != verdictOK:
		return expired()
	}
	return nil
}

// Run watches for silent connections and lost writes, closes idle connections, and collects old ledger rows, until the context ends.
func (w *Writer) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { w.pool.watchdog.run(ctx) })
	watching.Go(func() { w.watchHistory(ctx) })
	idle := time.NewTicker(idleTime)
	defer idle.Stop()
	collectEvery := min(w.retention()/collectsInRetention, 24*time.Hour)
	collect := time.NewTimer(rand.N(collectEvery))
	defer collect.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-idle.C:
			w.pool.closeIdle(now.Add(-idleTime))
		case <-collect.C:
			if err := w.collect(ctx); err != nil && ctx.Err() == nil {
				w.log.Warn("could not collect old ledger rows; will try again later", "error", err)
			}
			collect.Reset(collectEvery)
		}
	}
}

func interval(d time.Duration) []byte { return fmt.Appendf(nil, "%d microseconds", d.Microseconds()) }

func (w *Writer) collect(ctx context.Context) error {
	moved := w.pool.run(ctx, attempt{patient: true, statements: []statement{{
		sql: "UPDATE levada.horizon SET at = greatest(at, now() - $1::interval)", args: [][]byte{interval(w.retention())},
	}, {
		sql: "DELETE FROM levada.user_horizon WHERE at < (SELECT at FROM levada.horizon)",
	}}})
	if moved.err != nil {
		return moved.err
	}
	sql := fmt.Sprintf(`WITH gone AS (DELETE FROM levada.ledger WHERE client IN (
		SELECT client FROM levada.ledger WHERE touched < (SELECT at FROM levada.horizon) LIMIT %d FOR UPDATE SKIP LOCKED
	) RETURNING 1) SELECT count(*) FROM gone`, collectBatch)
	for {
		result := w.pool.run(ctx, attempt{statements: []statement{{sql: sql}}, patient: true})
		if result.err != nil || result.verdict != strconv.Itoa(collectBatch) {
			return result.err
		}
	}
}
