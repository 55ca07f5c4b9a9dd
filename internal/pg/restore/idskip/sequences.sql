-- The app's sequences: name, step, the furthest value that their columns can take, and why one must be left alone, or ''.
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
  used (sequence, most, obstacle) as (
    select sequence, min(case attlen when 2 then 32767 when 4 then 2147483647 end), min(relation::regclass || '.' || quote_ident(attname) || case
      when not plain or atttypid not in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then ' is computed from it, or is no plain integer'
      when exists (select from pg_constraint where (contype, conrelid) = ('c', relation) and r.attnum = any (conkey)
        and (direct or cardinality(conkey) = 1)) then ' has a check'
      when exists (select from pg_depend where (classid, refobjid, refobjsubid, deptype) = ('pg_attrdef'::regclass, relation, r.attnum, 'n'))
        then ' is used by a generated column'
      when exists (select from pg_partition_tree(relation) join pg_partitioned_table on partrelid = relid and partstrat <> 'h'
        join pg_attribute k on (k.attrelid, k.attname) = (relid, a.attname)
        join pg_depend on (classid, objid, objsubid, deptype) = ('pg_class'::regclass, relid, k.attnum, 'i')) then ' chooses a partition'
      when direct and exists (select from pg_trigger join pg_proc p on p.oid = tgfoid where tgrelid = relation and tgtype & 7 = 7
        and pronamespace::regnamespace::text not in ('levada', 'levada_relay')) then ' is seen by a BEFORE INSERT trigger' end)
    from reached r join pg_attribute a on (a.attrelid, a.attnum) = (relation, r.attnum) group by sequence)
select case when levada.legible(name) then name else seqrelid::text end, seqincrement,
  case when seqincrement > 0 then least(seqmax, most) else greatest(seqmin, -most) end, case
  when not levada.legible(concat(name, obstacle)) then 'its name or its column''s is no UTF-8'
  when seqcycle then 'it cycles, and so reuses its values anyway'
  when sequence is null then 'no column owns it or has it in its default, so its uses are unknown'
  when obstacle is not null then obstacle || ', so a larger value might not fit'
  when not (has_schema_privilege(relnamespace, 'usage') and has_sequence_privilege(seqrelid, 'select')
    and has_sequence_privilege(seqrelid, 'update')) then 'this role lacks SELECT or UPDATE on it'
  else '' end
from pg_sequence join pg_class c on c.oid = seqrelid left join used on sequence = seqrelid, cast(seqrelid::regclass as text) name
where relpersistence <> 't' and relnamespace::regnamespace::text <> 'levada'
  and not exists (select from pg_depend where (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
order by 1
