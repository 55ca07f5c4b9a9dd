-- Comes before Levada queues for a lock that stops the writers of a table, or its readers too. They would wait behind that
-- request for as long as an open transaction keeps the table. So this first watches, holding up nobody, whether the
-- transactions in the way end soon, and otherwise fails as the request would. An ordinary autovacuum gives way by itself.
create or replace function levada.outwait(root oid, readers boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  deadline constant timestamptz := clock_timestamp() + '1500 ms';
  relations constant oid[] := array(
    with recursive tree(oid) as (select root union select inhrelid from pg_inherits join tree on inhparent = tree.oid) table tree);
  holders text[];
begin
  loop
    holders := array(
      select virtualtransaction from pg_locks l
      where locktype = 'relation' and relation = any (relations) and granted and pid is distinct from pg_backend_pid()
        and database = (select oid from pg_database where datname = current_database())
        and mode <> 'SIReadLock' and (readers or mode not in ('AccessShareLock', 'RowShareLock'))
        and (holders is null or virtualtransaction = any (holders))
        and not exists (select from pg_stat_activity a where a.pid = l.pid and usesysid is null and query not like '%wraparound)'));
    exit when holders = '{}';
    if clock_timestamp() > deadline then
      raise lock_not_available using message = format('a long transaction is using %s', root::regclass);
    end if;
    perform pg_sleep(0.02), pg_stat_clear_snapshot();
  end loop;
end $$;

