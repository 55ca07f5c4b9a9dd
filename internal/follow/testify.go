package follow

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/sys/checked"
)

const skipsFormat = 1

// skipsNote is the file beside the copy that remembers how far levada resume has moved a database's sequences.
type skipsNote struct {
	Format   int             `json:"format"`
	Database string          `json:"database"`
	Skips    json.RawMessage `json:"skips"`
}

// testify tells Postgres what a restore may have taken from it, and this folder still has: a delivered commit, the
// skips of ids, and the kept queries. The node runs no write in a new epoch before that. It returns the lifetime of Postgres that has heard it.
func (f *Follower) testify(ctx context.Context, database string) (history uint64, _ error) {
	path := f.beside(".skips")
	text := checked.ReadFile(path)
	var note skipsNote
	if json.Unmarshal(text, &note) != nil || note.Database != database {
		note = skipsNote{Format: skipsFormat, Database: database}
	}
	err := pg.WithConn(ctx, f.config.Upstream, func(conn *pgx.Conn) error {
		err := seal.CheckInstalled(ctx, conn)
		if err == nil {
			err = seal.NoteLoss(ctx, conn, seal.Delivery{Epoch: f.copy.Origin().Epoch.ID, Line: f.copy.Line(), Version: f.copy.Version()})
		}
		if err == nil {
			err = install.RecallKept(ctx, conn, f.had(database).Epoch.Schema)
		}
		if err == nil {
			note.Skips, err = idskip.Recall(ctx, conn, note.Skips)
		}
		if err != nil {
			return err
		}
		return conn.QueryRow(ctx, "select "+pg.HistorySQL).Scan(&history)
	})
	if err != nil {
		return 0, err
	}
	if next, _ := json.Marshal(note); !bytes.Equal(next, text) { // Postgres has given valid JSON
		if err := checked.WriteDurably(path, next); err != nil { // only replacing the copy may free a full disk
			f.logger.Warn("cannot note beside the copy how far levada resume has moved the sequences", "error", err)
		}
	}
	return history, nil
}
