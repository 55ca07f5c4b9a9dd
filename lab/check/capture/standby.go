package capture

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// standby holds the capture back to what a failover cannot take away. So the captured history is the one that survives,
// and a client that was shown any other commit is at a version where none ends.
type standby struct {
	url      string
	conn     *pgx.Conn
	received uint64
}

const standbyPoll = 2 * time.Millisecond

var errStandbyLags = errors.New("the standby does not have the next commit")

// await returns nil once the standby has flushed up to a position. A nil standby has everything.
func (s *standby) await(position uint64) (err error) {
	if s == nil || s.received >= position {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.conn == nil || s.conn.IsClosed() {
		s.conn, err = pgdata.Connect(ctx, s.url)
	}
	for err == nil {
		var received int64
		err = s.conn.QueryRow(ctx, "SELECT coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::int8").Scan(&received)
		if s.received = max(s.received, uint64(received)); s.received >= position {
			return nil
		}
		time.Sleep(standbyPoll)
	}
	return fmt.Errorf("%w: %w", errStandbyLags, err)
}

func (s *standby) close() {
	if s != nil && s.conn != nil {
		_ = s.conn.Close(context.Background())
	}
}

// crossFailover goes on to the standby's timeline, if that branched off after all that has been captured.
func (c *Capture) crossFailover(ctx context.Context, conn *pgconn.PgConn, timeline int32) error {
	history, err := pglogrepl.TimelineHistory(ctx, conn, timeline)
	if err != nil {
		return err
	}
	var left int32
	var high, low uint64
	branches := strings.Split(strings.TrimSpace(string(history.Content)), "\n") // one line for each promotion so far
	_, err = fmt.Sscanf(branches[len(branches)-1], "%d %X/%X", &left, &high, &low)
	if err != nil || left != c.system.Timeline || timeline != left+1 || high<<32|low < c.safe {
		return gap{errors.New("the database was failed over to one that lacks captured commits")}
	}
	c.standby.close()
	c.system.Timeline, c.standby = timeline, nil
	return nil
}
