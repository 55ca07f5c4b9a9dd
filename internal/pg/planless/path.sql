-- The search path in which a query of the relation $1 may be planned. The planner runs code that it finds there, so the path
-- has a schema only if trusted roles own all that is in it, and only they may add to it. The relation's owner is trusted,
-- since by making an index it can have the planner run anything in any path.
with recursive trusted(role) as materialized (
  select r.oid from pg_roles r, pg_class c, pg_database d, coalesce(case r.rolname when 'pg_database_owner' then datdba end, r.oid) who
  where c.oid = $1 and datname = current_database() and (pg_has_role(who, relowner, 'usage') or pg_has_role(who, current_user, 'usage'))),
used(class, object) as (
  select 'pg_class'::regclass::oid, indexrelid from pg_index where indrelid = $1
  union select tableoid, oid from pg_statistic_ext where stxrelid = $1
  union select refclassid, refobjid from used join pg_depend on (classid, objid) = (class, object)
  where refclassid in ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_namespace'::regclass)),
homes(schema) as (select object from used where class = 'pg_namespace'::regclass),
typed(type) as (
  select reltype from pg_class where oid = $1
  union select part from typed join pg_type t on t.oid = type, lateral (
    select unnest(array[typbasetype, typelem]) union all select atttypid from pg_attribute where attrelid = typrelid and attnum > 0
    union all select rngsubtype from pg_range where type in (rngtypid, rngmultitypid)) parts(part))
select concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' order by n.oid not in (table homes), nspname), 'pg_temp')
from pg_namespace n
where nspname <> 'pg_catalog' and (n.oid in (table homes) or nspname = 'public' or n.oid in (select extnamespace from pg_extension))
  and nspowner in (table trusted)
  and not exists (select from aclexplode(nspacl) where privilege_type = 'CREATE' and grantee not in (table trusted))
  and not exists (
    select from pg_shdepend o join pg_depend d using (classid, objid)
    where o.dbid = (select oid from pg_database where datname = current_database()) and o.deptype = 'o'
      and o.refobjid not in (table trusted) and (d.refclassid, d.refobjid) = (n.tableoid, n.oid)
      and classid <> 'pg_default_acl'::regclass)
  -- An old snapshot would miss a later grant.
  and (n.xmax = '0' or current_setting('transaction_isolation') = 'read committed'
    or age(n.xmax) > age(pg_snapshot_xmin(pg_current_snapshot())::xid))
  -- The path changes how these types are printed.
  and not exists (select from typed join pg_type t on t.oid = type where typnamespace = 'pg_catalog'::regnamespace and typname ~ '^reg')
