-- A new file counts as a rewrite that the stream has not shown, unless one of these functions proves otherwise.

-- What has become of a leaf that has had a new file since a snapshot with this xmin: 'emptied', 'unaltered' or null.
-- ALTER TABLE writes every row anew, while VACUUM FULL and CLUSTER keep each row's xmin. So one older row proves that no
-- ALTER TABLE has changed the values, or made the leaf unlogged for a while.
create or replace function levada.fate(leaf oid, horizon xid8) returns text
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '20ms' set row_security = off
  set enable_seqscan = off set enable_tidscan = on set jit = off as $$
declare
  fate text;
begin
  if pg_relation_size(leaf) = 0 then
    fate := 'emptied';
  elsif current_setting('transaction_isolation') = 'read committed'
    and pg_snapshot_xmax(pg_current_snapshot())::text::bigint - horizon::text::bigint between 0 and 1 << 30
  then
    execute format($sql$select 'unaltered' from only %s where ctid < '(16,0)' and age(xmin) > age($1) limit 1$sql$, leaf::regclass)
    into fate using horizon::xid;
  end if;
  raise sqlstate 'LV003'; -- which lets go of the leaf's locks
exception when others then
  return fate;
end $$;

-- The columns of a table that this transaction, which has rewritten it, has not retyped. ALTER COLUMN ... TYPE deletes the
-- column's statistics in every leaf, and an ANALYZE that brought them back would still have its lock.
create or replace function levada.unretyped(leaves oid[]) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  analyzed constant oid[] := array(
    select relation from pg_locks where (locktype, mode, pid) = ('relation', 'ShareUpdateExclusiveLock', pg_backend_pid()));
begin
  return (
    select levada.spelled(jsonb_agg(distinct attname)) from pg_class c join pg_namespace n on n.oid = relnamespace,
      lateral (select attname from pg_stats where (schemaname, tablename) = (nspname, relname) offset 0) kept
    where c.oid = any (leaves) and c.oid <> all (analyzed) and levada.reads_afresh()); -- an old snapshot can show deleted ones
end $$;
