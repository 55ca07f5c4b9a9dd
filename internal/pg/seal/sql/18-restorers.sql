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
