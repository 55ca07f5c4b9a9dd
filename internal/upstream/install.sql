-- Everything that Levada's upstream keeps in Postgres, apart from the publication and the slot.
-- It runs again whenever installVersion rises, so each statement must be repeatable.
-- Add a column by a line of its own, as below, which runInstallSQL leaves out if it can.

create schema if not exists levada;

-- pg_dump reads every table and sequence, and the database's owner must still be able to run it.
grant usage on schema levada to pg_database_owner;
grant select on all tables in schema levada to pg_database_owner;
grant select on all sequences in schema levada to pg_database_owner;
alter default privileges in schema levada grant select on tables to pg_database_owner;
alter default privileges in schema levada grant select on sequences to pg_database_owner;

create table if not exists levada.meta (
  one      boolean primary key default true check (one),
  version  int not null,
  database text not null, -- names this database through restores and failovers
  secret   bytea not null
);
-- Names the stored configuration. So does the ledger's note, by which a node knows the one that it has heard of.
alter table levada.meta add if not exists applied text not null default '';
-- An epoch has been minted here after one of another database, of which this one is a copy.
alter table levada.meta add if not exists copied boolean not null default false;
-- Set from when a dump begins to replace synced tables until the next epoch, to the relations that showed it. Writes wait.
alter table levada.meta add if not exists restoring oid[];

create table if not exists levada.ledger (
  client   text primary key,
  last     bigint not null,
  rejected jsonb not null default '[]',
  touched  timestamptz not null default now()
);
-- A hash of the client's user, who may have only so many rows.
alter table levada.ledger add if not exists owner text;
do $$
begin
  if to_regclass('levada.ledger_owner') is null then -- "if not exists" would wait for every mutator
    create index ledger_owner on levada.ledger (owner);
  end if;
end $$;
-- The client has been told that the ledger is behind it, and has gone on under another id. This one takes no more writes.
alter table levada.ledger add if not exists retired boolean not null default false;

-- When a configuration was last applied, in microseconds, even if it was in force already; 0 if by an earlier release.
-- started_with is when a node that has its own log last started, and with which tables, which need not be in force.
create table if not exists levada.applied (one boolean primary key default true check (one), at bigint not null, started_with jsonb);
-- When the first epoch was minted here, if this database is a copy of another; likewise in microseconds.
alter table levada.applied add if not exists copied_at bigint not null default 0;
insert into levada.applied (at) values (0) on conflict do nothing;
-- A dump from before this table was made, if restored in place, brings back its rules and leaves the later time here.
update levada.applied set at = 0 from levada.meta where version < 25;

-- The tables that a tailer has seen clients write, under the present secret. To restore one loses saved writes.
create table if not exists levada.written (name text primary key);

-- The primary's standbys, also those that are away. Delete the row of one that has no slot and is gone for good.
create table if not exists levada.standby (
  name     text, -- of its slot; without one, its application_name
  slot     boolean,
  timeline text, -- the system and the timeline of the primary that it followed
  primary key (name, slot, timeline)
);
-- How many servers have that name.
alter table levada.standby add if not exists servers int not null default 1;

-- For a standby without a slot, its sender's process, if only one has ever been counted under that name. It may yet turn
-- out to be a backup's. The last release's tailers would fail on a further column of levada.standby.
create table if not exists levada.sole_sender (name text primary key, pid int not null);

-- The standbys without a slot that may yet turn out to be connections of one that has a slot, with their senders so far.
create table if not exists levada.newcomer (name text, pid int, since timestamptz not null default now(), primary key (name, pid));

-- The connections of physical replication, each with how far the WAL had come when a tailer first saw it.
create table if not exists levada.sender (began timestamptz primary key, seen_at pg_lsn not null);

-- The physical slots that a tailer has seen, whether or not they are standbys'.
create table if not exists levada.physical_slot (name text primary key);

-- Only its epoch shows that a dump was made elsewhere, and the next mint will not find that. The test is elsewhereSQL.
do $$
begin
  if exists (select from pg_attribute where attrelid = to_regclass('levada.epoch') and attname = 'system_id') then -- ours
    update levada.applied set copied_at = extract(epoch from clock_timestamp()) * 1e6
    from levada.epoch, pg_control_system(), pg_database d
    where datname = current_database() and (system_id, slot) <> (system_identifier::text, 'levada_' || d.oid);
  end if;
end $$;

-- An epoch was made by the functions that this file replaces.
drop table if exists levada.epoch cascade;
drop function if exists levada.shape, levada.storage, levada.indexes, levada.fill_next, levada.note,
  levada.mark, levada.by_key, levada.unseen, levada.contended, levada.stays_unseen;

create table levada.epoch (
  one         boolean primary key default true check (one),
  id          text, -- null while its slot is being made
  system_id   text not null,
  timeline    int not null,
  slot        text not null,
  began       pg_lsn not null default pg_current_wal_insert_lsn(), -- its slot was made after this
  synchronous boolean not null default false, -- commits are held back until a standby has them
  footing     jsonb not null -- levada.footing()
);

-- For each table, what the configuration wants of it and what the catalog says. It is published, so every tailer
-- learns of a change at exactly its commit. A note is one value, since the stream leaves out large ones that stay.
create table if not exists levada.synced (
  name text primary key,
  note jsonb not null
);
-- A row's next version should fit on its page. A new entry in the index would conflict with every SERIALIZABLE migration.
alter table levada.synced set (fillfactor = 10, toast_tuple_target = 128);

-- The relations of each note's shape, as levada.depended_on has them. The event triggers and levada.vouch look here.
create table if not exists levada.watched (
  relation oid,
  name     text references levada.synced on delete cascade,
  primary key (relation, name)
);

-- Where levada.polled: no commit past this position has been delivered, and every migration before it is noted.
-- A sequence leaves no dead rows, and an unlogged one needs no flush. A crash puts it back to 0.
create unlogged sequence if not exists levada.vouched minvalue 0;

-- No tailer has confirmed the slot past this position. If the slot is further on, somebody else has moved it.
create sequence if not exists levada.confirmed minvalue 0;

-- Where levada.polled: the notes that came after their migrations, each of which was made after since.
create table if not exists levada.late (
  noted bigint not null, -- a position in the note's transaction
  since bigint not null,
  name  text not null,
  note  jsonb not null,
  primary key (noted, name)
);

-- What a tailer has made of the notes up to each version, for the next tailer and for first copies.
create table if not exists levada.revision (
  version bigint primary key,
  state   text not null
);

-- How far each hidden table has been filled. It is published: a chunk counts only in a transaction that changes it.
create table if not exists levada.fill (
  epoch text,
  birth bigint,
  name  text not null,
  rows  bigint not null default 0,
  after text[], -- the last key
  ended boolean not null default false,
  primary key (epoch, birth)
);
-- The row that the fill waits at, because a value in it is too long: its table, column, key and xmin.
alter table levada.fill add if not exists obstacle jsonb;

-- Keys to which a row has moved without all its values, perhaps behind a fill's back.
create table if not exists levada.missed (
  id    uuid primary key default gen_random_uuid(),
  birth bigint not null,
  key   text[] not null
);

-- A row here ends the epoch. The table is published, so the stream stops at exactly the commit that adds one.
create table if not exists levada.ended (
  id     uuid primary key default gen_random_uuid(),
  reason text not null
);

-- A row here says that a table's migration could not be noted, so the table is hidden. It is published, and is deleted
-- by the first note that takes in that migration. Another migration's note may commit later, and yet be older.
create table if not exists levada.unnoted (
  id   uuid primary key default gen_random_uuid(),
  name text not null
);
-- The table's shape after that migration, or null if a migration that no trigger saw may have come before it.
alter table levada.unnoted add if not exists shape jsonb;

-- What a command has touched, if its trigger may not have seen the latest notes. The table is published, and each row is
-- deleted at once: it is a message to the tailers that no other role can forge.
create table if not exists levada.touched (
  id      uuid primary key default gen_random_uuid(),
  command jsonb not null
);

-- The functions that describe tables read only catalog rows, never the catalog caches, so that they answer for the
-- caller's snapshot. They take no locks on the app's tables.

-- Which capitals a collation knows, for capitals in types.go. The catalog does not say which version of Unicode a library
-- has, so this asks it. That is no matter of a snapshot: a collation's library stays the same while the server runs.
-- The ranges are where Unicode has put capitals since version 15, and the first of those is U+A7CB.
create or replace function levada.capitals(collation_oid oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  newer text;
  later text;
begin
  execute format($sql$
      select lower($1 collate %1$s), case when ascii(lower($2 collate %1$s)) <> ascii($2) then (
        select string_agg(chr(n) || lower(chr(n) collate %1$s), '' order by n)
        from (values (x'1c89', x'1c8f'), (x'a7cb', x'a7cf'), (x'a7d2', x'a7d2'), (x'a7d4', x'a7d4'), (x'a7da', x'a7f1'),
          (x'10d50', x'10d65'), (x'16ea0', x'16eb8')) r(low, high), generate_series(low::int, high::int) n
        where ascii(lower(chr(n) collate %1$s)) <> n) end$sql$, collation_oid::regcollation)
    into newer, later
    using convert_from(decode('cdb0d4a4d4a6e18387cdbfea9eb4ea9eaee1b290ea9ebaea9f87e2b0af', 'hex'), 'UTF8'), chr(x'a7cb'::int);
  return jsonb_strip_nulls(jsonb_build_object('newer', newer, 'later', later));
exception when syntax_error or undefined_object or insufficient_privilege or invalid_parameter_value then
  return '{}'; -- it has been dropped since, or cannot be used
end $$;

-- Whether this server's ICU takes a curly quote for a letter of its own, and not for a straight quote with an accent.
create or replace function levada.quotes_apart() returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return convert_from(decode('e2809961', 'hex'), 'UTF8') collate "und-x-icu" > '''b';
exception when undefined_object or untranslatable_character then
  return false; -- it has no ICU, or the encoding has no such quote
end $$;

-- What decides how a collation orders and lowercases text; locale.go judges it. The catalog's columns for that differ
-- between versions of Postgres, so its rows are read as JSON.
create or replace function levada.locale(collation_oid oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  c jsonb := (select to_jsonb(l) from pg_collation l where oid = collation_oid);
  prefix text := 'coll';
  name text;
  provider text;
  letters text;
begin
  if c is null then
    return null;
  elsif c->>'collprovider' = 'd' then
    select to_jsonb(d), 'dat' into c, prefix from pg_database d where datname = current_database();
  end if;
  name := coalesce(c->>(prefix || 'locale'), c->>(prefix || 'iculocale'));
  provider := coalesce(c->>'collprovider', c->>'datlocprovider');
  letters := coalesce(name, c->>(prefix || 'ctype'));
  return jsonb_build_object('provider', provider, 'order', coalesce(name, c->>(prefix || 'collate')), 'letters', letters,
      'rules', c->>(prefix || 'icurules'), 'encoding', getdatabaseencoding(),
      'quotesApart', levada.quotes_apart())
    || case when getdatabaseencoding() <> 'UTF8' or letters in ('C', 'POSIX') then '{}'
       when prefix = 'dat' or c->>'collnamespace' = '11' then levada.capitals(collation_oid)
       -- Any role may use a collation of pg_catalog, and all those of one library know the same capitals.
       else levada.capitals(coalesce(case provider
         when 'i' then to_regcollation('"und-x-icu"')::oid
         when 'b' then to_regcollation('pg_c_utf8')::oid
         else (select min(oid) from pg_collation where collnamespace = 11 and collctype = letters) end, collation_oid)) end;
end $$;

-- What a column or a domain adds to its type: a length, and a collation, which is named if different bytes can be equal.
create or replace function levada.modifiers(modifier int, collation_oid oid) returns jsonb
language sql stable set search_path = pg_catalog, pg_temp
return jsonb_strip_nulls(jsonb_build_object('modifier', nullif(modifier, -1),
  'locale', case when collation_oid <> 0 then levada.locale(collation_oid) end,
  'collation', (select collname from pg_collation where oid = collation_oid and not collisdeterministic),
  -- Text is in human order unless Postgres orders it by bytes, or lacks the collation that SQL would need to follow us.
  'collated', (
    select true from pg_collation c, pg_database d
    where c.oid = collation_oid and datname = current_database() and to_regcollation('"und-x-icu"') is not null
      and case when collprovider = 'd' then datlocprovider = 'i' or datlocprovider = 'c' and datcollate !~* '^(C|POSIX)([.]|$)'
          else collprovider = 'i' or collprovider = 'c' and collcollate !~* '^(C|POSIX)([.]|$)' end)));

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
      from pg_enum where enumtypid = type);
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
      'missing', case when atthasmissing then attmissingval::text end)))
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

-- Whether a migration has made the identity that Levada set useless: a generated column bars the whole row, or a primary
-- key has taken the place of the index. The relation then counts as having none, and is given another.
create or replace function levada.outdone(leaf oid) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (
    select from levada.identified where relation = leaf and identity = levada.identity_of(leaf) and case left(identity, 1)
      when 'f' then levada.bars_identity(leaf, null)
      when 'i' then exists (select from levada.keys(leaf) where indisprimary and identity <> concat('i', indkey)) end);
end $$;

-- Gives a replica identity to a relation that has none, but has a key on these columns. Without one, Postgres would
-- refuse the app's updates once the relation is published. The whole row is better than the key's index, which a
-- migration can drop, or outdo with a primary key.
create or replace function levada.set_identity(leaf oid, key text[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '1500ms' as $$
begin
  execute format('alter table %s replica identity %s', leaf::regclass, case
    when exists (select from levada.keys(leaf) where indisprimary) then 'default'
    when not levada.bars_identity(leaf, null) then 'full'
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
  content bytea;
begin
  begin
    foreach name in array tg_argv loop
      fields := fields || format('%L, case when num_nulls(%I) = 0 then format(''%%s'', %2$I) end', name, name);
    end loop;
    -- If the row has been changed again, as by another trigger, it is not found here, and that change sends its own.
    execute format('select convert_to(json_build_object(''leaf'', %s, ''values'', json_object(array[%s]))::text, ''UTF8'')
      from only %s where ctid = $1', tg_relid, array_to_string(fields, ', '), tg_relid::regclass)
    into content using new.ctid;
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

-- Whether the event triggers note each migration in its own transaction.
create or replace function levada.triggered() returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (select count(*) = 2 from pg_event_trigger where evtname in ('levada_ddl', 'levada_start') and evtenabled = 'A');
end $$;

-- Whether a superuser can keep them from firing, and leave no trace of that: by SET event_triggers = off.
create or replace function levada.avoidable() returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return current_setting('server_version_num')::int >= 170000;

-- Whether a migration may come with no note, so that the tailers call levada.vouch before each delivery.
create or replace function levada.polled(e levada.epoch) returns boolean
language sql stable set search_path = pg_catalog, pg_temp
return levada.avoidable() or not (e.footing->'triggered')::bool;

-- The relations that hold a table's rows: itself, or its partitions.
--
-- A partition can be written unseen while it is detached or unlogged, and that can be undone before anybody looks. But
-- it leaves a trace: a new row in pg_inherits, or a new file. An event trigger that fires notes SET UNLOGGED by itself.
create or replace function levada.leaves(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    with recursive tree(oid, links) as (
      select root, null::text
      union select inhrelid, concat(links, i.xmin, ' ') from pg_inherits i join tree on inhparent = tree.oid
      where not inhdetachpending)
    select coalesce(jsonb_agg(jsonb_build_object(
      'oid', c.oid::bigint,
      'name', format('%I.%I', n.nspname, c.relname),
      'logged', c.relkind = 'r' and c.relpersistence = 'p',
      'file', c.relfilenode::bigint,
      'trace', links,
      'unwatched', links is not null and (levada.avoidable() or not levada.triggered()),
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
    where c.relkind <> 'p');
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

-- The only trace of a partition that has come and gone is a dead row in pg_inherits, which the slot keeps until a tailer
-- is past it. No query can read that row, but Postgres counts the entries of an index that a scan passes. This returns a
-- text for each such row under these tables. An open ATTACH has one too, and may yet commit and be undone without
-- adding another, so the texts also change with the transactions that may be attaching: those that have locked the table
-- for a migration, and another relation exclusively.
create or replace function levada.ghosts(relations oid[]) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off set plan_cache_mode = force_generic_plan
  set enable_seqscan = off set enable_bitmapscan = off as $$
declare
  parent oid;
  unseen bigint;
  ghosts jsonb := '[]';
begin
  for parent in select oid from pg_class where oid = any (relations) and relkind = 'p' and not levada.triggered() order by 1 loop
    for scan in 1..2 loop -- the first strikes out the entries that no slot keeps, which a crash can bring back
      unseen := -pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass);
      unseen := unseen - (select count(*) from pg_inherits where inhparent = parent);
      unseen := unseen + pg_stat_get_xact_tuples_returned('pg_inherits_parent_index'::regclass);
      exit when unseen <= 0;
    end loop;
    continue when unseen <= 0;
    ghosts := ghosts || (
      select jsonb_agg(concat_ws(' ', parent, n, lockers) order by n) from generate_series(1, unseen) n, (
        select string_agg(virtualtransaction, ' ' order by virtualtransaction) from (
          select virtualtransaction from pg_locks
          where database = (select oid from pg_database where datname = current_database())
            and granted and pid is distinct from pg_backend_pid() and mode in ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
          group by 1 having bool_or(relation = parent) and bool_or(relation <> parent and mode = 'AccessExclusiveLock')) attaching
      ) l(lockers));
  end loop;
  return ghosts;
end $$;

-- Stands for the predicate of a partial index, which cannot be printed without locking the table.
create or replace function levada.predicate_hash(predicate text) returns text
language sql immutable set search_path = pg_catalog, pg_temp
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

-- Whether a column is in a foreign key, or in a unique index other than the primary key, perhaps inside an expression.
create or replace function levada.keyed(root oid, number smallint) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from pg_constraint where conrelid = root and contype = 'f' and number = any (conkey))
    or exists (select from pg_index where indrelid = root and indisunique and not indisprimary
               and (number = any (indkey[0:indnkeyatts - 1]) or indexprs::text like '%:varattno ' || number || ' %'));
end $$;

-- Whether a column's default takes the next value of a sequence.
create or replace function levada.serial(root oid, number smallint) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from pg_attrdef where (adrelid, adnum) = (root, number)
                 and adbin::text like '%:funcid ' || 'nextval'::regproc::oid || ' %');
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
  earlier jsonb := levada.earlier_keys((select note from levada.synced where name = of_name), (
    select jsonb_build_object('oid', root::bigint, 'columns', jsonb_agg(jsonb_build_object('name', attname, 'number', attnum)))
    from pg_attribute where attrelid = root and attnum > 0 and not attisdropped));
begin
  return (
    select names from levada.keys(root), lateral (
      select jsonb_agg(attname order by i) as names
      from generate_series(0, indnkeyatts - 1) i join pg_attribute on attrelid = root and attnum = indkey[i]) columns
    order by indisprimary desc, indisreplident desc,
      (select min(place) from jsonb_array_elements(earlier) with ordinality e(key, place) where key = names),
      indnkeyatts, indkey::int2[] limit 1);
end $$;

-- All that syncing a table assumes about the catalog.
create or replace function levada.table_shape(wanted jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return coalesce((
    select jsonb_build_object(
      'oid', c.oid::bigint,
      'kind', c.relkind,
      'catalog', pg_relation_filenode('pg_attribute')::bigint,
      'published', (
        select r.oid::bigint from pg_publication_rel r join pg_publication p on p.oid = prpubid
        where pubname = 'levada' and prrelid = c.oid and prqual is null and prattrs is null),
      'columns', (
        select jsonb_agg(jsonb_build_object(
          'name', attname, 'number', attnum, 'oid', atttypid::bigint,
          'type', levada.type_shape(atttypid) || levada.modifiers(atttypmod, attcollation),
          'keyed', levada.keyed(attrelid, attnum), 'serial', attidentity <> '' or levada.serial(attrelid, attnum),
          'always', attidentity = 'a', 'nullable', levada.nullable(attrelid, attnum, attnotnull),
          'generated', attgenerated <> '', 'virtual', attgenerated = 'v',
          'sources', case when attgenerated <> '' then levada.sources(attrelid, attnum) end) order by attnum)
        from pg_attribute where attrelid = c.oid and attnum > 0 and not attisdropped),
      'key', levada.key_of(c.oid, wanted->>'name'),
      'indexes', levada.indexes(c.oid),
      'relations', levada.relations(c.oid),
      'ghosts', case when c.relkind = 'p' then levada.ghosts(array(
        select jsonb_array_elements_text(levada.relations(c.oid))::oid)) else '[]' end,
      'leaves', levada.leaves(c.oid))
    from pg_namespace n join pg_class c on c.relnamespace = n.oid
    where n.nspname = (wanted->>'namespace')::name and c.relname = (wanted->>'relation')::name), '{}');
end $$;

-- The relations that a shape was read from: those of levada.relations, and the composite types and enums inside its columns.
create or replace function levada.depended_on(shape jsonb) returns oid[]
language sql immutable set search_path = pg_catalog, pg_temp
return array(
  select r::text::oid from jsonb_path_query(shape, '$.relations[*]') r
  union select r::text::oid from jsonb_path_query(shape, '$.columns.**.relation ? (@ != null)') r order by 1);

-- By hash. Unlike the functions above, this locks the table.
create or replace function levada.predicates(root oid) returns jsonb
language sql stable set search_path = pg_catalog, pg_temp set datestyle = 'ISO' set timezone = 'UTC'
  set standard_conforming_strings = on set extra_float_digits = 1
return (select jsonb_object_agg(levada.predicate_hash(indpred::text), pg_get_expr(indpred, indrelid))
        from pg_index where indrelid = root and indpred is not null);

-- Null if the table is locked, as it is by the next migration of a run.
create or replace function levada.predicates_at_once(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp set lock_timeout = '20ms' as $$
begin
  return coalesce(levada.predicates(root), '{}');
exception when lock_not_available then
  return null;
end $$;

-- Keeps levada.vouched still until the commit, and returns it. Every delivery waits meanwhile.
create or replace function levada.lock_vouched() returns bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform pg_advisory_xact_lock(x'6c65766164610004'::bigint);
  return coalesce((select last_value from levada.vouched), 0);
end $$;

-- Needs that lock. On a promoted standby an unlogged sequence can be a page of zeros, which Postgres will not set.
create or replace function levada.set_vouched(upto bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not exists (select from levada.vouched) then
    drop sequence levada.vouched;
    create unlogged sequence levada.vouched minvalue 0;
  end if;
  perform setval('levada.vouched', upto);
end $$;

-- The columns of a note's shape that are kept from clients, by the name that they have or by one that they had.
create or replace function levada.withheld(note jsonb) returns setof jsonb
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select c from jsonb_path_query(note, '$.shape.columns[*]') c
  where note->'wanted'->'exclude' ? (c->>'name') or note->'renamed' ? (c->>'name')
$$;

-- If an excluded column has gone, with its table or alone, any new column may have taken over its values. Until the table
-- again has every excluded name, only the columns that were synced before are cleared. It is null if all are.
create or replace function levada.cleared(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return case
  when jsonb_path_query_array(shape, '$.columns[*].name') @> coalesce(note->'wanted'->'exclude', '[]') then null
  when note->'cleared' <> 'null' then note->'cleared'
  when exists (
    select from levada.withheld(note) c where note->'shape'->'oid' is distinct from shape->'oid'
      or not shape->'columns' @> jsonb_build_array(jsonb_build_object('number', c->'number')))
  then jsonb_path_query_array(note, '$.shape.columns[*].name') - array(select c->>'name' from levada.withheld(note) c) end;

-- The names that a table's excluded columns have, or may have, in its next shape. A column is followed by its number,
-- unless the table is another or may have been restored, which leaves its names in their order and can lower the numbers.
-- Another table may also have brought back a dropped column that was excluded, or left out of a list that has since gone.
drop function if exists levada.renamed;
create function levada.renamed(note jsonb, shape jsonb, cleared jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return case when not shape ? 'columns' then note->'renamed' else (
  select jsonb_agg(later->'name') from jsonb_path_query(shape, '$.columns[*]') later
  where (note->'wanted'->'exclude' ? (later->>'name')) is not true and (not cleared ? (later->>'name') or case
    when note->'shape'->'oid' = shape->'oid'
      and (jsonb_path_query_array(note, '$.shape.columns[*].name') <> jsonb_path_query_array(shape, '$.columns[*].name')
        or note->'shape'->'columns'->-1->'number' < shape->'columns'->-1->'number')
    then later->'number' in (select c->'number' from levada.withheld(note) c)
    else note->'renamed' ? (later->>'name') end
    or (note->'dropped' ? (later->>'name') or note->'unlisted' ? (later->>'name') and not note->'wanted' ? 'columns')
      and note->'shape'->'oid' is distinct from shape->'oid')) end;

-- The names that have been excluded, and that a table's next shape lacks. A backup may still have those columns.
create or replace function levada.dropped(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return (
  select jsonb_agg(distinct name)
  from unnest(array[note->'dropped', note->'renamed', note->'wanted'->'exclude']) names,
    jsonb_path_query(names, '$[*] ? (@ != null)') name
  where not jsonb_path_query_array(shape, '$.columns[*].name') @> name);

-- The same for the names that a list of columns has left out. A table that is away has not lost those, nor does a rename lose one.
create or replace function levada.unlisted(note jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return (
  select jsonb_agg(distinct name) from (
    select jsonb_path_query(note, '$.unlisted[*] ? (@ != null)')
    union all select c->'name' from jsonb_path_query(note, '$.shape.columns[*]') c
    where shape ? 'columns' and not note->'wanted'->'columns' @> (c->'name')
      and not shape @> jsonb_build_object('oid', note->'shape'->'oid',
        'columns', jsonb_build_array(jsonb_build_object('number', c->'number')))) names(name)
  where not jsonb_path_query_array(shape, '$.columns[*].name') @> name);

-- For each column family with a read rule that is still wanted as it was, the other names that its values have in the
-- table's next shape. Its columns are followed as excluded ones are. So is a column that was computed from them, and no longer is.
create or replace function levada.strayed(note jsonb, wanted jsonb, shape jsonb) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select jsonb_agg(jsonb_build_object('family', family, 'names', names))
  from jsonb_path_query(note, '$.wanted.rules.families[*] ? (exists(@.read)).columns') family,
    levada.renamed(note - '{dropped,unlisted}'::text[] || jsonb_build_object('wanted', jsonb_build_object('exclude', family), 'renamed',
      coalesce((select s->'names' from jsonb_path_query(note, '$.strayed[*]') s
        where s->'family' = family), '[]') || (
        select coalesce(jsonb_agg(c->'name'), '[]') from jsonb_path_query(note, '$.shape.columns[*]') c
        where c->'sources' ?| array(select jsonb_array_elements_text(family))
          and not jsonb_path_query_array(note, '$.wanted.rules.families[*].columns[*]') ? (c->>'name')
          and shape->'columns' @> jsonb_build_array(jsonb_build_object('number', c->'number', 'generated', false)))),
      shape, null) names
  where names <> 'null' and family in (select jsonb_path_query(wanted, '$.rules.families[*] ? (exists(@.read)).columns'))
$$;

-- A shape without its indexes, and without one field of each leaf. A file is kept if it may hide an unlogged load.
create or replace function levada.shape_without(shape jsonb, field text) returns jsonb
language sql immutable set search_path = pg_catalog, pg_temp
return shape - array['catalog', 'ghosts', 'indexes', 'relations'] || jsonb_build_object('leaves', (
  select jsonb_agg(case when field = 'file' and (leaf->'unwatched')::bool then leaf else leaf - field end order by place)
  from jsonb_array_elements(shape->'leaves') with ordinality l(leaf, place)));

-- Whether a change of shape may have changed the table's rows, so that it matters at which commit that was. A new file
-- alone, as from TRUNCATE or VACUUM FULL, has not. Nor have new rows in pg_attribute alone, as from a GRANT,
-- or fewer ghosts.
create or replace function levada.migrated(was jsonb, now jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp
return coalesce(not was->'ghosts' @> (now->'ghosts'), false)
  or was <> now and levada.shape_without(was, 'file') <> levada.shape_without(now, 'file')
  and (levada.shape_without(was, 'cells') <> levada.shape_without(now, 'cells')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.trace') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.trace')
    or jsonb_path_query_array(was, '$.leaves[*].cells.*.missing') <> jsonb_path_query_array(now, '$.leaves[*].cells.*.missing'));

-- Writes a table's next note. It is exact if whatever changed in the catalog did so in this very transaction.
create or replace function levada.renote(of_name text, changes jsonb, exact boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  since bigint; -- null if it cannot be late
  last jsonb;
  was jsonb;
  shape jsonb;
  predicates jsonb;
  cleared jsonb;
  renamed jsonb;
  known jsonb; -- the last shape that had columns, since the table may have had another name for a while
  late boolean;
begin
  select levada.lock_vouched() into since from levada.epoch e where levada.polled(e) and not exact;
  -- A trigger's note, which we may be about to wait for, could take in a change that came before its own migration.
  late := since is not null and (
    select levada.migrated(note->'shape', levada.table_shape(note->'wanted')) from levada.synced where name = of_name);
  select note, note || changes into strict last, was from levada.synced where name = of_name for no key update;
  -- Only now, since whoever had the lock may have changed it; and all in one snapshot.
  with seen as (delete from levada.unnoted where name = of_name)
  select now, late or since is not null and levada.migrated(last->'shape', levada.table_shape(last->'wanted'))
  into shape, late from levada.table_shape(was->'wanted') now;
  -- Whoever has locked the table may be waiting for the note's row, so to wait for the table could be a deadlock.
  predicates := levada.predicates_at_once((shape->>'oid')::oid);
  known := coalesce(nullif(last->'shape', '{}'), last->'known');
  if was->'wanted'->'exclude' is not distinct from last->'wanted'->'exclude' then
    cleared := levada.cleared(last || jsonb_build_object('shape', known), shape);
    renamed := levada.renamed(last || jsonb_build_object('shape', known), shape, cleared);
  end if;
  update levada.synced set note = was || jsonb_build_object(
    'number', coalesce((was->>'number')::bigint, 0) + 1, 'at', extract(epoch from clock_timestamp())::bigint,
    'writer', pg_current_xact_id()::text::bigint,
    'shape', shape, 'exact', exact, 'cleared', cleared, 'renamed', renamed, 'known', case when shape = '{}' then known end,
    'earlier_keys', levada.earlier_keys(last, shape),
    'dropped', levada.dropped(last, shape), 'unlisted', levada.unlisted(last || jsonb_build_object('shape', known), shape),
    'strayed', levada.strayed(last || jsonb_build_object('shape', known), was->'wanted', shape),
    'predicates', coalesce(predicates, was->'predicates'), 'hurried', predicates is null,
    'rewritten', (
      select jsonb_agg(file) from jsonb_path_query(last, '$.shape.leaves[*].file') file
      where exact and file::text = any (string_to_array(current_setting('levada.rewritten', true), ' '))),
    'empty', (
      select jsonb_agg(leaf->'oid') from jsonb_array_elements(shape->'leaves') leaf
      where case when exact and not was->'shape'->'leaves' @> jsonb_build_array(jsonb_build_object('oid', leaf->'oid'))
            then pg_relation_size((leaf->>'oid')::oid) = 0 end))
  where name = of_name;
  if levada.depended_on(last->'shape') <> levada.depended_on(shape) then
    delete from levada.watched where name = of_name;
    insert into levada.watched select unnest(levada.depended_on(shape)), of_name;
  end if;
  insert into levada.late
  select pg_current_wal_insert_lsn() - '0/0', since, name, note from levada.synced where name = of_name and late;
  insert into levada.ended (reason)
  select 'Postgres crashed or failed over around a migration that no event trigger had noted' where late and since = 0;
end $$;

-- Notes every table whose catalog has changed, in whatever transaction.
create or replace function levada.note() returns void
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  t record;
begin
  for t in
    select name, levada.migrated(note->'shape', now) and not exists (
      select from levada.unnoted u where u.name = s.name and not levada.migrated(u.shape, now) and u.shape is not null) urgent
    from levada.synced s, levada.table_shape(note->'wanted') now
    where now <> note->'shape'
    order by name
  loop
    -- Every delivery would wait with us for an open migration, so we wait only if the table is served with rows that
    -- may be wrong: not for a lesser change, nor for a migration that has hidden its table from its own commit.
    perform levada.lock_vouched() from levada.epoch e where levada.polled(e);
    perform from levada.synced where name = t.name for no key update skip locked;
    perform levada.renote(t.name, '{}', false) where found or t.urgent;
  end loop;
end $$;

-- The xmin and xmax of each catalog row that bears on the rows of these relations and enums. With no settings of its
-- own, it is planned as a part of its caller's query, under that caller's search path.
create or replace function levada.catalog_rows(watched oid[]) returns table (made xid, replaced xid)
language sql stable as $$
  select xmin, xmax from pg_class where oid = any (watched)
  union all select xmin, xmax from pg_attribute where attrelid = any (watched) and attnum > 0
  union all select xmin, xmax from pg_index where indrelid = any (watched)
  union all select xmin, xmax from pg_trigger where tgrelid = any (watched)
  union all select xmin, xmax from pg_inherits where inhparent = any (watched)
  union all select xmin, xmax from pg_publication_rel where prrelid = any (watched)
  union all select xmin, xmax from pg_enum where enumtypid = any (watched);
$$;

-- Changes whenever a note does, or one of those rows, or their ghosts, or any enum.
create or replace function levada.stamp(watched oid[]) returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off
  set plan_cache_mode = force_generic_plan set enable_seqscan = off as $$
begin
  return (select sum(made::text::bigint) + hashtext(levada.ghosts(watched)::text) from (
    select xmin from levada.synced
    union all select made from levada.catalog_rows(watched)
    union all select xmin from pg_enum) catalog(made));
end $$;

-- The processes that have such a lock as a migration of these relations, or of a type, takes.
create or replace function levada.migrating(watched oid[]) returns setof int
language sql set search_path = pg_catalog, pg_temp as $$
  select pid from pg_locks where mode not in ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
    and (locktype = 'relation' and (relation = any (watched) or watched is null) or classid = 'pg_type'::regclass)
$$;

-- The transactions that may be migrations of these relations, and whose commits are in the WAL but wait for a standby.
-- One that has changed no published row is not in the stream.
create or replace function levada.committing(watched oid[]) returns oid[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return case when current_setting('synchronous_standby_names') <> '' then array(
    select backend_xid::text::oid from pg_stat_activity
    where wait_event = 'SyncRep' and datname = current_database() and backend_xid is not null
      and pid in (select levada.migrating(watched))) end;
end $$;

-- We may not see what another role's migration waits for. While there is one, this transaction waits for the standbys
-- at the strictest level, and Postgres releases every earlier commit first. It is no transaction of the stream's.
create or replace function levada.outwait_hidden(watched oid[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if exists (
    select from pg_stat_activity where backend_start is null and usesysid is not null and datname = current_database()
      and backend_xid is not null and pid in (select levada.migrating(watched)))
  then
    perform set_config('synchronous_commit', 'remote_apply', true), pg_current_xact_id(),
      pg_logical_emit_message(false, 'levada.barrier', '');
  end if;
end $$;

-- Notes every migration that these transactions may have followed, and then lets commits up to a position be delivered.
-- If the stamp has changed it returns all late notes, and the stamp and the relations for the next call.
-- If it had to make a note it vouches for nothing, and returns a stamp of 0 to be called again.
create or replace function levada.vouch(upto bigint, xids oid[], inout stamp bigint, inout watched oid[], out late jsonb)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  reached bigint;
begin
  -- A commit can be streamed before a snapshot shows it, and it may be the migration's own. Its id lacks the high bits.
  xids := xids || levada.committing(watched);
  while exists (
    select from pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next, unnest(xids) xid
    where not pg_visible_in_snapshot((next + ((xid::bigint - next) << 32 >> 32))::text::xid8, now))
  loop
    perform pg_sleep(0.001);
  end loop;
  reached := levada.lock_vouched();
  if reached = 0 then -- anything so far may have been delivered before the crash; what follows has yet to be looked at
    upto := pg_current_wal_insert_lsn() - '0/0';
  end if;
  if levada.stamp(watched) is distinct from stamp then
    with recursive tree(oid) as (
      select relation from levada.watched join pg_class c on c.oid = relation and relkind not in ('i', 'I')
      union select inhrelid from pg_inherits join tree on inhparent = tree.oid)
    select oids, levada.stamp(oids) into watched, stamp from (select array_agg(oid) from tree) t(oids);
    perform levada.note();
    if pg_current_xact_id_if_assigned() is not null then -- a rollback would undo the note, but not the sequence's move
      stamp := 0;
      return;
    end if;
    select coalesce(jsonb_agg(l order by noted), '[]') into late from levada.late l;
  end if;
  perform levada.set_vouched(greatest(reached, upto));
end $$;

-- Tells this database from any that is made from a dump of it.
create or replace function levada.place() returns text
language sql stable set search_path = pg_catalog, pg_temp
return (select system_identifier || ' ' || oid from pg_control_system(), pg_database where datname = current_database());

-- Stores a configuration, and returns the names of the tables for which it is another. One that is only being
-- stored again keeps the time at which it was applied.
drop function if exists levada.want(jsonb);
create or replace function levada.want(tables jsonb, applied_at bigint default null) returns setof text
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  t record;
begin
  perform from levada.meta for no key update; -- or two at once could leave a mixture
  update levada.applied set at = coalesce(applied_at, greatest(at + 1, extract(epoch from clock_timestamp()) * 1e6))
  returning at into applied_at;
  insert into levada.synced select wanted->>'name', '{"wanted": null}' from jsonb_array_elements(tables) wanted
  on conflict do nothing;
  begin -- An open migration is waited for here, and not later, when every delivery would wait too.
    perform from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name
    where note->'wanted' <> coalesce(wanted, 'null') order by name for no key update of synced;
    raise sqlstate 'LV003'; -- which lets go of the rows, since levada.lock_vouched must come first
  exception when sqlstate 'LV003' then
  end;
  for t in
    select name, wanted from levada.synced left join jsonb_array_elements(tables) wanted on wanted->>'name' = name
    where note->'wanted' <> coalesce(wanted, 'null') order by name
  loop
    perform levada.renote(t.name, jsonb_build_object('wanted', t.wanted), false);
    return next t.name;
  end loop;
  if found then
    update levada.meta set applied = left(encode(sha256(convert_to(tables::text, 'UTF8')), 'hex'), 20);
    perform levada.renote('levada.ledger',
      jsonb_build_object('applied', applied, 'appliedAt', applied_at, 'appliedIn', levada.place()), false)
    from levada.meta;
  end if;
end $$;

-- What every note rests on: an epoch ends when this changes.
create or replace function levada.footing() returns jsonb
language sql stable set search_path = pg_catalog, pg_temp
return jsonb_build_object(
  'triggered', levada.triggered(),
  'enabled', ( -- by which transactions, since a trigger can be turned off for a migration and on again
    select jsonb_agg(xmin::text order by evtname) from pg_event_trigger
    where evtname in ('levada_ddl', 'levada_start') and levada.triggered()),
  'publication', (
    select jsonb_build_array(p.oid, p.xmin::text, (
      select jsonb_agg(r.oid order by r.oid) from pg_publication_rel r
      join pg_class c on c.oid = prrelid join pg_namespace n on n.oid = relnamespace
      where prpubid = p.oid and nspname = 'levada'))
    from pg_publication p where pubname = 'levada'));

-- Why the epoch is over, or null.
create or replace function levada.drift(e levada.epoch) returns text
language sql stable set search_path = pg_catalog, pg_temp
return case when levada.footing() <> e.footing then 'the publication or the event trigger changed' end;

-- Follows a dump that was restored in place and has left the ledger alone, and lets writes go on. The event trigger has
-- seen that restore, unless the dump began by dropping the trigger and the publication.
--
-- The ledger has writes that the database lacks if the dump has replaced a table that clients have written, or every
-- synced table. A new secret then expires every client id, as a new installation's would. To replace a partition counts.
-- A table that is simply gone may have been retired, and does not count if the event trigger would see a dump make it.
create or replace function levada.end_restore() returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  watched boolean := exists ( -- by the event trigger, all through the epoch
    select from levada.epoch where levada.triggered() and footing->'enabled' = levada.footing()->'enabled');
  lost boolean;
begin
  perform from levada.meta where restoring is not null or not watched and exists (
    select from levada.epoch where footing->'publication'->0 is distinct from levada.footing()->'publication'->0)
  for no key update;
  if not found then
    return;
  end if;
  with tables as ( -- as the epoch last had them
    select name, (entry->'Note'->'Shape'->>'OID')::oid <> coalesce(
        (levada.table_shape(entry->'Note'->'Wanted')->>'oid')::oid, case when not watched then 0 end)
      or exists (
        select from jsonb_path_query(entry, '$.Note.Shape.Leaves[*]') leaf, parse_ident(leaf->>'Name') part
        join pg_namespace n on nspname = part[1] join pg_class c on (relnamespace, relname) = (n.oid, part[2]::name)
        where c.oid <> (leaf->>'OID')::oid) as replaced
    from jsonb_each((select state::jsonb->'Entries' from levada.revision order by version desc limit 1)) e(name, entry)
    where entry->'Note'->'Wanted' <> 'null')
  select (bool_or(replaced and name in (table levada.written)) or bool_and(replaced))
    and not (select replaced from tables where name = 'levada.ledger')
  into lost from tables where name <> 'levada.ledger';
  update levada.meta set restoring = null,
    secret = case when lost then sha256(secret || uuid_send(gen_random_uuid()) || uuid_send(gen_random_uuid())) else secret end;
  delete from levada.written where lost;
end $$;

-- How many bytes Postgres prints for a value. It cannot print a jsonb that would take over 1 GB, which counts as that.
-- So does a text that it cannot convert to UTF-8.
create or replace function levada.printed_bytes(value anyelement) returns bigint
language plpgsql stable strict as $$
begin
  return pg_catalog.length(pg_catalog.convert_to(pg_catalog.format('%s', value), 'UTF8'));
exception when program_limit_exceeded or internal_error or character_not_in_repertoire or untranslatable_character then
  return 1 << 30;
end $$;

-- Ends a fill's statement at a row that has a value which is too long, if a column is named.
create or replace function levada.passable(oversized text, key text[], made xid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if oversized is not null then
    raise using errcode = 'LV002', message = jsonb_build_object('column', oversized, 'key', key, 'xmin', made::text);
  end if;
  return true;
end $$;

-- SQL for each column of a key: its value in the row t, the same from the texts in $1, and its operators. These name their
-- schema, which for an extension's type is one where others may create objects. A domain may lack the operators of its
-- base type, and a varchar has those of text.
create or replace function levada.key_parts(root oid, key_columns text[])
returns table (place bigint, own text, given text, equals text, exceeds text)
language sql stable set search_path = pg_catalog, pg_temp as $$
  with recursive typed(place, name, type) as (
    select place, attname, atttypid from unnest(key_columns) with ordinality k(name, place)
    join pg_attribute on (attrelid, attname) = (root, k.name::name)
    union all select place, name, typbasetype from typed join pg_type on oid = type and typtype = 'd')
  select place, format('t.%I::%I.%I', name, nspname, typname), format('$1[%s]::%I.%I', place, nspname, typname),
    format(' operator(%s.=) ', home), format(' operator(%s.>) ', home)
  from typed join pg_type t on t.oid = coalesce(nullif(type, 'varchar'::regtype), 'text'::regtype) and typtype <> 'd'
  join pg_namespace n on n.oid = typnamespace, coalesce((
    select oprnamespace::regnamespace::text from pg_opclass
    join pg_amop on (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, t.oid, t.oid, 5)
    join pg_operator o on o.oid = amopopr
    where opcdefault and opcintype = t.oid and opcmethod = (select oid from pg_am where amname = 'btree')), 'pg_catalog') home
$$;

-- SQL for a table's first keys after the one in $1, or from its start, as columns k1, k2 and so on. A comparison of rows
-- would find all its operators in one schema. So each column has a scan of its own, in which those before it are fixed.
create or replace function levada.next_keys(root oid, key_columns text[], from_start boolean, most int) returns text
language sql stable set search_path = pg_catalog, pg_temp as $$
  with parts as (select * from levada.key_parts(root, key_columns)),
  conditions(condition) as (
    select 'true' where from_start
    union all select concat_ws(' and ', (
      select string_agg(own || equals || given, ' and ') from parts where place < p.place), own || exceeds || given)
    from parts p where not from_start)
  select string_agg(format('(select %s from %s t where %s order by %s limit %s)', list, root::regclass, condition, names, most),
    ' union all ') || case when count(*) > 1 then format(' order by %s limit %s', names, most) else '' end
  from conditions, (
    select string_agg(own || ' k' || place, ', ' order by place), string_agg('k' || place, ', ' order by place) from parts
  ) p(list, names) group by names
$$;

-- Puts the next rows of a table in the WAL, and those that were missed. They stay locked until the commit, so the
-- stream has them as they are at exactly that version. It is all one statement: a caller that freezes holds no lock.
-- The keys are chosen before locking, because a row that we wait for may come back under another key.
-- oversize is SQL for the name of a column that is too long in the row t. Such a row is returned as the obstacle, and
-- is not read again until it has changed.
drop function if exists levada.fill_next;
create function levada.fill_next(
  of_epoch text, of_birth bigint, of_name text, root oid, select_list text, key_columns text[], most int,
  oversize text, out taken int, out bytes int, out at_end boolean, out wal numeric, out obstacle jsonb)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  progress levada.fill;
  texts text; -- SQL for the key of the row t, as text
  is_given text; -- for whether that key is the one in $1
  is_chosen text; -- or that of k, a row of levada.next_keys
  chosen text; -- for the key of k
  chosen_texts text;
  source text;
  made text;
  bound text[];
  chunk bytea;
  more bytea;
  straggler text[];
begin
  select string_agg(own || '::text', ', ' order by place), string_agg(own || equals || given, ' and '),
    string_agg(own || equals || 'k.k' || place, ' and '), string_agg('k.k' || place, ', ' order by place),
    string_agg('k.k' || place || '::text', ', ' order by place)
  into texts, is_given, is_chosen, chosen, chosen_texts from levada.key_parts(root, key_columns);
  source := format('select case when levada.passable(%s, array[%s], t.xmin) then record_send(row(%s)) end r from %s t',
    oversize, texts, select_list, root::regclass);
  select 0, 0, false, 0 into taken, bytes, at_end, wal;
  select f.obstacle into obstacle from levada.fill f where (epoch, birth) = (of_epoch, of_birth);
  if obstacle is not null then
    execute format('select t.xmin::text from %s t where %s', root::regclass, is_given)
    into made using array(select jsonb_array_elements_text(obstacle->'key'));
    if obstacle->>'xmin' = made then
      return;
    elsif obstacle->>'column' = '' then -- copies have meanwhile left out every row that is too long as a whole
      update levada.fill set after = null, ended = false where (epoch, birth) = (of_epoch, of_birth);
    end if;
    obstacle := null;
  end if;
  insert into levada.fill as f (epoch, birth, name) values (of_epoch, of_birth, of_name)
  on conflict (epoch, birth) do update set obstacle = null returning * into progress;
  begin
    if not progress.ended then
      execute format('with k as (%s) select (select array[%s] from k order by %s offset %s limit 1), string_agg(r, %L), count(*)
        from (%s join k on %s for share of t) t', levada.next_keys(root, key_columns, progress.after is null, most),
        chosen_texts, chosen, most - 1, '', source, is_chosen)
      into bound, chunk, taken using progress.after;
      update levada.fill set after = bound, ended = bound is null, rows = rows + taken
      where (epoch, birth) = (of_epoch, of_birth) returning * into progress;
    end if;
    chunk := coalesce(chunk, '');
    for straggler in
      delete from levada.missed where id in (select id from levada.missed where birth = of_birth limit most) returning key
    loop
      execute format('%s where %s for share', source, is_given) into more using straggler;
      chunk := chunk || coalesce(more, '');
    end loop;
  exception when sqlstate 'LV002' then
    update levada.fill f set obstacle = sqlerrm::jsonb || jsonb_build_object(
      'table', of_name, 'converted', getdatabaseencoding() <> 'UTF8')
    where (epoch, birth) = (of_epoch, of_birth) returning f.obstacle into obstacle;
    return;
  end;
  if most > 1 and length(chunk) > 32 << 20 then -- the caller asks for half as many
    raise program_limit_exceeded using message = format('%s rows are too long for one chunk', taken);
  end if;
  bytes := length(chunk);
  at_end := progress.ended;
  wal := pg_logical_emit_message(true, format('levada.fill %s %s', of_epoch, of_birth), chunk) - '0/0';
end $$;
