-- Whether the event triggers note each migration in its own transaction.
create or replace function levada.triggered() returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select count(*) = 2 from pg_event_trigger where evtname in ('levada_ddl', 'levada_start') and evtenabled = 'A');
end $$;

-- Whether a superuser can keep them from firing, and leave no trace of that: by SET event_triggers = off.
create or replace function levada.avoidable() returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return current_setting('server_version_num')::int >= 170000;

-- Whether a migration may come with no note, so that the tailers call levada.vouch before each delivery.
create or replace function levada.polled(e levada.epoch) returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return levada.avoidable() or not (e.footing->'triggered')::bool;

