-- The sequences that no column owns or has in its default. A trigger or a function may draw ids from any of them.
create or replace function levada.loose_sequences() returns setof regclass
language sql stable set search_path = pg_catalog, pg_temp set jit = off as $$
  select oid from pg_sequence join pg_class on oid = seqrelid
  where relpersistence <> 't' and relnamespace <> 'levada'::regnamespace
    and not exists (select from pg_depend where (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, 'pg_class'::regclass))
    and not exists (select from pg_depend where (classid, refclassid, refobjid) = ('pg_attrdef'::regclass, 'pg_class'::regclass, seqrelid))
$$;

drop function if exists levada.numbered_in, levada.numbered;

-- The functions that an expression calls, but for Postgres's own casts.
create or replace function levada.calls(expression text) returns setof oid
language sql stable set search_path = pg_catalog, pg_temp as $$
  select id[1]::oid from regexp_matches(expression, ':(?:op)?funcid ([0-9]+) ', 'g') id
  where id[1]::oid = 'nextval'::regproc or not exists (select from pg_cast where castfunc = id[1]::oid and oid < 16384)
$$;

-- Whether a trigger's function may set a column. PL/pgSQL can do so only by making that field or the whole row a target,
-- or by returning another row. A function in any other language may, unless it is Postgres's own.
create or replace function levada.may_set(trigger_function oid, attname name) returns boolean
language sql stable set search_path = pg_catalog, pg_temp set standard_conforming_strings = on as $$
  select case when lanname <> 'plpgsql' then p.oid >= 16384 else code ~* concat_ws('|',
    target || '\s*:=', '(;|\m(begin|then|else|loop))\s*' || target || '\s*=', '\m(into|strict|for|foreach)\s+([\w".]+\s*,\s*)*' || target,
    '\m(call|diagnostics|alias)\M', '\mreturn\M(?!\s+(new|old|null|coalesce\s*\(\s*new\s*,\s*old\s*\))\s*;)') end
  from pg_proc p join pg_language l on l.oid = prolang,
    regexp_replace(prosrc collate "C", $x$'[^']*'|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/$x$, ' ', 'g') code, -- without strings and comments
    concat('"?\mnew"?(\s*\.\s*"?', regexp_replace(attname::text, '([^\w\u0080-\U0010FFFF])', '\\\1', 'g'), '"?)?(?![\w"]|\s*\.)') target
  where p.oid = trigger_function
$$;

-- The columns of some tables whose values come from the database's state, so that a restore can have them given again.
-- One that "identifies" is in a unique index, and has a sequence's very values. One that is "computed" is any other such key:
-- it is made from a sequence, or by the app's own function, which may count in any way, or is an integer that a trigger may draw.
-- "way" is -1 if the sequence counts down, and such ids are negated wherever they are called higher or highest.
-- Each column comes once: one that owns a sequence may have another in its default, which then counts.
create function levada.numbered_in(names text[], relations oid[]) returns table (
  name text, relation oid, attnum smallint, attname text, sequence regclass, way int, cycles boolean, identifies boolean, computed boolean)
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set plan_cache_mode = force_generic_plan
  set enable_seqscan = off as $$
#variable_conflict use_column
begin
  return query
  select name, relation, attnum, attname::text collate "default", seqrelid::regclass, coalesce(sign(seqincrement), 1)::int, seqcycle is true,
    is_computed is false, is_computed is true
  from unnest(names, relations) given(name, relation) join pg_attribute on attrelid = relation and attnum > 0
  join pg_type t on t.oid = atttypid
  left join lateral (
    select * from pg_sequence where seqrelid = (
      select id from (
        select refobjid, false from pg_attrdef d join pg_depend on (classid, objid) = ('pg_attrdef'::regclass, d.oid)
        where atthasdef and (adrelid, adnum, refclassid) = (attrelid, attnum, 'pg_class'::regclass)
        union all select objid, true from pg_depend
        where (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass)) tied(id, owned)
      where exists (select from pg_sequence s where s.seqrelid = id offset 0) order by owned, id limit 1) offset 0) used on true
  left join lateral (
    select case
      when seqrelid is not null then typcategory = 'S' or attidentity = '' and case when expression is null then triggered
        else array(select levada.calls(expression)) <> array['nextval'::regproc::oid] end
      when not alone or exists (select from pg_constraint where (conrelid, contype) = (relation, 'f') and attnum = any (conkey)) then null
      when attgenerated <> '' then (
        select true from regexp_matches(expression, ':varattno ([0-9]+) ', 'g') source
        join pg_attribute a on (a.attrelid, a.attnum) = (relation, source[1]::smallint) where a.atthasdef or a.attidentity <> '' limit 1)
      when is_primary and triggered and typinput in ('int2in'::regproc, 'int4in'::regproc, 'int8in'::regproc)
        and exists (select from levada.loose_sequences()) or exists (
        select from levada.calls(expression) id join pg_proc p on p.oid = id join pg_language l on l.oid = prolang
        where id = 'nextval'::regproc or id >= 16384 and lanname not in ('c', 'internal')) then true end
    from (
      select bool_or(indnkeyatts = 1) alone, bool_or(indnkeyatts = 1 and indisprimary) is_primary,
        coalesce((select adbin from pg_attrdef where (adrelid, adnum) = (attrelid, attnum)), typdefaultbin)::text expression,
        exists (select from pg_trigger g where tgrelid = relation and case when tgtype & 7 = 7 -- before each inserted row
          then levada.fills_in(g.oid) and levada.may_set(tgfoid, attname) end) triggered
      from pg_index where indrelid = relation and indisunique and attnum = any (indkey) and typcategory in ('N', 'S')
      having count(*) > 0) keyed offset 0) key(is_computed) on true
  where seqrelid is not null or is_computed;
end $$;

-- Those of the synced tables, and of the others that their foreign keys lead to, if this role may read them.
create function levada.numbered() returns table (
  name text, relation oid, attnum smallint, attname text, sequence regclass, way int, cycles boolean, identifies boolean, computed boolean)
language sql stable set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive referred(id) as (
    select relation from levada.sealed
    union select confrelid from referred join pg_constraint on (conrelid, contype, conparentid) = (id, 'f', 0))
  select n.* from (
    select array_agg(coalesce(name, id::regclass::text)) names, array_agg(id) ids from referred left join levada.sealed on relation = id
    where name is not null or has_table_privilege(id, 'select') and not row_security_active(id)
      and has_schema_privilege((select relnamespace from pg_class where oid = id), 'usage')) tables, levada.numbered_in(names, ids) n
$$;

-- The value that a sequence will give next, if it has given none since it was made or set.
create or replace function levada.first_value(sequence regclass) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  first bigint;
begin
  execute format('select last_value from %s', sequence) into first;
  return first;
exception when insufficient_privilege then
  return (select seqstart from pg_sequence where seqrelid = sequence);
end $$;

-- The highest value that a sequence may have given out.
create or replace function levada.drawn(sequence regclass) returns numeric
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  select max(sign(seqincrement)::int * case
    when not has_sequence_privilege(seqrelid, 'select, usage') then case when seqincrement > 0 then seqmax else seqmin end
    else coalesce(pg_sequence_last_value(seqrelid), least(greatest(
      levada.first_value(seqrelid)::numeric - sign(seqincrement)::int, -9223372036854775807), 9223372036854775807)) end)
  from pg_sequence where seqrelid = sequence
$$;

-- Whether a sequence has certainly given a value since it was made or set. setval leaves none logged in advance, and nextval up to 32.
create or replace function levada.is_drawn_from(sequence regclass) returns boolean
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
declare
  drawn boolean;
begin
  execute format('select log_cnt > 0 from %s', sequence) into drawn;
  return drawn;
exception when insufficient_privilege then
  return false;
end $$;

-- Moves a sequence past a value, and returns false if this role may not. The app may be drawing from the
-- sequence meanwhile, and setval could then put it back. So a short way is drawn, and only a long one is jumped.
create or replace function levada.move_past(sequence regclass, furthest bigint) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  step bigint := (select seqincrement from pg_sequence where seqrelid = sequence
    and furthest between symmetric seqstart and case when seqincrement > 0 then seqmax else seqmin end);
  reached bigint;
  steps bigint;
begin
  if step is null then
    return true;
  elsif not (has_sequence_privilege(sequence, 'update') and has_sequence_privilege(sequence, 'select, usage')) then
    return false;
  end if;
  reached := coalesce(pg_sequence_last_value(sequence), nextval(sequence));
  steps := (furthest - reached) / step;
  if steps > 100000 then
    perform setval(sequence, reached + steps * step);
  else
    perform nextval(sequence) from generate_series(1, steps);
  end if;
  return true;
end $$;

