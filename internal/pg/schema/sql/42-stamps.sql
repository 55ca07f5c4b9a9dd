-- A shape takes a millisecond to read, and a stamp a fiftieth of that. A table's stamp changes whenever its shape may
-- have, so only the tables with a new stamp are looked at. Whatever levada.table_shape reads must be in the stamp.

-- The xmin and xmax of each catalog row that bears on the rows of these relations and enums. With no settings of its
-- own, it is planned as a part of its caller's query, under that caller's search path.
drop function if exists levada.catalog_rows;
create function levada.catalog_rows(watched oid[]) returns table (made xid, replaced xid, relation oid, place tid)
language sql stable as $$
  select xmin, xmax, oid, ctid from pg_class where oid = any (watched)
  union all select xmin, xmax, attrelid, ctid from pg_attribute where attrelid = any (watched) and attnum > 0
  union all select xmin, xmax, indrelid, ctid from pg_index where indrelid = any (watched)
  union all select xmin, xmax, tgrelid, ctid from pg_trigger where tgrelid = any (watched)
  union all select xmin, xmax, inhparent, ctid from pg_inherits where inhparent = any (watched)
  union all select xmin, xmax, prrelid, ctid from pg_publication_rel where prrelid = any (watched)
  union all select xmin, xmax, enumtypid, ctid from pg_enum where enumtypid = any (watched);
$$;

-- A table's stamp is the sum of those of levada.depended_on, and of levada.common_stamp. A row's place is part of it,
-- since one transaction can change a row twice.
create or replace function levada.stamps(watched oid[]) returns table (relation oid, stamp numeric)
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off
  set plan_cache_mode = force_generic_plan set enable_seqscan = off as $$
begin
  return query with recursive typed(owner, type) as (
    select attrelid, atttypid from pg_attribute where attrelid = any (watched) and atttypid >= 12000 -- not built in
    union select owner, part from typed, lateral (
      select unnest(array[typbasetype, typelem]) from pg_type where oid = type
      union all select rngsubtype from pg_range where type in (rngtypid, rngmultitypid)) parts(part) where part >= 12000)
  select owner, sum(hashtextextended(fact, 0)) from (
    select r.relation, concat(made, place) from levada.catalog_rows(watched) r
    union all select adrelid, concat(xmin, ctid) from pg_attrdef where adrelid = any (watched)
    union all select conrelid, concat(xmin, ctid) from pg_constraint where conrelid = any (watched)
    union all select ev_class, concat(xmin, ctid) from pg_rewrite where ev_class = any (watched)
    union all select tgrelid, levada.fills_in(oid)::text from pg_trigger where tgrelid = any (watched) and not tgisinternal
    union all select oid, (select nspname::text from pg_namespace n where n.oid = relnamespace)
      from pg_class where oid = any (watched)
    union all select attrelid, (select concat(xmin, ctid) from pg_collation where oid = attcollation)
      from pg_attribute where attrelid = any (watched) and attcollation >= 12000
    union all select owner, (
      select concat(t.xmin, t.ctid, nspname) from pg_type t join pg_namespace n on n.oid = typnamespace where t.oid = type)
      from typed
    union all select i.relation::oid, identity from levada.identified i where i.relation = any (watched)) facts(owner, fact)
  group by owner;
end $$;

-- What a new partition and its indexes add to their table's stamp: their own, and their parents' rows in pg_inherits.
create or replace function levada.added_stamp(relations oid[]) returns numeric
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return (select sum(stamp) from levada.stamps(relations))
    + (select sum(hashtextextended(concat(xmin, ctid), 0)) from pg_inherits where inhrelid = any (relations));
end $$;

-- What all shapes depend on. Postgres can come back from a restart with other libraries for its collations.
create or replace function levada.common_stamp() returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = on as $$
begin
  return hashtextextended(concat_ws(' ', extract(epoch from pg_postmaster_start_time()), levada.triggered(),
    pg_relation_filenode('pg_attribute'), current_setting('lc_monetary'), levada.generated_prefix(),
    (select xmin from pg_proc where oid = 'levada.table_shape'::regproc),
    (select proconfig from pg_proc where oid = 'levada.cells'::regproc),
    (select oid from pg_publication where pubname = 'levada'),
    (select string_agg(concat(provider, library, unusual), ' ' order by provider) from levada.letters)), 0);
end $$;

-- The tables whose shapes may not be those of their notes, each with a text that stays the same while its note and its
-- stamp do. No row of the catalog shows a ghost, or stands for a table that is missing, so the text is null if the
-- ghosts are not the note's, or there is no table.
create or replace function levada.restamped() returns table (name text, seen text)
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = on as $$
declare
  common constant bigint := levada.common_stamp();
  haunted constant oid[] := array(select partrelid from pg_partitioned_table where not levada.triggered());
begin
  return query with now as (
    select w.name, common + sum(stamp) stamp, array_agg(relation) filter (where relation = any (haunted)) parents
    from levada.stamps(array(select relation from levada.watched)) join levada.watched w using (relation)
    group by w.name)
  select s.name, s.xmin::text || ' ' || now.stamp from levada.synced s
  left join now on now.name = s.name and case when parents is null then true else levada.ghosts(parents) = note->'shape'->'ghosts' end
  where (now.stamp = s.stamp) is not true;
end $$;
