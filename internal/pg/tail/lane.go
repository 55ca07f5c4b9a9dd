package tail

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
)

// A fence is two transactions, sent together. The first moves the line's row and waits for nothing, so its locks are
// gone at once and the next fence can follow on another lane. The second writes a little WAL behind it, and commits as
// the app does. It learns from the setting levada.moved whether there is anything to wait for.
var laneStatements = map[string]string{
	"move": `select passed, coalesce(ended, ''), set_config('synchronous_commit', 'off', true),
		set_config('levada.moved', case when passed > 0 and ended is null then $7 else '' end, false)
		from levada.pass($1, nullif($2::int8, 0), $3, $4, $5, $6)`,
	// The message is not transactional, so the stream has no commit for which to look at the catalog.
	"barrier": `select pg_current_xact_id(), pg_logical_emit_message(false, '` + pg.BarrierPrefix + `', '')
		where current_setting('levada.moved', true) = $1`,
	"after": "select pg_current_wal_flush_lsn() - '0/0', current_setting('synchronous_standby_names')",
}

// lane is a connection that makes one fence at a time: move, and then wait. One goroutine uses it at a time.
type lane struct {
	*pg.Committer
	pid    uint32
	socket *pg.WatchedConn

	pipeline *pgconn.Pipeline // from move until wait has ended
}

func openLane(ctx context.Context, db *pg.DB) (*lane, error) {
	committer, err := db.ConnectCommitter(ctx, "control")
	if err != nil {
		return nil, err
	}
	conn := committer.Conn.PgConn()
	preparing := conn.StartPipeline(ctx)
	for name, sql := range laneStatements {
		preparing.SendPrepare(name, sql, nil)
	}
	if err := cmp.Or(preparing.Sync(), preparing.Close()); err != nil {
		pg.HangUp(conn)
		return nil, err
	}
	return &lane{Committer: committer, pid: conn.PID(), socket: pg.Watched(conn.Conn())}, nil
}

// move has the line's row cover as many of the commits as snapshots show, and returns how many. If that is any, the
// caller must call wait, until which Postgres may lose the row.
func (l *lane) move(
	ctx context.Context, on line, commits []decodedCommit, epoch string, ledger uint64,
) (passed int, err error) {
	number := func(n uint64) []byte { return strconv.AppendUint(nil, n, 10) }
	versions := array(commits, func(c decodedCommit) uint64 { return c.version })
	xids := array(commits, func(c decodedCommit) uint64 { return uint64(c.xid) })
	mark := number(commits[0].version) // no earlier move has covered it
	arguments := [][]byte{[]byte(on.name), number(on.upto), versions, xids, []byte(epoch), number(ledger), mark}

	l.pipeline = l.Pipeline(ctx)
	l.pipeline.SendQueryPrepared("move", arguments, nil, nil)
	l.pipeline.SendPipelineSync()
	l.pipeline.SendQueryParams("begin", nil, nil, nil, nil)
	l.pipeline.SendQueryPrepared("barrier", [][]byte{mark}, nil, nil)
	l.pipeline.SendQueryParams("commit", nil, nil, nil, nil)
	l.pipeline.SendQueryPrepared("after", nil, nil, nil)
	var rows [][][]byte
	if err = l.pipeline.Sync(); err == nil {
		rows, err = l.readRows()
	}
	if err == nil && len(rows[0][1]) > 0 {
		err = pg.Ended("%s", rows[0][1])
	} else if err == nil {
		passed, err = strconv.Atoi(string(rows[0][0]))
	}
	if passed == 0 {
		err = cmp.Or(err, l.pipeline.Close())
	}
	return passed, err
}

// wait returns once the move is on the disk and on the synchronous standbys, if any are still named. End is a position
// after it.
func (l *lane) wait() (end uint64, synchronous bool, err error) {
	rows, err := l.readRows()
	if err = cmp.Or(err, l.pipeline.Close(), l.Warned()); err != nil {
		return 0, false, err
	} else if len(rows) != 2 {
		return 0, false, errors.New("a fence was not followed by its barrier")
	}
	if end, err = strconv.ParseUint(string(rows[1][0]), 10, 64); err != nil {
		return 0, false, err
	}
	synchronous, err = pg.NamesStandbys(string(rows[1][1]))
	return end, synchronous, err
}

// readRows returns those of all statements up to the next synchronization point, at which they have committed.
func (l *lane) readRows() (rows [][][]byte, _ error) {
	for {
		results, err := l.pipeline.GetResults()
		reader, more := results.(*pgconn.ResultReader)
		if err != nil || !more {
			return rows, err
		}
		result := reader.Read()
		if rows = append(rows, result.Rows...); result.Err != nil {
			return nil, result.Err
		}
	}
}

func array(commits []decodedCommit, element func(decodedCommit) uint64) []byte {
	text := append(make([]byte, 0, 16*len(commits)), '{')
	for _, c := range commits {
		text = append(strconv.AppendUint(text, element(c), 10), ',')
	}
	return append(text[:len(text)-1], '}')
}
