-- A shape without its indexes, defaults and the foreign keys that installation 42 noted, and without one field of each leaf.
-- A file is kept if it may hide an unlogged load.
create or replace function levada.shape_without(shape jsonb, field text) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return shape - array['catalog', 'ghosts', 'indexes', 'keepers', 'relations', 'defaults', 'triggered', 'leaving', 'references']
  || jsonb_build_object('leaves', (
  select jsonb_agg(case when field = 'file' and (leaf->'unwatched')::bool then leaf else leaf - field end - 'toast' order by place)
  from jsonb_array_elements(shape->'leaves') with ordinality l(leaf, place)));

-- Whether the key may have had duplicates between two shapes. See levada.keepers.
create or replace function levada.rekeyed(was jsonb, now jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return (was->'keepers' <> 'null') is true
  and not exists (select from jsonb_path_query(was, '$.keepers[*]') keeper where now->'keepers' @> keeper);

-- Whether a change of shape may have changed the table's rows, so that it matters at which commit that was. A new file
-- alone, as from TRUNCATE or VACUUM FULL, has not. Nor have new rows in pg_attribute alone, as from a GRANT,
-- or fewer ghosts.
create or replace function levada.migrated(was jsonb, now jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return coalesce(not was->'ghosts' @> (now->'ghosts'), false)
  or levada.rekeyed(was, now)
  or was <> now and levada.shape_without(was, 'file') <> levada.shape_without(now, 'file')
  and (levada.shape_without(was, 'cells') <> levada.shape_without(now, 'cells')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.trace') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.trace')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.missing') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.missing'));

-- Whether a table has gained or lost a partition since it had this shape. That implies levada.migrated, and is far quicker to see.
create or replace function levada.repartitioned(shape jsonb) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  if shape->>'kind' is distinct from 'p' then
    return false;
  end if;
  return jsonb_path_query_array(shape, '$.leaves[*].oid') <> (
    with recursive tree(oid) as (
      select (shape->>'oid')::oid union select inhrelid from pg_inherits join tree on inhparent = tree.oid where not inhdetachpending)
    select coalesce(jsonb_agg(oid::bigint order by oid), '[]') from pg_class where oid = any (array(table tree)) and relkind <> 'p');
end $$;

-- The fields that each note has anew.
create or replace function levada.heading(of_name text, was jsonb, shape jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return jsonb_build_object(
    'number', coalesce((was->>'number')::bigint, 0) + 1, 'at', extract(epoch from clock_timestamp())::bigint,
    'writer', pg_current_xact_id()::text::bigint, 'held', levada.keep_sealed(of_name, was->'wanted', (shape->>'oid')::oid));
end $$;

-- Writes a table's next note. It is exact if whatever changed in the catalog did so in this very transaction.
-- Among the changes of an apply are "answers", as for levada.next_roll.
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
  horizon xid8;
  had oid[]; -- the last note's leaves
  fates jsonb;
  admission jsonb;
  names jsonb;
  watched_before oid[];
  watched_now oid[];
begin
  select levada.lock_vouched() into since from levada.epoch e where levada.polled(e) and not exact;
  -- A trigger's note, which we may be about to wait for, could take in a change that came before its own migration.
  late := since is not null and (
    select levada.repartitioned(note->'shape') or levada.migrated(note->'shape', levada.present_shape(name, note->'wanted'))
    from levada.synced where name = of_name);
  select note, note || changes into strict last, was from levada.synced where name = of_name for no key update;
  if last->'shape'->>'kind' = 'p' then
    last := jsonb_set(last, '{shape}', levada.with_additions(of_name, last->'shape'));
    perform levada.take_additions(of_name);
  end if;
  -- Only now, since whoever had the lock may have changed it; and all in one snapshot.
  with seen as (delete from levada.unnoted where name = of_name)
  select now, late or since is not null
      and levada.migrated(last->'shape', case when was->'wanted' = last->'wanted' then now else levada.table_shape(last->'wanted') end),
    levada.common_stamp() + (select sum(stamp) from levada.stamps(levada.depended_on(now))), pg_snapshot_xmin(pg_current_snapshot())
  into shape, late, stamped, horizon from (
    select case when exact then levada.table_shape(was->'wanted') else levada.present_shape(of_name, was->'wanted') end offset 0) read(now);
  had := array(select jsonb_path_query(last, '$.shape.leaves[*].oid')::text::oid);
  with replaced as materialized (
    select old.file, levada.fate(oid, (last->>'horizon')::xid8)
    from jsonb_to_recordset(last->'shape'->'leaves') old(oid oid, file bigint)
    join jsonb_to_recordset(shape->'leaves') new(oid oid, file bigint, toast oid) using (oid)
    where case when old.file <> new.file and toast = 0 then oid <> all (array( -- a TOAST table tells as much by itself
      select relation from pg_locks where (locktype, mode) = ('relation', 'AccessExclusiveLock') and pid is distinct from pg_backend_pid()
        and database = (select d.oid from pg_database d where datname = current_database()))) end)
  select jsonb_build_object('horizon', horizon::text, 'unaltered', jsonb_agg(file) filter (where fate = 'unaltered'),
    'emptied', jsonb_agg(file) filter (where fate = 'emptied')) into fates from replaced;
  -- Whoever has locked the table may be waiting for the note's row, so to wait for the table could be a deadlock.
  predicates := levada.predicates_at_once((shape->>'oid')::oid);
  known := coalesce(nullif(last->'shape', '{}'), last->'known');
  if was->'wanted' = 'null' and last->'wanted' <> 'null' and last ? 'admitted' then
    insert into levada.shelved values (of_name, last) on conflict (name) do update set note = excluded.note;
  end if;
  names := coalesce(nullif(was->'names', 'null'), ( -- a new epoch clears away the notes of tables that have no configuration
    select levada.committed_names(note) from levada.shelved where name = of_name and note->'names' <> 'null'));
  names := levada.next_names(last || jsonb_build_object('names', names), was->'wanted', shape, exact, changes->'answers');
  admission := levada.admit(last, was->'wanted', shape, names);
  names := levada.with_admitted(names, admission->'admitted');
  if was ? 'kept' then
    was := jsonb_set(was, '{kept}', levada.unexpired(was->'kept'));
  end if;
  update levada.synced set stamp = stamped, note = was - 'answers' || admission || fates
    || levada.heading(of_name, was, shape) || jsonb_build_object(
    'names', names, 'shape', shape, 'exact', exact, 'known', case when shape = '{}' then known end,
    'earlier_keys', levada.earlier_keys(last, shape),
    'predicates', coalesce(predicates, was->'predicates'), 'hurried', predicates is null,
    'rewritten', (
      select jsonb_agg(file) from jsonb_path_query(last, '$.shape.leaves[*].file') file
      where exact and file::text = any (string_to_array(current_setting('levada.rewritten', true), ' '))),
    'unretyped', case when exact and current_setting('levada.rewritten', true) <> '' then levada.unretyped(had) end,
    'empty', (
      select jsonb_agg(leaf->'oid') from jsonb_array_elements(shape->'leaves') leaf
      where case when exact and (leaf->>'oid')::oid <> all (had)
            then pg_relation_size((leaf->>'oid')::oid) = 0 end))
  where name = of_name
  returning note into was;
  perform levada.note_questions(of_name, last, was);
  select levada.depended_on(last->'shape'), levada.depended_on(shape) into watched_before, watched_now;
  if watched_before <> watched_now then
    delete from levada.watched where relation = any (array(select unnest(watched_before) except select unnest(watched_now)))
      and name = of_name;
    insert into levada.watched select relation, of_name from unnest(watched_now) relation
    except select relation, name from levada.watched where relation = any (watched_now);
  end if;
  insert into levada.late
  select pg_current_wal_insert_lsn() - '0/0', since, name, note from levada.synced where name = of_name and late;
end $$;

-- Has the tailers hide a table whose note lacks a migration, from the last commit vouched for until its next note. An open
-- migration holds the note's row, and every delivery would wait with whoever waited for that.
create or replace function levada.condemn_note(of_name text, number jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  insert into levada.late
  select pg_current_wal_insert_lsn() - '0/0', levada.lock_vouched(), of_name, jsonb_build_object('wrong', number)
  from levada.epoch e where levada.polled(e) and not exists (select from levada.late where name = of_name and note->'wrong' = number);
end $$;

-- Notes every table whose catalog has changed, in whatever transaction. A new stamp with the same shape, as after a
-- GRANT, needs no note. The session remembers those, and so reads each such shape once.
create or replace function levada.note() returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  alike constant jsonb := coalesce(nullif(current_setting('levada.alike', true), ''), '{}');
  still_alike text[] := '{}';
  polled boolean;
  t record;
begin
  for t in
    select name, seen, note->'number' number, evident or now <> note->'shape' changed,
      evident or now <> note->'shape' and levada.migrated(note->'shape', now) and not exists (
      select from levada.unnoted u where u.name = s.name and not levada.migrated(u.shape, now) and u.shape is not null) urgent
    from levada.restamped() join levada.synced s using (name), lateral (
      select levada.repartitioned(note->'shape') and not exists (select from levada.unnoted u where u.name = s.name) offset 0) e(evident),
      lateral (select case when not evident and (alike->>name = seen) is not true then levada.table_shape(note->'wanted') end offset 0) shape(now)
    order by name
  loop
    if t.changed is not true then
      still_alike := array_append(array_append(still_alike, t.name), t.seen);
      continue;
    end if;
    -- An open migration may have the note's row. Only an urgent change cannot wait for its end: the table is served with
    -- rows that may be wrong. That is not so after a lesser change, or a migration that has hidden its table by itself.
    perform levada.lock_vouched() from levada.epoch e where levada.polled(e);
    polled := found;
    perform from levada.synced where name = t.name for no key update skip locked;
    if found or t.urgent and not polled then
      perform levada.renote(t.name, '{}', false);
    elsif t.urgent then
      perform levada.condemn_note(t.name, t.number);
    end if;
  end loop;
  perform set_config('levada.alike', jsonb_object(still_alike)::text, false);
end $$;
-- The ledger's note has the declared queries that are kept for older apps. Each note leaves out those whose date has come.
create or replace function levada.unexpired(kept jsonb) returns jsonb
language sql set search_path = pg_catalog, pg_temp
return jsonb_path_query_array(kept, '$[*] ? (@.until > $now)', jsonb_build_object('now', extract(epoch from clock_timestamp())));
