-- A partition's bound within its parent, as boundShape in partitions.go. Printed with no relation, it takes no lock.
create or replace function levada.bound(partition oid, parent oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set datestyle = 'ISO' set timezone = 'UTC'
  set standard_conforming_strings = on as $$
begin
  return coalesce((
    select case when levada.legible(pg_get_expr(relpartbound, 0))
      then jsonb_build_object('column', attname, 'text', pg_get_expr(relpartbound, 0)) end
    from pg_class c, pg_partitioned_table join pg_attribute on (attrelid, attnum) = (partrelid, partattrs[0])
    where c.oid = partition and partrelid = parent and partnatts = 1
      and (select opcdefault from pg_opclass where oid = partclass[0])
      and (atttypid = any ('{int2,int4,int8,numeric,date,timestamp,timestamptz,uuid}'::regtype[])
        or atttypid = any ('{text,varchar}'::regtype[]) and partstrat = 'l'
          and (select collisdeterministic from pg_collation where oid = partcollation[0]))), '{}');
end $$;

-- The relations that hold a table's rows: itself, or its partitions. A path, if given, has the only partitions to visit.
--
-- A partition can be written unseen while it is detached or unlogged, and that can be undone before anybody looks. But
-- it leaves a trace: a new row in pg_inherits, or a new file. An event trigger that fires notes SET UNLOGGED by itself.
create or replace function levada.leaves(root oid, path oid[] default null) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return levada.spelled((
    with recursive tree(oid, links, bounds) as (
      select root, null::text, '[]'::jsonb
      union select inhrelid, concat(links, i.xmin, ' '), bounds || levada.bound(inhrelid, inhparent)
      from pg_inherits i join tree on inhparent = tree.oid where not inhdetachpending and (path is null or inhrelid = any (path)))
    select coalesce(jsonb_agg(jsonb_build_object(
      'oid', c.oid::bigint,
      'name', format('%I.%I', n.nspname, c.relname),
      'logged', c.relkind = 'r' and c.relpersistence = 'p',
      'file', c.relfilenode::bigint,
      'toast', c.reltoastrelid::bigint,
      'trace', links,
      'bounds', bounds,
      'unwatched', links is not null and (select levada.avoidable() or not levada.triggered()),
      'cells', levada.cells(c.oid),
      'full', c.relreplident = 'f',
      'default', c.relreplident = 'd' or c.relreplident = 'i' and not exists (
        select from pg_index where indrelid = c.oid and indisreplident),
      'barred', c.relreplident in ('f', 'i') and levada.bars_identity(c.oid, case when c.relreplident = 'i' then coalesce(
        (select indkey::int2[] from pg_index where indrelid = c.oid and indisreplident), '{}') end),
      'emitted', (
        select jsonb_build_object('arguments', encode(levada.in_utf8(tgargs), 'base64'), 'prefix', levada.generated_prefix(),
          'trace', xmin::text)
        from pg_trigger where tgrelid = c.oid and tgname = 'levada_generated' and tgenabled = 'A'),
      'identity', (
        select jsonb_agg(attname order by attname) from pg_index
        join pg_attribute on attrelid = indrelid and attnum = any (indkey[0:indnkeyatts - 1])
        where indrelid = c.oid and indimmediate
          and case c.relreplident when 'd' then indisprimary when 'i' then indisreplident end)
    ) || case when c.relreplident <> 'd' and levada.outdone(c.oid)
      then '{"full": false, "default": true, "barred": false, "identity": null}'::jsonb else '{}' end order by c.oid), '[]')
    from tree join pg_class c using (oid) join pg_namespace n on n.oid = c.relnamespace
    where c.relkind <> 'p'));
end $$;

-- A table, its partitions at any depth, and the indexes of all those.
create or replace function levada.relations(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    with recursive tree(oid) as (select root union select inhrelid from pg_inherits join tree on inhparent = tree.oid)
    select jsonb_agg(oid::bigint order by oid) from (
      select oid from tree
      union all select indexrelid from pg_index where indrelid = any (array(select oid from tree)) and indisvalid) r);
end $$;

-- The partitions that are being detached concurrently, with their own. They are no longer the table's, but a writer that was
-- open may still bring their rows into the stream.
create or replace function levada.leaving(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    with recursive tree(oid, pending) as (
      select root, false union select inhrelid, pending or inhdetachpending from pg_inherits join tree on inhparent = tree.oid)
    select jsonb_agg(oid::bigint order by oid) from tree where pending);
end $$;

-- Stands for the predicate of a partial index, which cannot be printed without locking the table.
create or replace function levada.predicate_hash(predicate text) returns text
language sql stable strict
return encode(sha256(convert_to(regexp_replace(predicate, ' :location -?[0-9]+', '', 'g'), 'UTF8')), 'hex');

-- A table's distinct b-tree and hash indexes, each cut before its first expression.
create or replace function levada.indexes(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select jsonb_agg(distinct jsonb_build_object('order', sorts, 'predicate', levada.predicate_hash(indpred::text)))
    from pg_index
    join pg_class c on c.oid = indexrelid
    join pg_am on pg_am.oid = c.relam and amname in ('btree', 'hash')
    cross join lateral (
      select jsonb_agg(jsonb_build_object('column', attname, 'desc', indoption[i] & 1 = 1) order by i) as sorts
      from generate_series(0, indnkeyatts - 1) i join pg_attribute on attrelid = root and attnum = indkey[i]
      where 0 <> all (indkey[0:i])) s
    where indrelid = root and indisvalid and sorts is not null);
end $$;

drop function if exists levada.keyed, levada.serial, levada.foreign_keys;

-- A table's columns. A column is keyed if it is in a foreign key, or in a unique index other than the primary key, perhaps
-- inside an expression. It is serial if its default takes the next value of a sequence. Each type is described once.
create or replace function levada.columns(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan as $$
declare
  referring constant int2[] := array(select unnest(conkey) from pg_constraint where conrelid = root and contype = 'f');
  keyed constant int2[] := referring || array(
    select unnest(indkey[0:indnkeyatts - 1]) from pg_index where indrelid = root and indisunique and not indisprimary
    union all select number[1]::int2 from pg_index, regexp_matches(indexprs::text, ':varattno ([0-9]+) ', 'g') number
    where indrelid = root and indisunique and not indisprimary);
  serial constant int2[] := array(
    select adnum from pg_attrdef where adrelid = root and adbin::text like '%:funcid ' || 'nextval'::regproc::oid || ' %');
begin
  return (
    with attributes as (
      select attname, attnum, atttypid, atttypmod, attcollation, attidentity, attnotnull, attgenerated
      from pg_attribute where attrelid = root and attnum > 0 and not attisdropped),
    types as materialized (
      select atttypid, atttypmod, attcollation, levada.type_shape(atttypid) || levada.modifiers(atttypmod, attcollation) type
      from attributes group by 1, 2, 3)
    select jsonb_agg(jsonb_build_object(
      'name', attname, 'number', attnum, 'oid', atttypid::bigint, 'type', type,
      'keyed', attnum = any (keyed), 'refers', attnum = any (referring), 'serial', attidentity <> '' or attnum = any (serial),
      'always', attidentity = 'a', 'nullable', not attnotnull or levada.nullable(root, attnum, attnotnull),
      'generated', attgenerated <> '', 'virtual', attgenerated = 'v',
      'sources', case when attgenerated <> '' then levada.sources(root, attnum) end) order by attnum)
    from attributes join types using (atttypid, atttypmod, attcollation));
end $$;

-- The keys that a table had before its next shape, oldest first, each as its columns' names in that shape. A column is
-- followed through a rename by its number; if it has gone, alone or with its table, its name waits for another column.
-- The keys are forgotten once the app has chosen one.
create or replace function levada.earlier_keys(note jsonb, shape jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  known jsonb := coalesce(nullif(note->'shape', '{}'), note->'known');
  earlier jsonb := coalesce(note->'earlier_keys', '[]');
begin
  if exists (select from levada.keys((shape->>'oid')::oid) where indisprimary or indisreplident) then
    return '[]';
  end if;
  if known->'key' <> 'null' and known->'key' not in (select jsonb_array_elements(earlier)) then
    earlier := earlier || jsonb_build_array(known->'key');
  end if;
  return (
    select coalesce(jsonb_agg(names order by place), '[]') from jsonb_array_elements(earlier) with ordinality e(key, place), lateral (
      select jsonb_agg(coalesce(later->'name', name) order by i) as names from jsonb_array_elements(key) with ordinality k(name, i)
      left join jsonb_path_query(known, '$.columns[*]') c on c->'name' = name and known->'oid' = shape->'oid'
      left join jsonb_path_query(shape, '$.columns[*]') later on later->'number' = c->'number') columns);
end $$;

-- The names of a table's key columns. Among mere unique indexes, the one that was the key earliest comes first, so that
-- neither a further index nor a rebuilt index or table changes the key.
create or replace function levada.key_of(root oid, of_name text) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  earlier jsonb := '[]';
begin
  if not exists (select from pg_index where indrelid = root and indisprimary and indimmediate) then
    earlier := levada.earlier_keys((select note from levada.synced where name = of_name), (
      select jsonb_build_object('oid', root::bigint, 'columns', jsonb_agg(jsonb_build_object('name', attname, 'number', attnum)))
      from pg_attribute where attrelid = root and attnum > 0 and not attisdropped));
  end if;
  return (
    select names from levada.keys(root), lateral (
      select jsonb_agg(attname order by i) as names
      from generate_series(0, indnkeyatts - 1) i join pg_attribute on attrelid = root and attnum = indkey[i]) columns
    order by indisprimary desc, indisreplident desc,
      (select min(place) from jsonb_array_elements(earlier) with ordinality e(key, place) where key = names),
      indnkeyatts, indkey::int2[] limit 1);
end $$;

-- What keeps a key unique: the OIDs of such indexes, of their constraints and of their files. If two shapes share none, the
-- key may have had duplicates in between. REINDEX CONCURRENTLY keeps the constraint, and a change of type at most the file.
create or replace function levada.keepers(root oid, key jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select jsonb_agg(distinct keeper::bigint) from pg_index, lateral (select * from pg_class where oid = indexrelid offset 0) i,
      unnest(array[indexrelid, case when indisvalid then relfilenode end,
        (select oid from pg_constraint where (conrelid, conindid) = (root, indexrelid) and contype in ('p', 'u'))]) keeper
    where indrelid = root and indisunique and indimmediate and indpred is null and indexprs is null and keeper <> 0
      and (indisvalid or indisready and relkind = 'i') and not exists (
        select from pg_attribute where attrelid = root and attnum = any (indkey[0:indnkeyatts - 1]) and not key ? attname));
end $$;

-- All that syncing a table assumes about the catalog.
create or replace function levada.table_shape(wanted jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return coalesce((
    select levada.spelled(jsonb_build_object(
      'oid', c.oid::bigint,
      'kind', c.relkind,
      'catalog', pg_relation_filenode('pg_attribute')::bigint,
      'published', (
        select r.oid::bigint from pg_publication_rel r join pg_publication p on p.oid = prpubid
        where pubname = 'levada' and prrelid = c.oid and prqual is null and prattrs is null),
      'columns', levada.columns(c.oid),
      'key', key,
      'keepers', case when levada.avoidable() or not levada.triggered() then levada.keepers(c.oid, key) end,
      'defaults', (select coalesce(jsonb_object_agg(column_name, levada.predicate_hash(expression::text)), '{}')
                   from levada.defaults(c.oid)),
      'triggered', levada.filled_in(c.oid),
      'indexes', levada.indexes(c.oid),
      'relations', levada.relations(c.oid),
      'ghosts', case when c.relkind = 'p' then levada.ghosts(array(
        select jsonb_array_elements_text(levada.relations(c.oid))::oid)) else '[]' end,
      'leaving', case when c.relkind = 'p' then levada.leaving(c.oid) end,
      'leaves', levada.leaves(c.oid)))
    from pg_namespace n join pg_class c on c.relnamespace = n.oid, levada.key_of(c.oid, wanted->>'name') key
    where n.nspname = (wanted->>'namespace')::name and c.relname = (wanted->>'relation')::name), '{}');
end $$;

-- The relations that a shape was read from: those of levada.relations, and the composite types and enums inside its columns.
create or replace function levada.depended_on(shape jsonb) returns oid[]
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  return array(
    select r::text::oid from jsonb_path_query(shape, '$.relations[*]') r
    union select r::text::oid from jsonb_path_query(shape, '$.columns[*].type.**.relation ? (@ != null)') r order by 1);
end $$;

-- The SQL of a table's index predicates and defaults, by hash. Unlike the functions above, this locks the table.
create or replace function levada.predicates(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set datestyle = 'ISO' set timezone = 'UTC'
  set standard_conforming_strings = on set extra_float_digits = 1 set intervalstyle = 'postgres' set bytea_output = 'hex' as $$
begin
  return (select jsonb_object_agg(levada.predicate_hash(tree), case when not levada.legible(printed) then '?' else printed end) from (
    select indpred::text, pg_get_expr(indpred, indrelid) from pg_index where indrelid = root and indpred is not null
    union all select expression::text, pg_get_expr(expression, 0) from levada.defaults(root) where expression is not null
  ) expressions(tree, printed));
end $$;

-- Null if the table is locked, as it is by the next migration of a run.
create or replace function levada.predicates_at_once(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set lock_timeout = '20ms' as $$
begin
  return coalesce(levada.predicates(root), '{}');
exception when lock_not_available then
  return null;
end $$;

