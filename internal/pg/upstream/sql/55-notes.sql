-- A shape without its indexes and defaults, and without one field of each leaf. A file is kept if it may hide an unlogged load.
create or replace function levada.shape_without(shape jsonb, field text) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return shape - array['catalog', 'ghosts', 'indexes', 'relations', 'defaults', 'triggered'] || jsonb_build_object('leaves', (
  select jsonb_agg(case when field = 'file' and (leaf->'unwatched')::bool then leaf else leaf - field end order by place)
  from jsonb_array_elements(shape->'leaves') with ordinality l(leaf, place)));

-- Whether a change of shape may have changed the table's rows, so that it matters at which commit that was. A new file
-- alone, as from TRUNCATE or VACUUM FULL, has not. Nor have new rows in pg_attribute alone, as from a GRANT,
-- or fewer ghosts.
create or replace function levada.migrated(was jsonb, now jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return coalesce(not was->'ghosts' @> (now->'ghosts'), false)
  or was <> now and levada.shape_without(was, 'file') <> levada.shape_without(now, 'file')
  and (levada.shape_without(was, 'cells') <> levada.shape_without(now, 'cells')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.trace') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.trace')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.missing') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.missing'));

-- Writes a table's next note. It is exact if whatever changed in the catalog did so in this very transaction.
create or replace function levada.renote(of_name text, changes jsonb, exact boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  since bigint; -- null if it cannot be late
  last jsonb;
  was jsonb;
  shape jsonb;
  predicates jsonb;
  known jsonb; -- the last shape that had columns, since the table may have had another name for a while
  late boolean;
  stamped numeric;
begin
  select levada.lock_vouched() into since from levada.epoch e where levada.polled(e) and not exact;
  -- A trigger's note, which we may be about to wait for, could take in a change that came before its own migration.
  late := since is not null and (
    select levada.migrated(note->'shape', levada.table_shape(note->'wanted')) from levada.synced where name = of_name);
  select note, note || changes into strict last, was from levada.synced where name = of_name for no key update;
  -- Only now, since whoever had the lock may have changed it; and all in one snapshot.
  with seen as (delete from levada.unnoted where name = of_name)
  select now, late or since is not null and levada.migrated(last->'shape', levada.table_shape(last->'wanted')),
    levada.common_stamp() + (select sum(stamp) from levada.stamps(levada.depended_on(now)))
  into shape, late, stamped from levada.table_shape(was->'wanted') now;
  -- Whoever has locked the table may be waiting for the note's row, so to wait for the table could be a deadlock.
  predicates := levada.predicates_at_once((shape->>'oid')::oid);
  known := coalesce(nullif(last->'shape', '{}'), last->'known');
  if was->'wanted' = 'null' and last->'wanted' <> 'null' and last ? 'admitted' then
    insert into levada.shelved values (of_name, last) on conflict (name) do update set note = excluded.note;
  end if;
  update levada.synced set stamp = stamped, note = was || levada.admit(last, was->'wanted', shape) || jsonb_build_object(
    'number', coalesce((was->>'number')::bigint, 0) + 1, 'at', extract(epoch from clock_timestamp())::bigint,
    'writer', pg_current_xact_id()::text::bigint, 'held', levada.hold(of_name, was->'wanted', (shape->>'oid')::oid),
    'shape', shape, 'exact', exact, 'known', case when shape = '{}' then known end,
    'earlier_keys', levada.earlier_keys(last, shape),
    'predicates', coalesce(predicates, was->'predicates'), 'hurried', predicates is null,
    'rewritten', (
      select jsonb_agg(file) from jsonb_path_query(last, '$.shape.leaves[*].file') file
      where exact and file::text = any (string_to_array(current_setting('levada.rewritten', true), ' '))),
    'empty', (
      select jsonb_agg(leaf->'oid') from jsonb_array_elements(shape->'leaves') leaf
      where case when exact and not was->'shape'->'leaves' @> jsonb_build_array(jsonb_build_object('oid', leaf->'oid'))
            then pg_relation_size((leaf->>'oid')::oid) = 0 end))
  where name = of_name;
  if levada.depended_on(last->'shape') <> levada.depended_on(shape) then
    delete from levada.watched where relation = any (levada.depended_on(last->'shape')) and name = of_name;
    insert into levada.watched select unnest(levada.depended_on(shape)), of_name;
  end if;
  insert into levada.late
  select pg_current_wal_insert_lsn() - '0/0', since, name, note from levada.synced where name = of_name and late;
  insert into levada.ended (reason)
  select 'Postgres crashed or failed over around a migration that no event trigger had noted' where late and since = 0;
end $$;

-- Notes every table whose catalog has changed, in whatever transaction. A new stamp with the same shape, as after a
-- GRANT, needs no note. The session remembers those, and so reads each such shape once.
create or replace function levada.note() returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  alike constant jsonb := coalesce(nullif(current_setting('levada.alike', true), ''), '{}');
  still_alike text[] := '{}';
  t record;
begin
  for t in
    select name, seen, now <> note->'shape' changed, now <> note->'shape' and levada.migrated(note->'shape', now) and not exists (
      select from levada.unnoted u where u.name = s.name and not levada.migrated(u.shape, now) and u.shape is not null) urgent
    from levada.restamped() join levada.synced s using (name), lateral (
      select case when (alike->>name = seen) is not true then levada.table_shape(note->'wanted') end offset 0) shape(now)
    order by name
  loop
    if t.changed is not true then
      still_alike := array_append(array_append(still_alike, t.name), t.seen);
      continue;
    end if;
    -- Every delivery would wait with us for an open migration, so we wait only if the table is served with rows that
    -- may be wrong: not for a lesser change, nor for a migration that has hidden its table from its own commit.
    perform levada.lock_vouched() from levada.epoch e where levada.polled(e);
    perform from levada.synced where name = t.name for no key update skip locked;
    perform levada.renote(t.name, '{}', false) where found or t.urgent;
  end loop;
  perform set_config('levada.alike', jsonb_object(still_alike)::text, false);
end $$;
