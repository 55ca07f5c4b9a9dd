-- Whether a text can be sent as UTF-8. A note with any other could not be read, so the app's constants are tested first.
create or replace function levada.legible(value text) returns boolean
language plpgsql stable strict set search_path = pg_catalog, pg_temp as $$
begin
  if getdatabaseencoding() = 'UTF8' then
    return true;
  end if;
  begin
    return convert_to(value, 'UTF8') is not null;
  exception when character_not_in_repertoire or untranslatable_character then
    return false;
  end;
end $$;

-- A name cannot be left out of a note as a constant can. So this gives each text in a part of a note that is not legible
-- another spelling, which is too long to be any other name. The function Illegible in encoding.go does the same.
create or replace function levada.spelled(part jsonb) returns jsonb
language plpgsql stable strict set search_path = pg_catalog, pg_temp as $$
begin
  if getdatabaseencoding() = 'UTF8' then
    return part;
  elsif levada.legible(part::text) then
    return part;
  end if;
  return (
    select string_agg(case when levada.legible(piece[1]) then piece[1]
      else '"a name that is no UTF-8, of which these are the bytes in hexadecimal: '
        || encode(convert_to(piece[1]::jsonb->>0, getdatabaseencoding()), 'hex') || '"' end, '' order by place)
    from regexp_matches(part::text, E'"(?:[^"\\\\]|\\\\.)*"|[^"]+', 'g') with ordinality pieces(piece, place));
end $$;

-- What a column or a domain adds to its type: a length, and a collation, which is named if different bytes can be equal.
create or replace function levada.modifiers(modifier int, collation_oid oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  if collation_oid = 0 then
    return jsonb_strip_nulls(jsonb_build_object('modifier', nullif(modifier, -1)));
  end if;
  return jsonb_strip_nulls(jsonb_build_object('modifier', nullif(modifier, -1),
    'locale', levada.locale(collation_oid),
    'collation', (select collname from pg_collation where oid = collation_oid and not collisdeterministic),
    -- Text is in Levada's order unless Postgres orders it by bytes.
    'collated', (
      select true from pg_collation c, pg_database d
      where c.oid = collation_oid and datname = current_database()
        and case when collprovider = 'd' then datlocprovider = 'i' or datlocprovider = 'c' and datcollate !~* '^(C|POSIX)([.]|$)'
            else collprovider = 'i' or collprovider = 'c' and collcollate !~* '^(C|POSIX)([.]|$)' end)));
end $$;

create or replace function levada.type_shape(type oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  t pg_type;
  shape jsonb;
begin
  select * into t from pg_type where oid = type;
  if t.typtype = 'd' then
    return levada.type_shape(t.typbasetype) || levada.modifiers(t.typtypmod, 0);
  elsif t.typtype = 'e' then
    return (
      select jsonb_build_object('name', t.typname, 'enum', true, 'relation', type::bigint,
        'labels', jsonb_agg(enumlabel order by enumsortorder),
        'traces', jsonb_object_agg(enumlabel, xmin::text))
      from pg_enum where enumtypid = type and levada.legible(enumlabel));
  elsif t.typsend = 'array_send'::regproc and t.typdelim = ',' then
    return jsonb_build_object('name', t.typname, 'elem', levada.type_shape(t.typelem));
  elsif type in ('int4range'::regtype, 'int8range'::regtype, 'daterange'::regtype) then
    -- Postgres prints equal values of these alike, so they are compared as those of a base type are.
    return jsonb_build_object('name', t.typname, 'base', true);
  elsif t.typtype in ('c', 'r', 'm') then -- a composite type, a range or a multirange
    return jsonb_build_object('name', t.typname, 'relation', nullif(t.typrelid, 0)::bigint,
      'numbered', (select relnatts from pg_class where oid = t.typrelid), 'parts', (
      select jsonb_agg(levada.type_shape(part) order by place) from (
        select attnum, atttypid from pg_attribute where attrelid = t.typrelid and attnum > 0 and not attisdropped
        union all select 0, rngsubtype from pg_range where type in (rngtypid, rngmultitypid)) parts(place, part)));
  end if;
  shape := jsonb_build_object('name', t.typname, 'base', t.typtype = 'b');
  if t.typnamespace <> 11 then -- pg_catalog
    shape := shape || jsonb_build_object('namespace', (select nspname from pg_namespace where oid = t.typnamespace));
  end if;
  -- citext compares values as the default collation lowercases them. This is foldProbe in types.go.
  if t.typname = 'citext' and getdatabaseencoding() = 'UTF8' then
    shape := shape || jsonb_build_object('lowered',
      lower(convert_from(decode('49c389c4b0ce91cea320c38c', 'hex'), 'UTF8') collate "default")) || levada.capitals(100);
  end if;
  if t.typname = 'jsonb' then -- the text of its strings has the default collation
    shape := shape || jsonb_build_object('locale', jsonb_strip_nulls(levada.locale(100)));
  end if;
  if t.typname = 'money' then -- its text depends on lc_monetary
    shape := shape || jsonb_build_object('printed', (-1234.5)::money::text);
  end if;
  return shape;
end $$;

-- For each column of a leaf, a stamp that ALTER COLUMN ... TYPE changes, and the value of rows that are older than the
-- column. USING can change every value and leave the type alone, but it changes both the stamp and the leaf's file.
-- TRUNCATE, VACUUM FULL and SET DEFAULT change only one of them. The slot tells two changes in one transaction apart.
create or replace function levada.cells(leaf oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp
  set datestyle = 'ISO' set timezone = 'UTC' set intervalstyle = 'postgres' set extra_float_digits = 1
  set bytea_output = 'hex' set lc_monetary from current as $$
begin
  return (
    select jsonb_object_agg(attname, jsonb_strip_nulls(jsonb_build_object(
      'stamp', coalesce(d.oid::text, a.xmin::text), 'slot', case when d.oid is null then a.ctid::text end,
      'place', case when attgenerated = '' then place end, 'trace', case when attgenerated <> '' then a.xmin::text end,
      'missing', case when atthasmissing then case when not levada.legible(attmissingval::text) then '?' else attmissingval::text end end)))
    from (
      select xmin, ctid, *, count(*) filter (where attgenerated = '') over (order by attnum) place
      from pg_attribute where attrelid = leaf and attnum > 0 and not attisdropped) a
    left join pg_attrdef d on (adrelid, adnum) = (attrelid, attnum));
end $$;

-- Whether a column can hold NULL. Postgres 18 sets attnotnull also for a constraint that old rows have yet to pass.
create or replace function levada.nullable(relation oid, number smallint, declared_not_null boolean) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return not declared_not_null or exists (
    select from pg_constraint where conrelid = relation and contype = 'n' and not convalidated and conkey[1] = number);
end $$;

-- The indexes that could identify a table's rows in the stream: unique at all times, over whole columns that are not null.
create or replace function levada.keys(relation oid) returns setof pg_index
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return query select * from pg_index
  where indrelid = relation and indisunique and indimmediate and (indisprimary or indisreplident or (
    indisvalid and indpred is null and indexprs is null and not exists (
      select from pg_attribute where attrelid = relation and attnum = any (indkey[0:indnkeyatts - 1])
        and (levada.nullable(relation, attnum, attnotnull) or attgenerated <> ''))));
end $$;

-- The relations whose replica identity Levada has set, so that uninstalling can put it back.
create table if not exists levada.identified (relation regclass primary key);
-- What it set, as levada.identity_of has it. Any other identity is the app's choice.
alter table levada.identified add if not exists identity text not null default 'f';

-- The letter of a relation's replica identity, and the numbers of its index's columns if it has one.
create or replace function levada.identity_of(leaf oid) returns text
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select concat(relreplident, (select indkey from pg_index where indrelid = leaf and indisreplident))
          from pg_class where oid = leaf);
end $$;

-- Whether Postgres refuses updates of a published relation if its replica identity has one of these columns, as from
-- version 18 it does for a generated one. Null stands for all its columns.
create or replace function levada.bars_identity(leaf oid, numbers smallint[]) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return current_setting('server_version_num')::int >= 180000 and exists (
    select from pg_attribute where attrelid = leaf and attgenerated <> '' and not attisdropped
      and (numbers is null or attnum = any (numbers)));
end $$;

-- Whether the whole row will do as a relation's identity, after an upgrade to Postgres 18 too. Without the event triggers
-- only this version counts, since the app's updates would fail for a moment whenever it dropped the key's index.
create or replace function levada.full_will_do(leaf oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return not exists (select from pg_attribute where attrelid = leaf and attgenerated <> '' and not attisdropped)
    or not levada.triggered() and not levada.bars_identity(leaf, null);
end $$;

-- Whether a migration has made the identity that Levada set useless: a generated column bars the whole row, or a primary
-- key has taken the place of the index. The relation then counts as having none, and is given another.
create or replace function levada.outdone(leaf oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (
    select from levada.identified where relation = leaf and identity = levada.identity_of(leaf) and case left(identity, 1)
      when 'f' then not levada.full_will_do(leaf)
      when 'i' then exists (select from levada.keys(leaf) where indisprimary and identity <> concat('i', indkey)) end);
end $$;

-- Gives a replica identity to a relation that has none, but has a key on these columns. Without one, Postgres would
-- refuse the app's updates once the relation is published. The whole row is better than the key's index, which a
-- migration can drop, or outdo with a primary key.
create or replace function levada.set_identity(leaf oid, key text[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '1500ms' as $$
begin
  perform levada.outwait(leaf, true);
  execute format('alter table %s replica identity %s', leaf::regclass, case
    when exists (select from levada.keys(leaf) where indisprimary) then 'default'
    when levada.full_will_do(leaf) then 'full'
    else format('using index %I', (
      select relname from levada.keys(leaf) join pg_class on oid = indexrelid
      where key = array(select attname::text from generate_series(0, indnkeyatts - 1) i
                        join pg_attribute on attrelid = leaf and attnum = indkey[i] order by i)
      order by relname limit 1)) end);
  insert into levada.identified values (leaf, levada.identity_of(leaf))
  on conflict (relation) do update set identity = excluded.identity;
end $$;

-- Puts back those that are still Levada's, or whose index has been dropped.
create or replace function levada.reset_identities() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  leaf regclass;
begin
  for leaf in select relation from levada.identified where levada.identity_of(relation) in (identity, 'i') loop
    execute format('alter table %s replica identity default', leaf);
  end loop;
end $$;

-- The names of the columns that a generated column is computed from.
create or replace function levada.sources(relation oid, number smallint) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select jsonb_agg(attname order by attnum) from pg_attrdef join pg_attribute on attrelid = adrelid
    where (adrelid, adnum) = (relation, number) and adbin::text like '%:varattno ' || attnum || ' %');
end $$;

-- Any role can put a message in the WAL, but only one that can read levada.meta knows this prefix.
create or replace function levada.generated_prefix() returns text
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select 'levada.generated ' || left(encode(sha256('generated'::bytea || secret), 'hex'), 32) from levada.meta);
end $$;

-- The replication stream leaves out generated columns, so this row trigger sends them after each change, with the key.
-- Its arguments name the columns. generated.go has the rest of the story.
--
-- It must fetch its row and scan nothing: in a serializable transaction, a scan conflicts with every other writer.
create or replace function levada.emit_generated() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp set row_security = off
  set enable_seqscan = off set enable_tidscan = on set jit = off
  set datestyle = 'ISO' set timezone = 'UTC' set intervalstyle = 'postgres' set extra_float_digits = 1
  set bytea_output = 'hex' set lc_monetary from current as $$
declare
  name text;
  fields text[];
  query text;
  content bytea;
begin
  begin
    foreach name in array tg_argv loop
      fields := fields || format('%L, case when num_nulls(%I) = 0 then format(''%%s'', %2$I) end', name, name);
    end loop;
    -- If the row has been changed again, as by another trigger, it is not found here, and that change sends its own.
    query := format('select convert_to(json_build_object(''leaf'', %s, ''values'', json_object(array[%s]))::text, ''UTF8'')
      from only %s where ctid = $1', tg_relid, array_to_string(fields, ', '), tg_relid::regclass);
    begin
      execute query into content using new.ctid;
    exception when syntax_error_or_access_rule_violation then -- a function of an index has named something without its schema
      perform set_config('search_path', levada.trusted_path(tg_relid), true);
      execute query into content using new.ctid;
      perform set_config('search_path', 'pg_catalog, pg_temp', true);
    end;
    if length(content) > 32 << 20 then -- maxValueBytes, over which the tailer would not read the message
      raise program_limit_exceeded;
    end if;
  exception when others then
    -- The app's write must not fail for our sake. A message with no values has the columns filled again.
    content := convert_to(json_build_object('leaf', tg_relid::bigint)::text, 'UTF8');
  end;
  if content is not null then
    perform pg_logical_emit_message(true, levada.generated_prefix(), content);
    -- Postgres merges subtransactions by where a change begins in the WAL, but by where a message ends. So the next
    -- change would tie with that message, and could be sent first. It ties with this one instead, which nobody reads.
    perform pg_logical_emit_message(true, 'levada.spacer', '');
  end if;
  return null;
end $$;
revoke all on function levada.emit_generated from public;

-- Postgres copies that trigger to a new partition only for a role that may run its function. A table's owner can change
-- with no event trigger, so this is called before each command that may add a partition, and regularly by the tailer.
create or replace function levada.grant_emitter() returns void
language plpgsql set search_path = pg_catalog, pg_temp set plan_cache_mode = force_generic_plan set lock_timeout = '100ms' as $$
declare
  owner regrole;
begin
  for owner in
    select distinct (select (select relowner from pg_class where oid = tgrelid) from pg_trigger where oid = objid and tgparentid = 0)
    from pg_depend where (refclassid, refobjid, classid) = ('pg_proc'::regclass, 'levada.emit_generated'::regproc, 'pg_trigger'::regclass)
  loop
    if not has_function_privilege(owner, 'levada.emit_generated'::regproc, 'execute') then
      execute format('grant execute on function levada.emit_generated to %s', owner);
    end if;
  end loop;
exception when lock_not_available or internal_error then
  null; -- another session is making the same grant
end $$;

-- Two functions print values in the app's sessions, and must print money as a tailer's sessions do. No locale would suit
-- every database, so each tailer gives them its own.
create or replace function levada.adopt_locale() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not (select proconfig @> array['lc_monetary=' || current_setting('lc_monetary')]
          from pg_proc where oid = 'levada.cells'::regproc) then
    alter function levada.cells set lc_monetary from current;
    alter function levada.emit_generated set lc_monetary from current;
  end if;
end $$;

-- A trigger's arguments are in the database's encoding, and each ends with a zero byte, which no conversion takes.
create or replace function levada.in_utf8(arguments bytea) returns bytea
language sql stable set search_path = pg_catalog, pg_temp
return (
  select string_agg(convert(decode(hex[1], 'hex'), getdatabaseencoding(), 'UTF8') || decode('00', 'hex'), '' order by place)
  from regexp_matches(encode(arguments, 'hex'), '((?:[^0].|0[^0])*)00', 'g') with ordinality argument(hex, place));

