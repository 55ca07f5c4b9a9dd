-- The app's sequences. Each has the last value that its columns can take, and may have a reason why it must not be moved.
with recursive
  drawn (sequence, relation, attnum, plain) as ( -- the columns that take a sequence's values
    select objid, refobjid, refobjsubid::smallint, true from pg_depend
    where (classid, refclassid, deptype) = ('pg_class'::regclass, 'pg_class'::regclass, 'i') and refobjsubid > 0
    union all
    select refobjid, adrelid, adnum, adbin::text !~ '\{(?!FUNCEXPR|CONST)' and array(
      select id[1]::oid from regexp_matches(adbin::text, ':funcid ([0-9]+) ', 'g') id
      where id[1]::oid not in ('int4(int8)'::regprocedure, 'int2(int8)'::regprocedure)) = array['nextval'::regproc::oid]
    from pg_attrdef d join pg_depend on (classid, objid) = ('pg_attrdef'::regclass, d.oid)
    join pg_sequence on (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)),
  reached (sequence, relation, attnum, plain) as ( -- and those that refer to them
    table drawn
    union
    select sequence, conrelid, conkey[array_position(confkey, attnum)], plain from reached
    join pg_constraint on (contype, confrelid) = ('f', relation) and attnum = any (confkey)),
  used (sequence, most, obstacle) as (
    select sequence, min(2::numeric ^ (8 * attlen - 1) - 1) filter (where attlen > 0), min(case
      when not plain or atttypid not in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then 'is made from it, or is no plain integer'
      when exists (select from pg_constraint where (contype, conrelid) = ('c', relation) and attnum = any (conkey)
        and (direct or cardinality(conkey) = 1)) then 'has a check'
      when exists (select from pg_attribute k join pg_partitioned_table on partrelid = k.attrelid and partstrat <> 'h'
        where k.attname = a.attname and (k.attrelid = relation or k.attrelid in (select pg_partition_tree(relation)).relid))
          and exists (select from pg_depend where (classid, objid, objsubid, refobjid, deptype) = ('pg_class'::regclass, k.attrelid, k.attnum, k.attrelid, 'i')))
        then 'chooses a partition'
      end) from reached)
select 1
