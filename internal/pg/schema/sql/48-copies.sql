-- A table that takes a synced one's place is a copy of it, whose columns have other numbers. A tool such as pg-osc makes the copy
-- with the original's names, and migrates it before it is synced. So the event triggers keep the name that a column of a table
-- which is not synced had before its first rename.
create table if not exists levada.first_names (
  relation oid,
  number   int,
  name     text not null,
  place    jsonb not null, -- the levada.catalog_name under which the OID holds
  primary key (relation, number)
);

create or replace function levada.keep_first_name(of_table oid, of_number int, former text) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  if levada.reads_afresh() then -- a scan would conflict with other SERIALIZABLE migrations
    delete from levada.first_names where ctid = any (array(
      select ctid from levada.first_names where place <> levada.catalog_name() or not levada.is_table(relation) for update skip locked));
  end if;
  insert into levada.first_names values (of_table, of_number, former, levada.catalog_name()) on conflict do nothing;
end $$;

-- It is stable, so it reads the catalog as that was when the command began.
create or replace function levada.note_first_names() returns void
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  perform levada.keep_first_name(attrelid, attnum, attname)
  from pg_event_trigger_ddl_commands() join pg_attribute on (attrelid, attnum) = (objid, objsubid)
  where object_type = 'table column' and schema_name <> 'pg_temp' and levada.legible(attname)
    and (select true from levada.watched where relation = objid limit 1) is null;
end $$;

-- The name of each of the original's columns in a copy, as far as renames have been seen. "parts" has the copy's names and numbers.
create or replace function levada.names_in_copy(originals jsonb, copy oid, parts jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
  renamed constant jsonb := (
    select coalesce(jsonb_object_agg(f.name, p->'name'), '{}')
    from jsonb_array_elements(parts) p join levada.first_names f on (relation, number) = (copy, (p->>'number')::int)
    where place = levada.catalog_name() and originals ? f.name);
begin
  return levada.name_map(jsonb_path_query_array(parts, '$[*].name')) - array(select value from jsonb_each_text(renamed)) || renamed;
end $$;

-- Whether a copy's renames can be followed, given the rolls of both tables. If one of the same names has been renamed in the original
-- by this transaction, or has passed on there, the copy may only repeat that. To follow it would undo a swap, and its question.
create or replace function levada.knows_copy(original jsonb, copy jsonb) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  return not exists (
    select from jsonb_array_elements(copy->'parts') p
    join levada.first_names f on (relation, number) = ((copy->>'oid')::oid, (p->>'number')::int)
    where original->'passed' ?| array[f.name, p->>'name'] or exists (
      select from jsonb_each_text(original->'trail') t(was, now) where was <> now and array[was, now] && array[f.name, p->>'name']));
end $$;

-- The names that a copy has in another order than its original. They may have been swapped.
create or replace function levada.reordered(was jsonb, now jsonb) returns jsonb
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select coalesce(jsonb_agg(name), '[]') from (
      select e->'name', rank() over (order by place) <> rank() over (order by l->'number')
      from jsonb_array_elements(was->'parts') with ordinality earlier(e, place)
      join jsonb_array_elements(now->'parts') l on l->'name' = e->'name') common(name, has_moved)
    where has_moved);
end $$;

-- A copy whose arrival cannot be noted now may be renamed before a tailer sees it. So it is given its original's names at once.
create or replace function levada.note_passing_copy(of_name text) returns void
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  insert into levada.departed
  select (shape->>'oid')::oid, jsonb_build_object('names', names || levada.columns_roll(shape), 'place', names->'place')
  from levada.synced, levada.table_shape(note->'wanted') shape, levada.committed_names(note) names
  where name = of_name and shape ? 'columns' and shape->'oid' <> names->'oid' and names->'place' = levada.catalog_name()
    and not exists (select from levada.watched where relation = (shape->>'oid')::oid)
  on conflict do nothing;
end $$;
