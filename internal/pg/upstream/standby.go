package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

// Standbys stores the operator's words on replicas, if any are given, and says what commits wait for. It does not need
// Install to have run, and upgrades nothing.
func (db *DB) Standbys(ctx context.Context, words map[failover.Word][]string) (*failover.Standbys, error) {
	conn, err := db.connect(ctx, "control", settings{"synchronous_commit": "local"})
	if err != nil {
		return nil, explainConnect(err)
	}
	defer hangUp(conn)
	if len(words) > 0 {
		if err = installReplicaTables(ctx, conn); err == nil {
			err = failover.Say(ctx, conn, words)
		}
		if err != nil {
			return nil, explainOwnership(err)
		}
	}
	standbys, err := failover.Survey(ctx, conn, db.FailoverMayLoseWrites)
	return standbys, explainOwnership(err)
}

func installReplicaTables(ctx context.Context, conn *pgx.Conn) error {
	if installed, err := failover.Installed(ctx, conn); installed || err != nil {
		return err
	}
	version, err := installedVersion(ctx, conn)
	if err == nil && version == 0 {
		err = checkSchemaIsFree(ctx, conn)
	}
	if err != nil {
		return err
	}
	tables, _ := sqlFiles.ReadFile("sql/15-standbys.sql") // an embedded file cannot fail to be read
	script := fmt.Sprintf("select pg_advisory_xact_lock(%d); create schema if not exists levada;\n%s", installLock, tables)
	if version > 0 {
		script += KeepOwnerSQL
	}
	_, err = conn.Exec(ctx, script)
	return err
}

const standbysNeedKind = "standbys"

func standbysNeed(ctx context.Context, conn *pgx.Conn) ([]Need, error) {
	standbys, err := failover.Read(ctx, conn, false)
	if why, command := standbys.Question(); err == nil && why != "" {
		return []Need{{Why: why, Command: command}}, nil
	}
	return nil, err
}
