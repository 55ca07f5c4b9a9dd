package install

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pgurl"
)

// CheckPath fails with pg.ErrSetup if the URL does not give sessions as Postgres itself does, or leads to no room for a slot.
// It comes before all else, since through a pooler any statement may fail, for a reason that would mislead.
func (in *Installation) CheckPath(ctx context.Context) error {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if err := checkSessions(ctx, in.DB, conn); err != nil {
		return err
	}
	if err := checkReplication(ctx, in.DB); err != nil {
		return err
	}
	return checkRoomForSlots(ctx, conn)
}

func pooled(finding string) error { return pg.SetupError(finding + ", so " + pgurl.UseDirect) }

// checkSessions does not go by the process id that the server gave at the login, since harmless proxies replace that too.
func checkSessions(ctx context.Context, db *pg.DB, conn *pgx.Conn) error {
	other, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(other)
	var pids [3]uint32
	for i, conn := range []*pgx.Conn{conn, other, conn} {
		var release string
		err := conn.QueryRow(ctx, "select pg_backend_pid(), coalesce(current_setting('levada.release', true), '')",
			pgx.QueryExecModeExec).Scan(&pids[i], &release)
		if err != nil {
			return err
		} else if release != pg.SessionSettings["levada.release"] {
			return pooled("the settings that a connection asks for do not reach Postgres")
		}
	}
	if pids[0] == pids[1] || pids[0] != pids[2] {
		return pooled("connections do not each have a session of their own")
	}
	return nil
}

func checkReplication(ctx context.Context, db *pg.DB) error {
	conn, err := db.ConnectReplication(ctx, "control", nil)
	if err == nil {
		defer pg.HangUp(conn)
		if _, err = pglogrepl.IdentifySystem(ctx, conn); pg.SQLState(err) == pg.SyntaxError {
			return pooled("a connection for replication is given an ordinary session")
		}
	}
	switch code := pg.SQLState(err); {
	case err == nil, code == pg.InsufficientPrivilege, code == pg.TooManyConnections: // CheckServerOn judges the role and the settings
		return nil
	case pg.IsRefusal(err), code == pg.ProtocolViolation:
		return pg.SetupError(fmt.Sprintf("ordinary connections work, and one for replication is refused (%v): "+
			"allow that, or, if a pooler or a proxy is in between, give Postgres's direct address", err))
	}
	return fmt.Errorf("ordinary connections work, and one for replication fails: %w", err)
}

// checkRoomForSlots does not count temporary slots, which will go.
func checkRoomForSlots(ctx context.Context, conn *pgx.Conn) error {
	var full bool
	var unused string
	err := conn.QueryRow(ctx, `select coalesce(not bool_or(slot_name = `+pg.SlotNameSQL+`)
			and current_setting('max_replication_slots')::int - count(*) < 2, false),
		coalesce(string_agg(format('; nobody reads %s, so if it is left over, run SELECT pg_drop_replication_slot(%1$L)', slot_name), '')
			filter (where not active), '')
		from pg_replication_slots where not temporary`).Scan(&full, &unused)
	if err != nil || !full {
		return err
	}
	return pg.SetupError("the tailer and a first copy need a slot each, and others have the room: raise max_replication_slots" + unused)
}
