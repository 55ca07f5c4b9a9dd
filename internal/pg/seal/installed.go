package seal

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// LedgerSQL names the ledger. A dump is restored without a restart, but that or levada resume changes this number.
const LedgerSQL = `levada.ledger_number()`

// ReadFrom is seal.Read on a connection of its own.
func ReadFrom(ctx context.Context, db *pg.DB) (s State, err error) {
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		s, err = Read(ctx, conn)
		return pg.ExplainOwnership(err)
	})
	return s, err
}

// CheckInstalled fails unless the schema levada is the sealed one, and at least of this release.
func CheckInstalled(ctx context.Context, conn *pgx.Conn) error {
	version, err := pg.InstalledVersion(ctx, conn) // first, or an installation that commits between the two would pass
	if s, err := Read(ctx, conn); err != nil {
		return pg.ExplainOwnership(err)
	} else if s.Foreign() {
		return s.Err()
	}
	switch {
	case err != nil || version >= pg.InstallVersion:
		return err
	case version == 0:
		return pg.ErrNotInstalled
	}
	return pg.SetupError("the schema levada is an earlier release's, as after a restore: a tailer upgrades it, and so does a node that starts")
}

// CheckInstalledIn fails while nothing may be added to the schema levada, because it is missing or is being restored.
func CheckInstalledIn(ctx context.Context, db *pg.DB) error {
	return pg.WithConn(ctx, db, func(conn *pgx.Conn) error { return CheckInstalled(ctx, conn) })
}
