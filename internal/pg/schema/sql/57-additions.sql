-- A note has every partition, so one for each new partition would cost a migration the square of their number. A command
-- that only adds an empty partition describes that alone, in a row of levada.touched. The row stays until the table's next
-- note, which its transaction makes at the latest as it commits. So no other transaction sees one.

create or replace function levada.with_leaves(shape jsonb, leaves jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return shape || jsonb_build_object('leaves', (
  select coalesce(jsonb_agg(leaf order by (leaf->>'oid')::oid), '[]') from jsonb_array_elements(shape->'leaves' || leaves) leaf));

-- The same as levada.table_shape. If the stamps show that a table has at most gained partitions since its note, it reads
-- only those. Every delivery may be waiting for it.
create or replace function levada.present_shape(of_name text, wanted jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  shape jsonb;
  noted numeric;
  root oid;
  relations jsonb;
  added oid[];
  parents oid[];
begin
  select note->'shape', stamp into shape, noted from levada.synced where name = of_name and note->'wanted' = wanted;
  if shape->>'kind' = 'p' then
    root := shape->>'oid';
    relations := levada.relations(root);
    added := array(select jsonb_array_elements_text(relations) except select jsonb_array_elements_text(shape->'relations'));
    if noted + coalesce(levada.added_stamp(added), 0)
      = levada.common_stamp() + (select sum(stamp) from levada.stamps(levada.depended_on(shape) || added))
    then
      parents := array(select partrelid from pg_partitioned_table where relations @> to_jsonb(partrelid::bigint));
      return case when added = '{}' then shape else levada.with_leaves(shape, levada.leaves(root, added || parents)) end
        || jsonb_build_object('relations', relations, 'triggered', levada.filled_in(root), 'ghosts', levada.ghosts(parents),
          'leaving', levada.leaving(root));
    end if;
  end if;
  return levada.table_shape(wanted);
end $$;

-- A table's shape as the stream has it: that of its note, with the partitions that this transaction has added since.
create or replace function levada.with_additions(of_name text, shape jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  added jsonb;
begin
  if levada.reads_afresh() then -- or there are none, and the scan would conflict with other SERIALIZABLE migrations
    added := (select jsonb_agg(command->'added') from levada.touched where command->'added'->>'table' = of_name);
  end if;
  if added is null then
    return shape;
  end if;
  return levada.with_leaves(shape, jsonb_path_query_array(added, '$[*].leaf')) || jsonb_build_object(
    'relations', (select jsonb_agg(relation order by relation)
      from jsonb_array_elements(shape->'relations' || jsonb_path_query_array(added, '$[*].relations[*]')) relation));
end $$;

-- Comes with the note that takes those partitions in. It returns them, and what they add to the table's stamp.
create or replace function levada.take_additions(of_name text, out leaves jsonb, out stamp numeric)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  if levada.reads_afresh() then
    with taken as (delete from levada.touched where command->'added'->>'table' = of_name returning command->'added' added)
    select jsonb_agg(added->'leaf'->'oid'), sum((added->'stamp')::numeric) into leaves, stamp from taken;
  end if;
end $$;

-- The partitions that the command which has just ended has created or attached. Neither command can do anything else.
create or replace function levada.partitions_added() returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set jit = off as $$
begin
  return array(
    select inhrelid
    from pg_event_trigger_ddl_commands(), cast(pg_snapshot_xmax(pg_current_snapshot())::text as bigint) next, lateral (
      select inhrelid, xmin from pg_inherits where inhrelid = objid and command_tag = 'CREATE TABLE'
      union all select inhrelid, xmin from pg_inherits where inhparent = objid and command_tag = 'ALTER TABLE' offset 0) link
    where object_type = 'table' and case when (select true from levada.watched where relation = inhrelid limit 1) is null then
      pg_xact_status((next + ((xmin::text::bigint - next) << 32 >> 32))::text::xid8) = 'in progress' end);
end $$;

-- Takes the tables that such a command may have changed. It returns false, having done nothing, if they need whole notes.
create or replace function levada.add_partition(names text[]) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  of_name constant text := names[1];
  added oid[];
  number jsonb;
  root oid;
  leaf jsonb;
  relations oid[];
begin
  added := case when of_name = all (names) and levada.reads_afresh() then levada.partitions_added() else '{}' end;
  if cardinality(added) <> 1 then
    return false;
  elsif exists (select from levada.unnoted where name = of_name) or pg_relation_size(added[1]) > 0
    or exists (select from pg_trigger where tgrelid = added[1] and tgparentid = 0 and levada.fills_in(oid))
    or not exists (select from pg_trigger where tgrelid = 'levada.detaching'::regclass and tgenabled = 'A')
  then
    return false;
  end if;
  select note->'number', note->'shape'->>'oid' into number, root from levada.synced where name = of_name for no key update nowait;
  leaf := levada.leaves(root, array(select pg_partition_ancestors(added[1])::oid))->0;
  if (leaf @> jsonb_build_object('oid', added[1]::bigint, 'logged', true)) is not true or root = added[1]
    or levada.keyless(jsonb_build_object('leaves', jsonb_build_array(leaf)))
  then
    raise lock_not_available; -- which lets go of the row, since levada.lock_vouched may have to come first
  end if;
  relations := array(select jsonb_array_elements_text(levada.relations(added[1]))::oid);
  perform levada.announce('holds', of_name);
  insert into levada.watched select unnest(relations), of_name;
  insert into levada.touched (command) values (jsonb_build_object('added', jsonb_build_object(
    'table', of_name, 'note', number, 'leaf', leaf, 'relations', relations::bigint[], 'stamp', levada.added_stamp(relations))));
  insert into levada.detaching default values;
  return true;
exception when others then
  return false;
end $$;

-- Makes the notes that a committing transaction still owes. They take in nothing else, and so cover up no other migration.
create or replace function levada.note_additions() returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  of_name text;
  last jsonb;
  shape jsonb;
  added record;
begin
  for of_name in select distinct command->'added'->>'table' from levada.touched where levada.reads_afresh() and command ? 'added' loop
    select note - 'shape', levada.with_additions(name, note->'shape') into strict last, shape from levada.synced where name = of_name;
    added := levada.take_additions(of_name);
    update levada.synced set stamp = stamp + added.stamp, note = last - array['rewritten', 'unaltered', 'emptied']
      || levada.heading(of_name, last, shape) || jsonb_build_object('shape', shape, 'exact', true, 'empty', added.leaves)
    where name = of_name;
  end loop;
end $$;
