-- To read all of a table's partitions is slow. So the note of a table that has only gained some is made from its last note.

drop function if exists levada.with_additions, levada.take_additions, levada.note_additions;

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
-- The note takes in nothing else, and so covers up no other migration. It cannot wait for the commit, by which time the
-- transaction may be read-only.
create or replace function levada.add_partition(names text[]) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  of_name constant text := names[1];
  added oid[];
  last jsonb;
  shape jsonb;
  root oid;
  leaf jsonb;
  relations oid[];
begin
  added := case when of_name = all (names) and levada.reads_afresh() then levada.partitions_added() else '{}' end;
  if cardinality(added) <> 1 then
    return false;
  elsif exists (select from levada.unnoted where name = of_name) or pg_relation_size(added[1]) > 0
    or exists (select from pg_trigger where tgrelid = added[1] and tgparentid = 0 and levada.fills_in(oid))
  then
    return false;
  end if;
  select note - 'shape', note->'shape' into last, shape from levada.synced where name = of_name for no key update nowait;
  root := shape->>'oid';
  leaf := levada.leaves(root, array(select pg_partition_ancestors(added[1])::oid))->0;
  if (leaf @> jsonb_build_object('oid', added[1]::bigint, 'logged', true)) is not true or root = added[1]
    or levada.keyless(jsonb_build_object('leaves', jsonb_build_array(leaf)))
  then
    raise lock_not_available; -- which lets go of the row, since levada.lock_vouched may have to come first
  end if;
  relations := array(select jsonb_array_elements_text(levada.relations(added[1]))::oid);
  perform levada.announce('holds', of_name);
  insert into levada.watched select unnest(relations), of_name;
  shape := levada.with_leaves(shape, jsonb_build_array(leaf)) || jsonb_build_object('relations', (
    select jsonb_agg(relation order by relation) from jsonb_array_elements(shape->'relations' || to_jsonb(relations::bigint[])) relation));
  update levada.synced set stamp = stamp + levada.added_stamp(relations), note = last - array['rewritten', 'unaltered', 'emptied']
    || levada.heading(of_name, last, shape) || jsonb_build_object('shape', shape, 'exact', true, 'empty', added::bigint[])
  where name = of_name;
  return true;
exception when others then
  return false;
end $$;
