package epochs

import (
	"context"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// TimelineOf returns the timeline of Postgres on which a line was drawn. It takes any text, and returns 0 if that names none.
func TimelineOf(line string) uint64 {
	parts := strings.SplitN(line, ".", 3)
	if len(parts) < 3 {
		return 0
	}
	timeline, _ := strconv.ParseUint(parts[1], 10, 32)
	return timeline
}

// Fences returns how far each line has come that has passed a version. A tailer moves its fence before it delivers, so this
// holds whatever has become of the log.
func Fences(ctx context.Context, db *pg.DB, after uint64) (byLine map[string]uint64, err error) {
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select jsonb_object_agg(line, upto) from levada.fence where -upto < -$1::int8", after).Scan(&byLine)
	})
	return byLine, err
}
