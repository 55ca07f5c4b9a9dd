-- What an administrator installs, apart from the event triggers themselves. Each statement must be repeatable.

do $$
declare
  name text;
begin
  -- A trigger that calls a function of Levada's directly would run that function for the statements below.
  for name in
    select evtname from pg_event_trigger join pg_proc p on p.oid = evtfoid
    where evtname in ('levada_start', 'levada_rewrite', 'levada_drop', 'levada_ddl')
      and (pronamespace is distinct from to_regnamespace('levada_relay') or evtenabled <> 'A')
  loop
    execute format('drop event trigger %I', name);
  end loop;

  if to_regrole('levada_relay') is null then
    begin
      create role levada_relay;
    exception when unique_violation or duplicate_object then
      null; -- the server's databases share the role, and another is being set up
    end;
  end if;
  if exists (select from pg_roles r where rolname = 'levada_relay' and (
    rolcanlogin or rolsuper or rolcreaterole or rolcreatedb or rolreplication or rolbypassrls
    or exists (select from pg_auth_members where member = r.oid)))
  then
    raise 'the role levada_relay must have no login, attributes or memberships: take those away, or rename the role';
  end if;
  if not pg_has_role('levada_relay', 'usage') then -- only a superuser can give a function away without this
    execute format('grant levada_relay to %I', current_user); -- the word CURRENT_USER here crashes Supabase's supautils
  end if;

  -- Levada's role may create schemas, so one of this name is trusted only if an event trigger already uses it.
  if not exists (select from pg_event_trigger join pg_proc p on p.oid = evtfoid where pronamespace = to_regnamespace('levada_relay')) then
    drop function if exists levada_relay.on_event(), levada_relay.on_detach(), levada_relay.left_behind() cascade;
    drop schema if exists levada_relay;
    create schema levada_relay;
  end if;
end $$;

grant usage on schema levada_relay to public;

-- Changes if a call has arranged for code to run after its return, when the session has its own rights again: by a
-- deferred trigger, a cursor that is read at the commit, a prepared statement, a temporary object, or a change of the
-- relay. It is volatile, to see what the call has made. It passes over foreign keys, which Postgres checks with the rights
-- of their tables' owners.
create or replace function levada_relay.left_behind() returns text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  on_detach constant oid := to_regprocedure('levada_relay.on_detach()');
begin
  return row(
    array(select (oid, written) from pg_trigger, lateral (select pg_stat_get_xact_tuples_inserted(tgrelid)
        + pg_stat_get_xact_tuples_updated(tgrelid) + pg_stat_get_xact_tuples_deleted(tgrelid)) counted(written)
      where (tgconstrrelid = 0 or not tgisinternal) and tgdeferrable and tgfoid is distinct from on_detach and written > 0
      order by oid),
    array(select (name, statement, creation_time) from pg_cursors where is_holdable order by name),
    array(select (name, statement) from pg_prepared_statements where from_sql order by name),
    array(select objid from pg_depend
      where refclassid = 'pg_namespace'::regclass and refobjid = pg_my_temp_schema() order by objid),
    array(select p from pg_proc p where oid in (to_regprocedure('levada_relay.on_event()'), on_detach) order by oid));
end $$;

-- Each function does nothing until Levada is installed and has let the role in. Nor does it if a restore has given it to
-- another owner, whose rights it would lend. levada.triggered asks the same, so the tailers then poll.
-- A call is checked only if the user who logged in has rights that Levada's role lacks. The tables' owner has none.
do $$
declare
  template constant text := $template$
    create or replace function levada_relay.%1$s() returns %2$s
    language plpgsql security definer set search_path = pg_catalog, pg_temp as $body$
    declare
      before text;
    begin
      if current_user = 'levada_relay' and has_schema_privilege('levada_relay', 'usage')
        and has_schema_privilege(to_regnamespace('levada')::oid, 'usage') and %3$s
      then
        if has_function_privilege(to_regproc('levada.%1$s')::oid, 'execute') then
          if not exists (select from pg_proc, pg_stat_get_activity(pg_backend_pid())
            where oid = to_regproc('levada.%1$s') and pg_has_role(proowner, usesysid, 'usage'))
          then
            before := levada_relay.left_behind();
          end if;
          perform levada.%1$s(%4$s);
          if before is not null and (pg_catalog.textne(pg_catalog.current_setting('search_path'), 'pg_catalog, pg_temp')
            or pg_catalog.textne(levada_relay.left_behind(), before))
          then
            raise 'levada.%1$s has left code to run with your rights: find out who has changed the schema levada';
          end if;
        end if;
      end if;
      return %5$s;
    end $body$ $template$;
begin
  execute format(template, 'on_event', 'event_trigger stable', 'true', 'tg_event, tg_tag', '');
  execute format(template, 'on_detach', 'trigger', 'tg_table_schema = ''levada''', '', 'null');
end $$;

grant execute on all functions in schema levada_relay to public;
grant create on schema levada_relay to levada_relay; -- which a function's new owner must have
alter function levada_relay.on_detach() owner to levada_relay;
alter function levada_relay.on_event() owner to levada_relay;
revoke create on schema levada_relay from levada_relay;
