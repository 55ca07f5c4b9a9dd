-- A restore of Postgres's files, or a failover that loses commits, leaves the seal whole. Only the log and the nodes' copies know
-- that it has lost anything, and each says so before a write can run in the new epoch. levada.seal.lost then stops all writes.

-- The epochs that this database has left, or of which it is known to lack commits. One is resumed once levada resume has come after
-- it. That ends an epoch, so a backup in which it is resumed has all of its commits that matter.
create table if not exists levada.past (epoch text primary key, resumed boolean not null default false);

-- Takes the last commit that somebody has delivered or been given, and stops all writes if this database lacks a change up to it. A copy can be
-- older than any number of restores, so a loss counts only until it has been resumed.
--
-- A backup from before the epoch began has never heard of it. But files are restored only across a restart, so a levada resume in this
-- lifetime of the server came after the loss.
create or replace function levada.note_loss(of_epoch text, line text, version bigint, lifetime bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if line not like '%.%.%' or levada.has(line, version) or levada.has_changes(line) or not levada.in_place()
    or exists (select from levada.past where epoch = of_epoch and resumed)
  then
    return;
  end if;
  perform from levada.seal for no key update; -- a levada resume that is under way ends first
  insert into levada.past select of_epoch, resumed_in = lifetime and not exists (select from levada.epoch where id = of_epoch)
  from levada.seal on conflict do nothing;
  update levada.seal set lost = true where not lost and exists (select from levada.past where epoch = of_epoch and not resumed);
end $$;

-- What levada resume has done to the app's sequences. A restore takes this row back with them, so each node keeps a copy.
create table if not exists levada.skips (
  one     boolean primary key default true check (one),
  ids     jsonb not null default '[]',    -- a random name for each skip
  reached jsonb not null default '{}',    -- by sequence: the furthest that any skip has left it, negated if it descends
  undone  jsonb not null default '{}',    -- the same, for the skips that a restore has undone and no later one has made good
  moved   boolean not null default false, -- the last levada resume has moved a sequence
  counted int not null default 0,         -- how many of the skips it knew, with its own
  heard   boolean not null default false  -- since then, a node that had known this database has given its copy
);

create or replace function levada.add_skips(more_ids jsonb, further jsonb) returns void
language sql set search_path = pg_catalog, pg_temp as $$
  insert into levada.skips default values on conflict do nothing;
  update levada.skips set ids = (select coalesce(jsonb_agg(distinct id), '[]') from jsonb_array_elements(ids || more_ids) id),
    reached = (select coalesce(jsonb_object_agg(key, most), '{}') from (select key, max(value::numeric) most
      from (select * from jsonb_each(reached) union all select * from jsonb_each(further)) both_sides group by key) merged),
    undone = undone || (select coalesce(jsonb_object_agg(key, greatest(value, undone->key)), '{}') from jsonb_each(further)
      where value is distinct from reached->key);
$$;

-- Takes a node's copy, or null if it has none, and returns the next. If the last levada resume did not know one of those skips, it
-- may have ended on the very ids that were given after that one. So writes wait for another.
create or replace function levada.recall_skips(known jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not coalesce((select ids from levada.skips), '[]') @> (known->'ids') then
    perform from levada.seal for no key update;
    update levada.seal set lost = true from levada.skips where moved and not ids @> (known->'ids');
    perform levada.add_skips(known->'ids', known->'reached');
  end if;
  if known is not null and exists (select from levada.skips where moved and not heard) then -- or it writes nothing
    update levada.skips set heard = true;
  end if;
  return coalesce((select jsonb_build_object('ids', ids, 'reached', reached) from levada.skips), '{"ids": [], "reached": {}}');
end $$;

create or replace function levada.may_have_rows(leaf oid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '1ms' as $$
begin
  return (pg_relation_size(leaf) > 0) is true;
exception when lock_not_available then
  return true;
end $$;

drop function if exists levada.note_filled, levada.filled_now, levada.keyed_at, levada.unfilled;
drop table if exists levada.filled;
