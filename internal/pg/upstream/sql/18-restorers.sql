-- A restore in place drops policies, triggers and partitions before it breaks the seal, and a migration may leave the very
-- same catalog. So no write is rejected while pg_restore is connected. That only adds a wait, which ends by itself.
create or replace function levada.expect_no_restorer() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if exists (select from pg_stat_get_activity(null) where application_name = 'pg_restore'
    and datid = (select oid from pg_database where datname = current_database()))
  then
    raise lock_not_available using message = 'a dump is being restored, so the write waits';
  elsif not levada.triggered() then -- it may have just left, and no tailer has looked since
    perform levada.wait_for_operator() from levada.sealed s
    where case when name in (select name from levada.sealed_part where not levada.is_table(relation)) then levada.has_restored_part(s) end;
  end if;
end $$;

-- The latest processes that have begun to take a written table apart for a dump. Each holds the advisory lock ("levr", its id)
-- until its session ends, by when it has broken the seal or has failed.
alter table levada.seal add if not exists restorers int[] not null default '{}';

-- For the event sql_drop. A migration's connection may have a dump's settings and then stay in a pool, so only the two programs
-- that restore dumps count. What goes along with a dropped object does not, such as a foreign key's triggers on another table.
create or replace function levada.note_restorer(tag text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  tables oid[];
begin
  if current_setting('application_name') not in ('pg_restore', 'psql')
    or current_setting('check_function_bodies')::boolean or current_setting('row_security')::boolean
  then
    return;
  end if;
  tables := levada.objects_touched('sql_drop', tag) || array(
    select c.oid from pg_event_trigger_dropped_objects() join pg_namespace n on nspname = address_names[1]
    join pg_class c on (relnamespace, relname) = (n.oid, address_names[2]::name)
    where original and object_type in ('trigger', 'table constraint', 'policy', 'rule'));
  update levada.seal set restorers = pg_backend_pid() || (array_remove(restorers, pg_backend_pid()))[:7]
  where case when exists (select from levada.watched w join levada.sealed using (name)
      where w.relation = any (tables) and (writable or name in (table levada.written)))
    then pg_try_advisory_lock(x'6c657672'::int, pg_backend_pid()) and restorers[1] is distinct from pg_backend_pid() end;
end $$;

create or replace function levada.expect_whole() returns void language plpgsql as $$
declare
  process int;
begin
  foreach process in array coalesce((select restorers from levada.seal), '{}') loop
    if not pg_try_advisory_xact_lock_shared(x'6c657672'::int, process) then
      raise lock_not_available using message = format('process %s of Postgres is restoring a dump, so the write waits', process);
    end if;
  end loop;
end $$;
