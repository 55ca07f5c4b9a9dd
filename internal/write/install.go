package write

import (
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const (
	maxRejections = 2 * protocol.MaxPendingWrites // in one ledger row, not yet acknowledged

	verdictState = "LV001" // the SQLSTATE that levada.expect raises
	installLock  = 0x6c6576_777269
)

//go:embed sql/*.sql
var sqlFiles embed.FS

// Script returns the template of the SQL that Install runs, which names all that Install makes.
func Script() (script string) {
	files, _ := sqlFiles.ReadDir("sql") // neither can fail
	for _, file := range files {
		text, _ := sqlFiles.ReadFile("sql/" + file.Name())
		script += string(text)
	}
	return script
}

// Install makes the ledger's functions, unless they are already as this version wants them, or a later release's.
// The schema levada, its ledger and levada.meta must exist.
func Install(ctx context.Context, url string) error {
	sql := strings.NewReplacer(
		"{{most_rejections}}", strconv.Itoa(maxRejections),
		"{{most_runs}}", strconv.Itoa(protocol.MaxRuns),
		"{{requests_suffix}}", protocol.RequestsSuffix,
		"{{longest_days}}", strconv.Itoa(ledger.LongestDays),
		"{{most_written}}", strconv.Itoa(sqlgen.MaxWrittenBytes),
		"{{most_message_bytes}}", strconv.Itoa(maxMessageBytes),
		"{{most_result_bytes}}", strconv.Itoa(sqlgen.MaxResultBytes),
		"{{backend_timeout_ms}}", strconv.FormatInt(mutator.Timeout.Milliseconds(), 10),
		"{{restored_message}}", ledger.ErrRestored.Message,
		"{{held_message}}", ledger.ErrHeld.Message,
		"{{most_held}}", strconv.Itoa(ledger.MostHeld),
		"{{most_saved_runs}}", strconv.Itoa(ledger.MostSavedRuns),
		"{{most_saved_ranges}}", strconv.Itoa(ledger.MostSavedRanges),
		"{{most_steps}}", strconv.Itoa(sqlgen.MostSteps),
		"{{claims_setting}}", sqlgen.ClaimsSetting,
		"{{verdict_state}}", verdictState,
		"{{blocks_kept}}", strconv.Itoa(blocksKept),
		"{{blocks_kept_queued}}", strconv.Itoa(blocksKeptQueued),
		"{{forget_ids_every}}", strconv.Itoa(forgetIDsEvery),
		"{{ids_per_block}}", strconv.Itoa(protocol.IDsPerBlock),
		"{{longest_shared_row}}", strconv.Itoa(leastLogBytes),
		"{{most_statements}}", strconv.Itoa(mostStatements),
		"{{most_prepared}}", strconv.Itoa(maxPrepared),
		"{{history}}", pg.HistorySQL,
		"{{ledger}}", seal.LedgerSQL,
	).Replace(Script())
	stamp := fmt.Sprintf("%x", sha256.Sum256([]byte(sql)))

	ctx, cancel := context.WithTimeout(ctx, time.Minute) // the caller tries again
	defer cancel()
	conn, err := pg.ConnectURL(ctx, url)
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
		if superseded, err := pg.Superseded(ctx, conn); err != nil || superseded {
			return err
		}
		var installed bool
		err := tx.QueryRow(ctx, `SELECT obj_description(to_regprocedure('levada.claim(text)'), 'pg_proc') IS NOT DISTINCT FROM $1`,
			stamp).Scan(&installed)
		if installed { // a dump has the stamp even if it leaves out the rows, or what was revoked
			err = tx.QueryRow(ctx, `SELECT EXISTS (TABLE levada.horizon)
				AND NOT has_function_privilege('public', 'levada.claim(text)', 'EXECUTE')`).Scan(&installed)
		}
		if err != nil || installed {
			return err
		}
		_, err = tx.Exec(ctx, sql+install.KeepOwnerSQL+"COMMENT ON FUNCTION levada.claim(text) IS '"+stamp+"'")
		return err
	})
	if err != nil {
		return fmt.Errorf("install the ledger's functions (Levada's role must own the schema levada): %w", err)
	}
	return nil
}
