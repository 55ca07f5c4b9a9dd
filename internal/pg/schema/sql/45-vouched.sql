-- Keeps levada.vouched still until the commit, and returns it. Every delivery waits meanwhile.
create or replace function levada.lock_vouched() returns bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform pg_advisory_xact_lock(x'6c65766164610004'::bigint);
  return coalesce((select last_value from levada.vouched), 0);
end $$;

