package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/pgurl"
)

// CheckPath fails with ErrSetup if the URL does not give sessions as Postgres itself does, or leads to no room for a slot.
// It comes before all else, since through a pooler any statement may fail, for a reason that would mislead.
func (in *Installation) CheckPath(ctx context.Context) error {
	conn, err := in.connector.connect(ctx, "control", nil)
	if err != nil {
		return explainConnect(err)
	}
	defer hangUp(conn)
	if err := in.connector.checkSessions(ctx, conn); err != nil {
		return err
	}
	if err := in.connector.checkReplication(ctx); err != nil {
		return err
	}
	return checkRoomForSlots(ctx, conn)
}

func pooled(finding string) error { return setupError(finding + ", so " + pgurl.UseDirect) }

// checkSessions does not go by the process id that the server gave at the login, since harmless proxies replace that too.
func (c *connector) checkSessions(ctx context.Context, conn *pgx.Conn) error {
	other, err := c.connect(ctx, "control", nil)
	if err != nil {
		return explainConnect(err)
	}
	defer hangUp(other)
	var pids [3]uint32
	for i, conn := range []*pgx.Conn{conn, other, conn} {
		var release string
		err := conn.QueryRow(ctx, "select pg_backend_pid(), coalesce(current_setting('levada.release', true), '')",
			pgx.QueryExecModeExec).Scan(&pids[i], &release)
		if err != nil {
			return err
		} else if release != sessionSettings["levada.release"] {
			return pooled("the settings that a connection asks for do not reach Postgres")
		}
	}
	if pids[0] == pids[1] || pids[0] != pids[2] {
		return pooled("connections do not each have a session of their own")
	}
	return nil
}

func (c *connector) checkReplication(ctx context.Context) error {
	conn, err := c.connectReplication(ctx, "control", nil)
	if err == nil {
		defer hangUp(conn)
		if _, err = pglogrepl.IdentifySystem(ctx, conn); sqlState(err) == syntaxError {
			return pooled("a connection for replication is given an ordinary session")
		}
	}
	switch code := sqlState(err); {
	case err == nil, code == insufficientPrivilege, code == tooManyConnections: // checkServer judges the role and the settings
		return nil
	case isRefusal(err), code == protocolViolation:
		return setupError(fmt.Sprintf("ordinary connections work, and one for replication is refused (%v): "+
			"allow that, or, if a pooler or a proxy is in between, give Postgres's direct address", err))
	}
	return fmt.Errorf("ordinary connections work, and one for replication fails: %w", err)
}

// checkRoomForSlots does not count temporary slots, which will go.
func checkRoomForSlots(ctx context.Context, conn *pgx.Conn) error {
	var full bool
	var unused string
	err := conn.QueryRow(ctx, `select coalesce(not bool_or(slot_name = `+slotNameSQL+`)
			and current_setting('max_replication_slots')::int - count(*) < 2, false),
		coalesce(string_agg(format('; nobody reads %s, so if it is left over, run SELECT pg_drop_replication_slot(%1$L)', slot_name), '')
			filter (where not active), '')
		from pg_replication_slots where not temporary`).Scan(&full, &unused)
	if err != nil || !full {
		return err
	}
	return setupError("the tailer and a first copy need a slot each, and others have the room: raise max_replication_slots" + unused)
}

const (
	syntaxError        = "42601"
	tooManyConnections = "53300"
	protocolViolation  = "08P01"
)

// passingClasses are the classes of SQLSTATE that tell of the server's present state, and not of what was asked of it:
// connections, a read-only spell, conflicts, resources, locks, shutdowns, the system, and what proxies use for anything.
var passingClasses = []string{"08", "25", "40", "53", "55", "57", "58", "72", "XX"}

// isRefusal reports whether Postgres is well, and has refused what it was asked.
func isRefusal(err error) bool {
	code := sqlState(err)
	return len(code) == 5 && !slices.Contains(passingClasses, code[:2])
}

// AsSetup makes such a refusal an ErrSetup, and returns any other error as it is.
func AsSetup(err error) error {
	if isRefusal(err) && !errors.Is(err, ErrSetup) {
		return fmt.Errorf("%w: it refuses what a start must do: %w", ErrSetup, err)
	}
	return err
}

// Attempts tells a start that only has to wait from one that cannot succeed. One goroutine may use it.
type Attempts struct{ last string }

// Judge takes the outcome of each attempt, and makes it an ErrSetup if Postgres has refused the last one in the same words.
// A single refusal may have come from a race with another process's installation.
func (a *Attempts) Judge(err error) error {
	before := a.last
	if a.last = ""; isRefusal(err) {
		if a.last = err.Error(); a.last == before {
			return AsSetup(err)
		}
	}
	return err
}
