-- Everything that Levada's upstream keeps in Postgres, apart from the publication and the slot.
-- It runs again whenever installVersion rises, so each statement must be repeatable.

create schema if not exists levada;

create table if not exists levada.meta (
  one      boolean primary key default true check (one),
  version  int not null,
  database text not null, -- names this database through restores and failovers
  secret   bytea not null
);

create table if not exists levada.ledger (
  client   text primary key,
  last     bigint not null,
  rejected jsonb not null default '[]',
  touched  timestamptz not null default now()
);

create table if not exists levada.epoch (
  one         boolean primary key default true check (one),
  id          text, -- null while its slot is being made
  system_id   text not null,
  timeline    int not null,
  slot        text not null,
  synchronous boolean not null default false, -- commits are held back until a standby has them
  tables      jsonb not null, -- as configured
  shape       jsonb not null, -- levada.shape(tables)
  storage     jsonb not null, -- levada.storage(shape)
  schema      jsonb not null
);

delete from levada.epoch; -- its shape was made by the functions that this file replaces

-- A row here ends the epoch. The table is published, so the stream stops at exactly the commit that adds one.
create table if not exists levada.ended (
  id     uuid primary key default gen_random_uuid(),
  reason text not null
);

-- The functions that describe tables read only catalog rows, never the catalog caches, so that they answer for the
-- caller's snapshot. They take no locks on the app's tables.

create or replace function levada.type_shape(type oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  t pg_type;
begin
  select * into t from pg_type where oid = type;
  if t.typtype = 'd' then
    return levada.type_shape(t.typbasetype);
  elsif t.typtype = 'e' then
    return jsonb_build_object('name', t.typname, 'enum', true,
      'labels', (select jsonb_agg(enumlabel order by enumsortorder) from pg_enum where enumtypid = type));
  elsif t.typsend = 'array_send'::regproc then
    return jsonb_build_object('name', t.typname, 'elem', levada.type_shape(t.typelem));
  end if;
  return jsonb_build_object('name', t.typname, 'base', t.typtype = 'b');
end $$;

-- The relations that hold a table's rows: itself, or its partitions.
create or replace function levada.leaves(root oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    with recursive tree(oid) as (
      select root union select inhrelid from pg_inherits join tree on inhparent = tree.oid where not inhdetachpending)
    select coalesce(jsonb_agg(jsonb_build_object(
      'oid', c.oid::bigint,
      'name', format('%I.%I', n.nspname, c.relname),
      'logged', c.relkind = 'r' and c.relpersistence = 'p',
      'full', c.relreplident = 'f',
      'identity', (
        select jsonb_agg(attname order by attname) from pg_index
        join pg_attribute on attrelid = indrelid and attnum = any (indkey[0:indnkeyatts - 1])
        where indrelid = c.oid and indimmediate
          and case c.relreplident when 'd' then indisprimary when 'i' then indisreplident end)
    ) order by c.oid), '[]')
    from tree join pg_class c using (oid) join pg_namespace n on n.oid = c.relnamespace
    where c.relkind <> 'p');
end $$;

-- Stands for the predicate of a partial index, which cannot be printed without locking the table.
create or replace function levada.predicate_hash(predicate text) returns text
language sql immutable set search_path = pg_catalog, pg_temp
return encode(sha256(convert_to(regexp_replace(predicate, ' :location -?[0-9]+', '', 'g'), 'UTF8')), 'hex');

-- A table's distinct b-tree indexes, each cut before its first expression or unsynced column.
create or replace function levada.indexes(root oid, synced smallint[]) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select jsonb_agg(distinct jsonb_build_object('order', sorts, 'predicate', levada.predicate_hash(indpred::text)))
    from pg_index
    join pg_class c on c.oid = indexrelid
    join pg_am on pg_am.oid = c.relam and amname = 'btree'
    cross join lateral (
      select jsonb_agg(jsonb_build_object('column', attname, 'desc', indoption[i] & 1 = 1) order by i) as sorts
      from generate_series(0, indnkeyatts - 1) i join pg_attribute on attrelid = root and attnum = indkey[i]
      where indkey[0:i] <@ synced) s
    where indrelid = root and indisvalid and sorts is not null);
end $$;

-- All that an epoch assumes about the catalog, and nothing else: an epoch ends when this changes.
create or replace function levada.shape(tables jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return jsonb_build_object(
    'triggered', exists (select from pg_event_trigger where evtname = 'levada_ddl' and evtenabled = 'A'),
    'publication', (
      select jsonb_build_array(p.oid, p.xmin::text,
        (select jsonb_agg(r.oid order by r.oid) from pg_publication_rel r where prpubid = p.oid))
      from pg_publication p where pubname = 'levada'),
    'tables', (
      select jsonb_agg(jsonb_build_object(
        'oid', c.oid::bigint,
        'kind', c.relkind,
        'columns', a.columns,
        'key', (
          select (select jsonb_agg(attname order by i) from generate_series(0, indnkeyatts - 1) i
                  join pg_attribute on attrelid = c.oid and attnum = indkey[i])
          from pg_index where indrelid = c.oid and indimmediate and (indisprimary or indisreplident)
          order by indisprimary desc limit 1),
        'indexes', levada.indexes(c.oid, a.numbers),
        'leaves', levada.leaves(c.oid)
      ) order by place)
      from jsonb_array_elements(tables) with ordinality t(wanted, place)
      left join pg_namespace n on n.nspname = (wanted->>'namespace')::name
      left join pg_class c on c.relnamespace = n.oid and c.relname = (wanted->>'relation')::name
      cross join lateral (
        select array_agg(attnum) as numbers, jsonb_agg(jsonb_build_object(
          'name', attname, 'number', attnum, 'oid', atttypid::bigint, 'type', levada.type_shape(atttypid),
          'nullable', not attnotnull, 'generated', attgenerated <> '') order by attnum) as columns
        from pg_attribute
        where attrelid = c.oid and attnum > 0 and not attisdropped
          and coalesce(wanted->'columns' ? attname::text, true)) a));
end $$;

-- For each leaf, its file, and the transactions that last altered its synced columns. ALTER COLUMN ... USING can
-- change every value and leave the shape alone, but it changes both of these. TRUNCATE, VACUUM FULL and SET DEFAULT
-- change only one.
create or replace function levada.storage(shape jsonb) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return (
    select jsonb_object_agg(leaf->>'name', jsonb_build_object(
      'file', (select relfilenode from pg_class where oid = (leaf->>'oid')::oid),
      'altered', (
        select jsonb_agg(a.xmin::text order by attnum) from pg_attribute a
        where attrelid = (leaf->>'oid')::oid
          and t->'columns' @> jsonb_build_array(jsonb_build_object('name', attname)))))
    from jsonb_array_elements(shape->'tables') t, jsonb_array_elements(t->'leaves') leaf);
end $$;

-- Why the catalog no longer fits the epoch, or null.
create or replace function levada.drift(e levada.epoch) returns text
language plpgsql stable set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  shape jsonb := levada.shape(e.tables);
begin
  if shape <> e.shape then
    return coalesce((
      select format('the definition of %s changed', string_agg(e.tables->i->>'name', ', '))
      from generate_series(0, jsonb_array_length(e.tables) - 1) i
      where shape->'tables'->i <> e.shape->'tables'->i having count(*) > 0),
      'the publication or the event trigger changed');
  end if;
  return (
    select format('%s was rewritten', min(key)) from jsonb_each(levada.storage(shape))
    where value->'file' <> e.storage->key->'file' and value->'altered' <> e.storage->key->'altered'
    having count(*) > 0);
end $$;

create or replace function levada.after_ddl() returns event_trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
  if (select bool_and(schema_name is not distinct from 'pg_temp') from pg_event_trigger_ddl_commands()) then
    return;
  end if;
  insert into levada.ended (reason)
  select reason from levada.epoch e, levada.drift(e) reason
  where reason is not null and not exists (select from levada.ended);
exception when others then
  -- The app's migration must not fail for our sake. The tailer also compares the catalog at an interval.
  raise warning 'levada could not check this schema change: %', sqlerrm;
end $$;

do $$
begin
  if not exists (select from pg_event_trigger where evtname = 'levada_ddl') then
    create event trigger levada_ddl on ddl_command_end execute function levada.after_ddl();
    alter event trigger levada_ddl enable always;
  end if;
exception when insufficient_privilege then
  null; -- the shape says so, and the tailer then compares the catalog more often
end $$;
