package pg

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// InstallVersion rises with each change of installSQL, or of the ledger's functions.
const InstallVersion = 44

func InstalledVersion(ctx context.Context, conn *pgx.Conn) (version int, err error) {
	var installed bool
	err = conn.QueryRow(ctx, "select count(*) > 0 from pg_tables where (schemaname, tablename) = ('levada', 'meta')").
		Scan(&installed)
	if installed {
		err = conn.QueryRow(ctx, "select coalesce(max(version), 0) from levada.meta").Scan(&version)
	}
	return version, ExplainOwnership(err)
}

// Superseded reports whether a later release has upgraded the schema levada.
func Superseded(ctx context.Context, conn *pgx.Conn) (bool, error) {
	version, err := InstalledVersion(ctx, conn)
	return version > InstallVersion, err
}
