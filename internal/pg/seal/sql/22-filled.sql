-- A dump can leave out the rows of a table or a partition, and nothing in what it restores says so. So this lists the synced
-- ones that have had rows. A tailer adds each before it delivers any of its rows, so a dump that has the fence for those rows has
-- the name too. Only levada resume takes a table that has become empty off the list.
create table if not exists levada.filled (namespace name, relation name, primary key (namespace, relation));

create or replace function levada.may_have_rows(leaf oid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '1ms' as $$
begin
  return (pg_relation_size(leaf) > 0) is true;
exception when lock_not_available then
  return true;
end $$;

-- Lists the tables that a commit has changed. Given null, it looks at all, for rows that have come by a copy or a backfill.
-- It gives up on a lock before Postgres would end a restore to break a deadlock.
create or replace function levada.note_filled(changed oid[]) returns void
language sql set search_path = pg_catalog, pg_temp set jit = off set lock_timeout = '500ms' as $$
  with leaf as (
    select c.oid, nspname, relname from pg_class c join pg_namespace n on n.oid = relnamespace
    where c.oid = any (coalesce(changed, array(select relation from levada.watched))) and relkind = 'r' and nspname <> 'levada'),
  gone as (
    delete from levada.filled where changed is null and levada.in_place()
      and not exists (select from leaf where (nspname, relname) = (namespace, relation)))
  insert into levada.filled select nspname, relname from leaf
  where levada.in_place() and case when exists (select from levada.filled where (namespace, relation) = (nspname, relname)) then false
    else changed is not null or levada.may_have_rows(oid) end
  order by 1, 2 on conflict do nothing
$$;

-- The list, with each table's present OID, or null.
create or replace function levada.filled_now(out namespace name, out relation name, out id oid, out age int) returns setof record
language sql stable set search_path = pg_catalog, pg_temp as $$
  select namespace, relation, (select c.oid from pg_class c join pg_namespace n on n.oid = relnamespace
    where (nspname, relname) = (namespace, relation)), age(f.xmin) from levada.filled f
$$;

-- The age of a table's oldest index. A dump makes the indexes after the rows, unless it is restored in two steps.
create or replace function levada.keyed_at(leaf oid) returns int language sql stable set search_path = pg_catalog, pg_temp as $$
  select max(age(xmin)) from pg_index where indrelid = leaf
$$;

-- Names the listed tables to which a restore has brought no row. The app may have inserted some since, so if the restore is known
-- to have made the indexes last, only older rows count. pg_upgrade omits none, and it alone leaves rows that are older than their table.
create or replace function levada.unfilled(new_ledger boolean) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  listed record;
  has_rows boolean;
begin
  for listed in select * from levada.filled_now()
    where age <= (select age(xmin) from pg_attribute where (attrelid, attname) = ('levada.filled'::regclass, 'ctid'))
  loop
    has_rows := levada.may_have_rows(listed.id);
    if has_rows and new_ledger and listed.age >= levada.keyed_at('levada.filled'::regclass) then
      begin
        execute format('select exists (select from only %s where age(xmin) >= $1)', listed.id::regclass)
        into has_rows using levada.keyed_at(listed.id);
      exception when others then -- as if this role may read only the partition's parent; its size must then do
      end;
    end if;
    if not has_rows then
      return next format('%I.%I', listed.namespace, listed.relation);
    end if;
  end loop;
end $$;
