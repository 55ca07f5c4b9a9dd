package doctor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
)

// checkBackend posts a write that cannot be claimed, so the backend uses its secret and its grants, and runs nothing.
func (d *doctor) checkBackend(ctx context.Context) {
	ticket := ledger.Ticket{Client: mutator.Probe, Issued: time.Now(), History: 1} // no run of Postgres has that number
	brief, cancel := context.WithTimeout(ctx, 2*shortRequest)
	defer cancel()
	answer, err := mutator.NewClient(d.config.Mutators.URL, d.config.Mutators.Secret, 1).Post(brief,
		mutator.Request{Mutator: mutator.Probe, Claims: query.Values{}, Client: ticket.Client, Ticket: ticket.String()})
	failure, answered := errors.AsType[mutator.StatusError](err)
	switch {
	case err != nil && !answered:
		d.warn("named mutators would wait (%v): start the backend, or correct mutators.url", err)
	case failure.Status == http.StatusUnauthorized || failure.Status == http.StatusForbidden:
		d.fail("every mutator would wait, since %v: give the backend the same secret as mutators.secret", err)
	case answered && failure.Status < http.StatusInternalServerError:
		d.fail("every mutator would wait, since %v: correct mutators.url", err)
	case err == nil && answer.Outcome != "done":
		d.warn("the backend rejected a write that it had not claimed: have it call levada.claim first (docs/writes.md)")
	default:
		d.checkGrants(ctx, err)
	}
}

// The backend has just used Postgres, so its role is likely among those that are connected. If it could claim a write,
// only a role that may do so can be the backend's.
const ungrantedSQL = `with f as (
		select p.oid, proname from pg_proc p join pg_namespace n on n.oid = pronamespace
		where nspname = 'levada' and proname in ('claim', 'report'))
	select exists (select from f), array(
		select quote_ident(usename) from pg_stat_activity, f,
			lateral (select has_schema_privilege(usesysid, 'levada', 'USAGE') and has_function_privilege(usesysid, f.oid, 'EXECUTE')) m(may)
		where datname = current_database() and usename is not null group by usename
		having not bool_and(may) and ($1 or bool_and(may or proname <> 'claim')) order by 1)`

// checkGrants takes the backend's failure, if there was one.
func (d *doctor) checkGrants(ctx context.Context, failure error) {
	var installed bool
	var roles []string
	conn, err := upstream.Connect(ctx, d.Upstream)
	if err == nil {
		defer conn.Close(ctx)
		err = conn.QueryRow(ctx, ungrantedSQL, failure != nil).Scan(&installed, &roles)
	}
	const grants = "\nGRANT USAGE ON SCHEMA levada TO %[2]s;\nGRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO %[2]s;"
	role := "backend"
	if len(roles) == 1 {
		role = roles[0]
	}
	switch {
	case failure == nil && len(roles) == 0:
		d.ok("the mutators' backend takes the secret, and may record its writes")
	case failure == nil:
		d.fail("a mutator that returns a value or an id would fail as the role %s. As Levada's role, run:"+grants, strings.Join(roles, " or "), role)
	case err != nil || !installed:
		d.warn("%v. Once a node has started, run this for the backend's role, and check again:"+grants, failure, role)
	default:
		d.fail("every mutator would wait, since %v. Either the backend cannot reach this database, or its role lacks two grants "+
			"(of the connected roles, these do: %[3]s). As Levada's role, run this for the backend's:"+grants,
			failure, role, cmp.Or(strings.Join(roles, ", "), "none"))
	}
}
