package upstream

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

// Standbys stores the operator's words on replicas, if any are given, and says what commits wait for. It does not need
// Install to have run, and upgrades nothing. Unless words is nil it also records what it sees, so that a replica which
// the operator is shown as awaited stays so, though no tailer has seen it.
func (db *DB) Standbys(ctx context.Context, words map[failover.Word][]string) (*failover.Standbys, error) {
	conn, err := db.connector.connect(ctx, "control", settings{"synchronous_commit": "local"})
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
	record := words != nil
	if record { // the first look after a promotion is the tailer's, which reads idle slots otherwise
		_, err := db.CurrentEpoch(ctx)
		record = !errors.Is(err, errUndecided)
	}
	standbys, err := failover.Survey(ctx, conn, db.FailoverMayLoseWrites, record)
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
	if err != nil {
		return nil, err
	}
	return NeedsOf(standbys), nil
}

// NeedsOf returns what the operator has yet to say or do about the replicas.
func NeedsOf(standbys *failover.Standbys) (needs []Need) {
	if why, command, urgent := standbys.Grant(); why != "" {
		needs = append(needs, Need{Why: why, Command: command, Warning: !urgent})
	}
	if why, command := standbys.Question(); why != "" {
		needs = append(needs, Need{Why: why, Command: command})
	}
	return needs
}
