-- Whether the event triggers note each migration in its own transaction. A restore can leave the relay without its owner
-- or its rights, and the relay then calls nothing.
create or replace function levada.triggered() returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select count(*) = 2 from pg_event_trigger
    where evtname in ('levada_ddl', 'levada_start') and evtenabled = 'A' and (evtfoid = to_regproc('levada.after_ddl') or (
      select proowner = to_regrole('levada_relay') and has_schema_privilege(proowner, 'levada', 'usage')
        and has_schema_privilege(proowner, pronamespace, 'usage')
        and has_function_privilege(proowner, to_regproc('levada.on_event')::oid, 'execute')
      from pg_proc where oid = evtfoid)));
end $$;

-- Whether a superuser can keep them from firing, and leave no trace of that: by SET event_triggers = off.
create or replace function levada.avoidable() returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return current_setting('server_version_num')::int >= 170000;

-- Whether a migration may come with no note, so that the tailers call levada.vouch before each delivery.
create or replace function levada.polled(e levada.epoch) returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return levada.avoidable() or not (e.footing->'triggered')::bool;

