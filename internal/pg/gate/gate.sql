-- What an administrator installs, apart from the event triggers themselves. Each statement must be repeatable.

do $$
declare
  name text;
begin
  -- A trigger that calls a function of Levada's directly would run that function for the statements below.
  for name in
    select evtname from pg_event_trigger join pg_proc p on p.oid = evtfoid
    where evtname in ('levada_start', 'levada_rewrite', 'levada_drop', 'levada_ddl')
      and (pronamespace is distinct from to_regnamespace('levada_gate') or evtenabled <> 'A')
  loop
    execute format('drop event trigger %I', name);
  end loop;

  if to_regrole('levada_gate') is null then
    begin
      create role levada_gate;
    exception when unique_violation or duplicate_object then
      null; -- the server's databases share the role, and another is being set up
    end;
  end if;
  if exists (select from pg_roles r where rolname = 'levada_gate' and (
    rolcanlogin or rolsuper or rolcreaterole or rolcreatedb or rolreplication or rolbypassrls
    or exists (select from pg_auth_members where member = r.oid)))
  then
    raise 'the role levada_gate must have no login, attributes or memberships: take those away, or rename the role';
  end if;
  if not pg_has_role('levada_gate', 'usage') then -- only a superuser can give a function away without this
    grant levada_gate to current_user;
  end if;

  -- Levada's role may create schemas, so one of this name is trusted only if an event trigger already uses it.
  if not exists (select from pg_event_trigger join pg_proc p on p.oid = evtfoid where pronamespace = to_regnamespace('levada_gate')) then
    drop function if exists levada_gate.on_event(), levada_gate.on_detach(), levada_gate.left_behind() cascade;
    drop schema if exists levada_gate;
    create schema levada_gate;
  end if;
end $$;

grant usage on schema levada_gate to public;

-- Changes if a call has arranged for code to run after its return, when the session has its own rights again: by a
-- deferred trigger, a cursor that is read at the commit, a prepared statement, a temporary object, or a change of the
-- gate. It is volatile, to see what the call has made.
create or replace function levada_gate.left_behind() returns text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return row(
    array(select (oid, written) from pg_trigger, lateral (select pg_stat_get_xact_tuples_inserted(tgrelid)
        + pg_stat_get_xact_tuples_updated(tgrelid) + pg_stat_get_xact_tuples_deleted(tgrelid)) counted(written)
      where tgdeferrable and tgfoid is distinct from to_regprocedure('levada_gate.on_detach()') and written > 0 order by oid),
    array(select (name, statement, creation_time) from pg_cursors where is_holdable order by name),
    array(select (name, statement) from pg_prepared_statements where from_sql order by name),
    array(select objid from pg_depend
      where refclassid = 'pg_namespace'::regclass and refobjid = pg_my_temp_schema() order by objid),
    array(select (xmin, ctid) from pg_proc
      where oid in (to_regprocedure('levada_gate.on_event()'), to_regprocedure('levada_gate.on_detach()')) order by oid));
end $$;

-- Each function does nothing until Levada is installed and has let the role in. Nor does it if a restore has given it to
-- another owner, whose rights it would lend. levada.triggered asks the same, so the tailers then poll.
do $$
declare
  template constant text := $template$
    create or replace function levada_gate.%1$s() returns %2$s
    language plpgsql security definer set search_path = pg_catalog, pg_temp as $body$
    declare
      before text;
    begin
      if current_user = 'levada_gate' and has_schema_privilege('levada_gate', 'usage')
        and has_schema_privilege(to_regnamespace('levada')::oid, 'usage') and %3$s
      then
        if has_function_privilege(to_regproc('levada.%1$s')::oid, 'execute') then
          before := levada_gate.left_behind();
          perform levada.%1$s(%4$s);
          if pg_catalog.textne(pg_catalog.current_setting('search_path'), 'pg_catalog, pg_temp')
            or pg_catalog.textne(levada_gate.left_behind(), before)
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

grant execute on all functions in schema levada_gate to public;
grant create on schema levada_gate to levada_gate; -- which a function's new owner must have
alter function levada_gate.on_detach() owner to levada_gate;
alter function levada_gate.on_event() owner to levada_gate;
revoke create on schema levada_gate from levada_gate;
