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

