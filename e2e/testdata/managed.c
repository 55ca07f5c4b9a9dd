// Imitates what managed hosts add to Postgres: members of the role in managed.administrators may create event triggers,
// and own them. It also refuses the form of GRANT that crashes Supabase's supautils up to 3.2.2.
#include "postgres.h"

#include "catalog/pg_authid.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"

PG_MODULE_MAGIC;

static char *administrators;

static void run(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
		ParamListInfo params, QueryEnvironment *environment, DestReceiver *to, QueryCompletion *completion) {
	Node *statement = plan->utilityStmt;
	Oid user;
	int security;
	ListCell *cell;

	if (IsA(statement, GrantRoleStmt))
		foreach (cell, ((GrantRoleStmt *)statement)->grantee_roles)
			if (lfirst_node(RoleSpec, cell)->rolename == NULL)
				elog(ERROR, "a grant to a role without a name would have crashed the server");

	GetUserIdAndSecContext(&user, &security);
	if (!IsA(statement, CreateEventTrigStmt) || !has_privs_of_role(user, get_role_oid(administrators, false))) {
		standard_ProcessUtility(plan, text, read_only_tree, context, params, environment, to, completion);
		return;
	}
	SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security | SECURITY_LOCAL_USERID_CHANGE); // a rollback undoes this
	standard_ProcessUtility(plan, text, read_only_tree, context, params, environment, to, completion);
	SPI_connect();
	SPI_exec(psprintf("update pg_catalog.pg_event_trigger set evtowner = %u where evtname = %s",
		user, quote_literal_cstr(((CreateEventTrigStmt *)statement)->trigname)), 0);
	SPI_finish();
	SetUserIdAndSecContext(user, security);
}

void _PG_init(void) {
	DefineCustomStringVariable("managed.administrators", "Who may create event triggers.", NULL,
		&administrators, "", PGC_POSTMASTER, 0, NULL, NULL, NULL);
	ProcessUtility_hook = run;
}
