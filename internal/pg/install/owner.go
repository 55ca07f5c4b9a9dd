package install

// KeepOwnerSQL ends an upgrade. It gives what this login has made in the schema levada to the owner of the installation,
// whose nodes could otherwise not use what an administrator's levada apply has left. A column's sequence goes with its table.
const KeepOwnerSQL = `
	do $$
	declare
		me regrole := to_regrole(quote_ident(current_user));
		heir regrole := (select relowner from pg_class where oid = to_regclass('levada.meta'));
		object text;
	begin
		if heir = me then
			return;
		end if;
		set local lock_timeout = '200ms';
		for object in
			select name from (
				select 'table ' || oid::regclass, relkind = 'S' from pg_class
				where relnamespace = to_regnamespace('levada') and relowner = me and relkind in ('r', 'S')
				union all
				select 'routine ' || oid::regprocedure, true from pg_proc
				where pronamespace = to_regnamespace('levada') and proowner = me) made (name, later)
			order by later
		loop
			execute format('alter %s owner to %s', object, heir);
		end loop;
	exception when insufficient_privilege then
		null; -- this login may not act as that role, and goes on with objects of its own
	end $$;`
