package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// MissingGrants returns a warning for each role that could be a mutator backend's, since it may log in and write a synced
// table, but could run no mutator. Postgres cannot say which role the backend uses. Before the first start there are none.
func MissingGrants(ctx context.Context, db *DB) ([]Need, error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	rows, _ := conn.Query(ctx, `select quote_ident(rolname) from pg_roles r
		where rolcanlogin and not (has_schema_privilege(r.oid, to_regnamespace('levada'), 'usage')
				and has_function_privilege(r.oid, to_regprocedure('levada.claim(text)'), 'execute')
				and has_function_privilege(r.oid, to_regprocedure('levada.report(text, text)'), 'execute'))
			and exists (
				select from pg_publication_rel join pg_publication p on p.oid = prpubid
				where pubname = 'levada' and (has_any_column_privilege(r.oid, prrelid, 'insert, update')
					or has_table_privilege(r.oid, prrelid, 'delete')))
		order by 1`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Need, error) {
		var role string
		err := row.Scan(&role)
		return Need{
			Warning: true,
			Why:     fmt.Sprintf("if your backend connects as %s, every mutator waits, because that role lacks its grants", role),
			Command: fmt.Sprintf("GRANT USAGE ON SCHEMA levada TO %s; "+
				"GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO %[1]s", role),
		}, err
	})
}
