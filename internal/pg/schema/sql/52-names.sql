-- Devices keep the names of tables and columns for months. So a note's field "names" says what has become of each name under
-- which the table has synced anything. It follows a column by its number, and a table by its OID:
--   former  pairs of a name that a column no longer has, and that column's present name, or null once it is dropped
--   reused  for each name that has passed to another column, a position in the WAL by which it last did
--   tables  the names by which the configuration has known this very table
--   ceded   the same as reused, for those of its names that another table has taken
--   taken   the same, for the names that it has taken from another table, since that table's note may go
--   place   the levada.catalog_name under which the note's OID and numbers hold
-- A position is 0 until a later transaction fills it in, since no transaction knows where it will commit.

-- What is known of the tables that have left their names, for the note that finds one under another.
create table if not exists levada.departed (
  relation oid primary key,
  note     jsonb not null
);

-- Changes with any restore of a whole dump, which gives the tables other OIDs, and closes the gaps between their columns' numbers.
create or replace function levada.catalog_name() returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return to_jsonb(concat_ws(' ', levada.place(), to_regclass('levada.ledger')::oid));
end $$;

-- The next name of each column of a shape, by its last one. A restore keeps the order of the columns. So one that it has not
-- left under the same name in the same place has been migrated since, and cannot be followed.
create or replace function levada.successors(was jsonb, shape jsonb, restored boolean) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return case when restored then (
    select jsonb_object_agg(earlier->>'name', later->'name')
    from jsonb_array_elements(was->'columns') with ordinality e(earlier, place) join jsonb_array_elements(shape->'columns') later
      on later->'name' = earlier->'name' and later->'number' in (to_jsonb(place), earlier->'number'))
  else (
    select jsonb_object_agg(value, key)
    from jsonb_each_text(levada.follow(levada.name_map(jsonb_path_query_array(was, '$.columns[*].name')), was, shape))) end;

-- Fills in the positions that are 0, if their transaction has committed, and those that a move to another server has put in the future.
create or replace function levada.positioned(positions jsonb, committed boolean) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  present constant numeric := pg_current_wal_insert_lsn() - '0/0';
  due constant jsonb := (
    select jsonb_object_agg(key, present) from jsonb_each(positions) where value = '0' and committed or value::numeric > present);
begin
  if due is not null then -- A version from such a server would pass for a later one, so the writes that have one are held.
    delete from levada.fence where -upto < (select '0/0' - pg_current_wal_insert_lsn())::bigint;
    delete from levada.cut where found;
  end if;
  return coalesce(positions, '{}') || coalesce(due, '{}');
end $$;

-- The note from which a table's names go on, when a note finds another table than the last one did. That is the table's own
-- if it has been synced under another name. Otherwise it replaces the last table, and takes over by names.
create or replace function levada.predecessor(last jsonb, wanted jsonb, relation oid, place jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
  own jsonb;
begin
  delete from levada.departed d where d.relation = predecessor.relation returning note into own;
  own := coalesce((
    select note from levada.watched w join levada.synced using (name)
    where w.relation = predecessor.relation and (note->'shape'->>'oid')::oid = w.relation limit 1), own);
  if own->'names'->'place' = place then
    return jsonb_set(own, '{names}', own->'names' || jsonb_build_object(
      'tables', (coalesce(own->'names'->'tables', '[]') - (own->'wanted'->>'name') || (own->'wanted'->'name')) - (wanted->>'name'),
      'ceded', coalesce(own->'names'->'ceded', '{}') - (own->'wanted'->>'name') - (wanted->>'name')));
  end if;
  return case when last ? 'admitted' then last else (select note from levada.shelved where name = wanted->>'name') end;
end $$;

-- Whether a table comes to a name that another had last, and is no copy that replaces the other: the configuration has lacked
-- the name in between, or has known the table by another. "own" is the note from which its names go on.
create or replace function levada.takes_name(last jsonb, own jsonb, wanted jsonb, relation oid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  unlisted constant boolean := coalesce(last->'wanted', 'null') = 'null';
begin
  if unlisted then
    last := (select note from levada.shelved where name = wanted->>'name');
  end if;
  return (coalesce(last->'shape'->>'oid', last->'known'->>'oid')::oid <> relation
    and (unlisted or own->'wanted'->'name' <> wanted->'name')) is true;
end $$;

-- That field for a table's next note, given its last one, and its next configuration, shape and admitted columns.
create or replace function levada.names(last jsonb, wanted jsonb, shape jsonb, admitted jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  place constant jsonb := levada.catalog_name();
  had constant oid := last->'shape'->>'oid';
  successors jsonb;
  former jsonb;
  reused jsonb;
  own jsonb;
  taken jsonb;
  committed boolean;
begin
  if had is distinct from (shape->>'oid')::oid and last->'names'->'place' = place and levada.is_table(had) then
    delete from levada.departed where not levada.is_table(relation);
    insert into levada.departed values (had, last) on conflict (relation) do update set note = excluded.note;
  end if;
  if not shape ? 'columns' then
    return last->'names';
  elsif had is distinct from (shape->>'oid')::oid then
    own := levada.predecessor(last, wanted, (shape->>'oid')::oid, place);
    if levada.takes_name(last, own, wanted, (shape->>'oid')::oid) then
      taken := jsonb_build_object(wanted->>'name', 0);
    end if;
    last := own;
  end if;
  successors := levada.successors(coalesce(nullif(last->'shape', '{}'), last->'known'), shape, last->'names'->'place' <> place);
  with holders(name, now) as (
    select pair->>0, successors->>(pair->>1) from jsonb_path_query(last, 'strict $.names.former[*]', silent => true) pair
    union select name, successors->>name from jsonb_object_keys(last->'admitted') name)
  select jsonb_agg(jsonb_build_array(name, now) order by name, now) filter (where name is distinct from now or not admitted ? name),
    jsonb_object_agg(name, 0) filter (where admitted ? name and name is distinct from now
      and (last->'admitted' ? name and successors->>name = name) is not true)
  into former, reused from holders;
  committed := last->>'writer' is distinct from pg_current_xact_id()::text;
  return jsonb_build_object('place', place, 'former', coalesce(former, '[]'), 'tables', coalesce(last->'names'->'tables', '[]'),
    'reused', levada.positioned(last->'names'->'reused', committed) || coalesce(reused, '{}'),
    'ceded', levada.positioned(last->'names'->'ceded', committed),
    'taken', levada.positioned(last->'names'->'taken', committed) || coalesce(taken, '{}'));
end $$;

-- Notes, for both tables, each former name of one that the configuration now has for another.
create or replace function levada.cede_names() returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  t record;
begin
  for t in
    select s.name, former from levada.synced s, jsonb_array_elements_text(s.note->'names'->'tables') former
    where s.note->'wanted' <> 'null' and not s.note->'names'->'ceded' ? former
      and (select note->'wanted' <> 'null' from levada.synced where name = former)
    order by s.name, former
  loop
    perform levada.renote(t.name, jsonb_build_object('cedes', t.former), false);
    perform levada.renote(t.former, jsonb_build_object('cedes', t.former), false);
  end loop;
end $$;
