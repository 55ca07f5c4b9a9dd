package install

import (
	"context"
	_ "embed"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// released lists every object that an earlier release has made in the schema levada, as pg_identify_object names it.
// The upgrade test writes it from the real builds, and fails if one of those makes anything else.
//
//go:embed released.txt
var released string

var declaration = regexp.MustCompile(`\b(function|procedure|table|sequence)(?: if not exists)? levada\.(\w+)(\(\s*\w*)?`)

// ownObjectsSQL lists the objects in the schema levada that are Levada's: those of any release, which a backup can bring
// back beside this one's. Where functions share a name, a declared one is known by its first word of arguments.
const ownObjectsSQL = `
	select type, identity, p.proname, p.prorettype in ('trigger'::regtype, 'event_trigger'::regtype) as fired, is_released
	from pg_depend left join pg_proc p on (classid, objid) = ('pg_proc'::regclass, p.oid),
		pg_identify_object(classid, objid, 0), cast(type || ' ' || identity = any ($1) as boolean) is_released
	where (refclassid, refobjid) = ('pg_namespace'::regclass, to_regnamespace('levada')) and (is_released or
		concat(type, ' ', name, p.proname, (
			select '(' || substring(lower(pg_get_function_arguments(p.oid)), '^"?([a-z0-9_]*)')
			from pg_proc twin where (twin.pronamespace, twin.proname) = (p.pronamespace, p.proname) having count(*) > 1)) = any ($2))`

// ownObjectsArgs returns the arguments of ownObjectsSQL, given this release's scripts.
func ownObjectsArgs(script string) []any {
	var declared []string
	for _, match := range declaration.FindAllStringSubmatch(strings.ToLower(script), -1) {
		name := match[1] + " " + match[2]
		declared = append(declared, name, name+strings.Join(strings.Fields(match[3]), ""))
	}
	return []any{strings.Split(released, "\n"), declared}
}

// dropTwins comes before an upgrade, whose scripts need one function of each name. A restore in place drops only what its
// dump has, and so leaves a later release's function beside the dump's if their arguments differ.
func dropTwins(ctx context.Context, conn *pgx.Conn) error {
	var twins string
	err := conn.QueryRow(ctx, `with own as (`+ownObjectsSQL+`) select coalesce(string_agg(identity, ', '), '') from own
		where is_released and proname in (select proname from own group by 1 having count(*) > 1)`, ownObjectsArgs(installSQL)...).Scan(&twins)
	if err == nil && twins != "" {
		_, err = conn.Exec(ctx, "drop function "+twins)
	}
	return pg.ExplainOwnership(err)
}
