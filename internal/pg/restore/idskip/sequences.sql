-- The app's sequences: name, step, the furthest value that their columns can take, why a larger value may do harm or cannot be
-- set (or ''), and whether a key of one of the tables in $1 may come from it.
with recursive
  drawn (sequence, relation, attnum, plain) as ( -- the columns that own a sequence, or have it in their default
    select seqrelid, refobjid, refobjsubid::smallint, true
    from pg_sequence join pg_depend on (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, 'pg_class'::regclass)
    union all
    select seqrelid, adrelid, adnum, adbin::text !~ '\{(?!FUNCEXPR|CONST)' and array['nextval'::regproc::oid] = array(
      select id[1]::oid from regexp_matches(adbin::text, ':funcid ([0-9]+) ', 'g') id
      where id[1]::oid not in (select castfunc from pg_cast where castsource = 'int8'::regtype))
    from pg_attrdef d join pg_depend on (classid, objid) = ('pg_attrdef'::regclass, d.oid)
    join pg_sequence on (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)),
  reached (sequence, relation, attnum, plain, direct) as ( -- those, and the columns that refer to them
    select *, true from drawn
    union
    select sequence, conrelid, conkey[array_position(confkey, attnum)], plain, false
    from reached join pg_constraint on (contype, confrelid) = ('f', relation) and attnum = any (confkey)),
  key (relation, attnum) as ( -- the tables' columns that a unique index has, or from which one of those is generated
    select indrelid, unnest(indkey::smallint[]) from pg_index where indisunique and indrelid = any ($1::oid[])
    union
    select relation, refobjsubid::smallint from key join pg_attrdef d on (adrelid, adnum) = (relation, attnum)
    join pg_depend on (classid, objid, refobjid, deptype) = ('pg_attrdef'::regclass, d.oid, relation, 'n')),
  triggered (relation, attnum) as ( -- the columns that a BEFORE INSERT trigger reads or sets; one that has no source may use any
    select tgrelid, attnum from pg_trigger join pg_proc p on p.oid = tgfoid join pg_attribute on attrelid = tgrelid and attnum > 0
    where tgtype & 7 = 7 and pronamespace::regnamespace::text not in ('levada', 'levada_relay') and (
      position(convert_to(attname, getdatabaseencoding()) || '\x00'::bytea in tgargs) > 0
      or case when prolang = (select oid from pg_language where lanname = 'plpgsql')
        then prosrc ~* ('\mnew\s*\.\s*"?' || regexp_replace(attname, '\W', '.', 'g') || '(?!\w)') else probin is null end)),
  used (sequence, most, keyed, obstacle) as (
    select sequence, min(case attlen when 2 then 32767 when 4 then 2147483647 end), bool_or((relation, r.attnum) in (table key)),
      min(relation::regclass || '.' || quote_ident(attname) || case
      when not plain or atttypid not in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then ' is computed from it, or is no plain integer'
      when exists (select from pg_constraint where (contype, conrelid) = ('c', relation) and r.attnum = any (conkey)
        and (direct or cardinality(conkey) = 1)) then ' has a check'
      when exists (select from pg_depend where (classid, refobjid, refobjsubid, deptype) = ('pg_attrdef'::regclass, relation, r.attnum, 'n'))
        then ' is used by a generated column'
      when exists (select from pg_partition_tree(relation) join pg_partitioned_table on partrelid = relid and partstrat <> 'h'
        join pg_attribute k on (k.attrelid, k.attname) = (relid, a.attname)
        join pg_depend on (classid, objid, objsubid, deptype) = ('pg_class'::regclass, relid, k.attnum, 'i')) then ' chooses a partition'
      when direct and (relation, r.attnum) in (table triggered) then ' is used by a BEFORE INSERT trigger' end)
    from reached r join pg_attribute a on (a.attrelid, a.attnum) = (relation, r.attnum) group by sequence),
  loose (keyed) as ( -- whether the app's code may make some key from a sequence that no column has
    select exists (select from key k join pg_attribute a on (a.attrelid, a.attnum) = (relation, k.attnum)
      join pg_type t on t.oid = atttypid
      where typcategory in ('N', 'S') and ((relation, k.attnum) not in (select relation, attnum from reached)
        or (relation, k.attnum) in (table triggered))))
select case when levada.legible(name) then name else seqrelid::text end, seqincrement,
  case when seqincrement > 0 then least(seqmax, most) else greatest(seqmin, -most) end, case
  when seqcycle then 'it cycles, and so reuses its values anyway'
  when not levada.legible(concat(name, obstacle)) then 'its name or its column''s is no UTF-8'
  when not (has_schema_privilege(relnamespace, 'usage') and has_sequence_privilege(seqrelid, 'select')
    and has_sequence_privilege(seqrelid, 'update')) then 'this role lacks SELECT or UPDATE on it'
  when sequence is null then 'no column owns it or has it in its default, so its uses are unknown'
  when obstacle is not null then obstacle || ', so a larger value might not fit'
  else '' end,
  not seqcycle and coalesce(used.keyed, (table loose))
from pg_sequence join pg_class c on c.oid = seqrelid left join used on sequence = seqrelid, cast(seqrelid::regclass as text) name
where relpersistence <> 't' and relnamespace::regnamespace::text <> 'levada'
  and not exists (select from pg_depend where (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
order by 1
