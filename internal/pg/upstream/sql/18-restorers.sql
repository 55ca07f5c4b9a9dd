-- A restore in place drops policies, triggers, indexes and partitions before it breaks the seal. A migration may leave the
-- very same catalog, so until then only the restore's session tells the two apart. What is known of a session only
-- makes writes wait while that session lasts. It never ends a wait, and never calls for the operator.

-- The advisory lock of a session that restores a dump, or of one that has also begun on a table that clients write.
-- After levada resume it is another, in case the session stays open.
create or replace function levada.restorer_lock(of_written boolean) returns bigint language plpgsql stable as $$
begin
  return hashtextextended('levada restorer ' || of_written, coalesce((select turn from levada.seal), 0));
end $$;

-- Whether another session has that lock. Like the seal's checks, this relies on its caller's search path.
create or replace function levada.has_restorer(of_written boolean) returns boolean language plpgsql as $$
begin
  if pg_try_advisory_xact_lock_shared(levada.restorer_lock(of_written)) then
    raise sqlstate 'LV003'; -- which lets go of it
  end if;
  return true;
exception when sqlstate 'LV003' then
  return false;
end $$;

-- Whether the command has dropped something that decides what a client's write does.
create or replace function levada.dropped_from_written() returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return exists (
    select from levada.watched w join levada.sealed s using (name)
    where (writable or exists (select from levada.written where name = s.name)) and w.relation = any (array(
      select case when classid = 'pg_class'::regclass then objid else (
        select oid from pg_class where relname = address_names[2]::name and relnamespace = to_regnamespace(quote_ident(address_names[1]))) end
      from pg_event_trigger_dropped_objects() where object_type in ('policy', 'table constraint', 'trigger', 'rule', 'table'))));
end $$;

-- Follows a command of a session that has the settings with which every dump begins. A restore in place drops before it
-- creates anything. Migrations that start from a dump of the schema create first.
create or replace function levada.watch_restorer(event text, tag text) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '5s' as $$
begin
  if tag like 'CREATE %' then
    perform set_config('levada.has_created', 'on', false);
  elsif event = 'sql_drop' and current_setting('levada.has_created', true) is distinct from 'on' then
    perform pg_advisory_lock(levada.restorer_lock(of_written))
    from unnest(array[false, levada.dropped_from_written()]) of_written where not levada.has_restorer(of_written);
  end if;
exception when others then
  null; -- the restore is dropping the seal too, or a second one has taken the lock
end $$;

-- A write is not saved while a table that clients write is being restored, since its triggers may be gone. It is not
-- rejected during any restore, since nothing says which tables a verdict rests on.
create or replace function levada.expect_no_restorer(to_reject boolean) returns void language plpgsql as $$
declare
  restoring boolean := levada.has_restorer(of_written => not to_reject);
begin
  if to_reject and not restoring and not levada.triggered() then
    restoring := exists (select from pg_stat_get_activity(null) where application_name = 'pg_restore'
      and datid = (select oid from pg_database where datname = current_database()));
  end if;
  if restoring then
    raise lock_not_available using message = 'a dump is being restored, so the write waits';
  end if;
end $$;
