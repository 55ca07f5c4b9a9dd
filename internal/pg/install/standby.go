package install

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
)

// Standbys stores the operator's words on replicas, if any are given, and says what commits wait for. It does not need
// Install to have run, and upgrades nothing. Unless words is nil it also records what it sees, so that a replica which
// the operator is shown as awaited stays so, though no tailer has seen it.
func Standbys(ctx context.Context, db *pg.DB, words map[failover.Word][]string) (*failover.Standbys, error) {
	conn, err := db.Connect(ctx, "control", pg.Settings{"synchronous_commit": "local"})
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if len(words) > 0 {
		if err = installReplicaTables(ctx, conn); err == nil {
			err = failover.Say(ctx, conn, words)
		}
		if err != nil {
			return nil, pg.ExplainOwnership(err)
		}
	}
	record := words != nil
	if record { // the first look after a promotion is the tailer's, which reads idle slots otherwise
		_, err := epochs.Current(ctx, db)
		record = !errors.Is(err, epochs.ErrUndecided)
	}
	standbys, err := failover.Survey(ctx, conn, db.FailoverMayLoseWrites, record)
	return standbys, pg.ExplainOwnership(err)
}

func installReplicaTables(ctx context.Context, conn *pgx.Conn) error {
	if installed, err := failover.Installed(ctx, conn); installed || err != nil {
		return err
	}
	version, err := pg.InstalledVersion(ctx, conn)
	if err == nil && version == 0 {
		err = CheckSchemaIsFree(ctx, conn)
	}
	if err != nil {
		return err
	}
	tables, _ := failover.SQL.ReadFile("sql/15-standbys.sql") // an embedded file cannot fail to be read
	script := fmt.Sprintf("select pg_advisory_xact_lock(%d); create schema if not exists levada;\n%s", pg.InstallLock, tables)
	if version > 0 {
		script += KeepOwnerSQL
	}
	_, err = conn.Exec(ctx, script)
	return err
}
