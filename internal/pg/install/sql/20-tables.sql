-- Only its epoch shows that a dump was made elsewhere, and the next mint will not find that. The test is elsewhereSQL.
do $$
begin
  if exists (select from pg_attribute where attrelid = to_regclass('levada.epoch') and attname = 'system_id') then -- ours
    update levada.applied set copied_at = extract(epoch from clock_timestamp()) * 1e6
    from levada.epoch, pg_control_system(), pg_database d
    where datname = current_database() and (system_id, slot) <> (system_identifier::text, 'levada_' || d.oid);
  end if;
end $$;

-- An epoch outlives an upgrade from version 31 on. Raise that if a release's copies or schemas would not be the next one's, as
-- after a change of the cells, or a bug that left wrong rows. The rest of this script runs without an epoch.
do $$
declare
  kept jsonb;
begin
  if exists (select from levada.meta where version >= 31) and to_regclass('levada.epoch') is not null then
    select jsonb_agg(to_jsonb(e) || '{"began": "7FFFFFFF/0"}') into kept from levada.epoch e; -- noSlotYet
  end if;
  perform set_config('levada.kept_epoch', coalesce(kept, '[]')::text, true);
end $$;
drop table if exists levada.epoch cascade;
drop function if exists levada.shape, levada.storage, levada.indexes, levada.fill_next, levada.note, levada.leaves,
  levada.mark, levada.by_key, levada.unseen, levada.contended, levada.stays_unseen, levada.set_vouched, levada.check_vouched;

create table levada.epoch (
  one         boolean primary key default true check (one),
  id          text, -- null while its slot is being made
  system_id   text not null,
  timeline    int not null,
  slot        text not null,
  began       pg_lsn not null default pg_current_wal_insert_lsn(), -- its present slot starts here, or later
  minted      timestamptz, -- when it got its id
  synchronous boolean not null default false, -- commits are held back until a standby has them
  footing     jsonb not null, -- levada.footing()
  -- If a failover that may have lost commits began it: the epoch before, and the last of that one's schemas which it has.
  parent      text,
  parent_schema bigint
);

-- For each table, what the configuration wants of it and what the catalog says. It is published, so every tailer
-- learns of a change at exactly its commit. A note is one value, since the stream leaves out large ones that stay.
create table if not exists levada.synced (
  name text primary key,
  note jsonb not null
);
-- A row's next version should fit on its page. A new entry in the index would conflict with every SERIALIZABLE migration.
alter table levada.synced set (fillfactor = 10, toast_tuple_target = 128);
-- The table's stamp as the note's shape was read. See levada.stamps.
alter table levada.synced add if not exists stamp numeric;

-- The relations of each note's shape, as levada.depended_on has them. The event triggers and levada.vouch look here.
create table if not exists levada.watched (
  relation oid,
  name     text references levada.synced on delete cascade,
  primary key (relation, name)
);

-- Where levada.polled: no commit past this position has been delivered, and every migration before it is noted.
-- A sequence leaves no dead rows. Each move is on the disk, and on the awaited standbys, before the delivery that it allows.
do $$
begin
  if (select relpersistence from pg_class where oid = to_regclass('levada.vouched')) = 'u' then -- as before installation 30
    drop sequence levada.vouched;
  end if;
end $$;
create sequence if not exists levada.vouched minvalue 0;

-- No tailer has confirmed the slot past this position. If the slot is further on, somebody else has moved it.
create sequence if not exists levada.confirmed minvalue 0;

-- The primaries on which Levada has had its slot. A row goes once that server, as a standby, is seen to have it no more.
create table if not exists levada.slot_host (
  system_id text,
  timeline  int,
  address   text not null, -- as the server knows it; empty over a Unix socket
  port      int not null,
  direct    boolean not null, -- a tailer reached it at that very address and port
  refused   boolean not null default false, -- and the last attempt to do so again has failed
  primary key (system_id, timeline)
);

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
alter table levada.revision add if not exists partial boolean not null default false;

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
-- deleted at once: it is a message to the tailers that no other role can forge. levada.add_partition sends its own here too.
create table if not exists levada.touched (
  id      uuid primary key default gen_random_uuid(),
  command jsonb not null
);

-- The functions that describe tables read only catalog rows, never the catalog caches, so that they answer for the
-- caller's snapshot. They take no locks on the app's tables.


-- The last hour's marks, one for each second. A copy that has the commits up to a mark's position has all the rows whose
-- xmin is before its horizon. A mark also shows that this Postgres has the WAL of that run of a server so far.
create table if not exists levada.mark (
  number   int primary key, -- -1 for the place at which a failover left the run before
  position bigint not null,
  horizon  xid8 not null,
  history  bigint not null
);
alter table levada.mark add if not exists made timestamptz;
create sequence if not exists levada.mark_number maxvalue 3600 cycle;
