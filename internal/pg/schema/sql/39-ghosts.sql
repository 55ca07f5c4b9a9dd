-- The only trace of a partition that has come and gone is a dead row in pg_inherits, which the slot keeps until a tailer
-- is past it. No query can read that row, but Postgres counts the entries of an index that a scan passes.

-- How many rows of pg_inherits the snapshot does not show: of these children, or if that is null, under this range of parents.
create or replace function levada.unseen_links(children oid[], first oid, last oid) returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set enable_bitmapscan = off as $$
declare
  index constant regclass := case when children is null then 'pg_inherits_parent_index' else 'pg_inherits_relid_seqno_index' end;
  unseen bigint;
begin
  for scan in 1..2 loop -- the first strikes out the entries that no slot keeps, which a crash can bring back
    unseen := -pg_stat_get_xact_tuples_returned(index);
    unseen := unseen - case when children is null then (select count(*) from pg_inherits where inhparent between first and last)
      else (select count(*) from pg_inherits where inhrelid = any (children)) end;
    unseen := unseen + pg_stat_get_xact_tuples_returned(index);
    exit when unseen <= 0;
  end loop;
  return unseen;
end $$;

-- Whether a table's unseen rows are all of partitions that an open transaction is creating: no snapshot shows those, and it
-- has locked them and the table exclusively. No index has both a child and its parent, so the rows must be such
-- under all that the transaction may have given a child: the relations that it has locked, and their indexes.
create or replace function levada.only_creating(parent oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  unseen bigint := levada.unseen_links(null, 0, 4294967295);
  before bigint;
  created bigint;
  concerned bigint;
begin
  for attempt in 1..5 loop -- that transaction may be adding more meanwhile
    with locks as materialized (
      select * from pg_locks where granted and locktype in ('relation', 'transactionid')
        and (database is null or database = (select oid from pg_database where datname = current_database()))),
    creators as materialized (
      select relation, mode from locks where relation is not null and virtualtransaction in (
        select virtualtransaction from locks, pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next
        where (locktype, mode) in (('relation', 'AccessExclusiveLock'), ('transactionid', 'ExclusiveLock'))
        group by 1 having bool_or(relation = parent)
          and not bool_and(pg_visible_in_snapshot((next + ((transactionid::text::bigint - next) << 32 >> 32))::text::xid8, now))))
    select levada.unseen_links(array(
        select relation from creators where mode = 'AccessExclusiveLock' and (select true from pg_class where oid = relation) is null
      ), null, null),
      (select sum(levada.unseen_links(null, relation, relation)) from (
        select relation from creators union select indexrelid from creators join pg_index on indrelid = relation) parents)
    into created, concerned;
    before := unseen;
    unseen := levada.unseen_links(null, 0, 4294967295);
    if unseen = before then
      return created > 0 and created = concerned;
    end if;
  end loop;
  return false;
end $$;

-- A text for each unseen row under these tables. An open ATTACH has one too, and may yet commit and be undone without
-- adding another, so the texts also change with the transactions that may be attaching: those that have locked the table
-- for a migration, and another relation exclusively.
create or replace function levada.ghosts(relations oid[]) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set enable_bitmapscan = off as $$
declare
  parent oid;
  unseen bigint;
  ghosts jsonb := '[]';
begin
  for parent in select oid from pg_class where oid = any (relations) and relkind = 'p' and not levada.triggered() order by 1 loop
    unseen := levada.unseen_links(null, parent, parent);
    continue when unseen <= 0;
    continue when levada.only_creating(parent);
    ghosts := ghosts || (
      select jsonb_agg(concat_ws(' ', parent, n, lockers) order by n) from generate_series(1, unseen) n, (
        select string_agg(virtualtransaction, ' ' order by virtualtransaction) from (
          select virtualtransaction from pg_locks
          where database = (select oid from pg_database where datname = current_database())
            and granted and pid is distinct from pg_backend_pid() and mode in ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
          group by 1 having bool_or(relation = parent) and bool_or(relation <> parent and mode = 'AccessExclusiveLock')) attaching
      ) l(lockers));
  end loop;
  return ghosts;
end $$;
